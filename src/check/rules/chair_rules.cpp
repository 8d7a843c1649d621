#include "check/rules/chair_rules.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace lanternhall::check {
namespace {

// For a member to get the door's new code, and leave its old room at the rendezvous.
constexpr Duration kTimeToMove = 2s;
// For a host that can acknowledge to apply all that the servers have stored.
constexpr Duration kTimeToApply = 2s;

// A member that missed a reopening may be told of its skip within a longer gap.
bool has_skipped_indexes(const Forgotten& gap) {
  constexpr uint64_t kFewestSkipped = 1'000'000;
  return gap.by_reopening || gap.last - gap.first >= kFewestSkipped;
}

}  // namespace

void ChairRules::on_started(NodeId node) {
  NodeState& state = nodes_[node];
  state = {
      .is_admitted = state.is_admitted,
      .is_kept_out = call_.door_is_closed && !call_.members[node].has_been_in && !state.is_admitted,
      .waited_in_doubt = state.waited_in_doubt,
      .may_know_addresses = state.may_know_addresses};
  const auto runs = [&](NodeId one) { return one == node || call_.members[one].running; };
  for (NodeId other = 0; other < call_.nodes(); ++other) {
    if (runs(other) && !nodes_[other].is_kept_out &&
        nodes_[other].closed_since > call_.now - kTimeToMove) {
      for (NodeId each = 0; each < call_.nodes(); ++each)
        nodes_[each].may_know_addresses |= runs(each);
      break;
    }
  }
}

bool ChairRules::is_outside(NodeId node) const {
  const NodeState& state = nodes_[node];
  return !call_.members[node].has_been_in && !state.is_admitted &&
         (state.is_kept_out ||
          (state.waits_since != kNever && (has_had_lobby_ || is_door_in_doubt())));
}

void ChairRules::on_request(NodeId node, const Request& request) {
  if (request.kind != RequestKind::kDoor) return;
  was_asked_open_ |= request.target == "open";
  if (request.target != "open" && call_.members[node].has_been_in)
    unanswered_closings_[{node, request.id}] = call_.now;
}

void ChairRules::on_event(NodeId node, const Event& event) {
  NodeState& state = nodes_[node];
  if (const auto* applied = std::get_if<Applied>(&event)) {
    on_applied(node, *applied);
  } else if (const auto* skip = std::get_if<Forgotten>(&event);
             skip && has_skipped_indexes(*skip)) {
    state.last_index = skip->last;
    followed_ = std::max(followed_, skip->last);
  } else if (const auto* gone = std::get_if<Forgotten>(&event)) {
    for (uint64_t index = gone->first; index <= gone->last; ++index) on_applied(node, {index});
  } else if (const auto* changed = std::get_if<StateChanged>(&event)) {
    state.has_connected |= changed->state == PeerState::kConnected;
    if (changed->state == PeerState::kWaiting)
      state.waits_since = std::min(state.waits_since, call_.now);
  } else if (const auto* refused = std::get_if<Refused>(&event)) {
    if (!refused->may_have_applied) unanswered_closings_.erase({node, refused->request});
  } else if (const auto* meeting = std::get_if<MeetingState>(&event)) {
    on_received(node, "the meeting's state");
    state.hands = meeting->hands;
    state.closed_since =
        meeting->door == DoorState::kOpen ? kNever : std::min(state.closed_since, call_.now);
  } else if (std::holds_alternative<HostChanged>(event) ||
             std::holds_alternative<UnsavedLine>(event)) {
    on_received(node, "a member's name");
  }
}

void ChairRules::on_applied(NodeId node, const Applied& event) {
  NodeState& state = nodes_[node];
  state.last_index = event.index;
  // It has yet to move to the room of that event's code.
  if (event.kind == EventKind::kDoor && state.closed_since != kNever)
    state.closed_since = call_.now;
  if (event.index > followed_) early_.try_emplace(event.index, event);
  while (const auto next = early_.extract(followed_ + 1)) {
    ++followed_;
    follow(node, next.mapped());
  }
  // The log that it is applying may open the door, though no member has seen that stored.
  if (!was_asked_open_) return on_received(node, "an event");
  state.has_had_event |= state.is_kept_out;
}

void ChairRules::follow(NodeId applier, const Applied& event) {
  using enum EventKind;
  const std::string& name = event.target.empty() ? event.from : event.target;
  if (event.kind == kHandRaised || event.kind == kHandLowered || event.kind == kLeave ||
      event.kind == kKick || event.kind == kGiveFloor) {
    std::vector<std::string> hands = hands_from_.rbegin()->second;
    if (event.kind != kHandRaised) std::erase(hands, name);
    if (event.kind == kHandRaised && std::ranges::count(hands, name) == 0) hands.push_back(name);
    if (hands != hands_from_.rbegin()->second) hands_from_[event.index] = std::move(hands);
  }
  if (event.kind == kDoor) {
    call_.door_is_closed = event.text != "open";
    for (NodeState& state : nodes_) state.is_kept_out &= call_.door_is_closed;
  }
  has_had_lobby_ |= call_.door_is_closed || event.kind == kKick;
  if (const NodeId sent_off = event.kind == kTurnAway ? call_.node_named(name) : kNoNode;
      sent_off != kNoNode)
    nodes_[sent_off].is_admitted = false;
  const NodeId node =
      event.kind == kAdmit || event.kind == kJoin ? call_.node_named(name) : kNoNode;
  if (node == kNoNode) return;
  NodeState& state = nodes_[node];
  if (event.kind == kJoin && call_.door_is_closed && !call_.members[node].has_been_in &&
      !state.is_admitted) {
    call_.violated(Violation::kOutsider, applier,
                   "applied {}'s join at index {}, though nobody had admitted it", name,
                   event.index);
  }
  (event.kind == kJoin ? call_.members[node].has_been_in : state.is_admitted) = true;
  state.is_kept_out = false;
}

// Word of an admission may have been lost with another machine, or lie past a gap.
void ChairRules::report_leak(NodeId node, std::string_view what) {
  const auto is_unheard = [](const Member& one) {
    return !one.local && (one.lost || one.access.offline);
  };
  if (early_.empty() && std::ranges::none_of(call_.members, is_unheard))
    call_.violated(Violation::kOutsider, node, "was given {} while the door kept it out", what);
}

void ChairRules::on_datagram(NodeId node, NodeId from) {
  const NodeState& state = nodes_[node];
  if (state.is_kept_out && !state.may_know_addresses && from < call_.nodes() &&
      call_.members[from].has_been_in)
    report_leak(node, fmt::format("{}'s address", call_.name_of(from)));
}

// The verdict on a wait at such a door is put off until the log shows whether it was closed.
void ChairRules::settle_door() {
  if (!call_.can_acknowledge(call_.host())) hostless_at_ = call_.now;
  const bool is_known = call_.now - hostless_at_ >= kTimeToApply;
  for (NodeId node = 0; node < call_.nodes(); ++node) {
    NodeState& state = nodes_[node];
    if (is_door_in_doubt() && is_outside(node) && call_.members[node].awake())
      state.waited_in_doubt = std::max(state.waited_in_doubt, call_.now - state.waits_since);
    if (is_known && std::exchange(state.waited_in_doubt, {}) > kRecoveryLimit && !has_had_lobby_)
      call_.violated(Violation::kOrphaned, node, "waited for 6 s at a door that was never closed");
  }
  std::erase_if(unanswered_closings_, [&](const auto& closing) {
    return is_known && call_.now - closing.second >= kTimeToApply;
  });
}

void ChairRules::tick() {
  settle_door();
  for (NodeId node = 0; node < call_.nodes(); ++node) {
    NodeState& state = nodes_[node];
    if (std::exchange(state.has_had_event, false)) on_received(node, "an event");
    const Member& member = call_.members[node];
    if (!member.local || !member.live() || !state.has_connected || state.last_index == 0 ||
        state.last_index > followed_)
      continue;
    const std::vector<std::string>& due =
        std::prev(hands_from_.upper_bound(state.last_index))->second;
    if (state.hands == due) continue;
    call_.violated(Violation::kHands, node, "shows the hands [{}] at index {}, where they are [{}]",
                   fmt::to_string(fmt::join(state.hands, " ")), state.last_index,
                   fmt::to_string(fmt::join(due, " ")));
    state.hands = due;
  }
}

}  // namespace lanternhall::check
