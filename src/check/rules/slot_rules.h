#pragma once

#include <set>

#include "check/rules/edge.h"
#include "core/boundary/trace.h"

namespace lanternhall::check {

// Follows each parent's slots and standby grants through the trace, and reports the violations
// `overbooked` and `revived`.
class SlotRules {
 public:
  explicit SlotRules(CallState& call) : call_(call) {}

  void add_node() { nodes_.emplace_back(); }
  void on_stopped(NodeId node);
  void on_trace(NodeId node, const Trace& step);

  bool holds_slot(NodeId node, NodeId child) const {
    return std::ranges::any_of(nodes_[node].slots, [&](const Slot& slot) {
      return slot.edge.other == call_.members[child].id;
    });
  }
  // The children that it has fed since then, and has not told to do without video.
  std::vector<NodeId> video_children(NodeId node, Time since) const;
  // Its slots, and the standby grants that cover any one parent.
  size_t booked(NodeId node) const { return nodes_[node].slots.size() + most_standing_by(node); }
  size_t booked_beyond_lan(NodeId node) const;

 private:
  struct Slot {
    Edge edge;
    Time expires;
    Time fed_at = kLongAgo;
    bool video = true;
  };
  struct Grant {
    Edge edge;
    Time expires;
    MemberId covers;
  };
  struct NodeState {
    std::vector<Slot> slots;
    std::vector<Grant> grants;
    std::set<Edge> ended;  // in any run
    Edge claimable;        // the grant that has just ended, which may become a slot
    Time claimable_until = kLongAgo;
  };

  void grant_slot(NodeId node, const Edge& edge, const Trace& step);
  void grant_standby(NodeId node, const Edge& edge, const Trace& step);
  void free_standby(NodeId node, const Edge& edge);
  template <class Held>
  Held* use(NodeId node, std::vector<Held>& held, const Edge& edge, std::string_view deed);
  size_t standing_by(NodeId node, MemberId covered) const;
  size_t most_standing_by(NodeId node) const;

  CallState& call_;
  std::vector<NodeState> nodes_;
};

}  // namespace lanternhall::check
