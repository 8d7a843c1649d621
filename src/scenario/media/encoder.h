#pragma once

#include <optional>
#include <vector>

#include "scenario/media/frame_sizes.h"
#include "scenario/stage.h"

namespace lanternhall::scenario {

// Makes the packet that the stamp describes, and gives it to its speaker's peer.
void publish_synthetic(const check::Stamp& stamp, size_t bytes, Stage& stage);

// The ceilings that an encoder works under, in kbit/s. With none for a layer, it sends all of it.
using Ceilings = std::vector<uint32_t>;

// A camera in each of its sizes. A frame is a burst of packets.
class Encoder {
 public:
  // `phase` is where in its interval each capture falls.
  Encoder(const CallGroup& group, double phase);

  Time next_capture() const { return next_; }
  // Makes the frames that are due by `now`. With kNoNode the moment passes in darkness.
  void capture(Time now, NodeId speaker, uint8_t floor, const Ceilings& ceilings, Stage& stage);
  void want_keyframe(size_t layer);

 private:
  struct Layer {
    double kbps;
    FrameSizes sizes;
    uint32_t last_keyframe = 0;
    // Any other frame has nothing to refer to, and must be a keyframe.
    std::optional<std::pair<NodeId, uint32_t>> follows_on;
  };

  Time frame_time(uint32_t number) const;
  void encode(Layer& layer, check::Stamp stamp, double share, Stage& stage) const;

  double fps_;
  double phase_;
  size_t packet_bytes_;
  bool layered_;
  std::vector<Layer> layers_;
  Time next_;
};

}  // namespace lanternhall::scenario
