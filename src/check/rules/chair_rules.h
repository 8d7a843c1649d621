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
  void on_request(const Request& request) {
    was_asked_open_ |= request.kind == RequestKind::kDoor && request.target == "open";
  }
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
    bool has_joined = false;
    bool is_admitted = false;
    // The rest are of its present run.
    bool is_kept_out = false;    // ever since it began
    bool has_had_event = false;  // while it was, since the last tick
    bool has_waited = false;
    // A member who knew nothing of the closed door may have met it, in this run or before.
    bool may_know_addresses = false;
    bool has_connected = false;
    uint64_t last_index = 0;
    std::vector<std::string> hands;  // these two by its own report
    Time closed_since = kNever;
  };

  void on_applied(NodeId node, const Applied& event);
  void follow(NodeId applier, const Applied& event);
  void report_leak(NodeId node, std::string_view what);

  CallState& call_;
  std::vector<NodeState> nodes_;
  uint64_t followed_ = 0;              // every event up to this index
  std::map<uint64_t, Applied> early_;  // those past a gap
  bool was_asked_open_ = false;
  bool is_closed_ = false;                                            // by a moderator
  bool has_had_lobby_ = false;                                        // or by a kick
  std::map<uint64_t, std::vector<std::string>> hands_from_{{0, {}}};  // by index
};

}  // namespace lanternhall::check
