#pragma once

#include "core/base/codec.h"
#include "core/base/datagram.h"

// What the keeper adds to the codec: fields that own their bytes, and whole values as blobs.
namespace lanternhall::keeper {

// Fits an MTU of 1,200 over IPv6.
inline constexpr size_t kMaxBytes = 1152;

inline bool is_keeper_datagram(ByteView datagram) {
  return !datagram.empty() && DatagramKind{datagram[0]} == DatagramKind::kKeeper;
}

inline void blob(Encoder& codec, const Bytes& bytes) { codec(ByteView(bytes)); }
inline void blob(Decoder& codec, Bytes& bytes) {
  ByteView view;
  codec(view);
  bytes.assign(view.begin(), view.end());
}

template <class T>
void list(Encoder& codec, const std::vector<T>& items, size_t /*most*/) {
  codec(static_cast<uint32_t>(items.size()));
  for (const T& item : items) codec(item);
}
template <class T>
void list(Decoder& codec, std::vector<T>& items, size_t most) {
  uint32_t count = 0;
  codec(count);
  codec.require(count <= most);
  items.resize(count <= most ? count : 0);
  for (T& item : items) codec(item);
}

Bytes encode_in(std::span<uint8_t> scratch, const auto&... values) {
  Writer out(scratch);
  Encoder{out}(values...);
  return {out.written().begin(), out.written().end()};
}

// For values of about a datagram's size, or less.
Bytes encode(const auto&... values) {
  std::array<uint8_t, 2 * kMaxBytes> scratch;
  return encode_in(scratch, values...);
}

// For what another program has sent. A later release may have put extensions after the fields.
template <class T>
std::optional<T> decode_message(ByteView bytes) {
  Reader in(bytes);
  T value = read_as<T>(in);
  return in.ok() ? std::optional(std::move(value)) : std::nullopt;
}

// Nothing unless the bytes are exactly one value.
template <class T>
std::optional<T> decode(ByteView bytes) {
  Reader in(bytes);
  T value = read_as<T>(in);
  if (!in.ok() || in.remaining() > 0) return std::nullopt;
  return value;
}

}  // namespace lanternhall::keeper
