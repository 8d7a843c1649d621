#pragma once

#include <memory>

#include "endpoint/audio/samples.h"

struct SpeexResamplerState_;

namespace lanternhall::endpoint {

class Resampler {
 public:
  Resampler(uint32_t from_hz, uint32_t to_hz);

  void append(SoundView sound, Sound& to);

 private:
  struct Destroy {
    void operator()(SpeexResamplerState_* state) const;
  };

  size_t growth_;
  std::unique_ptr<SpeexResamplerState_, Destroy> state_;  // none between equal rates
};

}  // namespace lanternhall::endpoint
