#pragma once

#include "check/base/call_state.h"
#include "check/base/synthetic.h"

namespace lanternhall::check {

// Decides which deliveries came too late to count, for the violations `orphaned` and
// `silent_failure`.
class Freshness {
 public:
  explicit Freshness(const CallState& call) : call_(call), rooted_at_(call.truth.floors) {}

  void add_node() { nodes_.push_back({std::vector(call_.truth.floors, kLongAgo)}); }
  // These take only packets of a floor.
  void on_published(const Stamp& stamp) { note_if_root(stamp.speaker, stamp); }
  void on_delivered(NodeId node, const Stamp& stamp);
  void tick();

  bool is_timely(const Stamp& stamp) const;
  // Timely audio, or else anything from a time when the network itself was too slow for that.
  bool is_media(NodeId node, const Stamp& stamp) const;
  // Its audio takes over a second to reach the root, or to come from there, or 1.4 s for both.
  // Heartbeats carry no time, so they are taken to be as old as the audio that comes with them.
  bool has_stale_feed(NodeId node) const;

 private:
  struct NodeState {
    std::vector<Time> too_far_until;  // from each floor's holder
    Time stale_at = kLongAgo;         // of its last audio, if that was stale
  };

  void note_if_root(NodeId node, const Stamp& stamp);
  Duration time_in_relays(NodeId speaker) const;
  bool can_be_on_time(const Access& speaker, const Access& listener, Duration in_relays) const;

  const CallState& call_;
  std::vector<NodeState> nodes_;
  std::vector<std::vector<Time>> rooted_at_;  // by floor and audio number; kNever if not seen here
};

}  // namespace lanternhall::check
