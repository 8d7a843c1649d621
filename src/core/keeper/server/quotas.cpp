#include "core/keeper/server/quotas.h"

namespace lanternhall::keeper {
namespace {

constexpr uint32_t kRations = 1 << 20;
constexpr size_t kV6NetworkBytes = 7;  // a home or an office is given a /56
constexpr Duration kBytesSavedFor = 30s;

// One address gets about a twentieth of a core.
constexpr Duration kHandshakeCost = 4ms;
constexpr Duration kReadCost = 5ms;
constexpr Duration kWorkSavedFor = 10s;

// On a nearly full disk, ordinary meetings go on as before.
constexpr uint64_t kScarceRecordBytes = 1'000'000;
constexpr uint64_t kScarceBytesPerSecond = 4000;

}  // namespace

bool Quotas::take(const Address& source, RateLimit Commons::Ration::*ration, Duration cost,
                  Duration burst) {
  const ByteView ip = source.ip;
  const ByteView network = is_ipv4(source) ? ip : ip.first(kV6NetworkBytes);
  const auto hash = static_cast<uint32_t>(context_.suite.short_hash(key_, network) % kRations);
  Commons::Rations& rations = context_.commons->rations[hash % context_.commons->rations.size()];
  const std::lock_guard lock(rations.mutex);
  return (rations.by_hash[hash].*ration).take(context_.now, cost, burst);
}

Refusal Quotas::take_new_call(const Address& source, const RecordId& record, uint64_t permit) {
  const Record* known = context_.records.find(record, context_.now);
  if (known && known->has_log()) return Refusal::kNone;
  // A record without a log proves nothing, since one partner's vote is enough to make it.
  const Limits& limits = context_.config.limits;
  const auto permits = [&](const std::string& token) {
    return permit == permit_for(context_.suite, token, record);
  };
  if (!limits.tokens.empty() && std::ranges::none_of(tokens_, permits)) return Refusal::kNeedsToken;
  if (known) return Refusal::kNone;
  uint64_t records = context_.journal.meta().records;
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (shard != context_.shard) records += context_.commons->records[shard];
  }
  if (short_of_room_ || records >= limits.records) {
    return Refusal::kServerFull;
  }
  const Duration cost = Duration(1h) / limits.new_calls_per_hour;
  const bool allowed = take(source, &Commons::Ration::calls, cost, 1h - cost);
  return allowed ? Refusal::kNone : Refusal::kTooManyNewCalls;
}

bool Quotas::take_bytes(const Address& source, size_t bytes) {
  const uint64_t rate =
      short_of_room_ ? kScarceBytesPerSecond : context_.config.limits.bytes_per_second;
  return take(source, &Commons::Ration::bytes, Duration(1s) * bytes / rate, kBytesSavedFor);
}

bool Quotas::take_handshake(const Address& source) {
  return take(source, &Commons::Ration::work, kHandshakeCost, kWorkSavedFor);
}

bool Quotas::take_read(const Address& source) {
  return take(source, &Commons::Ration::work, kReadCost, kWorkSavedFor);
}

bool Quotas::has_room_for_chat(const Record& record) const {
  const uint64_t bytes = record.head().charged;
  return bytes < context_.config.limits.record_bytes &&
         !(short_of_room_ && bytes >= kScarceRecordBytes);
}

bool Quotas::has_room(const Record& record, MemberId member) const {
  const Limits& limits = context_.config.limits;
  return record.head().charged < limits.record_bytes + limits.reserve_bytes ||
         record.access().role_of(member) == Role::kModerator;
}

}  // namespace lanternhall::keeper
