// The part of KeeperElection that decides to reopen a call, and gathers its log before it stands.

#include "core/log/election/keeper_election.h"
#include "core/log/replica/access_list.h"

namespace lanternhall::control {
namespace {

constexpr Duration kBetweenUnaskedTries = 1s;

}  // namespace

bool KeeperElection::is_reopening() const {
  const auto* standing = std::get_if<Standing>(&state_);
  const auto* salvaging = std::get_if<Salvaging>(&state_);
  return std::holds_alternative<Checking>(state_) || (salvaging && salvaging->is_decided) ||
         (standing && standing->purpose == keeper::Purpose::kReopen);
}

void KeeperElection::reopen_if_lost() {
  if (is_reopening()) return;
  replica_.keeper.close();  // its view may be from before the loss
  replica_.keeper.open().stay_connected(true);
  state_ = Checking{replica_.now()};
}

bool KeeperElection::keeper_has_everything() {
  const keeper::View& view = replica_.keeper.open().view();
  return view.standing == keeper::Standing::kAdmitted && !seats_members() &&
         obstacle_ != Obstacle::kForked &&
         std::pair(view.history, view.end.position) >=
             std::pair(replica_.store.seating().history, replica_.settled());
}

KeeperElection::Outcome KeeperElection::give_up_reopening(std::string_view why, Alarm& alarm) {
  reopening_failure_ = why;
  wait(Obstacle::kNone, {});
  alarm.no_later_than(replica_.now());
  return {};
}

KeeperElection::Outcome KeeperElection::step(const Checking& checking, Alarm& alarm) {
  const Time now = replica_.now();
  keeper::Client& client = replica_.keeper.open();
  const keeper::View& view = client.view();
  const Time ends = checking.began + (hears_only_others(view) ? kOwnKeeperWithin : kReopenWithin);
  if (view.standing == keeper::Standing::kUnknown || client.is_reading()) {
    if (now < ends) {
      alarm.no_later_than(ends);
      return {};
    }
    if (!hears_only_others(view)) return give_up_reopening("the rendezvous does not answer", alarm);
  }
  const bool is_admitted = view.standing == keeper::Standing::kAdmitted;
  if (is_admitted && view.may_take_back && !checking.has_read && replica_.store.is_kept()) {
    client.read(read_after());
    state_ = Checking{now, true};
    alarm.no_later_than(now);
    return {};
  }
  if (view.may_take_back &&
      (!is_admitted || !take_reading() || view.end.position < replica_.settled()))
    obstacle_ = Obstacle::kForked;
  if (is_admitted && seats_members() && obstacle_ != Obstacle::kForked &&
      view.host.member != replica_.id() && view.host_silence < kOwnKeeperWithin)
    return give_up_reopening("another member hosts it", alarm);
  // A vote would end that history, even if this log then turned out not to fit it.
  if (is_admitted && seats_members() && obstacle_ != Obstacle::kForked &&
      !replica_.store.imported() && start_of(view.history) > start_of(replica_.store.history()))
    return give_up_reopening("the rendezvous has a later history than this state folder", alarm);
  examined_history_ = view.history;
  // It may be one of several branches that release 0.3 left, which no tags tell apart.
  if (replica_.store.imported()) {
    stand(keeper::Purpose::kReopen, replica_.now() + kReopenWithin);
  } else {
    gathering_.emplace(replica_);
    decide_to_reopen();
  }
  alarm.no_later_than(replica_.now());
  return {};
}

void KeeperElection::on_canvass(MemberId from, const Canvass& canvass) {
  if (std::exchange(canvassed_at_, replica_.settled()) != replica_.settled()) canvassers_.clear();
  const Roster& roster = replica_.ledger().roster();
  if (!roster.find(from)) return;
  if (canvass.of == kNobody) {
    canvassers_[from] = canvass.acknowledged;
  } else if (roster.find(canvass.of) && canvass.acknowledged.position >= replica_.settled()) {
    canvassers_.try_emplace(canvass.of, canvass.acknowledged);
  }
}

std::optional<LogEnd> KeeperElection::left_off_at(MemberId member) const {
  const auto found = canvassers_.find(member);
  const Contact* contact = replica_.transport.find(member);
  if (found == canvassers_.end() || canvassed_at_ != replica_.settled() ||
      (contact && replica_.now() - contact->last_heard < kHostIsGoneAfter))
    return std::nullopt;
  return found->second;
}

// The last host does, in any of its runs. If that has vanished halfway, one other member takes
// over, whom the rest tell so.
bool KeeperElection::takes_turn_to_try() {
  const LogStore& store = replica_.store;
  if (!store.is_kept() || store.seating().keeper == kAnyKeeper || creates()) return false;
  if (store.voted_for() == replica_.id() && store.end().term == store.term()) return true;
  std::vector<Canvass> abandoned;
  std::optional<std::pair<bool, MemberId>> first;
  for (const Member& member : replica_.ledger().roster().members()) {
    const std::pair rank(!member.appointed(), member.id);
    if (const std::optional<LogEnd> end = left_off_at(member.id)) {
      abandoned.push_back({.acknowledged = *end, .of = member.id});
    } else if (!first || rank < *first) {
      first = rank;
    }
  }
  if (abandoned.empty() || !first) return false;
  if (first->second == replica_.id()) return true;
  for (const Canvass& canvass : abandoned) replica_.post.send(first->second, canvass);
  next_unasked_try_ = replica_.now() + kBetweenUnaskedTries;
  return false;
}

bool KeeperElection::tries_unasked(Alarm& alarm) {
  keeper::Client* client = replica_.keeper.client();
  if (!client || !may_be_reopened(client->view())) return false;
  if (replica_.now() < next_unasked_try_) {
    alarm.no_later_than(next_unasked_try_);
    return false;
  }
  if (!takes_turn_to_try()) return false;
  client->stay_connected(true);
  obstacle_ = client->view().may_take_back ? Obstacle::kForked : Obstacle::kMustReopen;
  examined_history_ = client->view().history;
  gathering_.emplace(replica_);
  state_ = Salvaging{};
  alarm.no_later_than(replica_.now());
  return true;
}

// Then no event has been acknowledged that all of them lack.
bool KeeperElection::whole_meeting_answers(const std::map<MemberId, Holdings>& answers) {
  bool is_meeting = knows_no_other_host();
  LogEnd newest = replica_.store.end();
  for (const auto& [member, answer] : answers) {
    if (answer.term > replica_.store.term()) return false;
    is_meeting |= answer.is_meeting;
    newest = std::max(newest, answer.end);
  }
  if (!is_meeting || replica_.keeper.was_cut_off_since(replica_.host.able_at()) ||
      !replica_.apply_settled())
    return false;
  return std::ranges::all_of(replica_.ledger().roster().members(), [&](const Member& member) {
    const std::optional<LogEnd> left_off = left_off_at(member.id);
    return member.id == replica_.id() || answers.contains(member.id) ||
           (left_off && *left_off <= newest);
  });
}

void KeeperElection::decide_to_reopen() {
  keeper::Client& client = replica_.keeper.open();
  const LogStore& store = replica_.store;
  replica_.keeper.take_reading();
  // A backup may have what lies between this log and another member's.
  if (client.view().standing == keeper::Standing::kForgotten && store.is_kept() &&
      client.view().history == store.seating().history && client.view().end.position > store.last())
    client.read(read_after());
  state_ = Salvaging{true};
}

bool KeeperElection::yields_to_later_history() {
  const keeper::View& view = replica_.keeper.open().view();
  if (std::exchange(examined_history_, view.history) >= view.history) return false;
  if (!view.may_take_back && view.host.member != replica_.id() &&
      view.host_silence < kOwnKeeperWithin) {
    reopening_failure_ = "another member hosts it";
    wait(Obstacle::kNone, {});
    return true;
  }
  // A keeper with a new key takes no receipt, and so cannot know that its founder was kicked.
  if (replica_.has_kicked(view.founder)) return false;
  wait(obstacle_, {});
  state_ = Checking{replica_.now()};
  return true;
}

KeeperElection::Outcome KeeperElection::step(const Salvaging& salvaging, Alarm& alarm) {
  const Time now = replica_.now();
  keeper::Client& client = replica_.keeper.open();
  const keeper::View& view = client.view();
  next_unasked_try_ = now + kBetweenUnaskedTries;
  if (keeper_has_everything())
    return give_up_reopening("the rendezvous has lost none of its events", alarm);
  const bool takes_back = obstacle_ == Obstacle::kForked;
  if (replica_.leader.is_heard() && replica_.host.age() < kPatience)
    return give_up_reopening("another member hosts it", alarm);
  if (!gathering_ || !gathering_->canvass(alarm)) return {};
  if (!salvaging.is_decided) {
    if (may_be_reopened(view) && whole_meeting_answers(gathering_->answers())) {
      decide_to_reopen();
    } else {
      wait(obstacle_, next_try_ > now ? next_try_ - now : Duration{});
    }
    alarm.no_later_than(now);
    return {};
  }
  if (!takes_back && gathering_->has_found_later_branch()) {
    return give_up_reopening(
        "a member who is here holds a later history, which this state folder does not fit, so "
        "another moderator should reopen it",
        alarm);
  }
  if (client.is_reading() && client.in_touch()) {
    alarm.no_later_than(now + kPatience);
    return {};
  }
  take_reading();
  const bool shares_history =
      !takes_back && !is_usurped() &&
      view.history == replica_.store.seating_at(replica_.store.base()).history;
  if (!gathering_->collect(shares_history ? view.end.position : 0, alarm)) return {};
  stand(keeper::Purpose::kReopen, now + kReopenWithin);
  alarm.no_later_than(now);
  return {};
}

}  // namespace lanternhall::control
