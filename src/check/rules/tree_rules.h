#pragma once

#include <map>

#include "check/rules/edge.h"
#include "core/boundary/trace.h"

namespace lanternhall::check {

// Follows the child's side of each edge through the trace, and reports the violations
// `two_parents`, `stale_forward`, `loop` and `revived`.
class TreeRules {
 public:
  explicit TreeRules(CallState& call) : call_(call) {}

  void add_node() { nodes_.emplace_back(); }
  void on_stopped(NodeId node);
  // Returns whether the step changed a peer's parent. Its first in a run is no change.
  bool on_trace(NodeId node, const Trace& step);

 private:
  struct RunState {
    Edge active;
    Generation newest_admitted;
    Epoch newest_epoch;
    NodeId last_parent = kNoNode;   // itself, after being the root
    std::map<Edge, Time> attempts;  // with the end of each one's lease
    std::map<NodeId, Time> left_at;
  };
  struct NodeState {
    RunState run;
    Generation newest_begun;
    Generation newest_swapped;
  };

  void begin_attempt(NodeId node, const Edge& edge, Duration lease);
  bool require_open(NodeId node, const Edge& edge, std::string_view deed);
  bool swap(NodeId node, const Edge& edge, bool rollback);
  void drop_parent(NodeId node);
  void admit(NodeId node, const Edge& edge, const Epoch& epoch);

  CallState& call_;
  std::vector<NodeState> nodes_;
};

}  // namespace lanternhall::check
