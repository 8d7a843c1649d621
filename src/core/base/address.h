#pragma once

#include <array>
#include <compare>
#include <cstdint>

namespace lanternhall {

// A UDP endpoint. IPv4 is held in its IPv6-mapped form, ::ffff:a.b.c.d.
struct Address {
  std::array<uint8_t, 16> ip{};
  uint16_t port = 0;

  static constexpr Address v4(uint32_t ip, uint16_t port) {
    return {
        {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, static_cast<uint8_t>(ip >> 24),
         static_cast<uint8_t>(ip >> 16), static_cast<uint8_t>(ip >> 8), static_cast<uint8_t>(ip)},
        port};
  }

  friend auto operator<=>(const Address&, const Address&) = default;
};

}  // namespace lanternhall
