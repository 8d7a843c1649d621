#pragma once

#include <array>
#include <bit>
#include <cstdint>

namespace lanternhall::webrtc {

constexpr std::array<uint8_t, 4> big_endian(uint32_t value) {
  return std::bit_cast<std::array<uint8_t, 4>>(__builtin_bswap32(value));
}

}  // namespace lanternhall::webrtc
