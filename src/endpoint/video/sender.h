#pragma once

#include <deque>

#include "endpoint/video/codecs.h"
#include "rtp/vp8_packetizer.h"

namespace lanternhall::endpoint {

// Runs the encoders of the user's camera or screen: which sizes, at what rates, and which frames.
class VideoSender {
 public:
  struct Encoded {
    ByteView bytes;
    Time captured;
    bool keyframe = false;
    uint8_t temporal_layer = 0;
  };
  struct Totals {
    uint64_t frames = 0;
    uint64_t keyframes = 0;
    uint64_t packets = 0;
    uint64_t bytes = 0;
  };

  // Its sizes take the SSRCs from that one on.
  VideoSender(Encoders& encoders, Track track, uint32_t first_ssrc);

  // The most kbit/s for each size, as the call advises.
  void follow(Time now, std::span<const uint32_t> advice);
  // The track has a new picture. A screen's lasts until the next, and a camera's only for this
  // call.
  void on_picture(Time now, uint32_t width, uint32_t height);
  // Nothing more is sent until the next picture.
  void stop();
  void want_keyframe(Time now, size_t size);
  // Returns the frame's packets.
  std::vector<Bytes> on_encoded(size_t size, const Encoded& frame);
  // True once it is clear that this browser cannot encode the track. It goes on trying.
  bool on_failed(Time now, size_t size);
  void on_timer(Time now);
  Time deadline() const;

  size_t sizes() const { return sizes_.size(); }
  const Totals& totals(size_t size) const { return sizes_[size].totals; }
  // 0 while that size rests.
  uint32_t kbps(size_t index) const;

 private:
  struct Size {
    EncoderId id;
    uint32_t lines = 0;
    uint32_t full_kbps = 0;
    rtp::Vp8Packetizer packetizer;
    uint32_t kbps = full_kbps;
    std::optional<EncoderSettings> settings;  // while its encoder is open
    Time configured = kLongAgo;
    bool wants_keyframe = true;
    uint32_t passes_left = 0;  // over the latest picture
    Time next_frame = kLongAgo;
    std::deque<Time> in_encoder;
    uint32_t failures = 0;  // since its last frame
    Totals totals;
  };

  bool is_screen() const { return sizes_[0].id.track == Track::kScreen; }
  Time due(const Size& size) const;
  void configure(Time now, Size& size);
  void encode(Time now, Size& size);

  Encoders& encoders_;
  std::vector<Size> sizes_;
  uint32_t width_ = 0;  // of the latest picture, or 0 if there is none
  uint32_t height_ = 0;
  bool has_temporal_layers_ = true;
};

}  // namespace lanternhall::endpoint
