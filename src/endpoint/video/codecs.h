#pragma once

#include <string_view>

#include "lanternhall/call.h"
#include "rtp/frame_assembler.h"

// The browser's video codecs. None of these methods calls back before it returns.
namespace lanternhall::endpoint {

struct EncoderId {
  Track track = Track::kVideo;
  uint8_t size = 0;
  friend auto operator<=>(const EncoderId&, const EncoderId&) = default;
};

struct EncoderSettings {
  uint32_t width = 0;
  uint32_t height = 0;
  uint32_t kbps = 0;
  uint32_t frames_per_second = 0;
  bool temporal_layers = false;  // two of them
  friend bool operator==(const EncoderSettings&, const EncoderSettings&) = default;
};

// They make VP8.
class Encoders {
 public:
  virtual ~Encoders() = default;

  // Opens it if need be.
  virtual void configure_encoder(EncoderId id, const EncoderSettings& settings) = 0;
  // Takes the track's latest picture. False if the encoder's own queue is full.
  virtual bool encode(EncoderId id, Time captured, bool keyframe) = 0;
  // Whatever it still holds is lost.
  virtual void close_encoder(EncoderId id) = 0;
};

struct PictureId {
  std::string_view name;
  Track track = Track::kVideo;
};

// Each shows its frames as soon as it has decoded them.
class Decoders {
 public:
  virtual ~Decoders() = default;

  // Replaces any that the picture had. `codec` is named as in WebCodecs.
  virtual void open_decoder(PictureId id, std::string_view codec) = 0;
  // Returns how many frames wait in the decoder. One that is not shown is only built on.
  virtual size_t decode(PictureId id, const rtp::CodedFrame& frame, bool is_shown) = 0;
  // Also takes the picture off the screen.
  virtual void close_decoder(PictureId id) = 0;
};

}  // namespace lanternhall::endpoint
