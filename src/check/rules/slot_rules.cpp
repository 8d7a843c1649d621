#include "check/rules/slot_rules.h"

#include <utility>

namespace lanternhall::check {
namespace {

template <class Held>
Held* find(std::vector<Held>& held, const Edge& edge) {
  const auto found = std::ranges::find(held, edge, &Held::edge);
  return found == held.end() ? nullptr : &*found;
}

}  // namespace

void SlotRules::on_stopped(NodeId node) {
  NodeState& state = nodes_[node];
  for (const Slot& slot : std::exchange(state.slots, {})) state.ended.insert(slot.edge);
  for (const Grant& grant : std::exchange(state.grants, {})) state.ended.insert(grant.edge);
  state.claimable = {};
}

template <class Held>
Held* SlotRules::use(NodeId node, std::vector<Held>& held, const Edge& edge,
                     std::string_view deed) {
  Held* found = find(held, edge);
  if (found == nullptr) [[unlikely]] {
    call_.violated(Violation::kRevived, node, "{} {}, which it does not hold", deed,
                   describe(call_, edge));
  } else if (call_.now > found->expires) [[unlikely]] {
    call_.violated(Violation::kRevived, node, "{} {}, {:.0f} ms after its lease", deed,
                   describe(call_, edge), to_ms(call_.now - found->expires));
  }
  return found;
}

void SlotRules::on_trace(NodeId node, const Trace& step) {
  const Edge edge{step.other, step.generation};
  NodeState& state = nodes_[node];
  switch (step.kind) {
    case TraceKind::kFeedSent:
      if (Slot* slot = use(node, state.slots, edge, "fed the slot of")) slot->fed_at = call_.now;
      break;
    case TraceKind::kVideoWithheld:
    case TraceKind::kVideoRestored:
      for (Slot& slot : state.slots) {
        if (slot.edge.other == step.other) slot.video = step.kind == TraceKind::kVideoRestored;
      }
      break;
    case TraceKind::kStandbySent:
      use(node, state.grants, edge, "sent under the standby grant of");
      break;
    case TraceKind::kSlotGranted:
      grant_slot(node, edge, step);
      break;
    case TraceKind::kSlotRenewed:
      if (Slot* slot = use(node, state.slots, edge, "renewed the slot of")) {
        slot->expires = end_of_lease(call_.now, step.lease);
      }
      break;
    case TraceKind::kSlotFreed:
      if (std::erase_if(state.slots, [&](const Slot& slot) { return slot.edge == edge; }) > 0) {
        state.ended.insert(edge);
      }
      break;
    case TraceKind::kStandbyGranted:
      grant_standby(node, edge, step);
      break;
    case TraceKind::kStandbyFreed:
      free_standby(node, edge);
      break;
    default:
      break;
  }
}

void SlotRules::grant_slot(NodeId node, const Edge& edge, const Trace& step) {
  NodeState& state = nodes_[node];
  if (find(state.slots, edge) != nullptr) return;
  const bool claims = state.claimable == edge && call_.now <= state.claimable_until;
  if (claims) state.claimable = {};
  if (state.ended.contains(edge) && !claims) {
    call_.violated(Violation::kRevived, node, "granted {} again after it had ended",
                   describe(call_, edge));
  }
  state.slots.push_back({edge, end_of_lease(call_.now, step.lease)});
  // The room stated with a slot may be that for video, which standby grants do not take.
  const size_t standby = most_standing_by(node);
  if (state.slots.size() > step.detail || state.slots.size() + standby > call_.truth.max_children) {
    call_.violated(Violation::kOverbooked, node,
                   "granted {} slot {} beside {} standby grants, with room for {} and a cap of {}",
                   describe(call_, edge), state.slots.size(), standby, step.detail,
                   call_.truth.max_children);
  }
}

void SlotRules::grant_standby(NodeId node, const Edge& edge, const Trace& step) {
  NodeState& state = nodes_[node];
  const Grant granted{edge, end_of_lease(call_.now, step.lease), step.covers};
  if (find(state.grants, edge) != nullptr) {
    Grant* renewed = use(node, state.grants, edge, "renewed the standby grant of");
    if (std::exchange(*renewed, granted).covers == step.covers) return;
  } else {
    if (state.ended.contains(edge)) {
      call_.violated(Violation::kRevived, node, "stood by for {} again after it had ended",
                     describe(call_, edge));
    }
    state.grants.push_back(granted);
  }
  const size_t standby = standing_by(node, step.covers);
  const uint64_t room = std::min<uint64_t>(step.detail, call_.truth.max_children);
  if (state.slots.size() + standby > room) {
    call_.violated(
        Violation::kOverbooked, node,
        "stood by for {}, as for {} children of {} in all, beside {} slots in room for {}",
        describe(call_, edge), standby, call_.name_of(call_.node_of(step.covers)),
        state.slots.size(), room);
  }
}

void SlotRules::free_standby(NodeId node, const Edge& edge) {
  NodeState& state = nodes_[node];
  const Grant* grant = find(state.grants, edge);
  if (grant == nullptr) return;
  state.claimable = edge;
  state.claimable_until = std::min(call_.now, grant->expires);
  state.ended.insert(edge);
  std::erase_if(state.grants, [&](const Grant& other) { return other.edge == edge; });
}

std::vector<NodeId> SlotRules::video_children(NodeId node, Time since) const {
  std::vector<NodeId> children;
  for (const Slot& slot : nodes_[node].slots) {
    if (slot.video && slot.fed_at >= since) children.push_back(call_.node_of(slot.edge.other));
  }
  std::erase(children, kNoNode);
  return children;
}

size_t SlotRules::booked_beyond_lan(NodeId node) const {
  if (call_.members[node].access.household == 0) return booked(node);
  return booked(node) - std::ranges::count_if(nodes_[node].slots, [&](const Slot& slot) {
           const NodeId child = call_.node_of(slot.edge.other);
           return child != kNoNode && call_.shares_lan(node, child);
         });
}

// A child that also holds a slot here will never need both.
size_t SlotRules::standing_by(NodeId node, MemberId covered) const {
  const NodeState& state = nodes_[node];
  return std::ranges::count_if(state.grants, [&](const Grant& grant) {
    const auto same_child = [&](const Slot& slot) { return slot.edge.other == grant.edge.other; };
    return grant.covers == covered && call_.now < grant.expires &&
           std::ranges::none_of(state.slots, same_child);
  });
}

size_t SlotRules::most_standing_by(NodeId node) const {
  size_t most = 0;
  for (const Grant& grant : nodes_[node].grants) {
    most = std::max(most, standing_by(node, grant.covers));
  }
  return most;
}

}  // namespace lanternhall::check
