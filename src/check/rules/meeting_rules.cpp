#include "check/rules/meeting_rules.h"

#include <algorithm>
#include <utility>

namespace lanternhall::check {
namespace {

// The promise is 30 s, from a heartbeat. A host that could acknowledge may also have had none
// through to the servers yet.
constexpr Duration kVacancyThatEnds = 26s;
constexpr Duration kVacancyThatEndsOrders = 6h - 4s;

bool is_muting(const Applied& event) {
  return event.kind == EventKind::kMute || event.kind == EventKind::kUnmute;
}

}  // namespace

void MeetingRules::on_started(NodeId node) {
  NodeState& state = nodes_[node];
  state.deleted_through = deleted_through_;
  state.meeting = state.switched_off_in = 0;
  state.switched_off_at = kLongAgo;
  state.heard_by = kNoNode;
  state.has_connected = state.is_leaving = state.leaves_connected = false;
  state.lines.clear();
}

void MeetingRules::on_leaving(NodeId node) {
  NodeState& state = nodes_[node];
  if (std::exchange(state.is_leaving, true)) return;
  ++state.leaves_asked;
  state.leaves_connected = state.has_connected && !call_.members[node].disconnected;
}

void MeetingRules::on_request(NodeId node, const Request& request) {
  NodeState& state = nodes_[node];
  if ((request.kind == RequestKind::kChat || request.kind == RequestKind::kPost) &&
      state.meeting != 0)
    state.lines[request.id] = {state.meeting, call_.now, state.highest_index};
}

void MeetingRules::on_event(NodeId node, const Event& event) {
  NodeState& state = nodes_[node];
  if (const auto* applied = std::get_if<Applied>(&event)) {
    on_applied(node, *applied);
  } else if (const auto* acked = std::get_if<Acked>(&event)) {
    check_line(node, *acked);
  } else if (const auto* refused = std::get_if<Refused>(&event)) {
    state.lines.erase(refused->request);
  } else if (const auto* deleted = std::get_if<ChatDeleted>(&event)) {
    deleted_through_ = std::max(deleted_through_, deleted->through);
  } else if (const auto* changed = std::get_if<StateChanged>(&event)) {
    state.has_connected |= changed->state == PeerState::kConnected;
    if (state.has_connected && early_.empty()) state.meeting = state.last_meeting;
  } else if (const auto* mute = std::get_if<MicrophoneMuted>(&event);
             mute && mute->is_by_absence()) {
    state.switched_off_at = call_.now;
    state.switched_off_in = state.meeting;
    if (const NodeId listener = std::exchange(state.heard_by, kNoNode); listener != kNoNode)
      check_device(listener, node, kLongAgo);
  }
}

void MeetingRules::on_applied(NodeId node, const Applied& event) {
  NodeState& state = nodes_[node];
  const bool has_text = event.kind == EventKind::kChat || event.kind == EventKind::kPost;
  if (has_text && event.index > state.highest_index && event.index <= state.deleted_through)
    call_.violated(Violation::kOutsider, node, "was given index {} after its deletion",
                   event.index);
  state.highest_index = std::max(state.highest_index, event.index);
  state.lowest_index = std::min(state.lowest_index, event.index);
  if (has_text) state.lowest_text = std::min(state.lowest_text, event.index);
  if (event.kind == EventKind::kLeave && !event.after_meeting && state.leaves_connected &&
      event.from == call_.members[node].name)
    state.saw_own_goodbye = event.index;
  // A server has lost a part of the log, whose indexes may be used again. And events with no time
  // are from before meetings were marked.
  if (call_.forgot_at != kLongAgo || event.time_ms == 0) return;
  if (event.index > followed_ && early_.try_emplace(event.index, event).second &&
      event.begins_meeting) {
    later_vacancies_[event.index] = {};
    hosted_at_ = call_.now;
  }
  while (const auto next = early_.extract(followed_ + 1)) follow(node, next.mapped());
  check_newcomer(node);
}

void MeetingRules::follow(NodeId applier, const Applied& event) {
  followed_ = event.index;
  const auto stays = [](const NodeState& one) { return one.is_present && one.leaves_asked == 0; };
  if (event.after_meeting && !std::exchange(is_over_, true) && was_hosted_ &&
      std::ranges::any_of(nodes_, stays) && longest_vacancy_ < kVacancyThatEnds) {
    call_.violated(Violation::kOrder, applier,
                   "saw its meeting end before index {}, after only {:.1f} s with no host",
                   event.index, to_seconds(longest_vacancy_));
  }
  const NodeId author = call_.node_named(event.from);
  if (event.kind == EventKind::kJoin && author != kNoNode)
    return follow_join(applier, author, event);
  const bool winds_up = event.kind == EventKind::kLeave ||
                        (event.kind == EventKind::kUnmute && event.from == event.target);
  if (is_over_ && !winds_up) {
    call_.violated(Violation::kOrder, applier, "applied {} at index {}, between two meetings",
                   word_for(event.kind), event.index);
  }
  if (is_muting(event)) follow_mute(applier, event);
  const NodeId gone = event.kind == EventKind::kLeave  ? author
                      : event.kind == EventKind::kKick ? call_.node_named(event.target)
                                                       : kNoNode;
  if (gone != kNoNode) {
    NodeState& state = nodes_[gone];
    // A service may wait for the first person, but keeps no meeting open.
    is_over_ |=
        std::exchange(state.is_present, false) && !call_.members[gone].is_service && !has_people();
    state.left_at = event.kind == EventKind::kLeave ? event.index : 0;
    state.may_have_said_goodbye = state.leaves_asked > 0;
    state.leaves_asked = std::max(state.leaves_asked - 1, 0);
  }
  was_ended_ |= event.kind == EventKind::kEnd;
  is_over_ |= was_ended_ || std::ranges::none_of(nodes_, &NodeState::is_present);
  if (is_over_ && ends_.size() < first_indexes_.size()) ends_.emplace_back(event.index, call_.now);
}

void MeetingRules::follow_join(NodeId applier, NodeId joiner, const Applied& event) {
  note_company();
  // A meeting in which services have waited is dated anew by its first person.
  const bool follows_services = !is_over_ && !call_.members[joiner].is_service && !has_people();
  if (event.begins_meeting != (is_over_ || follows_services)) {
    call_.violated(Violation::kOrder, applier, "applied {}'s join at index {}, {}", event.from,
                   event.index, is_over_ ? "in no meeting" : "as a meeting's first");
  }
  if (std::exchange(is_over_, false)) follow_next_meeting(applier, event);
  NodeState& state = nodes_[joiner];
  state.is_present = true;
  state.left_at = 0;
  state.heard_by = kNoNode;
  state.last_meeting = first_indexes_.size();
  if (state.has_connected) state.meeting = state.last_meeting;
  if (state.first_meeting == 0) {
    state.first_meeting = state.last_meeting;
    if (!state.has_had_company) backlog_from_ = event.index;
    state.backlog_from = backlog_from_;
  }
  check_newcomer(joiner);
}

void MeetingRules::follow_next_meeting(NodeId applier, const Applied& join) {
  const auto object = [&](std::string_view what) {
    call_.violated(Violation::kOrder, applier, "applied {}'s join at index {}, {}", join.from,
                   join.index, what);
  };
  if (std::ranges::any_of(nodes_, &NodeState::is_present))
    object("beside the last meeting's members");
  const bool have_ended = must_end_orders();
  for (NodeId node = 0; node < call_.nodes() && have_ended; ++node) {
    if (nodes_[node].is_muted && !call_.members[node].kicked)
      object("under the last meeting's mutes");
  }
  // Where it is open whether they have ended, so is whether anyone still owes a goodbye.
  if (may_end_orders()) {
    for (NodeState& state : nodes_) {
      if (have_ended) state.left_at = 0;
      state.may_have_said_goodbye = true;
    }
  }
  first_indexes_.push_back(join.index);
  was_ended_ = false;
  longest_vacancy_ = later_vacancies_[join.index];
  later_vacancies_.erase(later_vacancies_.begin(), later_vacancies_.upper_bound(join.index));
}

bool MeetingRules::has_people() const {
  for (NodeId node = 0; node < call_.nodes(); ++node) {
    if (nodes_[node].is_present && !call_.members[node].is_service) return true;
  }
  return false;
}

bool MeetingRules::may_end_orders() const {
  const auto owes_goodbye = [](const NodeState& state) {
    return state.is_present || (state.left_at != 0 && !state.may_have_said_goodbye);
  };
  return was_ended_ || longest_vacancy_ >= kVacancyThatEndsOrders ||
         std::ranges::none_of(nodes_, owes_goodbye);
}

// The checker does not know for how long the servers ran, so the stories test the six hours.
bool MeetingRules::must_end_orders() const {
  return was_ended_ || std::ranges::all_of(nodes_, [](const NodeState& state) {
           return state.left_at == 0 || state.left_at == state.saw_own_goodbye;
         });
}

bool MeetingRules::may_follow_end_of_orders(const Applied& event) const {
  if (event.kind == EventKind::kEnd) return true;
  if (!event.begins_meeting || event.index <= followed_) return false;
  const auto may_be_meeting = [](const NodeState& state) {
    return state.is_present ? state.leaves_asked == 0
                            : state.left_at != 0 && !state.may_have_said_goodbye;
  };
  return longest_vacancy_ >= kVacancyThatEndsOrders || std::ranges::none_of(nodes_, may_be_meeting);
}

// A log of release 0.5.1 also has mutes that came back unasked, but no simulated call has one.
bool MeetingRules::accounts_for(const Applied& event) const {
  return event.kind == EventKind::kUnmute && event.after_meeting && event.from == event.target &&
         call_.node_named(event.target) != kNoNode;
}

void MeetingRules::follow_mute(NodeId applier, const Applied& event) {
  const NodeId target = call_.node_named(event.target);
  if (target == kNoNode) return;
  NodeState& state = nodes_[target];
  if (accounts_for(event) && (!state.is_muted || !may_end_orders()))
    call_.violated(Violation::kOrder, applier, "saw a mute end for no cause at index {}",
                   event.index);
  state.is_muted = event.kind == EventKind::kMute;
}

// A line is for the meeting that its author was in, unless the author knew that one to be over.
void MeetingRules::check_line(NodeId node, const Acked& acked) {
  const auto line = nodes_[node].lines.extract(acked.request);
  if (!line || line.mapped().meeting > ends_.size() || call_.forgot_at != kLongAgo) return;
  const auto [end, shown_at] = ends_[line.mapped().meeting - 1];
  // A host's mark is no event, and is applied a round trip before the first that follows it.
  const Time written = line.mapped().written;
  const bool may_have_known = written <= shown_at && written > shown_at - 1s;
  if (line.mapped().seen < end && !may_have_known && acked.index > end) {
    call_.violated(Violation::kOutsider, node,
                   "had a line of an earlier meeting stored at index {}", acked.index.value_or(0));
  }
}

void MeetingRules::check_newcomer(NodeId node) {
  NodeState& state = nodes_[node];
  if (state.first_meeting == 0) return;
  if (state.lowest_index < first_indexes_[state.first_meeting - 1]) {
    call_.violated(Violation::kOutsider, node, "was shown index {}, of a meeting before its first",
                   std::exchange(state.lowest_index, UINT64_MAX));
  } else if (state.lowest_text < state.backlog_from) {
    call_.violated(Violation::kOutsider, node,
                   "was given index {}, from before a newcomer found nobody there",
                   std::exchange(state.lowest_text, UINT64_MAX));
  }
}

// Whether the speaker's meeting had ended or was only split shows when it learns of that.
void MeetingRules::check_device(NodeId node, NodeId speaker, Time captured) {
  NodeState& state = nodes_[speaker];
  const size_t meeting = nodes_[node].first_meeting;
  if (captured < state.switched_off_at && state.switched_off_in < meeting) {
    call_.violated(Violation::kOutsider, node, "was given {}'s media of an earlier meeting",
                   call_.name_of(speaker));
  } else if (state.meeting != 0 && state.meeting < meeting &&
             state.switched_off_in != state.meeting) {
    state.heard_by = node;
  }
}

// A service that hosts keeps people on the roster though they have gone. That is as if the call had
// no host.
bool MeetingRules::is_unattended() const {
  for (NodeId node = 0; node < call_.nodes(); ++node) {
    const Member& member = call_.members[node];
    if (nodes_[node].is_present && !member.is_service && call_.has_path(call_.host(), node) &&
        member.joined)
      return false;
  }
  return call_.members[call_.host()].is_service && has_people();
}

void MeetingRules::tick() {
  if (call_.can_acknowledge(call_.host())) {
    if (!is_unattended()) hosted_at_ = call_.now;
    call_.servers_that_know_the_host = call_.network.servers_reached_by(call_.host());
  }
  was_hosted_ |= call_.host() != kNoNode;
  // A run that restarts in an outage takes part with no join.
  for (NodeId node = 0; node < call_.nodes() && early_.empty(); ++node) {
    NodeState& state = nodes_[node];
    if (state.meeting == 0 && state.is_present && call_.members[node].joined)
      state.meeting = state.last_meeting;
  }
  note_company();
  Duration vacancy = call_.now - hosted_at_;
  if (has_people()) people_at_ = call_.now;
  if (call_.now - people_at_ >= kVacancyThatEndsOrders) vacancy = kVacancyThatEndsOrders;
  // A quorum that cannot tell when there last was a host takes it for long ago.
  if (call_.host_forgotten_at > hosted_at_) vacancy = std::max(vacancy, kVacancyThatEnds);
  longest_vacancy_ = std::max(longest_vacancy_, vacancy);
  for (auto& [first, longest] : later_vacancies_) longest = std::max(longest, vacancy);
}

// Anyone who has been in the call, and is awake, may be the host that admits a newcomer.
void MeetingRules::note_company() {
  const auto is_there = [](const Member& member) { return member.awake() && member.has_log; };
  const auto there = std::ranges::count_if(call_.members, is_there);
  for (NodeId node = 0; node < call_.nodes(); ++node) {
    const Member& member = call_.members[node];
    if (nodes_[node].first_meeting == 0 && member.running)
      nodes_[node].has_had_company |= there > (is_there(member) ? 1 : 0);
  }
}

}  // namespace lanternhall::check
