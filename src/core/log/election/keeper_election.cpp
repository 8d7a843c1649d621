#include "core/log/election/keeper_election.h"

#include "core/log/replica/access_list.h"

namespace lanternhall::control {
namespace {

using keeper::Office;
using keeper::Purpose;
using keeper::Refusal;

constexpr int kQuickBallots = 12;
constexpr Duration kBetweenVainTries = 3s;
constexpr Duration kBetweenTriesInAFork = 30s;
// A keeper that has lost data may have granted terms that nobody here knows of. No term may be used
// twice, so a reopening skips at least this many.
constexpr uint64_t kTermsSkipped = 1000;

// The indexes of lost events may not be used twice either. So a reopening skips a million or more,
// and one that replaces another skips a million more than that did. A history may also be lost
// without a trace, and only the date can then put two of them in order. So the indexes go on from
// at least the Unix time in microseconds, which grows far faster than any log. The random part is
// for clocks that are wrong.
uint64_t indexes_to_skip(Term term, Replica& replica) {
  constexpr uint64_t kForEachTerm = 1000;
  constexpr Duration kLatestDate(int64_t{1} << 52);  // JavaScript counts exactly to twice that
  const uint64_t date = std::clamp(replica.date_for_grants(), {}, kLatestDate) / 1us;
  const uint64_t last = replica.whole_ledger().last_index();
  return std::max((term - replica.store.end().term) * kForEachTerm, std::max(date, last) - last) +
         replica.context.random.below(kForEachTerm * kTermsSkipped);
}

bool is_at_door(keeper::AccessStatus status) {
  return status == keeper::AccessStatus::kLockedOut || status == keeper::AccessStatus::kMustWait;
}

bool has_lost_call(keeper::AccessStatus status) {
  using enum keeper::AccessStatus;
  return status == kNoRecord || status == kInDoubt || status == kForgotten;
}

// Whether the keeper's log is older than this peer's. It may then end in a branch that an earlier
// reopening gave up.
bool is_outdated_backup(HistoryId history, const LogEnd& end, const Replica& replica) {
  const LogStore& store = replica.store;
  const Position settled = replica.settled();
  return store.is_kept() &&
         std::pair(start_of(history), end) < std::pair(start_of(store.seating_at(settled).history),
                                                       LogEnd{store.term_at(settled), settled});
}

}  // namespace

bool KeeperElection::creates() const {
  const LogStore& store = replica_.store;
  if (!store.is_kept() || call_exists_) return false;
  // An earlier run may have had the votes, and stopped before the keeper had stored anything.
  const Position last_try = store.council_position();
  return store.seating().keeper == kAnyKeeper ||
         (store.voted_for() == replica_.id() && replica_.settled() < last_try &&
          store.seating_at(last_try - 1).keeper == kAnyKeeper);
}

KeeperElection::Outcome KeeperElection::poll(Alarm& alarm) {
  if (turns_.review_leader()) {
    refusals_ = 0;
    next_try_ = kLongAgo;
    obstacle_ = Obstacle::kNone;
    members_.end_waiting_as_stranger();
  }
  if (const keeper::Client* client = replica_.keeper.client()) {
    if (client->view().status == keeper::AccessStatus::kRemoved) return Verdict::kCallRemoved;
    if (client->view().status == keeper::AccessStatus::kSuspended) return Verdict::kCallSuspended;
  }
  // The state is passed by value, since a step may replace it.
  Outcome outcome = std::visit([&](auto state) { return step(state, alarm); }, state_);
  if (catch_up_.has_applied_lost_leaves()) return Verdict::kReopened;
  if (forks_.has_appealed() && std::holds_alternative<std::monostate>(outcome)) {
    replica_.keeper.open().stay_connected(true);
    catch_up();
    const std::optional<Verdict> upheld = forks_.hear_appeal(holds_out(), alarm);
    if (upheld && !is_reopening()) outcome = *upheld;
  }
  const auto* verdict = std::get_if<Verdict>(&outcome);
  if (!verdict || (*verdict != Verdict::kForked && *verdict != Verdict::kKicked) ||
      (!forks_.may_take_back() && !forks_.is_usurped()))
    return outcome;
  wait(Obstacle::kForked, kBetweenTriesInAFork);
  return {};
}

KeeperElection::Outcome KeeperElection::step(const Waiting& /*waiting*/, Alarm& alarm) {
  const Time now = replica_.now();
  const Time turn = this->turn();
  if (keeper::Client* client = replica_.keeper.client();
      client && client->office() != Office::kNone)
    client->resign();
  if (replica_.store.seats_members()) return carry_out(members_.look(now >= next_try_, alarm));
  if (!creates() && reopening_.begins_unasked(alarm)) {
    obstacle_ = Obstacle::kKeeperForgot;
    state_ = Preparing{};
    alarm.no_later_than(now);
    return {};
  }
  // A moderator stays connected: it needs a fresh receipt to reopen the call, and must see any
  // loss.
  if (replica_.store.is_kept() &&
      (replica_.leader.is_close() || moderates(replica_.id(), replica_.ledger()))) {
    replica_.keeper.open().stay_connected(true);
  } else if (now < turn && replica_.leader.is_heard() && replica_.attendance.has_joined()) {
    replica_.keeper.close();
  }
  if (const Time due = std::max(turn, next_try_); now < due) {
    alarm.no_later_than(due);
    return {};
  }
  const Attendance& attendance = replica_.attendance;
  if (replica_.transport.budget().deaf ||
      (attendance.is_leaving() && (!attendance.has_joined() || turns_.hears_a_new_root()))) {
    alarm.no_later_than(next_try_ = now + Turns::kTurn);
  } else if (creates()) {
    stand(Purpose::kCreate, kNever);
  } else if (attendance.has_joined()) {
    stand(Purpose::kElect, kLongAgo);
  } else {
    return look_before_standing(alarm);
  }
  return {};
}

KeeperElection::Outcome KeeperElection::carry_out(MembersCouncil::Move move) {
  using enum MembersCouncil::Move;
  if (move == kStopAsKicked) return Verdict::kKicked;
  if (move == kStopAsForked) return Verdict::kForked;
  if (move == kAskForVote) stand(Purpose::kElect, kLongAgo);
  if (move == kImport) stand(Purpose::kCreate, kNever);
  if (move == kCatchUp) catch_up();
  if (move == kReadAtOtherKeeper) read_at_other_keeper();
  if (move == kHoldOut) obstacle_ = Obstacle::kForked;
  return {};
}

bool KeeperElection::is_about_to_win() const { return std::holds_alternative<Claiming>(state_); }

KeeperElection::Outcome KeeperElection::step(const Claiming& claiming, Alarm& alarm) {
  const keeper::Client& client = replica_.keeper.open();
  const Term term = replica_.store.term();
  const bool stands = claiming.is_counted ? term == claiming.term && members_.wanted_term() == 0
                                          : term <= claiming.term;
  if (!stands || client.office() != keeper::Office::kHosting || replica_.leader.is_heard() ||
      replica_.now() >= claiming.ends) {
    wait(Obstacle::kNone, {});
  } else if (claiming.is_counted || client.unsaved_bytes() > 0) {
    alarm.no_later_than(claiming.ends);
    return {};
  }
  alarm.no_later_than(replica_.now());
  if (!std::holds_alternative<Claiming>(state_)) return {};
  state_ = Claiming{claiming.term, claiming.began, replica_.now() + kIdlePatience, true};
  return KeepersVote{claiming.term, claiming.began};
}

void KeeperElection::on_elected_by_members() {
  const auto* claiming = std::get_if<Claiming>(&state_);
  if (!claiming || claiming->term != replica_.store.term()) replica_.keeper.open().resign();
  state_ = Waiting{};
  obstacle_ = Obstacle::kNone;
  members_.want_vote_for(0);
}

// A peer that has yet to join may only be slow to find the host, and would read the log in vain.
KeeperElection::Outcome KeeperElection::look_before_standing(Alarm& alarm) {
  keeper::Client& client = replica_.keeper.open();
  const keeper::View& view = client.view();
  const bool has_log = replica_.store.last() > 0;
  // Each new host that the keeper names gets as much time to be found as the first did.
  if (view.certified > sought_reign_ && std::exchange(sought_reign_, view.certified).term != 0)
    sought_since_ = replica_.now();
  // The host may be a guest whom nobody can reach, so a peer that has waited goes on to stand. A
  // former member does so at once, since it has little to read, and a newcomer only once it has
  // support. In a large call, a newcomer is more likely just waiting its turn in a crowd.
  const bool has_waited = replica_.now() - sought_since_ >= 2 * Turns::kLookAfter &&
                          (has_log || !replica_.transport.is_large_call());
  const bool is_locked_out = has_waited && (has_log || turns_.supporters() > 0);
  if (has_waited && !is_locked_out && view.status == keeper::AccessStatus::kAdmitted)
    turns_.ask_for_support();
  if (has_waited && obstacle_ == Obstacle::kOtherKeeper && hears_only_others(view) &&
      replica_.now() >= catch_up_.next_read()) {
    read_at_other_keeper();
    alarm.no_later_than(replica_.now());
    return {};
  }
  if (view.status == keeper::AccessStatus::kBanned) return Verdict::kKicked;
  // If this identity hosts alone on another device under another name, this run would be refused.
  // So it must not depose that host first.
  const Device* own = has_log && view.host.member == replica_.id()
                          ? replica_.whole_ledger().present({view.host.member, view.host.boot})
                          : nullptr;
  if (own && replica_.whole_ledger().roster().members().size() == 1 &&
      own->member.name != replica_.context.config.name && view.host_silence < Turns::kUnableFor) {
    if (replica_.now() - replica_.started > 2 * Turns::kUnableFor && client.in_touch())
      return Verdict::kOtherName;
    client.refresh();
    alarm.no_later_than(next_try_ = replica_.now() + kBetweenBallots);
    return {};
  }
  if (view.status == keeper::AccessStatus::kAdmitted &&
      (has_log || !catch_up_.has_examined_keepers_log()) &&
      (view.host_silence >= Turns::kUnableFor || view.host.member == replica_.id() ||
       is_locked_out)) {
    return stand_unless_refused(alarm);
  }
  if (view.status == keeper::AccessStatus::kNoRecord && !has_log) {
    replica_.keeper.close();  // the call is yet to be created, or imported
    wait(Obstacle::kNone, kBetweenVainTries);
  } else {
    const bool forgot = has_lost_call(view.status);
    const bool shut_out = view.status == keeper::AccessStatus::kShutOut;
    client.stay_connected(true);
    look_again(client);
    const Duration waited = replica_.now() - replica_.started;
    wait(forgot                               ? Obstacle::kKeeperForgot
         : is_at_door(view.status)            ? Obstacle::kDoor
         : shut_out                           ? Obstacle::kShutOut
         : has_log && hears_only_others(view) ? Obstacle::kOtherKeeper
                                              : Obstacle::kNone,
         std::clamp(waited / 8, kBetweenBallots / 4, kBetweenVainTries / 3));
  }
  alarm.no_later_than(next_try_);
  return {};
}

KeeperElection::Outcome KeeperElection::stand_unless_refused(Alarm& alarm) {
  if (awaits_last_host(alarm)) return {};
  if (own_admission_.begins_by_catching_up()) {
    catch_up();
    alarm.no_later_than(replica_.now());
    return {};
  }
  const std::optional<Verdict> verdict = own_admission_.before_standing();
  if (!verdict) {
    alarm.no_later_than(replica_.now() + kBetweenBallots);
  } else if (*verdict == Verdict::kAccepted) {
    stand(Purpose::kElect, kLongAgo);
  } else {
    return *verdict;
  }
  return {};
}

// Each look has time for its answer, and they grow rarer the longer that takes. If the last one
// showed a host, nothing can come of another until that may have been silent for long enough.
void KeeperElection::look_again(keeper::Client& client) {
  const Time now = replica_.now();
  const keeper::View& view = client.view();
  const bool is_admitted = view.status == keeper::AccessStatus::kAdmitted;
  if (now < next_look_ || (is_admitted && now - looked_at_ < Turns::kUnableFor - view.host_silence))
    return;
  client.refresh();
  const Duration trip = client.path_round_trip();
  const Duration pause = std::clamp((now - replica_.started) / 8, trip, 6 * trip);
  looked_at_ = now;
  next_look_ = now + (pause > trip ? replica_.context.random.jittered(pause) : pause);
}

void KeeperElection::stand_now() {
  if (!is_reopening() && !std::holds_alternative<Candidacy>(state_))
    stand(Purpose::kElect, replica_.now() + 2 * kPatience);
}

void KeeperElection::stand(Purpose purpose, Time out_of_turn_until) {
  const LogStore& store = replica_.store;
  keeper::Client& client = replica_.keeper.open();
  const keeper::View& view = client.view();
  const bool knows = view.status >= keeper::AccessStatus::kForgotten;
  keeper::Reign reign{knows ? view.history : store.history(),
                      std::max(view.newest.term, store.term()) + 1};
  if (purpose == Purpose::kElect) reign.term = std::max(reign.term, turns_.first_free_term());
  if (purpose == Purpose::kElect && members_.wanted_term() != 0)
    reign.term = std::max(view.newest.term + 1, members_.wanted_term());
  if (purpose == Purpose::kReopen || (purpose == Purpose::kCreate && store.imported())) {
    const Context& context = replica_.context;
    const Duration clock = context.config.wall_clock + (context.now - replica_.started);
    const uint64_t last = std::max(view.newest.history, store.history());
    const uint64_t began =
        std::max<uint64_t>(std::max<int64_t>(clock / 1s, 0), (last >> kLowBitsInHistory) + 1);
    Random& random = replica_.context.random;
    reign = {began << kLowBitsInHistory | random.below(1 << (kLowBitsInHistory - 1)),
             reign.term + kTermsSkipped + random.below(kTermsSkipped)};
    if (hears_only_others(view)) replica_.keeper.accept_any_keeper();
  }
  catch_up_.prepare_client();
  // A shorter log may end in another branch.
  const bool is_shorter = purpose == Purpose::kReopen && view.end.position > store.base() + 1 &&
                          view.end.position < replica_.settled();
  const Position after = purpose == Purpose::kElect || catch_up_.seeks_fork()
                             ? catch_up_.resume_after()
                         : is_shorter ? view.end.position - 1
                                      : catch_up_.read_after();
  client.stand({purpose, reign, after, turns_.supporters(), replica_.isolation.has_kept_company(),
                turns_.patience_with_host(), reopening_.examined_history(),
                keeper::opens(purpose) ? reopening_.authority() : std::nullopt,
                replica_.tree.root() == replica_.id() && replica_.tree.root_since() > stood_at_});
  if (purpose != Purpose::kReopen) reopening_.end();
  replica_.context.driver.trace({.kind = TraceKind::kStood, .term = reign.term});
  stood_at_ = replica_.now();
  state_ = Candidacy{purpose, reign, out_of_turn_until};
}

KeeperElection::Outcome KeeperElection::step(const Candidacy& candidacy, Alarm& alarm) {
  keeper::Client& client = replica_.keeper.open();
  const Time now = replica_.now();
  Outcome outcome;
  if (client.office() == Office::kElected) {
    outcome = take_office(candidacy);
    // A candidate that the keeper has elected may still be waiting for its own disk.
    if (std::holds_alternative<std::monostate>(outcome) &&
        std::holds_alternative<Candidacy>(state_) &&
        replica_.keeper.open().office() == Office::kElected) {
      alarm.no_later_than(now + kDiskTurn);
      return {};
    }
  } else if (client.office() != Office::kStanding) {
    outcome = on_refusal(candidacy);
  } else if (now >= candidacy.out_of_turn_until &&
             ((now < turn() && !client.in_touch()) || candidacy.purpose == Purpose::kReopen)) {
    // A ballot that has reached the keeper is never abandoned, since votes that nobody uses would
    // stop the current host.
    if (candidacy.purpose == Purpose::kReopen) reopening_.give_up("the rendezvous does not answer");
    wait(obstacle_, {});
  } else {
    const keeper::View& view = client.view();
    if (hears_only_others(view)) obstacle_ = Obstacle::kOtherKeeper;
    if (now < candidacy.out_of_turn_until) alarm.no_later_than(candidacy.out_of_turn_until);
    return {};
  }
  alarm.no_later_than(now);
  return outcome;
}

KeeperElection::Outcome KeeperElection::on_refusal(const Candidacy& candidacy) {
  keeper::Client& client = replica_.keeper.open();
  const keeper::AccessStatus told = client.view().status;
  const Refusal refusal = client.office() == Office::kRefused ? client.refusal() : Refusal::kNone;
  const bool guessed_wrong = refusal == Refusal::kTermTaken || refusal == Refusal::kTermTooHigh ||
                             refusal == Refusal::kOtherHistory;
  const int refusals = ++refusals_;
  if (told == keeper::AccessStatus::kBanned) return Verdict::kKicked;
  if (refusal == Refusal::kNeedsToken && creates()) return Verdict::kNeedsToken;
  if (refusal == Refusal::kTermTaken && candidacy.purpose == Purpose::kElect &&
      client.view().newest > client.view().certified) {
    let_rival_finish();
    return {};
  }
  if (const auto next =
          candidacy.purpose == Purpose::kReopen ? reopening_.on_refusal() : std::nullopt) {
    state_ = Preparing{};
    if (next == Reopening::Step::kGiveUp) wait(Obstacle::kNone, {});
    return {};
  }
  if (guessed_wrong && (refusals == 1 || candidacy.purpose == Purpose::kReopen)) {
    stand(candidacy.purpose, candidacy.out_of_turn_until);
    return {};
  }
  if (candidacy.purpose == Purpose::kReopen) {
    reopening_.give_up(refusal == Refusal::kHostObjects ? "another member is reopening it"
                                                        : keeper::explain(refusal));
    wait(obstacle_, {});
  } else if (refusal == Refusal::kExists) {
    call_exists_ = true;
    wait(Obstacle::kNone, {});
  } else if (refusal == Refusal::kHostObjects && candidacy.purpose == Purpose::kElect &&
             std::ranges::count(shunned_, client.view().host.member) > 0 &&
             moderates(replica_.id(), replica_.ledger())) {
    stand(Purpose::kOverrule, replica_.now() + 2 * kPatience);
  } else if (refusal == Refusal::kHostObjects) {
    // A host gives way to a larger part of the call, so the next ballot says how many members
    // support this candidate.
    turns_.ask_for_support();
    // The host may be a newcomer who came while this part of the call was asleep or offline.
    if (!replica_.transport.find(client.view().host.member)) replica_.transport.seek_members();
    const bool may_prevail = refusals == 1 || (turns_.supporters() > 0 && refusals < kQuickBallots);
    // The host must hear of a rival every few seconds, so only a slow member waits much longer.
    const Duration pause =
        std::max((may_prevail ? 1 : 2) * kBetweenBallots,
                 std::min(refusals - 1, may_prevail ? 2 : 8) * client.path_round_trip());
    wait(Obstacle::kHostObjects,
         refusals > 1 ? replica_.context.random.between(pause * 3 / 4, pause) : pause);
    // This run may have been replaced by another of its identity, and only the log can tell it so.
    // That cannot be true of a newcomer, which must not read from a keeper that has yet to learn of
    // a closed door.
    if (refusals > 2 && replica_.store.last() > 0) catch_up();
  } else if (refusal == Refusal::kNeedsToken) {
    wait(Obstacle::kNeedsToken, kBetweenVainTries);
  } else if (refusal == Refusal::kMustReopen ||
             (has_lost_call(told) && candidacy.purpose != Purpose::kCreate)) {
    wait(Obstacle::kKeeperForgot, kBetweenVainTries);
  } else if (is_at_door(told)) {
    wait(Obstacle::kDoor, kBetweenVainTries);
  } else if (told == keeper::AccessStatus::kShutOut) {
    wait(Obstacle::kShutOut, kBetweenVainTries);
  } else if (refusal >= Refusal::kServerFull) {
    wait(Obstacle::kFull, kBetweenVainTries);
  } else {
    // The wait is random, or candidates that split the servers' votes would do so again.
    wait(Obstacle::kNone,
         replica_.context.random.between({}, std::min(refusals, 3) * kBetweenBallots));
  }
  return {};
}

// The rival needs a round trip to show its votes. If that has not been enough, disks may be slow,
// and it gets as long as this ballot took. A random extra separates candidates that keep splitting
// the vote.
void KeeperElection::let_rival_finish() {
  const Duration took = refusals_ > 1 ? replica_.now() - stood_at_ : Duration{};
  const Duration trip = replica_.keeper.open().round_trip();
  wait(Obstacle::kNone, std::max(trip, std::min(took, 3 * Turns::kTurn)) +
                            replica_.context.random.between({}, std::min(refusals_, 4) * trip));
}

void KeeperElection::wait(Obstacle obstacle, Duration before_next_try) {
  if (keeper::Client* client = replica_.keeper.client()) {
    client->resign();
    // The keeper has not lost anything. It holds another branch, which nobody should be advised to
    // replace.
    if (obstacle == Obstacle::kKeeperForgot && client->view().may_take_back)
      obstacle = Obstacle::kForked;
  }
  // This server may have been separated from the call's own keeper, which may still serve the call.
  if (reopening_.has_failed()) replica_.keeper.close();
  state_ = Waiting{};
  reopening_.end();
  replica_.older_entries.salvaged = {};
  obstacle_ = obstacle;
  next_try_ = replica_.now() + before_next_try;
}

KeeperElection::Outcome KeeperElection::take_office(const Candidacy& candidacy) {
  LogStore& store = replica_.store;
  keeper::Client& client = replica_.keeper.open();
  LogEnd base{client.base().term, client.base().position};
  const bool was_empty = store.last() == 0;
  const bool opens = keeper::opens(candidacy.purpose);
  const bool was_reopened =
      !opens && start_of(candidacy.reign.history) > start_of(store.seating().history);
  // A member's committed entries may have brought a later term than this one.
  if (store.term() > candidacy.reign.term ||
      (store.term() == candidacy.reign.term && candidacy.reign.term != members_.wanted_term())) {
    wait(Obstacle::kNone, kBetweenBallots);
    return {};
  }
  if (catch_up_.drop_late_snapshot()) {
    stand(candidacy.purpose, replica_.now() + 2 * kPatience);
    return {};
  }
  if (!opens && catch_up_.drop_withheld_reading()) {
    wait(Obstacle::kUnreadable, kBetweenVainTries);
    return {};
  }
  if (members_.begins_to_wait_as_stranger()) {
    wait(Obstacle::kNone, MembersCouncil::kSlowestLook);
    return {};
  }
  const Verdict own =
      opens ? Verdict::kAccepted : own_admission_.before_taking_office(base.position);
  if (own != Verdict::kAccepted) return own;
  if (!opens && lets_members_go_first()) return {};
  const bool loses_events = members_.would_lose_events();
  const bool takes_back = opens && (client.view().may_take_back || obstacle_ == Obstacle::kForked);
  const bool is_outdated = opens && is_outdated_backup(client.view().history, base, replica_);
  if (!takes_back && !loses_events && !catch_up_.skip_what_the_keeper_lacks()) return {};
  const bool fits = !loses_events && catch_up_.take_reading();
  const bool is_fork = !fits || (base.position < replica_.settled() && !store.holds(base));
  if (is_fork && !takes_back && !is_outdated && forks_.begins_to_seek_fork()) {
    stand(candidacy.purpose, replica_.now() + kReopenWithin);
    return {};
  }
  if ((takes_back || is_outdated || (opens && is_fork && forks_.is_usurped())) &&
      !(fits && store.holds(base))) {
    client.disown_base();
    base = {};
  } else if (!fits) {
    return Verdict::kForked;
  }
  if (base.position < replica_.settled() && (was_reopened || !store.holds(base)))
    return Verdict::kForked;
  if (!store.holds(base) ||
      (base.position < replica_.settled() && !opens && store.seating_at(base.position).is_kept())) {
    const Obstacle obstacle = store.holds(base) ? Obstacle::kKeeperForgot : Obstacle::kUnreadable;
    if (candidacy.purpose == Purpose::kReopen) reopening_.give_up(explain(Holdup{obstacle}).text);
    wait(obstacle, kBetweenVainTries);
    return {};
  }
  if (candidacy.purpose == Purpose::kReopen && !moderates(replica_.id(), replica_.whole_ledger())) {
    reopening_.give_up(explain(Verdict::kNotModerator).text);
    wait(Obstacle::kKeeperForgot, kBetweenVainTries);
    return {};
  }
  // Members may have committed more than the keeper has, unless it was their whole council.
  if (!opens && store.seating_at(base.position).is_kept()) store.truncate(base.position);
  if (!opens && !store.is_kept()) {
    if (members_.wanted_term() == 0) {
      wait(Obstacle::kNone, {});
    } else {
      client.claim();
      state_ = Claiming{candidacy.reign.term, replica_.now(), replica_.now() + kIdlePatience};
    }
    return {};
  }
  return begin_reign(candidacy, base, was_empty);
}

Mandate KeeperElection::begin_reign(const Candidacy& candidacy, const LogEnd& base,
                                    bool was_empty) {
  LogStore& store = replica_.store;
  const keeper::Client& client = replica_.keeper.open();
  const bool opens = keeper::opens(candidacy.purpose);
  LANTERNHALL_REQUIRE(candidacy.purpose != Purpose::kReopen || reopening_.has_all_or_is_forced());
  store.set_vote(candidacy.reign.term, replica_.id());
  const Duration silence =
      replica_.attendance.has_joined() ? Duration{} : client.view().meeting_silence;
  if (was_empty)
    boundary_.skip_earlier_events(client.view().servers == 1 ? base.position : client.view().kept);
  const Gathering* gathering = reopening_.gathering();
  const auto is_meeting = [](const auto& answer) {
    return answer.second.is_fresh && answer.second.log.is_meeting;
  };
  const Position confirmed =
      store.imported() ? store.last()
                       : std::max({replica_.settled(), std::min(base.position, client.view().kept),
                                   Position{1}});
  Mandate mandate{
      .seating = {.council = with({}, kKeepersSeat),
                  .history = opens ? candidacy.reign.history : store.seating().history,
                  .keeper = client.view().keeper.value_or(kAnyKeeper),
                  .policy = replica_.whole_ledger().policy(),
                  .history_follows = candidacy.purpose == Purpose::kReopen ? confirmed : 0,
                  .permit = opens ? replica_.keeper.permit() : store.seating().permit},
      .by_keeper = candidacy.purpose,
      .skipped_indexes = candidacy.purpose == Purpose::kReopen
                             ? indexes_to_skip(candidacy.reign.term, replica_)
                             : 0,
      .is_meeting = gathering && std::ranges::any_of(gathering->answers(), is_meeting),
      .silence = std::min(silence, client.view().uptime)};
  state_ = Waiting{};
  reopening_.end();
  obstacle_ = Obstacle::kNone;
  refusals_ = 0;
  return mandate;
}

Holdup KeeperElection::holdup() const {
  if (!reopening_.absent().empty()) {
    Holdup holdup{Obstacle::kReopeningWaits, reopening_.absent()};
    for (const MemberId member : shunned_) {
      const Device* device = replica_.whole_ledger().device(member);
      if (device && std::ranges::count(holdup.absent, device->member.name) > 0)
        holdup.being_kicked.push_back(device->member.name);
    }
    return holdup;
  }
  if (holds_out() && forks_.is_run_by_the_kicked()) return {Obstacle::kUsurped};
  if (std::vector<std::string> names = forks_.lost_kicks(); holds_out() && !names.empty())
    return {Obstacle::kLostKick, std::move(names)};
  if (obstacle_ != Obstacle::kNone) return {obstacle_};
  if (members_.applies()) return members_.holdup();
  const keeper::Client* client = replica_.keeper.client();
  if (!client || !replica_.store.is_kept()) return {};
  keeper::View view = client->view();
  if (!creates() && has_lost_call(view.status)) return {Obstacle::kKeeperForgot};
  view.other_keeper =
      catch_up_.has_met_other_keeper() && !creates();  // any keeper will do for a new call
  return {client->in_touch() ? Obstacle::kNone : why_unanswered(view)};
}

}  // namespace lanternhall::control
