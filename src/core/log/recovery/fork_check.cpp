#include "core/log/recovery/fork_check.h"

#include "core/log/replica/access_list.h"

namespace lanternhall::control {
namespace {

bool is_demotion_in_force(const Warrant& order, const Ledger& ledger) {
  return order.kind == EntryKind::kDemote && !moderates(order.target, ledger);
}

bool is_demoted(MemberId member, const Ledger& ledger) {
  return std::ranges::any_of(ledger.warrants(), [&](const Warrant& order) {
    return order.target == member && is_demotion_in_force(order, ledger);
  });
}

}  // namespace

bool ForkCheck::has_unseated(MemberId member) const {
  return replica_.has_kicked(member) || is_demoted(member, replica_.whole_ledger());
}

bool ForkCheck::is_unchecked() const {
  return !is_done_ && !replica_.attendance.has_joined() && replica_.store.is_kept();
}

bool ForkCheck::is_pending() const {
  if (!is_unchecked() || replica_.leader.is_self()) return false;
  const Ledger& ledger = replica_.whole_ledger();
  if (ledger.is_kicked(replica_.id())) return false;
  return std::ranges::any_of(ledger.roster().all_silenced(),
                             [&](MemberId one) { return ledger.is_kicked(one); }) ||
         std::ranges::any_of(ledger.warrants(), [&](const Warrant& order) {
           return is_demotion_in_force(order, ledger);
         });
}

bool ForkCheck::needs_keeper() const {
  // A run that has joined had its log compared long ago, and may have been cut off since.
  const bool is_due = replica_.attendance.has_joined() ? !has_given_up_ : !is_done_;
  return is_pending() || (is_due && catch_up_.first_of_last_leaves());
}

bool ForkCheck::begins_to_seek_fork() {
  if (is_pending()) return !is_usurped() && catch_up_.seek_fork(1);
  const std::optional<Position> first = catch_up_.first_of_last_leaves();
  return first && catch_up_.seek_fork(*first - 2);
}

bool ForkCheck::doubts(MemberId member) const {
  return is_unchecked() && replica_.whole_ledger().is_kicked(member);
}

std::optional<LogMark> ForkCheck::unchecked_end() const {
  if (!is_pending()) return std::nullopt;
  return LogMark{replica_.settled(), replica_.store.tag_at(replica_.settled())};
}

std::optional<LogMark> ForkCheck::needed_at_host() const {
  if (is_pending()) return unchecked_end();
  if (!is_unchecked() || replica_.leader.is_self() || replica_.held_at_start.position == 0)
    return std::nullopt;
  const Position last = catch_up_.first_of_last_leaves().value_or(replica_.settled() + 1) - 1;
  return LogMark{last, replica_.store.tag_at(last)};
}

std::vector<std::string> ForkCheck::lost_kicks() const {
  const std::optional<std::set<MemberId>>& kicked_there = catch_up_.kicked_there();
  std::vector<std::string> names;
  if (!kicked_there || replica_.whole_ledger().owner() != replica_.id()) return names;
  for (const auto& [id, device] : replica_.whole_ledger().devices()) {
    if (device.presence == Presence::kKicked && !kicked_there->contains(id))
      names.push_back(device.member.name);
  }
  return names;
}

bool ForkCheck::is_run_by_the_kicked() const {
  const keeper::Client* client = replica_.keeper.client();
  if (!client) return false;
  const keeper::View& view = client->view();
  const Ledger& ledger = replica_.whole_ledger();
  std::vector<MemberId> there{view.host.member};
  for (const auto& [id, name] : catch_up_.other_branch().members) there.push_back(id);
  if (std::ranges::any_of(there, [&](MemberId one) { return moderates(one, ledger); }))
    return false;
  const bool is_banned = view.status == keeper::AccessStatus::kBanned;
  // If the keeper serves the call and refuses to let this moderator take it back, it has already
  // compared her receipt with the reopener and the bans, and its verdict stands.
  const bool is_judged = (is_banned || view.status == keeper::AccessStatus::kAdmitted) &&
                         !view.may_take_back && moderates(replica_.id(), ledger);
  const bool was_reopened = view.history > replica_.store.seating_at(replica_.settled()).history;
  if (is_banned) return !is_judged && !ledger.is_kicked(replica_.id()) && has_unseated(view.kicker);
  if (was_reopened && ledger.is_kicked(view.founder)) return !is_judged;
  // A receipt shows no demotion, so the keeper has not judged that.
  if (was_reopened && is_demoted(view.founder, ledger)) return true;
  if (was_reopened && moderates(view.founder, ledger)) return false;
  // A moderator may have lifted the ban in a part that was not read.
  if (!catch_up_.other_branch().is_whole && (is_judged || was_reopened)) return false;
  return std::ranges::any_of(there, [&](MemberId one) { return ledger.is_kicked(one); });
}

bool ForkCheck::may_take_back() const {
  const keeper::Client* client = replica_.keeper.client();
  return client && client->view().may_take_back &&
         moderates(replica_.id(), replica_.whole_ledger());
}

bool ForkCheck::appeal(std::optional<Verdict> verdict) {
  const bool is_in_doubt = !verdict                      ? is_unchecked()
                           : verdict == Verdict::kForked ? needs_keeper()
                                                         : is_pending();
  if (!is_in_doubt && !may_take_back()) return false;
  appealed_at_ = std::min(appealed_at_, replica_.now());
  if (verdict) appealed_ = verdict;
  return true;
}

std::optional<Verdict> ForkCheck::hear_appeal(bool holds_out, Alarm& alarm) {
  const keeper::Client& client = replica_.keeper.open();
  if (!holds_out && client.view().status != keeper::AccessStatus::kBanned && needs_keeper()) {
    alarm.no_later_than(replica_.now() + kPatience);
    // Servers with a new key that no known moderator has approved may be where a kicked moderator
    // has reopened the call.
    if (client.in_touch() || replica_.now() < appealed_at_ + kOwnKeeperWithin ||
        (is_pending() && catch_up_.has_met_other_keeper()))
      return std::nullopt;
    is_done_ = has_given_up_ = true;
  }
  appealed_at_ = kNever;
  const std::optional<Verdict> verdict = std::exchange(appealed_, std::nullopt);
  if (verdict == Verdict::kForked && fits_) return std::nullopt;
  return replica_.attendance.has_joined() || (holds_out && !is_done_) ? std::nullopt : verdict;
}

}  // namespace lanternhall::control
