#pragma once

#include <optional>

#include "core/base/wire.h"
#include "endpoint/audio/resampler.h"

struct OpusEncoder;

namespace lanternhall::endpoint {

// Codes the user's sound as Opus in RTP, with each packet's level (RFC 6464).
class Microphone {
 public:
  explicit Microphone(uint32_t ssrc);

  // Forgets what it holds. The next sound begins a talkspurt, and its timestamp tells of the pause.
  void restart(uint32_t device_hz);
  // The sound ended at `captured`.
  std::vector<Bytes> take(Time captured, SoundView sound);
  uint64_t packets_sent() const { return packets_; }

 private:
  struct Destroy {
    void operator()(OpusEncoder* encoder) const;
  };

  Bytes encode(SoundView frame);

  uint32_t ssrc_;
  std::unique_ptr<OpusEncoder, Destroy> encoder_;
  Resampler resampler_{kSampleHz, kSampleHz};
  Sound waiting_;
  Samples position_ = 0;  // of the first sample that waits
  // The clock less the position, at its least of late. It follows a sound card that drifts.
  std::optional<Samples> lag_;
  bool opens_talkspurt_ = true;
  uint64_t packets_ = 0;
};

}  // namespace lanternhall::endpoint
