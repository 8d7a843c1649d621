#pragma once

#include <utility>

#include "rtp/inspector.h"
#include "rtp/parameter_sets.h"
#include "rtp/resequencer.h"
#include "rtp/vp8.h"

namespace lanternhall::rtp {

// Its packets have one timestamp, and the last has the marker.
struct Frame {
  std::vector<Bytes> packets;
  Time arrived;
  Time taken = kNever;    // its earliest packet
  bool keyframe = false;  // a decoder that has nothing can begin here
  Vp8Descriptor vp8;      // of the first packet
};

// Cuts one run of VP8 or H.264, given in order, into whole frames, and keeps only those that
// decode. Padding and parity are left out, since they speak of numbers that no listener will see.
class Framer {
 public:
  Framer() = default;
  explicit Framer(const Stream& stream) : stream_(stream) {}

  bool reads(const Stream& stream) const;
  // Each gives the frames that it has completed.
  std::vector<Frame> take(Resequencer::Item item, bool markers_end_frames);
  std::vector<Frame> on_timer(Time now);
  // When a frame that nothing has ended counts as whole.
  Time deadline() const;
  // True once, if the latest frame was dropped.
  bool take_damage() { return std::exchange(damage_, false); }

 private:
  static constexpr uint8_t kNoLayer = UINT8_MAX;

  // What a packet is to its frame, in either codec.
  struct Part {
    bool picture = false;  // not only something that goes with it
    bool first = false;
    bool key = false;
    bool ends_unit = true;
    Vp8Descriptor vp8;
  };

  Part read(ByteView payload) const;
  void begin_picture(const Packet& packet, const Part& part, Time arrived);
  void end_frame(std::vector<Frame>& done);
  void lose_frame();
  uint8_t lowest_layer_lost(const Vp8Descriptor& next) const;
  bool decodes(const Frame& frame);

  Stream stream_;
  ParameterSets sets_;

  Frame frame_;
  bool has_picture_ = false;
  bool has_beginning_ = false;
  std::optional<uint32_t> timestamp_;  // of the latest picture
  Time may_end_since_ = kNever;
  bool uses_markers_ = false;

  bool after_loss_ = true;    // no whole frame has come since
  uint8_t broken_layer_ = 0;  // it and the temporal layers above it do not decode
  Vp8Descriptor last_whole_;
  bool damage_ = false;
};

}  // namespace lanternhall::rtp
