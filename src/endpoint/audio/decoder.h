#pragma once

#include <memory>

#include "endpoint/audio/samples.h"
#include "rtp/codec_detector.h"

namespace lanternhall::endpoint {

class AudioDecoder {
 public:
  // Null unless it is Opus, G.711 or G.722.
  static std::unique_ptr<AudioDecoder> make(rtp::Codec codec);
  virtual ~AudioDecoder() = default;

  // Empty if the payload is damaged.
  virtual Sound decode(ByteView payload) = 0;
  // One block that goes on from the last sound, and fades.
  virtual Sound conceal() = 0;
};

}  // namespace lanternhall::endpoint
