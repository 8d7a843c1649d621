#pragma once

#include <concepts>

#include "core/base/wire.h"

namespace lanternhall::rtp {

template <std::unsigned_integral T>
T read_big_endian(Reader& in) {
  T value = 0;
  for (const uint8_t byte : in.raw(sizeof(T))) value = static_cast<T>(value << 8 | byte);
  return value;
}

template <std::unsigned_integral T>
void append_big_endian(Bytes& out, T value) {
  for (size_t i = sizeof(T); i-- > 0;) out.push_back(static_cast<uint8_t>(value >> (8 * i)));
}

template <std::unsigned_integral T>
void store_big_endian(std::span<uint8_t> out, T value) {
  for (size_t i = sizeof(T); i-- > 0; value >>= 8) out[i] = static_cast<uint8_t>(value);
}

}  // namespace lanternhall::rtp
