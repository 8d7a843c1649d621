#include "check/rules/tree_rules.h"

#include <algorithm>
#include <utility>

namespace lanternhall::check {
namespace {

constexpr Duration kFlapWindow = 10s;

}  // namespace

void TreeRules::on_stopped(NodeId node) {
  nodes_[node].run = {};
  call_.members[node].parent = kNoNode;
}

bool TreeRules::on_trace(NodeId node, const Trace& step) {
  const Edge edge{step.other, step.generation};
  RunState& run = nodes_[node].run;
  switch (step.kind) {
    case TraceKind::kAdmitted:
      admit(node, edge, step.epoch);
      break;
    case TraceKind::kAttemptBegan:
      begin_attempt(node, edge, step.lease);
      break;
    case TraceKind::kAttemptProbing:
      require_open(node, edge, "probed");
      break;
    case TraceKind::kAttemptCommitting:
      require_open(node, edge, "committed to");
      break;
    case TraceKind::kAttemptRenewed:
      if (require_open(node, edge, "renewed its lease with")) {
        run.attempts[edge] = end_of_lease(call_.now, step.lease);
      }
      break;
    case TraceKind::kAttemptAborted:
      run.attempts.erase(edge);
      break;
    case TraceKind::kSwapped:
      return swap(node, edge, step.detail == 1);
    case TraceKind::kParentDropped:
      drop_parent(node);
      break;
    case TraceKind::kRootBegan:
      run.last_parent = node;
      call_.members[node].joined = true;
      break;
    default:
      break;
  }
  return false;
}

void TreeRules::begin_attempt(NodeId node, const Edge& edge, Duration lease) {
  NodeState& state = nodes_[node];
  if (edge.generation <= state.newest_begun) {
    call_.violated(Violation::kRevived, node, "began an attempt with {} after using {}",
                   describe(call_, edge), text_of(state.newest_begun));
  }
  state.newest_begun = std::max(state.newest_begun, edge.generation);
  state.run.attempts[edge] = end_of_lease(call_.now, lease);
}

bool TreeRules::require_open(NodeId node, const Edge& edge, std::string_view deed) {
  const NodeState& state = nodes_[node];
  if (!state.run.attempts.contains(edge)) {
    call_.violated(Violation::kRevived, node, "{} {}, which is not an open attempt", deed,
                   describe(call_, edge));
    return false;
  }
  if (edge.generation <= state.newest_swapped) {
    call_.violated(Violation::kRevived, node, "{} {}, which {} had superseded", deed,
                   describe(call_, edge), text_of(state.newest_swapped));
    return false;
  }
  return true;
}

bool TreeRules::swap(NodeId node, const Edge& edge, bool rollback) {
  NodeState& state = nodes_[node];
  // Only its own machine sees a peer's renewals.
  if (require_open(node, edge, "swapped to") && call_.members[node].local &&
      call_.now > state.run.attempts[edge]) {
    call_.violated(Violation::kRevived, node, "swapped to {}, {:.0f} ms after its lease",
                   describe(call_, edge), to_ms(call_.now - state.run.attempts[edge]));
  }
  drop_parent(node);
  state.run.attempts.erase(edge);
  state.newest_swapped = std::max(state.newest_swapped, edge.generation);
  state.run.active = edge;

  Member& member = call_.members[node];
  member.joined = true;
  member.parent = call_.node_of(edge.other);
  if (member.parent != kNoNode) member.parent_run = call_.members[member.parent].run;
  if (call_.descends_from(node, node)) {
    call_.violated(Violation::kLoop, node, "swapped to its own descendant {}",
                   describe(call_, edge));
  }

  const NodeId previous = std::exchange(state.run.last_parent, member.parent);
  if (previous == kNoNode || !member.local) return false;
  ++call_.results.handoffs;
  if (previous == member.parent) return false;
  if (call_.measuring()) {
    ++call_.results.parent_changes;
    const auto left = state.run.left_at.find(member.parent);
    if (!rollback && left != state.run.left_at.end() && call_.now - left->second <= kFlapWindow) {
      ++call_.results.flaps;
    }
  }
  return true;
}

void TreeRules::drop_parent(NodeId node) {
  const NodeId parent = std::exchange(call_.members[node].parent, kNoNode);
  if (parent != kNoNode) nodes_[node].run.left_at[parent] = call_.now;
  nodes_[node].run.active = {};
}

void TreeRules::admit(NodeId node, const Edge& edge, const Epoch& epoch) {
  RunState& run = nodes_[node].run;
  call_.members[node].admitted_at = call_.now;
  if (edge.other != run.active.other) [[unlikely]] {
    call_.violated(Violation::kTwoParents, node, "admitted from {} while its parent was {}",
                   describe(call_, edge), describe(call_, run.active));
  }
  if (edge.generation != run.active.generation) [[unlikely]] {
    if (!run.attempts.contains(edge)) {
      call_.violated(Violation::kRevived, node, "admitted from {}, a dead generation",
                     describe(call_, edge));
    } else if (edge.other == run.active.other) {
      call_.violated(Violation::kTwoParents, node, "admitted from {} before swapping to it",
                     describe(call_, edge));
    }
  }
  if (edge.generation < run.newest_admitted || epoch < run.newest_epoch) [[unlikely]] {
    call_.violated(Violation::kStaleForward, node,
                   "admitted from {} in epoch {}, after generation {} and epoch {}",
                   describe(call_, edge), text_of(epoch), text_of(run.newest_admitted),
                   text_of(run.newest_epoch));
  }
  run.newest_admitted = std::max(run.newest_admitted, edge.generation);
  run.newest_epoch = std::max(run.newest_epoch, epoch);
}

}  // namespace lanternhall::check
