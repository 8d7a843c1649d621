#pragma once

#include <vector>

#include "scenario/director/cast.h"
#include "scenario/media/encoder.h"

namespace lanternhall::scenario {

// The microphones and cameras of one call. Each floor has a microphone, and a camera for a holder
// who has none.
class Sources {
 public:
  static constexpr Duration kSilenceInterval = 400ms;
  static constexpr Duration kAdviceDelay = 200ms;

  Sources(const CallPlan& plan, Agenda& agenda, const Cast& cast, Stage& stage);

  void floor_passed(uint32_t floor, NodeId holder) { floors_[floor].holder = holder; }
  void on_event(Time now, NodeId node, const Event& event);
  Time next_capture() const { return next_capture_; }
  // Makes all that is due.
  void capture(Time now);

 private:
  struct Floor {
    Time next_audio;
    Encoder encoder;
    Random random;
    NodeId holder = kNoNode;
    Duration lag{};  // from the next packet's capture until its member has it

    Time audio_due() const { return next_audio + lag; }
  };
  struct Camera {
    NodeId node;
    Time next_silence;
    Encoder encoder;
  };
  struct Advice {
    uint32_t run = 0;  // a restarted peer has given none
    Ceilings ceilings;
  };

  void add_camera(NodeId node, Time now);
  uint8_t floor_of(NodeId node) const;
  const Ceilings& ceilings_of(NodeId node) const;
  void capture_floor(Time now, uint8_t number);
  void capture_camera(Time now, Camera& camera);

  const CallPlan& plan_;
  Agenda& agenda_;
  const Cast& cast_;
  Stage& stage_;
  size_t audio_bytes_;
  std::vector<Floor> floors_;
  std::vector<Camera> cameras_;
  NodeId nodes_equipped_;       // each node before this one has its camera, if it is to have one
  std::vector<Advice> advice_;  // by node
  Time next_capture_;
};

}  // namespace lanternhall::scenario
