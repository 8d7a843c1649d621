// The part of KeeperElection that holds out against a branch which has lost a kick.

#include "core/log/election/keeper_election.h"
#include "core/log/replica/access_list.h"

namespace lanternhall::control {
namespace {

bool is_kicked(MemberId member, const Ledger& ledger) {
  const Account* account = ledger.account(member);
  return account && account->presence == Presence::kKicked;
}

}  // namespace

bool KeeperElection::may_hold_out() {
  if (has_checked_branch_ || replica_.attendance.has_joined() || replica_.leader.is_self() ||
      !replica_.store.is_kept())
    return false;
  const Ledger& ledger = replica_.whole_ledger();
  if (is_kicked(replica_.id(), ledger)) return false;
  return std::ranges::any_of(ledger.roster().all_silenced(),
                             [&](MemberId one) { return is_kicked(one, ledger); });
}

std::optional<LogMark> KeeperElection::unchecked_end() {
  if (!may_hold_out()) return std::nullopt;
  return LogMark{replica_.settled(), replica_.store.tag_at(replica_.settled())};
}

bool KeeperElection::is_usurped() const {
  const keeper::Client* client = replica_.keeper.client();
  if (!client) return false;
  const keeper::View& view = client->view();
  const Ledger& ledger = replica_.whole_ledger();
  std::vector<MemberId> there = joined_other_branch_;
  there.push_back(view.host.member);
  if (std::ranges::any_of(there, [&](MemberId one) { return moderates(one, ledger); }))
    return false;
  const bool is_banned = view.standing == keeper::Standing::kBanned;
  // A keeper in good order has weighed a moderator's receipt against its founder and its bans.
  const bool is_judged = (is_banned || view.standing == keeper::Standing::kAdmitted) &&
                         !view.may_take_back && moderates(replica_.id(), ledger);
  const bool was_reopened = view.history > replica_.store.seating_at(replica_.settled()).history;
  if (is_banned)
    return !is_judged && !is_kicked(replica_.id(), ledger) && replica_.has_kicked(view.kicker);
  if (was_reopened && is_kicked(view.founder, ledger)) return !is_judged;
  if (was_reopened && moderates(view.founder, ledger)) return false;
  // A moderator may have lifted the ban in a part that was not read.
  if (!has_read_whole_branch_ && (is_judged || was_reopened)) return false;
  // Guests who reopened unasked could not know that they undid a kick.
  const LogStore& store = replica_.store;
  if (was_reopened && moderates(replica_.id(), ledger)) {
    for (Position at = replica_.settled(); at > std::max(shared_through_, store.base()); --at) {
      if (store.entry_at(at).kind == EntryKind::kKick) return true;
    }
  }
  return std::ranges::any_of(there, [&](MemberId one) { return is_kicked(one, ledger); });
}

bool KeeperElection::may_take_back() {
  const keeper::Client* client = replica_.keeper.client();
  if (!client || !client->view().may_take_back) return false;
  const Account* own = replica_.whole_ledger().account(replica_.id());
  return own && own->member.appointed();
}

bool KeeperElection::suspects(MemberId member) {
  if (has_checked_branch_ || replica_.attendance.has_joined() || !replica_.store.is_kept() ||
      !is_kicked(member, replica_.whole_ledger()))
    return false;
  catch_up();
  replica_.keeper.open().stay_connected(true);
  return holds_out() || replica_.keeper.open().view().standing != keeper::Standing::kUnknown ||
         replica_.now() < replica_.started + kOwnKeeperWithin;
}

bool KeeperElection::appeals(std::optional<Verdict> verdict) {
  if (!may_hold_out() && !may_take_back()) return false;
  appealed_at_ = std::min(appealed_at_, replica_.now());
  if (verdict) appealed_ = verdict;
  return true;
}

KeeperElection::Outcome KeeperElection::hear_appeal(Alarm& alarm) {
  keeper::Client& client = replica_.keeper.open();
  client.stay_connected(true);
  catch_up();
  const bool is_banned = client.view().standing == keeper::Standing::kBanned;
  if (!holds_out() && !is_banned && may_hold_out()) {
    alarm.no_later_than(replica_.now() + kPatience);
    if (client.in_touch() || replica_.now() < appealed_at_ + kOwnKeeperWithin) return {};
    has_checked_branch_ = true;
  }
  appealed_at_ = kNever;
  const std::optional<Verdict> verdict = std::exchange(appealed_, std::nullopt);
  if (!verdict || replica_.attendance.has_joined() || is_reopening() ||
      (holds_out() && !has_checked_branch_))
    return {};
  return *verdict;
}

bool KeeperElection::begins_to_seek_fork() {
  if (shared_through_ != 0 || !may_hold_out() || is_usurped()) return false;
  shared_through_ = 1;
  return true;
}

void KeeperElection::note_other_branch(const KeeperLink::Reading& reading) {
  const auto is_own = [this](Position position, TermTag tag) {
    return position <= replica_.settled() && !replica_.store.differs(position, tag);
  };
  Position position = reading.after;
  has_read_whole_branch_ =
      reading.snapshot
          ? is_own(position, Summary::of(reading.snapshot->bytes).lineage.tag_at(position))
          : position <= shared_through_;
  bool is_shared = true;
  for (const keeper::Entry& read : reading.entries) {
    const std::optional<Entry> entry = decode(read.body);
    is_shared &= is_own(++position, entry ? entry->seating.tag : TermTag::kUnknown);
    if (is_shared && has_read_whole_branch_) shared_through_ = position;
    if (is_shared || !entry || entry->kind == EntryKind::kLeave) continue;
    // A moderator who has only knocked there has accepted nothing.
    if (is_request(entry->kind) || (entry->kind == EntryKind::kJoin &&
                                    !moderates(entry->author.member, replica_.whole_ledger())))
      joined_other_branch_.push_back(entry->author.member);
  }
}

}  // namespace lanternhall::control
