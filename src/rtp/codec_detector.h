#pragma once

#include <optional>

#include "rtp/h264.h"
#include "rtp/packet.h"

namespace lanternhall::rtp {

enum class Codec : uint8_t { kUnknown, kOpus, kPcmu, kPcma, kG722, kDtmf, kH264, kVp8 };

inline constexpr uint32_t kVideoClockHz = 90'000;

// Of the RTP timestamps. Audio of an unknown codec is taken to run at Opus's rate.
uint32_t clock_hz(Codec codec, bool video);
bool is_dynamic(uint8_t payload_type);

// Finds the codec of one payload type of one SSRC from its packets, since nothing signals it. It
// names a codec only on evidence that another would not give, and takes that back on evidence
// against.
class CodecDetector {
 public:
  // What a packet of video shows of its frame.
  enum class Sign : uint8_t {
    kNone,
    kKeyframe,
    kParameters,  // which lead a keyframe, but may be repeated before any picture
    kEntry,       // a decoder may begin here if parameters have just come
    kPredicted,
  };

  void hear(Time now, const Packet& packet);
  Sign see(const Packet& packet);

  Codec codec() const { return codec_; }
  bool undecided() const;
  std::optional<uint32_t> profile_and_level() const { return profile_and_level_; }
  // Until the stream has been seen to mark more than the last packet of each frame.
  bool markers_end_frames() const { return markers_end_frames_; }
  // Whether the packet that was seen last is known to end its frame.
  bool frame_ended() const;
  // H.264 that offers recovery points in place of keyframes.
  bool refreshes_gradually() const { return refreshes_gradually_; }

 private:
  struct Previous {
    uint16_t sequence = 0;
    uint32_t timestamp = 0;
    bool marker = false;
    int opus_ticks = 0;
    Time heard;
  };

  bool follows_previous(const Packet& packet) const;
  void weigh_step(Time now, const Packet& packet, const Previous& previous);
  Sign sign_of(const H264Payload& h264) const;
  void count_entry_points(const H264Payload& h264);
  void conclude(Codec codec);
  void doubt();
  Sign see_h264(const Packet& packet, bool past_marker);

  Codec codec_ = Codec::kUnknown;
  std::optional<uint32_t> profile_and_level_;
  std::optional<Previous> previous_;
  uint64_t packets_heard_ = 0;
  int agreements_ = 0;
  int drift_ticks_ = 0;  // by which the timestamps have left Opus's lengths while they agreed
  int doubts_ = 0;
  bool ruled_out_h264_ = false;  // until a parameter set says otherwise
  bool frame_is_not_h264_ = false;
  bool frame_has_slice_ = false;
  bool frame_has_undefined_ = false;  // it has had a unit of a type that H.264 leaves open
  bool markers_end_frames_ = true;
  bool had_recovery_point_ = false;  // since the last IDR picture
  int idr_pictures_ = 0;             // since it last refreshed gradually
  bool refreshes_gradually_ = false;
};

}  // namespace lanternhall::rtp
