// The part of Ledger that ends one meeting and begins the next. Nothing else does either.
//
// A meeting ends at `end`, when its last person has gone, or at a new host's mark. Its members can
// then only leave, and whoever comes back must name that end, so no request passes into the next
// one. Mutes and limits have a life of their own, because a meeting that has only fallen silent may
// be going on out of reach. They end at `end`, when everyone has said goodbye, or at a mark that
// says that the call has had no host for six hours.

#include <algorithm>
#include <utility>

#include "core/membership/ledger.h"

namespace lanternhall::control {

bool Ledger::is_left_over(const RunId& run) const {
  const Device* found = device(run.member);
  return found && found->boot == run.boot && found->incarnation < meeting_ended_;
}

void Ledger::apply_mark(const Entry& council) {
  if (!council.only_closes_backlog || roster_.members().empty()) end_meeting(Sitting::kLapsed);
  if (council.ends_orders && !in_session()) end_orders();
  if (rules_ == Rules::kFirst) proceedings_.first_index = last_index_ + 1;
  meeting_began_ = applied_;
}

void Ledger::end_meeting(Sitting how) {
  if (!in_session()) return;
  lobby_.clear();
  vote_.reset();
  orders_await_people_ &= how != Sitting::kEnded;
  for (const Member& member : roster_.members()) {
    if (!has_said_goodbye(member.id) && !member.is_service) owe_goodbye_.insert(member.id);
  }
  if (rules_ == Rules::kSecond && how == Sitting::kLapsed) suspend_limits();
  if (rules_ < Rules::kThird || how == Sitting::kEnded || owe_goodbye_.empty()) end_orders();
  if (rules_ == Rules::kFirst) return;
  // The root then accepts no media that a run captured before it learnt that the meeting was over.
  for (const auto& [id, device] : devices_) {
    if (device.may_be_running() && device.incarnation > meeting_ended_) last_mutes_[id] = applied_;
  }
  sitting_ = how;
  meeting_began_ = meeting_ended_ = applied_;
}

// The host then logs the end of each mute. Orders that were given before anyone came are meant for
// the next meeting, and stay.
void Ledger::end_orders() {
  if (orders_await_people_) return;
  proceedings_.only_moderators_chat = proceedings_.only_moderators_share = false;
  proceedings_.only_moderators_record = false;
  proceedings_.speech_limited_by = kNobody;
  proceedings_.floor.clear();
  judged_orders_.cut_off(applied_);
  recent_orders_.clear();
  owe_goodbye_.clear();
  outdated_mutes_ = bound_;
  for (const auto& [id, device] : devices_) {
    if (rules_ > Rules::kFirst && device.member.muted) outdated_mutes_.insert(id);
  }
}

void Ledger::end_meeting_if_empty(bool person_has_gone) {
  const bool is_empty = person_has_gone ? !roster_.has_people() : roster_.members().empty();
  if (rules_ == Rules::kFirst || devices_.empty() || !is_empty) return;
  end_meeting(Sitting::kLapsed);
  if (rules_ >= Rules::kThird && owe_goodbye_.empty()) end_orders();
}

Outcome Ledger::apply_goodbye(const RunId& run) {
  if (!present(run)) return {Verdict::kOutOfTurn};
  said_goodbye_.insert(run.member);
  owe_goodbye_.erase(run.member);
  return {};
}

Outcome Ledger::apply_next_meeting() {
  if (in_session() || !roster_.members().empty()) return {Verdict::kOutOfTurn};
  sitting_ = Sitting::kInSession;
  meeting_began_ = applied_;
  return {};
}

void Ledger::apply_rejoin(Device& device, const Rejoin& rejoin) {
  device.last_request = std::max(device.last_request, rejoin.last_request);
  device.lines = std::max(device.lines, rejoin.lines);
  if (rejoin.stayed) resume_limits(device);
  if (rules_ >= Rules::kThird && !rejoin.stayed)
    judged_orders_.cut_off({device.member.id, device.boot}, meeting_ended_);
}

Outcome Ledger::apply_end_of_mute(MemberId member) {
  if (outdated_mutes_.erase(member) == 0 || !device(member)) return {Verdict::kOutOfTurn};
  return set_muted_unasked(devices_[member], false);
}

Outcome Ledger::set_muted_unasked(Device& device, bool muted) {
  const MemberId member = device.member.id;
  device.member.muted = muted;
  publish(device);
  // No event is reported if it would be read as being about the name's new holder.
  if (lost_their_names_.contains(member) || device.presence == Presence::kKicked) return {};
  Applied event = next_event(muted ? EventKind::kMute : EventKind::kUnmute, device);
  event.target = device.member.name;
  event.subject = member;
  return {Verdict::kAccepted, member, event};
}

// The rest only replays the logs of release 0.5.1. There every meeting's end lifted its orders, and
// they were put back if a member returned who had stayed with others.

void Ledger::suspend_limits() {
  const SuspendedLimits limits{meeting_ended_, applied_, proceedings_.only_moderators_chat,
                               proceedings_.only_moderators_share};
  const bool has_mutes = std::ranges::any_of(devices_, [](const auto& each) {
    return each.second.member.muted && each.second.may_be_running();
  });
  if (!limits.only_moderators_chat && !limits.only_moderators_share && !has_mutes) return;
  if (suspended_.size() == SuspendedLimits::kMostMeetings) suspended_.erase(suspended_.begin());
  suspended_.push_back(limits);
}

void Ledger::resume_limits(const Device& device) {
  const auto limits = std::ranges::find_if(suspended_, [&](const SuspendedLimits& each) {
    return each.began < device.incarnation && device.incarnation < each.ended;
  });
  if (limits == suspended_.end() || device.presence == Presence::kLeft) return;
  proceedings_.only_moderators_chat |= limits->only_moderators_chat;
  proceedings_.only_moderators_share |= limits->only_moderators_share;
  suspended_.erase(limits);
}

Outcome Ledger::apply_resumed_mute(MemberId member, bool binds) {
  if (!in_session() || !device(member)) return {Verdict::kOutOfTurn};
  if (binds) bound_.insert(member);
  outdated_mutes_.erase(member);
  Device& muted = devices_[member];
  if (muted.member.muted) return {};
  last_mutes_[member] = applied_;
  if (muted.member.stand_in) end_stand_in();
  return set_muted_unasked(muted, true);
}

}  // namespace lanternhall::control
