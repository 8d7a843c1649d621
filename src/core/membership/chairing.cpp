// The part of Ledger that applies what a meeting is run with: hands, limits, the door and its
// lobby.

#include "core/membership/ledger.h"

namespace lanternhall::control {

DoorState Ledger::door() const {
  return ordered_door_ == DoorState::kOpen && invite_code_ ? DoorState::kLobby : ordered_door_;
}

bool Ledger::may_chat(MemberId member) const {
  const Device* found = device(member);
  const bool chairs =
      found && (rules_ == Rules::kFirst ? found->member.moderator : found->member.chairs());
  return !proceedings_.only_moderators_chat || chairs;
}

bool Ledger::may_share(MemberId member) const {
  const Device* found = device(member);
  return !proceedings_.only_moderators_share || (found && found->member.chairs());
}

bool Ledger::may_speak(MemberId member) const {
  if (proceedings_.speech_limited_by == kNobody || proceedings_.floor.contains(member)) return true;
  const Device* found = device(member);
  return found && found->member.chairs();
}

Verdict Ledger::judge_floor(const Member& author, const Device& target) {
  if (target.presence != Presence::kPresent) return Verdict::kNoSuchMember;
  return author.stand_in && target.member.id == author.id ? Verdict::kBeyondStandIn
                                                          : Verdict::kAccepted;
}

MeetingState Ledger::meeting() const {
  const auto names_of = [this](const auto& members) {
    std::vector<std::string> names;
    for (const MemberId id : members) {
      if (const Member* member = roster_.find(id)) names.push_back(member->name);
    }
    return names;
  };
  MeetingState meeting{.door = door(),
                       .hands = names_of(proceedings_.hands),
                       .recording = names_of(proceedings_.recorders),
                       .only_moderators_chat = proceedings_.only_moderators_chat,
                       .only_moderators_share = proceedings_.only_moderators_share,
                       .only_moderators_speak = proceedings_.speech_limited_by != kNobody,
                       .only_moderators_record = proceedings_.only_moderators_record,
                       .demands_grants = demands_grants_,
                       .floor = names_of(proceedings_.floor),
                       .title = title_,
                       .vote = vote_state()};
  for (const Visitor& visitor : lobby_.visitors()) {
    if (visitor.stage == Visitor::Stage::kWaiting)
      meeting.waiting.push_back({visitor.run.member, visitor.name, visitor.is_silent});
  }
  return meeting;
}

Verdict Ledger::judge_answer(const Entry& order) const {
  const Visitor* visitor = order.targets.empty() ? nullptr : lobby_.waiting(order.targets[0]);
  if (!visitor && !order.targets.empty() && order.kind == EntryKind::kTurnAway &&
      rules() >= Rules::kSecond)
    visitor = lobby_.admitted(order.targets[0]);
  return visitor && visitor->name == order.name ? Verdict::kAccepted : Verdict::kNotWaiting;
}

Applied Ledger::apply_to_meeting(const Entry& request, const Device& author) {
  const bool on = request.setting != 0;
  const auto event = [&](EventKind kind, std::string_view text = {}) {
    Applied applied = next_event(kind, author);
    applied.text = text;
    return applied;
  };
  const auto event_about = [&](EventKind kind, MemberId subject, std::string_view name) {
    Applied applied = next_event(kind, author);
    applied.subject = subject;
    applied.target = name;
    if (const Device* known = device(subject)) applied.target_account = known->member.account;
    return applied;
  };
  const bool has_account = has_target(request.kind) && !answers_visitor(request.kind);
  const Member& subject = (has_account ? *target_of(request) : author).member;
  switch (request.kind) {
    case EntryKind::kRecording:
      proceedings_.set_recording(subject.id, on);
      return event(EventKind::kRecording, kSwitchWords[request.setting]);
    case EntryKind::kHand:
    case EntryKind::kLowerHand:
      proceedings_.set_hand(subject.id, on);
      return on ? event(EventKind::kHandRaised)
                : event_about(EventKind::kHandLowered, subject.id, subject.name);
    case EntryKind::kMuteMicrophone:
      if (rules_ > Rules::kFirst) devices_[subject.id].microphone_muted = applied_;
      return event_about(EventKind::kMuteMicrophone, subject.id, subject.name);
    case EntryKind::kMuteAll:
      mute_microphones(author);
      return event(EventKind::kMuteAll);
    case EntryKind::kWhoMayChat:
      proceedings_.only_moderators_chat = on;
      for (SuspendedLimits& older : suspended_) older.only_moderators_chat = false;
      return event(EventKind::kWhoMayChat, kWhoMayWords[request.setting]);
    case EntryKind::kWhoMayShare:
      proceedings_.only_moderators_share = on;
      for (SuspendedLimits& older : suspended_) older.only_moderators_share = false;
      return event(EventKind::kWhoMayShare, kWhoMayWords[request.setting]);
    case EntryKind::kWhoMaySpeak:
      proceedings_.speech_limited_by = on ? author.member.id : kNobody;
      proceedings_.floor.clear();
      return event(EventKind::kWhoMaySpeak, kWhoMayWords[request.setting]);
    case EntryKind::kGiveFloor:
      // Under earlier rules such an order has its event, but gives nothing.
      if (judge_floor(author.member, *device(subject.id)) == Verdict::kAccepted)
        proceedings_.floor.insert(subject.id);
      proceedings_.set_hand(subject.id, false);
      return event_about(EventKind::kGiveFloor, subject.id, subject.name);
    case EntryKind::kTakeFloor:
      proceedings_.floor.erase(subject.id);
      return event_about(EventKind::kTakeFloor, subject.id, subject.name);
    case EntryKind::kWhoMayRecord:
      // A guest who records stays listed until it says that it has stopped.
      proceedings_.only_moderators_record = on;
      return event(EventKind::kWhoMayRecord, kWhoMayWords[request.setting]);
    case EntryKind::kWhoMayJoin:
      demands_grants_ = on;
      return event(EventKind::kWhoMayJoin, kWhoMayJoinWords[request.setting]);
    case EntryKind::kSetTitle:
      title_ = request.payload;
      return event(EventKind::kTitle, title_);
    case EntryKind::kEnd:
      end_meeting(Sitting::kEnded);
      return event(EventKind::kEnd);
    case EntryKind::kDoor:
      set_door(DoorState{request.setting});
      return event(EventKind::kDoor, kDoorWords[request.setting]);
    case EntryKind::kAdmit:
      lobby_.answer(request.targets[0], Visitor::Stage::kAdmitted);
      return event_about(EventKind::kAdmit, request.targets[0], request.name);
    case EntryKind::kTurnAway:
      lobby_.answer(request.targets[0], Visitor::Stage::kTurnedAway);
      return event_about(EventKind::kTurnAway, request.targets[0], request.name);
    default:
      return event(EventKind::kPost, request.text);
  }
}

// Earlier rules spare a stand-in, although it is a guest.
void Ledger::mute_microphones(const Device& author) {
  for (auto& [id, each] : devices_) {
    const bool is_spared =
        rules_ < Rules::kFourth ? each.member.moderator : each.member.chairs() || &each == &author;
    if (rules_ > Rules::kFirst && each.may_be_running() && !is_spared)
      each.microphone_muted = applied_;
  }
}

// Strangers may hold the code that the call has had so far, so the host must make another.
void Ledger::set_door(DoorState door) {
  if (door == DoorState::kOpen) {
    invite_code_.reset();
  } else if (ordered_door_ == DoorState::kOpen) {
    invite_code_ = kDoorShut;
  }
  ordered_door_ = door;
  if (door != DoorState::kLobby) lobby_.end_waiting();
}

}  // namespace lanternhall::control
