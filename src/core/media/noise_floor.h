#pragma once

#include <array>

#include "core/media/wire/packet.h"

namespace lanternhall::media {

// Decides whether this member is speaking. Speech is sound that stands out from what the microphone
// picks up all the time. Only the member's own peer decides that, and the result travels in each
// packet's level.
class NoiseFloor {
 public:
  // The level of `length` of sound, with kAtFloor set unless it stands out.
  uint8_t judge(uint8_t level, Duration length);

 private:
  static constexpr Duration kSample = 20ms;
  // Nobody talks for this long without a quieter moment.
  static constexpr size_t kRemembered = 5s / kSample;
  // A dropout, or the silence with which an encoder starts, is shorter than this.
  static constexpr size_t kSamplesAtFloor = 240ms / kSample;
  // No quieter floor can hide anything audible.
  static constexpr uint8_t kQuietest = 75;

  void remember(uint8_t level);
  uint8_t floor() const;

  std::array<uint8_t, kRemembered> recent_{};  // a ring
  std::array<uint8_t, kQuietest + 1> count_at_{};
  size_t heard_ = 0;
  Duration unsampled_ = kSample / 2;
  float smoothed_ = 0;
};

}  // namespace lanternhall::media
