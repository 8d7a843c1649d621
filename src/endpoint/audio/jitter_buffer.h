#pragma once

#include <map>

#include "endpoint/audio/decoder.h"
#include "endpoint/base/delay_estimator.h"
#include "endpoint/base/timeline.h"

namespace lanternhall::endpoint {

// Turns one speaker's packets into steady sound. It delays the sound by as much as 99% of the
// recent packets needed, reaches that delay by stretching the sound, and conceals what has not
// arrived in time.
//
// Its `clock` is the position of the next block in the mix. Arrivals are timed by that clock too,
// so a sound card that drifts or asks in bursts needs no special handling.
class JitterBuffer {
 public:
  static constexpr DelayEstimator::Options kDelay{
      .window = 500, .late_share = 0.01, .least = samples_in(10ms), .most = samples_in(300ms)};

  struct Totals {
    Samples decoded = 0;
    Samples concealed = 0;  // counted when the sound resumes. A sender's own pause is not
    Samples added = 0;
    Samples removed = 0;
    uint64_t discarded = 0;  // packets
    double energy = 0;

    bool operator==(const Totals&) const = default;
    Totals& operator+=(const Totals& more);
  };

  // The sound card takes up to `burst` at once, which makes packets seem that much later.
  explicit JitterBuffer(Totals& totals, Samples burst = 0);

  // Packets wait while it is unknown.
  void set_codec(rtp::Codec codec);
  // Returns how long that packet will wait, at the present delay.
  Samples push(Samples clock, const rtp::Packet& packet);
  // Adds the next block to the mix.
  void pull(Samples clock, std::span<float, kBlock> mix);

 private:
  struct Packet {
    uint16_t sequence = 0;
    Bytes payload;
  };
  struct Played {
    Samples begin = 0;
    Samples end = 0;
    uint16_t sequence = 0;
  };

  Samples target() const;
  bool is_resting() const;
  Sound next_sound(Samples clock);
  Sound decode_first(Samples clock);
  Sound conceal();
  void stretch(Sound& sound);

  Totals& totals_;
  rtp::Codec codec_ = rtp::Codec::kUnknown;
  std::unique_ptr<AudioDecoder> decoder_;
  Timeline timeline_;
  DelayEstimator estimator_;
  std::map<Samples, Packet> packets_;  // by their place on the timeline
  std::optional<Played> last_;
  Samples delay_ = 0;      // the clock less the timeline, for the sound that was decoded last
  Samples concealed_ = 0;  // since then
  Samples unstretched_ = 0;
  Sound ready_;
};

}  // namespace lanternhall::endpoint
