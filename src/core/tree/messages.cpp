#include "core/tree/messages.h"

#include <concepts>
#include <limits>

namespace lanternhall::tree {
namespace {

constexpr size_t kProbePaddingBytes = 1100;
// Far above any real value, and low enough that sums of them cannot wrap.
constexpr uint64_t kLargestCount = std::numeric_limits<uint16_t>::max();

void put(Writer& out, std::unsigned_integral auto value) { out.varint(value); }
void put(Writer& out, Added<bool> last) {
  if (last.worth_sending()) out.flag(last.value);
}
void put(Writer& out, MemberId member) { out.fixed(member); }
void put(Writer& out, RefusalReason reason) { out.fixed(reason); }
void put(Writer& out, TransferFailure why) { out.fixed(why); }
void put(Writer& out, Duration duration) { out.varint(duration / 1ms); }
void put(Writer& out, ByteView bytes) { out.blob(bytes); }
void put(Writer& out, const Generation& generation) {
  out.varint(generation.incarnation);
  out.varint(generation.counter);
}
void put(Writer& out, const Position& position) {
  out.varint(position.label.term);
  out.varint(position.pulse);
  out.varint(position.pulse - position.label.beacon);
  out.varint(position.label.hops);
}

template <class Enum>
Enum take_enum(Reader& in, Enum last) {
  return static_cast<Enum>(in.varint_up_to(static_cast<uint64_t>(last)));
}

void take(Reader& in, bool& value) { value = in.flag(); }
void take(Reader& in, Added<bool>& last) {
  if (in.remaining() > 0) last.value = in.flag();
}
void take(Reader& in, uint32_t& value) { value = in.varint_up_to(kLargestCount); }
void take(Reader& in, uint64_t& value) { value = in.varint(); }
void take(Reader& in, MemberId& member) { member = in.fixed<MemberId>(); }
void take(Reader& in, RefusalReason& reason) { reason = take_enum(in, RefusalReason::kNoSlot); }
void take(Reader& in, TransferFailure& why) { why = take_enum(in, TransferFailure::kTimedOut); }
void take(Reader& in, Duration& duration) {
  duration = 1ms * static_cast<int64_t>(in.varint_up_to(kLongestLease / 1ms));
}
void take(Reader& in, ByteView& bytes) { bytes = in.blob(); }
void take(Reader& in, Generation& generation) {
  generation.incarnation = in.varint();
  generation.counter = in.varint();
}
void take(Reader& in, Position& position) {
  position.label.term = in.varint();
  position.pulse = in.varint();
  position.label.beacon = position.pulse - in.varint_up_to(position.pulse);
  take(in, position.label.hops);
}

void put_fields(Writer& out, auto& message) {
  std::apply([&](const auto&... field) { (put(out, field), ...); }, message.fields());
}

template <class T>
T take_fields(Reader& in) {
  T message;
  std::apply([&](auto&... field) { (take(in, field), ...); }, message.fields());
  return message;
}

template <size_t Kind = 0>
std::optional<TreeMessage> take_kind(Reader& in, size_t kind) {
  if constexpr (Kind == std::variant_size_v<TreeMessage>) {
    in.fail();
    return std::nullopt;
  } else {
    if (kind != Kind) return take_kind<Kind + 1>(in, kind);
    return take_fields<std::variant_alternative_t<Kind, TreeMessage>>(in);
  }
}

}  // namespace

ByteView probe_padding() {
  static constexpr std::array<uint8_t, kProbePaddingBytes> kZeros{};
  return kZeros;
}

void encode(Writer& out, TreeMessage message) {
  out.fixed(static_cast<uint8_t>(message.index()));
  std::visit([&](auto& body) { put_fields(out, body); }, message);
}

void encode(Writer& out, FeedHeader header) { put_fields(out, header); }

std::optional<TreeMessage> decode_message(Reader& in) {
  auto message = take_kind(in, in.fixed<uint8_t>());
  return in.ok() ? message : std::nullopt;
}

FeedHeader decode_feed_header(Reader& in) { return take_fields<FeedHeader>(in); }

}  // namespace lanternhall::tree
