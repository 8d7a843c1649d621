#include "core/keeper/server/quotas.h"

namespace lanternhall::keeper {
namespace {

constexpr uint32_t kRations = 1 << 20;
constexpr size_t kV6NetworkBytes = 7;  // a home or an office is given a /56
constexpr Duration kBytesSavedFor = 30s;

// On a nearly full disk, ordinary meetings go on as before.
constexpr uint64_t kScarceRecordBytes = 1'000'000;
constexpr uint64_t kScarceBytesPerSecond = 4000;

}  // namespace

Quotas::Ration& Quotas::ration_of(const Visitor& visitor) {
  const ByteView ip = visitor.source.ip;
  const ByteView network = is_ipv4(visitor.source) ? ip : ip.first(kV6NetworkBytes);
  return rations_[context_.suite.short_hash(context_.config.entropy, network) % kRations];
}

Refusal Quotas::take_new_call(const Visitor& visitor) {
  const Limits& limits = context_.config.limits;
  if (short_of_room_ || context_.journal.meta().records >= limits.records) {
    return Refusal::kServerFull;
  }
  const Duration cost = Duration(1h) / limits.new_calls_per_hour;
  const bool allowed = ration_of(visitor).calls.take(context_.now, cost, 1h - cost);
  return allowed ? Refusal::kNone : Refusal::kTooManyNewCalls;
}

bool Quotas::take_bytes(const Visitor& visitor, size_t bytes) {
  const uint64_t rate =
      short_of_room_ ? kScarceBytesPerSecond : context_.config.limits.bytes_per_second;
  return ration_of(visitor).bytes.take(context_.now, Duration(1s) * bytes / rate, kBytesSavedFor);
}

bool Quotas::has_room_for_chat(const Record& record) const {
  const uint64_t bytes = record.head().bytes;
  return bytes < context_.config.limits.record_bytes &&
         !(short_of_room_ && bytes >= kScarceRecordBytes);
}

bool Quotas::has_room(const Record& record, const Visitor& visitor) const {
  const Limits& limits = context_.config.limits;
  const uint64_t bytes = record.head().bytes;
  if (bytes < limits.record_bytes + limits.reserve_bytes) return true;
  return bytes < limits.record_bytes + 2 * limits.reserve_bytes &&
         record.access().role_of(visitor.holder.member) == Role::kModerator;
}

}  // namespace lanternhall::keeper
