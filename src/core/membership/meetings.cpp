// The part of Ledger that ends one meeting and begins the next. Nothing else does either.

#include <algorithm>
#include <utility>

#include "core/membership/ledger.h"

namespace lanternhall::control {

bool Ledger::is_left_over(const Seat& run) const {
  const Account* found = account(run.member);
  return found && found->boot == run.boot && found->incarnation < meeting_ended_;
}

const SuspendedOrders* Ledger::suspended_for(MemberId member) const {
  const Account* found = account(member);
  if (!found || found->presence == Presence::kLeft) return nullptr;
  const auto orders = std::ranges::find_if(suspended_, [&](const SuspendedOrders& each) {
    return each.began < found->incarnation && found->incarnation < each.ended;
  });
  return orders == suspended_.end() ? nullptr : &*orders;
}

void Ledger::apply_mark(const Entry& council) {
  if (!council.servers_are_fresh || roster_.members().empty()) end_meeting(Sitting::kLapsed);
  if (rules_ == Rules::kFirst) proceedings_.first_index = last_index_ + 1;
  meeting_began_ = applied_;
}

void Ledger::end_meeting(Sitting how) {
  if (!in_session()) return;
  SuspendedOrders orders{meeting_ended_, applied_,
                         std::exchange(proceedings_.only_moderators_chat, false),
                         std::exchange(proceedings_.only_moderators_share, false)};
  lobby_.clear();
  outdated_mutes_ = bound_;
  if (rules_ == Rules::kFirst) return;
  for (const auto& [id, account] : accounts_) {
    // The root then takes none of that run's media from before it learnt of this.
    if (account.may_be_running() && account.incarnation > meeting_ended_)
      last_mutes_[id] = applied_;
    if (!account.member.muted) continue;
    outdated_mutes_.insert(id);
    if (account.may_be_running()) orders.mutes.push_back({id, bound_.contains(id)});
  }
  if (how == Sitting::kEnded || roster_.members().empty()) judged_orders_.cut_off(applied_);
  sitting_ = how;
  meeting_began_ = meeting_ended_ = applied_;
  if (how == Sitting::kEnded || orders.empty()) return;
  if (suspended_.size() == SuspendedOrders::kMostMeetings) suspended_.erase(suspended_.begin());
  suspended_.push_back(std::move(orders));
}

void Ledger::end_meeting_if_empty() {
  if (rules_ > Rules::kFirst && !accounts_.empty() && roster_.members().empty())
    end_meeting(Sitting::kLapsed);
}

Outcome Ledger::apply_next_meeting() {
  if (in_session() || !roster_.members().empty()) return {Verdict::kOutOfTurn};
  sitting_ = Sitting::kInSession;
  meeting_began_ = applied_;
  return {};
}

void Ledger::apply_rejoin(Account& account, const Rejoin& rejoin) {
  account.last_request = std::max(account.last_request, rejoin.last_request);
  account.lines = std::max(account.lines, rejoin.lines);
  if (rules_ >= Rules::kThird && !rejoin.stayed)
    judged_orders_.cut_off({account.member.id, account.boot}, meeting_ended_);
  const SuspendedOrders* orders = rejoin.stayed ? suspended_for(account.member.id) : nullptr;
  if (!orders) return;
  proceedings_.only_moderators_chat |= orders->only_moderators_chat;
  proceedings_.only_moderators_share |= orders->only_moderators_share;
  suspended_.erase(suspended_.begin() + (orders - suspended_.data()));
}

Outcome Ledger::apply_end_of_mute(MemberId member) {
  if (outdated_mutes_.erase(member) == 0 || !account(member)) return {Verdict::kOutOfTurn};
  return set_muted_unasked(accounts_[member], false);
}

Outcome Ledger::apply_resumed_mute(MemberId member, bool binds) {
  if (!in_session() || !account(member)) return {Verdict::kOutOfTurn};
  if (binds) bound_.insert(member);
  outdated_mutes_.erase(member);
  Account& muted = accounts_[member];
  if (muted.member.muted) return {};
  last_mutes_[member] = applied_;
  if (muted.member.stand_in) end_stand_in();
  return set_muted_unasked(muted, true);
}

Outcome Ledger::set_muted_unasked(Account& account, bool muted) {
  const MemberId member = account.member.id;
  account.member.muted = muted;
  publish(account);
  // The event would be taken for one about the name's new holder.
  if (lost_their_names_.contains(member) || account.presence == Presence::kKicked) return {};
  Applied event = next_event(muted ? EventKind::kMute : EventKind::kUnmute, account);
  event.target = account.member.name;
  event.subject = member;
  return {Verdict::kAccepted, member, event};
}

}  // namespace lanternhall::control
