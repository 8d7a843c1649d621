#include "check/rules/meeting_rules.h"

#include <algorithm>
#include <utility>

namespace lanternhall::check {
namespace {

// The promise is 30 s, from a heartbeat. A host that could acknowledge may also have had none
// through to the servers yet.
constexpr Duration kVacancyThatEnds = 26s;

bool is_muting(const Applied& event) {
  return event.kind == EventKind::kMute || event.kind == EventKind::kUnmute;
}

}  // namespace

void MeetingRules::on_started(Seat seat) {
  SeatState& state = seats_[seat];
  state.deleted_through = deleted_through_;
  state.meeting = state.switched_off_in = 0;
  state.switched_off_at = kLongAgo;
  state.heard_by = kNoSeat;
  state.has_connected = false;
}

void MeetingRules::on_request(Seat seat, const Request& request) {
  seats_[seat].has_muted_itself |=
      request.kind == RequestKind::kMute && request.target == call_.members[seat].name;
}

void MeetingRules::on_event(Seat seat, const Event& event) {
  SeatState& state = seats_[seat];
  if (const auto* applied = std::get_if<Applied>(&event)) {
    on_applied(seat, *applied);
  } else if (const auto* deleted = std::get_if<ChatDeleted>(&event)) {
    deleted_through_ = std::max(deleted_through_, deleted->through);
  } else if (const auto* changed = std::get_if<StateChanged>(&event)) {
    state.has_connected |= changed->state == PeerState::kConnected;
    if (state.has_connected && early_.empty()) state.meeting = state.last_meeting;
  } else if (const auto* mute = std::get_if<MicrophoneMuted>(&event);
             mute && mute->is_by_end_of_meeting()) {
    state.switched_off_at = call_.now;
    state.switched_off_in = state.meeting;
    if (const Seat listener = std::exchange(state.heard_by, kNoSeat); listener != kNoSeat)
      check_device(listener, seat, kLongAgo);
  }
}

void MeetingRules::on_applied(Seat seat, const Applied& event) {
  SeatState& state = seats_[seat];
  const bool has_text = event.kind == EventKind::kChat || event.kind == EventKind::kPost;
  if (has_text && event.index > state.highest_index && event.index <= state.deleted_through)
    call_.violated(Violation::kOutsider, seat, "was given index {} after its deletion",
                   event.index);
  state.highest_index = std::max(state.highest_index, event.index);
  state.lowest_index = std::min(state.lowest_index, event.index);
  // A server has lost a part of the log, whose indexes may be used again. And events with no time
  // are from before meetings were marked.
  if (call_.forgot_at != kLongAgo || event.time_ms == 0) return;
  if (event.index > followed_) early_.try_emplace(event.index, event);
  while (const auto next = early_.extract(followed_ + 1)) follow(seat, next.mapped());
  check_newcomer(seat);
}

void MeetingRules::follow(Seat witness, const Applied& event) {
  followed_ = event.index;
  if (event.after_meeting && !std::exchange(is_over_, true) && was_hosted_ &&
      longest_vacancy_ < kVacancyThatEnds) {
    call_.violated(Violation::kOrder, witness,
                   "saw its meeting end before index {}, after only {:.1f} s with no host",
                   event.index, to_seconds(longest_vacancy_));
  }
  const Seat author = call_.seat_named(event.from);
  if (event.kind == EventKind::kJoin && author != kNoSeat)
    return follow_join(witness, author, event);
  const bool winds_up = event.kind == EventKind::kLeave ||
                        (event.kind == EventKind::kUnmute && event.from == event.target);
  if (is_over_ && !winds_up) {
    call_.violated(Violation::kOrder, witness, "applied {} at index {}, between two meetings",
                   word_for(event.kind), event.index);
  }
  if (is_muting(event)) follow_mute(witness, event);
  const Seat gone = event.kind == EventKind::kLeave  ? author
                    : event.kind == EventKind::kKick ? call_.seat_named(event.target)
                                                     : kNoSeat;
  if (gone != kNoSeat) seats_[gone].is_present = false;
  was_ended_ |= event.kind == EventKind::kEnd;
  is_over_ |= was_ended_ || std::ranges::none_of(seats_, &SeatState::is_present);
}

void MeetingRules::follow_join(Seat witness, Seat joiner, const Applied& event) {
  const auto object = [&](std::string_view what) {
    call_.violated(Violation::kOrder, witness, "applied {}'s join at index {}, {}", event.from,
                   event.index, what);
  };
  if (event.begins_meeting != is_over_) object(is_over_ ? "in no meeting" : "as a meeting's first");
  if (std::exchange(is_over_, false)) {
    if (std::ranges::any_of(seats_, &SeatState::is_present))
      object("beside the last meeting's members");
    for (Seat seat = 0; seat < call_.seats() && resumed_ == 0; ++seat) {
      if (seats_[seat].is_muted && !call_.members[seat].kicked)
        object("under the last meeting's mutes");
    }
    first_indexes_.push_back(event.index);
    was_ended_ = false;
    longest_vacancy_ = {};
    hosted_at_ = call_.now;
  }
  SeatState& state = seats_[joiner];
  if (resumed_ != 0 && std::exchange(resumed_, 0) != state.meeting)
    object("after the mutes of a meeting that this run was not in");
  const bool has_stayed = state.meeting != 0 && state.switched_off_in != state.meeting;
  for (const SeatState& other : seats_) {
    if (has_stayed && other.mute_must_resume && other.mute_lapsed_in == state.meeting)
      object("without the mutes of the meeting that it has stayed in");
  }
  state.is_present = true;
  state.heard_by = kNoSeat;
  state.last_meeting = first_indexes_.size();
  if (state.has_connected) state.meeting = state.last_meeting;
  if (state.first_meeting == 0) state.first_meeting = state.last_meeting;
  check_newcomer(joiner);
}

bool MeetingRules::accounts_for(const Applied& event) const {
  const Seat target =
      is_muting(event) && event.from == event.target ? call_.seat_named(event.target) : kNoSeat;
  if (target == kNoSeat) return false;
  if (event.kind == EventKind::kUnmute) return event.after_meeting;
  if (call_.forgot_at != kLongAgo || event.time_ms == 0) return false;
  return seats_[target].mute_lapsed_in != 0 || !seats_[target].has_muted_itself;
}

void MeetingRules::follow_mute(Seat witness, const Applied& event) {
  const Seat target = call_.seat_named(event.target);
  if (target == kNoSeat) return;
  SeatState& state = seats_[target];
  const bool mutes = event.kind == EventKind::kMute;
  const bool is_unasked = accounts_for(event);
  if (is_unasked && (mutes ? state.mute_lapsed_in == 0 : !state.is_muted))
    call_.violated(Violation::kOrder, witness, "changed a mute for no cause at index {}",
                   event.index);
  if (is_unasked && mutes) resumed_ = state.mute_lapsed_in;
  state.is_muted = mutes;
  state.mute_lapsed_in = is_unasked && !mutes && !was_ended_ ? first_indexes_.size() : 0;
  state.mute_must_resume = state.meeting == state.mute_lapsed_in && !call_.members[target].departed;
}

void MeetingRules::check_newcomer(Seat seat) {
  SeatState& state = seats_[seat];
  if (state.first_meeting == 0 || state.lowest_index >= first_indexes_[state.first_meeting - 1])
    return;
  call_.violated(Violation::kOutsider, seat, "was shown index {}, of a meeting before its first",
                 std::exchange(state.lowest_index, UINT64_MAX));
}

// Whether the speaker's meeting had ended or was only split shows when it learns of that.
void MeetingRules::check_device(Seat seat, Seat speaker, Time captured) {
  SeatState& state = seats_[speaker];
  const size_t meeting = seats_[seat].first_meeting;
  if (captured < state.switched_off_at && state.switched_off_in < meeting) {
    call_.violated(Violation::kOutsider, seat, "was given {}'s media of an earlier meeting",
                   call_.name_of(speaker));
  } else if (state.meeting != 0 && state.meeting < meeting &&
             state.switched_off_in != state.meeting) {
    state.heard_by = seat;
  }
}

void MeetingRules::tick() {
  if (call_.can_acknowledge(call_.host())) hosted_at_ = call_.now;
  was_hosted_ |= call_.host() != kNoSeat;
  // A run that restarts in an outage takes part with no join.
  for (Seat seat = 0; seat < call_.seats() && early_.empty(); ++seat) {
    SeatState& state = seats_[seat];
    if (state.meeting == 0 && state.is_present && call_.members[seat].joined)
      state.meeting = state.last_meeting;
  }
  longest_vacancy_ = std::max(longest_vacancy_, call_.now - hosted_at_);
}

}  // namespace lanternhall::check
