#pragma once

#include <memory>
#include <optional>

#include "rtp/codec_witness.h"

struct OpusDecoder;

namespace lanternhall::rtp {

// Measures how loud audio is, for a sender that does not say. Packet sizes would not do: at a
// constant rate, or in a room that is not quite silent, they are the same as for speech.
class LevelMeter {
 public:
  // In RFC 6464's terms: dB below full scale, up to 127. Nothing if it cannot decode the payload.
  std::optional<uint8_t> measure(Codec codec, ByteView payload);

 private:
  struct Destroy {
    void operator()(OpusDecoder* decoder) const;
  };

  std::unique_ptr<OpusDecoder, Destroy> opus_;
};

}  // namespace lanternhall::rtp
