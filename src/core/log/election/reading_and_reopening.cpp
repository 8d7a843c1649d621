// The part of KeeperElection that lends its connection to CatchUp and Reopening, and acts on what
// they find.

#include "core/log/election/keeper_election.h"

namespace lanternhall::control {
namespace {

using keeper::Purpose;

constexpr Duration kBetweenReads = 2s;

}  // namespace

bool KeeperElection::suspects(MemberId member) {
  if (!forks_.doubts(member)) return false;
  catch_up();
  replica_.keeper.open().stay_connected(true);
  return holds_out() || catch_up_.has_met_other_keeper() ||
         replica_.keeper.open().view().status != keeper::AccessStatus::kUnknown ||
         replica_.now() < replica_.started + kOwnKeeperWithin;
}

bool KeeperElection::is_catching_up() const {
  const KeeperLink::Reading& read = replica_.keeper.reading();
  return std::holds_alternative<Reading>(state_) && !read.snapshot &&
         read.last() > replica_.store.last();
}

void KeeperElection::catch_up(bool may_skip) {
  if (replica_.now() < catch_up_.next_read()) return;
  // A ballot that reaches only servers with another key will never be answered.
  if (std::holds_alternative<Candidacy>(state_) && !is_reopening() &&
      hears_only_others(replica_.keeper.open().view()))
    wait(obstacle_, {});
  if (!std::holds_alternative<Waiting>(state_)) return;
  catch_up_.begin(may_skip);
  state_ = Reading{};
}

void KeeperElection::read_at_other_keeper() {
  catch_up_.begin_at_other_keeper();
  state_ = Reading{};
}

KeeperElection::Outcome KeeperElection::step(const Reading& /*reading*/, Alarm& alarm) {
  // A run that read only in order to stand gets the rest from the host that it has found meanwhile.
  const bool is_needless = own_admission_.is_catching_up() && replica_.leader.is_heard();
  if (!is_needless && catch_up_.poll(turn(), alarm)) return {};
  own_admission_.on_read_ended();
  if (catch_up_.drop_withheld_reading()) {
    catch_up_.read_again_after(kBetweenReads);
    wait(Obstacle::kUnreadable, {});
    alarm.no_later_than(replica_.now());
    return {};
  }
  const keeper::Client& client = replica_.keeper.open();
  const keeper::View& view = client.view();
  const bool is_kept = !replica_.store.seats_members();
  const bool is_of_use = catch_up_.is_trusted() && !(is_kept && catch_up_.drop_late_snapshot());
  if (is_of_use && is_kept && !boundary_.has_read_as_stranger() && catch_up_.may_skip() &&
      view.status == keeper::AccessStatus::kAdmitted && !catch_up_.skip_what_the_keeper_lacks()) {
    alarm.no_later_than(replica_.now() + kDiskTurn);
    return {};
  }
  catch_up_.read_again_after(kBetweenReads);
  state_ = Waiting{};
  alarm.no_later_than(replica_.now());
  if (boundary_.has_read_as_stranger()) {
    replica_.keeper.take_reading();
    catch_up_.note_keepers_log_examined();
    return {};
  }
  Outcome outcome;
  if (is_of_use && is_kept) outcome = take_log();
  if (is_of_use && !is_kept && !client.is_reading())
    outcome = carry_out(members_.take_reading(catch_up_.may_skip()));
  // The connection stays open for the verdict on a fork, which needs the keeper's view, and for a
  // read that has begun again.
  if ((catch_up_.is_at_other_keeper() || is_needless) &&
      !(is_kept && std::holds_alternative<Verdict>(outcome)))
    replica_.keeper.close();
  return outcome;
}

KeeperElection::Outcome KeeperElection::take_log() {
  const keeper::Client& client = replica_.keeper.open();
  const keeper::View& view = client.view();
  const bool is_admitted = view.status == keeper::AccessStatus::kAdmitted;
  // A server that lags may hold entries that were never committed, so its log proves nothing.
  const KeeperLink::Reading& read = replica_.keeper.reading();
  const bool is_proof = is_admitted && view.kept >= replica_.settled() && !read.entries.empty() &&
                        read.entries.back().term == view.end.term;
  const bool reaches_this_log = !read.entries.empty() && read.last() >= replica_.settled();
  const bool fits = catch_up_.take_reading();
  if (!(fits && reaches_this_log) && view.status >= keeper::AccessStatus::kForgotten &&
      !client.is_reading() && forks_.begins_to_seek_fork()) {
    catch_up_.read_again_after({});
    catch_up();
    return {};
  }
  const bool holds_out = !forks_.conclude(fits && reaches_this_log);
  const bool was_reopened_short =
      is_admitted && view.end.position < replica_.settled() &&
      start_of(view.history) > start_of(replica_.store.seating().history);
  if (was_reopened_short || (!fits && (is_proof || holds_out))) return Verdict::kForked;
  if (fits && is_admitted && replica_.store.holds({view.end.term, view.end.position}))
    replica_.commit_through(std::min(view.kept, view.end.position));
  return {};
}

bool KeeperElection::is_reopening() const {
  const auto* candidacy = std::get_if<Candidacy>(&state_);
  return reopening_.is_asked() || (candidacy && candidacy->purpose == Purpose::kReopen);
}

void KeeperElection::reopen_if_lost(bool is_forced) {
  if (!is_reopening()) {
    reopening_.ask(holds_out());
    state_ = Preparing{};
  }
  if (is_forced) reopening_.force();
}

KeeperElection::Outcome KeeperElection::step(const Preparing& /*preparing*/, Alarm& alarm) {
  const Reopening::Step next = reopening_.poll(alarm);
  if (reopening_.takes_back()) obstacle_ = Obstacle::kForked;
  if (next == Reopening::Step::kWait) return {};
  if (next == Reopening::Step::kStand) {
    stand(Purpose::kReopen, replica_.now() + kReopenWithin);
  } else if (reopening_.has_failed()) {
    wait(Obstacle::kNone, {});
  } else {
    wait(obstacle_, std::max(next_try_, replica_.now()) - replica_.now());
  }
  alarm.no_later_than(replica_.now());
  return {};
}

bool KeeperElection::awaits_last_host(Alarm& alarm) {
  const Time turn = boundary_.last_host_awaited_until();
  if (replica_.now() >= turn) return false;
  replica_.keeper.open().refresh();
  alarm.no_later_than(next_try_ = std::min(turn, replica_.now() + kBetweenBallots / 2));
  return true;
}

bool KeeperElection::lets_members_go_first() {
  const Time turn = replica_.store.seats_members() ? kLongAgo : boundary_.members_awaited_until();
  if (replica_.now() >= turn) return false;
  replica_.keeper.take_reading();
  replica_.keeper.open().stay_connected(true);
  wait(Obstacle::kNone, turn - replica_.now());
  return true;
}

}  // namespace lanternhall::control
