#include "core/keeper/server/quotas.h"

namespace lanternhall::keeper {
namespace {

constexpr uint32_t kRations = 1 << 20;
constexpr size_t kV6NetworkBytes = 7;  // a home or an office is given a /56
constexpr Duration kBytesSavedFor = 30s;

// One address gets about a twentieth of the server's thread.
constexpr Duration kHandshakeCost = 4ms;
constexpr Duration kReadCost = 5ms;
constexpr Duration kWorkSavedFor = 10s;

// On a nearly full disk, ordinary meetings go on as before.
constexpr uint64_t kScarceRecordBytes = 1'000'000;
constexpr uint64_t kScarceBytesPerSecond = 4000;

}  // namespace

Quotas::Ration& Quotas::ration_of(const Address& source) {
  const ByteView ip = source.ip;
  const ByteView network = is_ipv4(source) ? ip : ip.first(kV6NetworkBytes);
  return rations_[context_.suite.short_hash(context_.config.entropy, network) % kRations];
}

Refusal Quotas::take_new_call(const Address& source) {
  const Limits& limits = context_.config.limits;
  if (short_of_room_ || context_.journal.meta().records >= limits.records) {
    return Refusal::kServerFull;
  }
  const Duration cost = Duration(1h) / limits.new_calls_per_hour;
  const bool allowed = ration_of(source).calls.take(context_.now, cost, 1h - cost);
  return allowed ? Refusal::kNone : Refusal::kTooManyNewCalls;
}

bool Quotas::take_bytes(const Address& source, size_t bytes) {
  const uint64_t rate =
      short_of_room_ ? kScarceBytesPerSecond : context_.config.limits.bytes_per_second;
  return ration_of(source).bytes.take(context_.now, Duration(1s) * bytes / rate, kBytesSavedFor);
}

bool Quotas::take_handshake(const Address& source) {
  return ration_of(source).work.take(context_.now, kHandshakeCost, kWorkSavedFor);
}

bool Quotas::take_read(const Address& source) {
  return ration_of(source).work.take(context_.now, kReadCost, kWorkSavedFor);
}

bool Quotas::has_room_for_chat(const Record& record) const {
  const uint64_t bytes = record.head().bytes;
  return bytes < context_.config.limits.record_bytes &&
         !(short_of_room_ && bytes >= kScarceRecordBytes);
}

bool Quotas::has_room(const Record& record, MemberId member) const {
  const Limits& limits = context_.config.limits;
  const uint64_t bytes = record.head().bytes;
  if (bytes < limits.record_bytes + limits.reserve_bytes) return true;
  return bytes < limits.record_bytes + 2 * limits.reserve_bytes &&
         record.access().role_of(member) == Role::kModerator;
}

}  // namespace lanternhall::keeper
