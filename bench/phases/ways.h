#pragma once

#include <deque>
#include <map>
#include <string>

#include "check/meters/reception.h"
#include "sim/simulated_call.h"

namespace lanternhall::phases {

using scenario::kNoNode;
using scenario::NodeId;

// The state of each member's way from the talker of the first floor, and so what it is waiting for.
class Ways {
 public:
  explicit Ways(const sim::SimulatedCall& call) : call_(call) {}

  void on_capture(Time now, const check::Stamp& stamp);
  void on_trace(Time now, NodeId node, const Trace& step);
  void on_send(Time now, const scenario::Passage& passage);
  // True if the packet brings newer sound, or a newer picture, in time to be played.
  bool on_deliver(Time now, NodeId node, const check::Stamp& stamp);

  NodeId talker() const { return talker_; }
  bool is_up(NodeId node) const { return node != kNoNode && call_.cast()[node].is_up(); }
  std::string why_no_sound(Time now, NodeId node);
  std::string why_no_picture(Time now, NodeId node);

 private:
  struct Member {
    bool is_root = false;
    Time swapped_at = kLongAgo;
    int asks = 0;          // for a new parent, since the last swap
    bool claimed = false;  // the first of them was at its standby
    Duration queue{};      // the longest that its datagrams have lately met on its uplink
    Time queued_at = kLongAgo;

    std::map<uint32_t, Time> sound;  // when each of the last packets came
    Time sound_at = kLongAgo;
    Time resumed_at = kLongAgo;
    Duration sound_age{};

    std::map<std::pair<NodeId, uint8_t>, check::Reception> video;  // by speaker and layer
    uint32_t newest_picture = 0;
    Time picture_at = kLongAgo;
    Time video_at = kLongAgo;
    Duration video_age{};
  };

  Member& member(NodeId node);
  bool on_audio(Time now, Member& listener, const check::Stamp& stamp);
  // From the member up to the last who is alive.
  std::vector<NodeId> way_up(NodeId node) const;
  Duration least_trip(NodeId from, NodeId to) const;
  std::string why_rootless(NodeId top);
  std::string why_late(std::span<const NodeId> way);
  std::string place_of_wait(NodeId sender, bool uploads, Duration wait);

  const sim::SimulatedCall& call_;
  std::deque<Member> members_;
  std::map<std::pair<NodeId, NodeId>, Duration> least_trips_;
  std::map<uint32_t, Time> captured_;
  NodeId talker_ = kNoNode;
  Time floor_passed_at_ = kLongAgo;
};

}  // namespace lanternhall::phases
