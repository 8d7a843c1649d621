#pragma once

#include <bitset>
#include <memory>
#include <optional>

#include "rtp/codec_detector.h"
#include "rtp/packet.h"

struct OpusDecoder;

namespace lanternhall::rtp {

// RFC 6464's level of sound with that mean square, where full scale is 1.
uint8_t level_of_power(double power);

// Finds how loud audio is, and measures it for a sender that does not say. Packet sizes would not
// do: at a constant rate, or in a room that is not quite silent, they are the same as for speech.
class LevelMeter {
 public:
  // Both are in RFC 6464's terms: dB below full scale, up to 127.
  std::optional<uint8_t> level(Codec codec, const Packet& packet);
  std::optional<uint8_t> read_label(const Packet& packet);
  // After level(). A label that has always been one capital is most likely a quiet room's, but may
  // be a MID. True if this packet has such a one, and is audible.
  bool belies_label(const Packet& opus);

 private:
  bool has_sure_label(const Packet& packet);
  // Nothing if it cannot decode the payload.
  std::optional<uint8_t> measure(Codec codec, ByteView payload);

  struct Destroy {
    void operator()(OpusDecoder* decoder) const;
  };

  std::unique_ptr<OpusDecoder, Destroy> opus_;
  std::bitset<256> not_a_mid_;  // by extension id
  uint32_t ssrc_ = 0;           // of which the next two tell
  std::optional<uint8_t> first_usual_;
  bool usual_has_changed_ = false;
};

}  // namespace lanternhall::rtp
