#pragma once

#include <functional>

#include "endpoint/audio/resampler.h"

namespace lanternhall::endpoint {

// Keeps the sound card's queue as short as it can be without running dry. The card is served on
// another thread, so that depends on how promptly this one runs.
class Loudspeaker {
 public:
  // What the card has done since its last report, in its own samples.
  struct Report {
    Samples played = 0;
    Samples starved = 0;  // silence, for want of sound
    Samples queued = 0;   // what is left
  };
  using Mix = std::function<void(Samples clock, std::span<float, kBlock> block)>;

  // For a new card, whose queue is empty.
  void open(uint32_t device_hz);
  // A phone freezes a hidden page that is silent. This adds noise that counts, but is not heard.
  void keep_audible(bool audible) { audible_ = audible; }
  // Returns what to add to the queue.
  Sound refill(const Report& report, const Mix& mix);

  // The place of the next block.
  Samples clock() const { return clock_; }
  // How long a block waits in the queue.
  Duration delay() const { return cushion_; }
  Duration starved() const { return starved_; }

 private:
  static constexpr Duration kFirstCushion = 30ms;

  void adapt(const Report& report);
  void add_noise(std::span<float> block);

  uint32_t hz_ = kSampleHz;
  Resampler resampler_{kSampleHz, kSampleHz};
  Samples clock_ = 0;
  Samples unplayed_ = 0;  // in the queue or on its way there
  Duration cushion_ = kFirstCushion;
  Duration watched_{};  // since the cushion last changed
  Duration least_queued_ = Duration::max();
  Duration starved_{};
  float clipping_ = 0;
  bool audible_ = false;
  uint32_t noise_ = 1;
};

}  // namespace lanternhall::endpoint
