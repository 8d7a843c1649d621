#pragma once

#include <cstdint>

// ITU-T G.711, tables 1 and 2: a byte's sample, scaled to 16 bits.
namespace lanternhall::rtp {

constexpr int16_t mu_law_sample(uint8_t byte) {
  constexpr int kBias = 0x84;
  const int code = ~byte & 0x7f;
  const int magnitude = ((((code & 0x0f) << 3) + kBias) << (code >> 4)) - kBias;
  return static_cast<int16_t>(byte & 0x80 ? magnitude : -magnitude);
}

constexpr int16_t a_law_sample(uint8_t byte) {
  const int code = (byte ^ 0x55) & 0x7f;
  const int step = ((code & 0x0f) << 4) + 8;
  const int magnitude = code < 0x10 ? step : (step + 0x100) << ((code >> 4) - 1);
  return static_cast<int16_t>(byte & 0x80 ? magnitude : -magnitude);
}

}  // namespace lanternhall::rtp
