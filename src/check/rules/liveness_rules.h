#pragma once

#include "check/rules/freshness.h"
#include "check/rules/log_rules.h"

namespace lanternhall::check {

// Times each peer's silences, and reports the violations `orphaned` and `silent_failure`. Each long
// silence counts once.
class LivenessRules {
 public:
  LivenessRules(CallState& call, const LogRules& log)
      : call_(call), log_(log), freshness_(call), spoke_at_(call.truth.floors, kLongAgo) {}

  void add_node() {
    nodes_.emplace_back();
    passed_on_.emplace_back();
    freshness_.add_node();
  }
  // A run began, or woke from a pause: time that it was not there is not held against it.
  void on_live(NodeId node);
  // These take only packets of a floor.
  void on_published(const Stamp& stamp);
  void on_delivered(NodeId node, const Stamp& stamp);
  // A feed may come and go between two ticks.
  void on_feed(NodeId node, Generation generation);
  void on_feed_sent(NodeId node, MemberId child, Generation generation);
  // Call before any change that would end a silence or excuse it.
  void judge(NodeId node);
  // It takes back `disconnected`, and has 6 s to make that true or to say it again.
  void on_reconnecting(NodeId node) { nodes_[node].warned_until = call_.now; }
  void tick();

 private:
  struct Floor {
    Time heard_at;            // or not owed
    Time lost_at = kLongAgo;  // an address was lacking between the peer and the holder
    Time let_off_at = kLongAgo;
  };
  struct NodeState {
    Time media_at;
    Time parent_at;
    Time root_heard_at;
    Time excused_at;
    Time late_at = kLongAgo;   // of its last delivery that was no media
    Time late_since = kNever;  // it has had audio, but none in time
    bool let_off_late = false;
    Time lost_at = kLongAgo;         // it lacked an address that it needs
    Time newest_sent_at = kLongAgo;  // by a root, of what has come down edge by edge
    Time warned_until = kLongAgo;
    Time silent_at = kLongAgo;
    Time orphaned_at = kLongAgo;
    Time let_off_at = kLongAgo;
    std::vector<Floor> floors;
  };

  // A parent's `newest_sent_at`, as of its last datagram to one child.
  struct PassedOn {
    MemberId child;
    Generation generation;
    Time newest_sent_at;
  };

  Time newest_from_parent(NodeId node, Generation generation) const;
  void note_root(NodeId node);
  bool fed_by_root(NodeId node) const;
  bool is_owed(NodeId node, uint32_t floor, Paths paths) const;
  bool media_is_due(NodeId node, Paths paths = Paths::kTrue) const;
  void judge_floors(NodeId node);
  void note_lateness(NodeId node, const Stamp& stamp);
  void judge_orphan(NodeId node);
  void judge_silence(NodeId node);

  CallState& call_;
  const LogRules& log_;
  Freshness freshness_;
  std::vector<NodeState> nodes_;
  std::vector<std::vector<PassedOn>> passed_on_;  // by parent; it outlasts a run
  std::vector<Time> spoke_at_;                    // on each floor
};

}  // namespace lanternhall::check
