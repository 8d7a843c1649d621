#pragma once

#include <map>
#include <optional>

#include "check/base/call_state.h"
#include "core/boundary/events.h"

namespace lanternhall::check {

// Works out the door and the queue of hands from the events alone, and reports the violations
// `outsider` and `hands`.
class ChairRules {
 public:
  explicit ChairRules(CallState& call) : call_(call) {}

  void add_node() { nodes_.emplace_back(); }
  void on_started(NodeId node);
  void on_request(NodeId node, const Request& request);
  void on_event(NodeId node, const Event& event);
  // The peer has been given or sent something of the call.
  void on_received(NodeId node, std::string_view what) {
    if (nodes_[node].is_kept_out) [[unlikely]]
      report_leak(node, what);
  }
  // Any datagram shows its sender's address.
  void on_datagram(NodeId node, NodeId from);
  void tick();

  // The peer has met a door that is not open and was never let in, so it is owed nothing.
  bool is_outside(NodeId node) const;

 private:
  struct NodeState {
    bool is_admitted = false;
    // The rest are of its present run.
    bool is_kept_out = false;    // ever since it began
    bool has_had_event = false;  // while it was, since the last tick
    Time waits_since = kNever;
    Duration waited_in_doubt{};  // at a door that may have been closed, in any run
    // A member who knew nothing of the closed door may have met it, in this run or before.
    bool may_know_addresses = false;
    bool has_connected = false;
    uint64_t last_index = 0;
    std::vector<std::string> hands;  // these two by its own report
    Time closed_since = kNever;
  };

  void on_applied(NodeId node, const Applied& event);
  void follow(NodeId applier, const Applied& event);
  bool is_door_in_doubt() const { return !has_had_lobby_ && !unanswered_closings_.empty(); }
  void settle_door();
  void report_leak(NodeId node, std::string_view what);

  CallState& call_;
  std::vector<NodeState> nodes_;
  uint64_t followed_ = 0;              // every event up to this index
  std::map<uint64_t, Applied> early_;  // those past a gap
  bool was_asked_open_ = false;
  bool has_had_lobby_ = false;  // by a moderator's order or by a kick
  // The servers may have stored one of these, and then obey it though no member has applied it.
  std::map<std::pair<NodeId, RequestId>, Time> unanswered_closings_;
  Time hostless_at_;
  std::map<uint64_t, std::vector<std::string>> hands_from_{{0, {}}};  // by index
};

}  // namespace lanternhall::check
