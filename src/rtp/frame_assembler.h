#pragma once

#include <map>
#include <set>

#include "rtp/codec_detector.h"
#include "rtp/parameter_sets.h"
#include "rtp/vp8.h"

namespace lanternhall::rtp {

// A frame as a decoder takes it: VP8's own bytes, or H.264 with start codes (its annex B).
struct CodedFrame {
  Bytes bytes;
  uint32_t timestamp = 0;
  bool keyframe = false;
  uint8_t quarter_turns = 0;  // clockwise, to show it upright
};

// Puts one stream of video together from packets in any order, and gives only frames that decode.
// Those behind a missing packet wait for it, or else for the next whole keyframe.
class FrameAssembler {
 public:
  static constexpr uint8_t kRotationId = 3;
  static constexpr size_t kMostPackets = 4096;

  // `codec` may be unknown for packets that overtake the first keyframe.
  void push(Time now, const Packet& packet, Codec codec);
  std::optional<CodedFrame> pop();
  // For when the decoder has lost its state.
  void await_keyframe() { next_.reset(); }
  // Since when packets have waited for one that is missing. A frame that is still arriving in order
  // counts from its latest packet.
  Time blocked_since() const;

 private:
  struct Part {
    Time arrived;
    uint32_t timestamp = 0;
    bool marker = false;
    bool has_slice = false;  // if it is H.264
    std::optional<uint8_t> quarter_turns;
    Bytes payload;
  };
  using Parts = std::map<int64_t, Part>;

  std::optional<int64_t> end_of_frame(int64_t first) const;
  std::optional<CodedFrame> take_frame(int64_t first, int64_t end, bool must_be_keyframe);
  std::optional<CodedFrame> join_vp8(std::span<const ByteView> payloads, bool must_be_keyframe);
  std::optional<CodedFrame> join_h264(std::span<const ByteView> payloads, bool must_be_keyframe);

  Codec codec_ = Codec::kUnknown;
  Parts parts_;                    // by sequence number, with its cycles
  std::set<int64_t> keyframes_;    // where one may begin
  std::optional<int64_t> latest_;  // to arrive
  std::optional<int64_t> next_;    // after the last frame that was given
  Vp8Descriptor last_vp8_;
  ParameterSets parameter_sets_;
  uint8_t quarter_turns_ = 0;
};

}  // namespace lanternhall::rtp
