#include "core/log/raft/keeper_election.h"

#include "core/keeper/wire/channel.h"
#include "core/log/raft/access_list.h"

namespace lanternhall::control {
namespace {

using keeper::kMeetingEndsAfter;
using keeper::Office;
using keeper::Purpose;
using keeper::Refusal;

// Time for whoever is ahead to win and be heard. A needless ballot costs only a probe of the host.
constexpr Duration kTurn = 500ms;
constexpr int kTurnsBeforeTheRest = 3;
// A host hears from the keeper every second. One that has not for this long may be cut off from it.
constexpr Duration kUnableFor = 2500ms;
// The tree's silence limit under scattered loss of 20%.
constexpr Duration kLimitWithoutBursts = 250ms;
constexpr Duration kSupportHolds = 2s;
constexpr Duration kBetweenBallots = 400ms;
constexpr int kQuickBallots = 12;
constexpr Duration kBetweenVainTries = 3s;
constexpr Duration kDiskTurn = 20ms;
constexpr Duration kBetweenReads = 2s;
constexpr Duration kLongestRead = 30s;
// After an outage, those who have gone on meeting reach the keeper by then. With more,
// recovery could pass its 6 s.
constexpr Duration kMembersReturnWithin = 4500ms;
constexpr Duration kHostReturnsWithin = 2s;  // it calls its servers about once a second
constexpr Duration kLongestOutage = 1h;      // so that the first to come next week does not wait
// A keeper that forgot may have granted terms that nobody here knows of. None may be used twice.
constexpr uint64_t kTermsSkipped = 1000;

bool is_at_door(keeper::Standing standing) {
  return standing == keeper::Standing::kLockedOut || standing == keeper::Standing::kMustWait;
}

bool has_lost_call(keeper::Standing standing) {
  using enum keeper::Standing;
  return standing == kNoRecord || standing == kInDoubt || standing == kForgotten;
}

bool is_moderator(const Ledger& ledger, MemberId member) {
  const Account* account = ledger.account(member);
  return account && account->member.appointed();
}

bool is_of_another_branch(const keeper::Snapshot& snapshot, const Replica& replica) {
  const Position shared = std::min(snapshot.covers.position, replica.settled());
  return replica.store.differs(shared, Summary::of(snapshot.bytes).lineage.tag_at(shared));
}

// It may end in a branch that an earlier reopening gave up.
bool is_outdated_backup(HistoryId history, const LogEnd& end, const Replica& replica) {
  const LogStore& store = replica.store;
  const Position settled = replica.settled();
  return store.is_kept() &&
         std::pair(start_of(history), end) < std::pair(start_of(store.seating_at(settled).history),
                                                       LogEnd{store.term_at(settled), settled});
}

// Where members vote, a folder need not have noted how much of its log is committed.
bool holds_no_events(const Replica& replica) {
  return replica.settled() == 0 && (replica.store.last() == 0 || replica.store.is_kept());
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

// ---- Whose turn it is ----

void KeeperElection::on_host_lost_root(MemberId new_root, Duration silence_limit) {
  const Contact* host = replica_.transport.find(replica_.leader.id());
  if (host && (replica_.leader.is_close() || new_root == replica_.id()))
    replica_.leader.suspect_no_later_than(host->last_heard + silence_limit);
}

// A burst that hides the host from this peer may hide it from the keeper's probe too. Events can
// wait longer than media, so they sit out much rarer ones.
void KeeperElection::set_silence_limit(Duration limit) {
  bursts_last_ = std::max(4 * (limit - kLimitWithoutBursts), Duration{});
}

void KeeperElection::note_leader() {
  const std::pair leader(replica_.store.term(), replica_.leader.id());
  if (std::exchange(followed_, leader) != leader) following_since_ = replica_.now();
  if (replica_.now() < missed_since() && replica_.leader.is_heard()) {
    refusals_ = 0;
    next_try_ = kLongAgo;
    obstacle_ = Obstacle::kNone;
    meeting_is_over_ = false;
    keepers_ledger_.reset();
  }
}

// A host that is heard may still be of no use: it may not hear this peer, or not reach the keeper.
Time KeeperElection::missed_since() const {
  const KnownLeader& leader = replica_.leader;
  if (leader.is_heard() && replica_.now() - leader.unheard_at() < kIdlePatience) return kLongAgo;
  const Time able_at = std::max(replica_.host.able_at(), following_since_);
  const bool watches = leader.id() != kNobody && leader.is_close();
  return watches ? std::min(leader.suspect_at(), able_at + kUnableFor) : leader.suspect_at();
}

Time KeeperElection::turn() const {
  if (creates()) return kLongAgo;
  if (seats_members()) return replica_.leader.suspect_at();
  const MemberId self = replica_.id();
  const Time missed = missed_since();
  if (!replica_.attendance.has_joined()) {
    // A member's long patience is for the deputies' turns, but nobody else may be left.
    const Time silent = std::min(missed, replica_.leader.heard_at() + kPatience);
    return std::max({silent, replica_.started, leader_named_at_ + kLookAfter}) + kLookAfter;
  }
  const MemberList& succession = replica_.host.succession();
  const bool fit = replica_.attendance.fitness() == Fitness::kFit;
  if (fit && replica_.tree.root() == self) return missed;
  if (fit && succession.contains(self)) {
    const bool root_is_ahead = replica_.tree.root() != replica_.host.id();
    const auto is_ahead = [&](MemberId one) { return one != replica_.tree.root(); };
    const auto ahead =
        std::count_if(succession.begin(), std::ranges::find(succession, self), is_ahead);
    return missed + (ahead + (root_is_ahead ? 1 : 0)) * kTurn;
  }
  // The rest share one turn, in which their ids part them. Others may tell them of a host.
  const Duration offset(static_cast<uint64_t>(self) % static_cast<uint64_t>(kTurn.count()));
  const int turns = std::min(1 + static_cast<int>(succession.size()), kTurnsBeforeTheRest);
  // Those ahead have had their turns while this peer bore a longer silence.
  const Time able_at = replica_.host.able_at();
  const Time after_others =
      std::clamp(missed + turns * kTurn, able_at + kUnableFor, able_at + kIdlePatience);
  return std::max(missed, after_others) + offset;
}

void KeeperElection::on_suspicion(const Contact& from, const Suspicion& suspicion) {
  if (supporters_.size() > kMaxMembers) supporters_.clear();
  if (replica_.store.last() == 0 || replica_.whole_ledger().may_read(from.id))
    supporters_[from.id] = replica_.now();
  // Support needs less proof than a ballot: one heartbeat that is overdue.
  const Duration sooner = replica_.leader.is_close() ? Duration{} : kIdlePatience / 2;
  if (!suspicion.is_reply && replica_.now() + sooner >= missed_since())
    replica_.post.send_urgently(from.id, Suspicion{.is_reply = true});
}

void KeeperElection::ask_for_support() {
  for (const Contact& contact : replica_.transport.contacts())
    replica_.post.send_urgently(contact.id, Suspicion{});
}

uint32_t KeeperElection::supporters() const {
  return static_cast<uint32_t>(std::ranges::count_if(supporters_, [this](const auto& one) {
    return replica_.now() - one.second <= kSupportHolds;
  }));
}

// ---- The steps ----

KeeperElection::Outcome KeeperElection::poll(Alarm& alarm) {
  note_leader();
  note_outage();
  if (const keeper::Client* client = replica_.keeper.client();
      client && client->view().standing == keeper::Standing::kRemoved)
    return Verdict::kCallRemoved;
  // By value, since a step may change the state.
  Outcome outcome = std::visit([&](auto state) { return step(state, alarm); }, state_);
  if (appealed_at_ != kNever && std::holds_alternative<std::monostate>(outcome))
    outcome = hear_appeal(alarm);
  const auto* verdict = std::get_if<Verdict>(&outcome);
  if (!verdict || (*verdict != Verdict::kForked && *verdict != Verdict::kKicked) ||
      (!may_take_back() && !is_usurped()))
    return outcome;
  wait(Obstacle::kForked, kLongestRead);
  return {};
}

KeeperElection::Outcome KeeperElection::step(const Waiting& /*waiting*/, Alarm& alarm) {
  const Time now = replica_.now();
  const Time turn = this->turn();
  if (keeper::Client* client = replica_.keeper.client();
      client && client->office() != Office::kNone)
    client->resign();
  if (seats_members()) return wait_beside_members(alarm);
  if (tries_unasked(alarm)) return {};
  // A moderator's receipt is its right to reopen the call, and its view says when it must.
  if (replica_.store.is_kept() &&
      (replica_.leader.is_close() || is_moderator(replica_.ledger(), replica_.id()))) {
    replica_.keeper.open().stay_connected(true);
  } else if (now < turn && replica_.leader.is_heard() && replica_.attendance.has_joined()) {
    replica_.keeper.close();
  }
  if (const Time due = std::max(turn, next_try_); now < due) {
    alarm.no_later_than(due);
    return {};
  }
  const Attendance& attendance = replica_.attendance;
  if (replica_.transport.budget().deaf || (attendance.is_leaving() && !attendance.has_joined())) {
    alarm.no_later_than(next_try_ = now + kTurn);
  } else if (creates()) {
    stand(Purpose::kCreate, kNever);
  } else if (attendance.has_joined()) {
    stand(Purpose::kElect, kLongAgo);
  } else {
    return look_before_standing(alarm);
  }
  return {};
}

// Servers cannot tell that their own network was down, as it may have been until this run came.
bool KeeperElection::awaits_last_host(Alarm& alarm) {
  keeper::Client& client = replica_.keeper.open();
  const keeper::View& view = client.view();
  const Time turn = std::min(first_answered_at_, replica_.now()) + kHostReturnsWithin;
  const bool is_listed = replica_.store.last() >= view.end.position &&
                         replica_.whole_ledger().roster().find(replica_.id());
  if (replica_.now() >= turn || view.is_closed || view.host_silence < kMeetingEndsAfter - 1s ||
      view.host_silence >= kLongestOutage || is_listed)
    return false;
  client.refresh();
  alarm.no_later_than(next_try_ = std::min(turn, replica_.now() + kBetweenBallots / 2));
  return true;
}

// A peer that has yet to join may only be slow to find the host, and would read the log in vain.
KeeperElection::Outcome KeeperElection::look_before_standing(Alarm& alarm) {
  keeper::Client& client = replica_.keeper.open();
  const keeper::View& view = client.view();
  const bool has_log = replica_.store.last() > 0;
  // Each new host gets the same time to be found as the first.
  if (view.certified > sought_reign_ && std::exchange(sought_reign_, view.certified).term != 0)
    sought_since_ = replica_.now();
  // The host may be a guest whom nobody can reach. A former member has little to read, and a
  // newcomer stands only once it has support.
  // In a large call, it is more likely to be waiting its turn among a crowd.
  const bool has_waited = replica_.now() - sought_since_ >= 2 * kLookAfter &&
                          (has_log || !replica_.transport.is_large_call());
  const bool is_locked_out = has_waited && (has_log || supporters() > 0);
  if (has_waited && !is_locked_out && view.standing == keeper::Standing::kAdmitted)
    ask_for_support();
  if (has_waited && obstacle_ == Obstacle::kOtherKeeper && hears_only_others(view) &&
      replica_.now() >= next_read_) {
    read_abroad();
    alarm.no_later_than(replica_.now());
    return {};
  }
  if (view.standing == keeper::Standing::kBanned) return Verdict::kKicked;
  // A lone host gives way to a second device, which must not end it only to be refused.
  const Account* own = has_log && view.host.member == replica_.id()
                           ? replica_.whole_ledger().present({view.host.member, view.host.boot})
                           : nullptr;
  if (own && replica_.whole_ledger().roster().members().size() == 1 &&
      own->member.name != replica_.context.config.name && view.host_silence < kUnableFor) {
    if (replica_.now() - replica_.started > 2 * kUnableFor && client.in_touch())
      return Verdict::kOtherName;
    client.refresh();
    alarm.no_later_than(next_try_ = replica_.now() + kBetweenBallots);
    return {};
  }
  if (view.standing == keeper::Standing::kAdmitted &&
      (has_log || read_through_ != std::pair(view.history, view.end)) &&
      (view.host_silence >= kUnableFor || view.host.member == replica_.id() || is_locked_out)) {
    if (!awaits_last_host(alarm)) stand(Purpose::kElect, kLongAgo);
    return {};
  }
  if (view.standing == keeper::Standing::kNoRecord && !has_log) {
    replica_.keeper.close();  // the call is yet to be created, or imported
    wait(Obstacle::kNone, kBetweenVainTries);
  } else {
    const bool forgot = has_lost_call(view.standing);
    const bool shut_out = view.standing == keeper::Standing::kShutOut;
    client.stay_connected(true);
    client.refresh();
    const Duration waited = replica_.now() - replica_.started;
    wait(forgot                               ? Obstacle::kMustReopen
         : is_at_door(view.standing)          ? Obstacle::kDoor
         : shut_out                           ? Obstacle::kShutOut
         : has_log && hears_only_others(view) ? Obstacle::kOtherKeeper
                                              : Obstacle::kNone,
         std::clamp(waited / 8, kBetweenBallots / 4, kBetweenVainTries / 3));
  }
  alarm.no_later_than(next_try_);
  return {};
}

void KeeperElection::stand_now() {
  if (!is_reopening() && !std::holds_alternative<Standing>(state_))
    stand(Purpose::kElect, replica_.now() + 2 * kPatience);
}

void KeeperElection::stand(Purpose purpose, Time out_of_turn_until) {
  const LogStore& store = replica_.store;
  keeper::Client& client = replica_.keeper.open();
  const keeper::View& view = client.view();
  const bool knows = view.standing >= keeper::Standing::kForgotten;
  keeper::Reign reign{knows ? view.history : store.history(),
                      std::max(view.newest.term, store.term()) + 1};
  if (purpose == Purpose::kElect && wanted_term_ != 0)
    reign.term = std::max(view.newest.term + 1, wanted_term_);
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
  replica_.keeper.take_reading();
  if (reads_whole_log_) client.read_whole_log();
  // A shorter log may end in another branch.
  const bool is_shorter = purpose == Purpose::kReopen && view.end.position > store.base() + 1 &&
                          view.end.position < replica_.settled();
  const Position after = purpose == Purpose::kElect || shared_through_ != 0 ? resume_after()
                         : is_shorter                                       ? view.end.position - 1
                                                                            : read_after();
  client.stand({purpose, reign, after, supporters(), solitude_.is_meeting(), bursts_last_,
                examined_history_});
  if (purpose != Purpose::kReopen) gathering_.reset();
  replica_.context.driver.trace({.kind = TraceKind::kStood, .term = reign.term});
  stood_at_ = replica_.now();
  state_ = Standing{purpose, reign, out_of_turn_until};
}

KeeperElection::Outcome KeeperElection::step(const Standing& standing, Alarm& alarm) {
  keeper::Client& client = replica_.keeper.open();
  const Time now = replica_.now();
  Outcome outcome;
  if (client.office() == Office::kElected) {
    outcome = take_office(standing);
    // It may be waiting for its disk.
    if (std::holds_alternative<std::monostate>(outcome) &&
        std::holds_alternative<Standing>(state_) &&
        replica_.keeper.open().office() == Office::kElected) {
      alarm.no_later_than(now + kDiskTurn);
      return {};
    }
  } else if (client.office() != Office::kStanding) {
    outcome = on_refusal(standing);
  } else if (now >= standing.out_of_turn_until &&
             ((now < turn() && !client.in_touch()) || standing.purpose == Purpose::kReopen)) {
    // A ballot that the keeper has is seen through. Votes that nobody uses would stop the host.
    if (standing.purpose == Purpose::kReopen) reopening_failure_ = "the rendezvous does not answer";
    wait(obstacle_, {});
  } else {
    const keeper::View& view = client.view();
    if (hears_only_others(view)) obstacle_ = Obstacle::kOtherKeeper;
    if (now < standing.out_of_turn_until) alarm.no_later_than(standing.out_of_turn_until);
    return {};
  }
  alarm.no_later_than(now);
  return outcome;
}

KeeperElection::Outcome KeeperElection::on_refusal(const Standing& standing) {
  keeper::Client& client = replica_.keeper.open();
  const keeper::Standing told = client.view().standing;
  const Refusal refusal = client.office() == Office::kRefused ? client.refusal() : Refusal::kNone;
  const bool guessed_wrong = refusal == Refusal::kTermTaken || refusal == Refusal::kTermTooHigh ||
                             refusal == Refusal::kOtherHistory;
  const int refusals = ++refusals_;
  if (told == keeper::Standing::kBanned) return Verdict::kKicked;
  if (refusal == Refusal::kNeedsToken && creates()) return Verdict::kNeedsToken;
  if (refusal == Refusal::kTermTaken && standing.purpose == Purpose::kElect &&
      client.view().newest > client.view().certified) {
    let_rival_finish();
    return {};
  }
  if (standing.purpose == Purpose::kReopen && yields_to_later_history()) return {};
  if (guessed_wrong && (refusals == 1 || standing.purpose == Purpose::kReopen)) {
    stand(standing.purpose, standing.out_of_turn_until);
    return {};
  }
  if (standing.purpose == Purpose::kReopen) {
    reopening_failure_ = refusal == Refusal::kHostObjects ? "another member is reopening it"
                                                          : keeper::explain(refusal);
    next_unasked_try_ = replica_.now() + kBetweenVainTries;
    wait(obstacle_, {});
  } else if (refusal == Refusal::kExists) {
    call_exists_ = true;
    wait(Obstacle::kNone, {});
  } else if (refusal == Refusal::kHostObjects && standing.purpose == Purpose::kElect &&
             std::ranges::count(shunned_, client.view().host.member) > 0 &&
             is_moderator(replica_.ledger(), replica_.id())) {
    stand(Purpose::kOverrule, replica_.now() + 2 * kPatience);
  } else if (refusal == Refusal::kHostObjects) {
    // The host gives way to a larger part of the call, so the next ballot says how large this is.
    ask_for_support();
    const bool may_prevail = refusals == 1 || (supporters() > 0 && refusals < kQuickBallots);
    wait(Obstacle::kHostObjects, (may_prevail ? 1 : 2) * kBetweenBallots);
    // This run may have been replaced, which nobody is left to tell it. A newcomer has not been,
    // and must not read at a keeper that has yet to learn of a closed door.
    if (refusals > 2 && replica_.store.last() > 0) catch_up();
  } else if (refusal == Refusal::kNeedsToken) {
    wait(Obstacle::kNeedsToken, kBetweenVainTries);
  } else if (refusal == Refusal::kMustReopen ||
             (has_lost_call(told) && standing.purpose != Purpose::kCreate)) {
    wait(Obstacle::kMustReopen, kBetweenVainTries);
  } else if (is_at_door(told)) {
    wait(Obstacle::kDoor, kBetweenVainTries);
  } else if (told == keeper::Standing::kShutOut) {
    wait(Obstacle::kShutOut, kBetweenVainTries);
  } else if (refusal >= Refusal::kServerFull) {
    wait(Obstacle::kFull, kBetweenVainTries);
  } else {
    // Candidates that split the servers' votes would do so again, unless chance parted them.
    wait(Obstacle::kNone,
         replica_.context.random.between({}, std::min(refusals, 3) * kBetweenBallots));
  }
  return {};
}

// The rival needs a round trip to show its votes. If that has not been enough, disks may be slow,
// and it gets as long as this ballot took. Chance parts those who keep splitting the vote.
void KeeperElection::let_rival_finish() {
  const Duration took = refusals_ > 1 ? replica_.now() - stood_at_ : Duration{};
  const Duration trip = replica_.keeper.open().round_trip();
  wait(Obstacle::kNone, std::max(trip, std::min(took, 3 * kTurn)) +
                            replica_.context.random.between({}, std::min(refusals_, 4) * trip));
}

void KeeperElection::wait(Obstacle obstacle, Duration before_next_try) {
  if (keeper::Client* client = replica_.keeper.client()) {
    client->resign();
    // The keeper has lost nothing of the other branch, so nobody is advised to replace that.
    if (obstacle == Obstacle::kMustReopen && client->view().may_take_back)
      obstacle = Obstacle::kForked;
  }
  // It may have been let loose from the call's own keeper.
  if (!reopening_failure_.empty()) replica_.keeper.close();
  state_ = Waiting{};
  gathering_.reset();
  replica_.older_entries.salvaged = {};
  obstacle_ = obstacle;
  next_try_ = replica_.now() + before_next_try;
}

KeeperElection::Outcome KeeperElection::take_office(const Standing& standing) {
  LogStore& store = replica_.store;
  keeper::Client& client = replica_.keeper.open();
  LogEnd base{client.base().term, client.base().position};
  const bool was_empty = store.last() == 0;
  const bool opens = keeper::opens(standing.purpose);
  const bool was_reopened =
      !opens && start_of(standing.reign.history) > start_of(store.seating().history);
  // A member's committed entries may have brought a later term than this one.
  if (store.term() >= standing.reign.term && standing.reign.term != wanted_term_) {
    wait(Obstacle::kNone, kBetweenBallots);
    return {};
  }
  if (drop_late_snapshot()) {
    stand(standing.purpose, replica_.now() + 2 * kPatience);
    return {};
  }
  if (waits_as_stranger() || (!opens && lets_members_go_first())) return {};
  const bool loses_events = would_lose_events();
  const bool takes_back = opens && (client.view().may_take_back || obstacle_ == Obstacle::kForked);
  const bool is_outdated = opens && is_outdated_backup(client.view().history, base, replica_);
  if (!takes_back && !loses_events && !skip_what_the_keeper_lacks()) return {};
  const bool fits = !loses_events && take_reading();
  const bool is_fork = !fits || (base.position < replica_.settled() && !store.holds(base));
  if (is_fork && !takes_back && !is_outdated && begins_to_seek_fork()) {
    stand(standing.purpose, replica_.now() + kReopenWithin);
    return {};
  }
  if ((takes_back || is_outdated || (opens && is_fork && is_usurped())) &&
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
    wait(store.holds(base) ? Obstacle::kMustReopen : Obstacle::kUnreadable, kBetweenVainTries);
    if (standing.purpose == Purpose::kReopen) reopening_failure_ = why_waiting();
    return {};
  }
  // Members may have committed more than the keeper has, unless it was their whole council.
  if (!opens && store.seating_at(base.position).is_kept()) store.truncate(base.position);
  if (!opens && !store.is_kept()) {
    if (wanted_term_ == 0) {
      wait(Obstacle::kNone, {});
    } else {
      client.claim();
      state_ = Claiming{standing.reign.term, replica_.now(), replica_.now() + kIdlePatience};
    }
    return {};
  }
  return begin_reign(standing, base, was_empty);
}

Mandate KeeperElection::begin_reign(const Standing& standing, const LogEnd& base, bool was_empty) {
  LogStore& store = replica_.store;
  const keeper::Client& client = replica_.keeper.open();
  const bool opens = keeper::opens(standing.purpose);
  store.set_vote(standing.reign.term, replica_.id());
  const Duration silence =
      replica_.attendance.has_joined() ? Duration{} : client.view().host_silence;
  const Ledger& ledger = replica_.whole_ledger();
  // Whoever logged this run's join has hosted since the run began.
  const bool was_just_let_in =
      ledger.present(replica_.seat()) && replica_.now() - replica_.started < kMeetingEndsAfter;
  const bool begins_meeting = !ledger.accounts().empty() &&
                              ((finds_meeting_over() && !was_just_let_in) || !ledger.in_session());
  const Carryover carryover = opens ? Carryover::kNothing : carryover_at_upgrade(replica_);
  if (begins_meeting && was_empty && !ledger.account(replica_.id()))
    skip_earlier_meetings(client.view().servers == 1 ? base.position : client.view().kept);
  const Position confirmed =
      store.imported() ? store.last()
                       : std::max({replica_.settled(), std::min(base.position, client.view().kept),
                                   Position{1}});
  Mandate mandate{
      .seating = {.council = with({}, kKeepersSeat),
                  .history = opens ? standing.reign.history : store.seating().history,
                  .keeper = client.view().keeper.value_or(kAnyKeeper),
                  .policy = replica_.whole_ledger().policy(),
                  .history_follows = standing.purpose == Purpose::kReopen ? confirmed : 0,
                  .permit = opens ? replica_.keeper.permit() : store.seating().permit},
      .by_keeper = standing.purpose,
      .begins_meeting = begins_meeting,
      .silence = std::min(silence, client.view().uptime)};
  mandate.carry_over(carryover);
  state_ = Waiting{};
  gathering_.reset();
  obstacle_ = Obstacle::kNone;
  refusals_ = 0;
  return mandate;
}

// It may not be polled for a while, and would then take its sleep for an outage that had gone on.
void KeeperElection::on_woken() {
  woke_at_ = replica_.now();
  if (unanswered_since_ != kNever) unanswered_since_ = outage_ended_at_ = woke_at_;
}

void KeeperElection::note_outage() {
  const keeper::Client* client = replica_.keeper.client();
  const Time now = replica_.now();
  if (unanswered_since_ < now - kOwnKeeperWithin) outage_ended_at_ = now;
  if (client && client->in_touch()) first_answered_at_ = std::min(first_answered_at_, now);
  unanswered_since_ = client && !client->in_touch() ? std::min(unanswered_since_, now) : kNever;
}

// A keeper that has lost the call has lost its latest word of a host too.
bool KeeperElection::had_host_lately() const {
  const auto is_late = [&](Duration date) {
    return date != Duration{} &&
           std::chrono::abs(replica_.wall_clock() - date) < keeper::kMeetingEndsAfter;
  };
  if (is_late(replica_.store.hosted_at())) return true;
  for (Position at = replica_.store.last(); at > replica_.store.base(); --at) {
    const Duration date = static_cast<int64_t>(replica_.store.entry_at(at).time_ms) * 1ms;
    if (date != Duration{}) return is_late(date);
  }
  return false;
}

bool KeeperElection::finds_meeting_over() const {
  const auto is_meeting = [](const auto& answer) { return answer.second.is_meeting; };
  if (gathering_ && std::ranges::any_of(gathering_->answers(), is_meeting)) return false;
  // Those who are not here may all have left since, in entries that are lost.
  const auto is_here = [this](const Member& member) {
    return member.id == replica_.id() || gathering_->answers().contains(member.id);
  };
  if (gathering_ && !replica_.attendance.has_attended() && had_host_lately() &&
      std::ranges::any_of(replica_.whole_ledger().roster().members(), is_here))
    return false;
  const keeper::Client& client = *replica_.keeper.client();
  return solitude_.finds_meeting_over(
      replica_.attendance.has_joined() ? client.vacancy() : client.view().host_silence,
      client.view().uptime);
}

// Members who meet out of the keeper's reach look like members who have gone. So a winner who would
// end their meeting gives them time, if an outage has just ended or it may have slept through one.
bool KeeperElection::lets_members_go_first() {
  if (seats_members() || !finds_meeting_over()) return false;
  const Time now = replica_.now();
  const keeper::View& view = replica_.keeper.client()->view();
  const Ledger ledger =
      replica_.store.last() == 0 ? replica_.ledger_of_reading() : replica_.whole_ledger();
  const auto is_other = [this](const Member& member) { return member.id != replica_.id(); };
  if (ledger.applied() >= view.end.position &&
      (!ledger.in_session() || std::ranges::none_of(ledger.roster().members(), is_other))) {
    return false;
  }
  const bool has_restarted = view.uptime < 2 * kMembersReturnWithin;
  // A lone server holds all ballots for a while after its start, and takes those members' first.
  if (has_restarted && view.servers == 1) return false;
  const Time back =
      std::max(has_restarted ? now - view.uptime : outage_ended_at_, solitude_.woke_at());
  if (now >= back + kMembersReturnWithin) return false;
  replica_.keeper.take_reading();
  replica_.keeper.open().stay_connected(true);
  wait(Obstacle::kNone, back + kMembersReturnWithin - now);
  return true;
}

// The keeper withholds all text from a stranger while there is no host, and the meeting may yet go
// on.
bool KeeperElection::reads_as_latecomer() {
  const KeeperLink::Reading& reading = replica_.keeper.reading();
  const auto is_own_join = [this](const keeper::Entry& read) {
    const std::optional<Entry> entry = decode(read.body);
    return entry && entry->kind == EntryKind::kJoin && entry->author.member == replica_.id();
  };
  return replica_.keeper.client()->view().host_silence >= kMeetingEndsAfter &&
         !replica_.whole_ledger().account(replica_.id()) &&
         !(reading.snapshot && replica_.ledger_of_reading().account(replica_.id())) &&
         std::ranges::none_of(reading.entries, is_own_join);
}

// A newcomer needs the roster that earlier meetings left, but neither shows nor stores their chat.
void KeeperElection::skip_earlier_meetings(Position committed) {
  LogStore& store = replica_.store;
  Ledger ledger = replica_.ledger();
  while (ledger.applied() < std::min(committed, store.last()))
    ledger.apply(store.entry_at(ledger.applied() + 1));
  const StoredSnapshot snapshot = ledger.snapshot(store.term_at(ledger.applied()));
  if (snapshot.covers > store.base() && replica_.restore(snapshot)) store.start_from(snapshot);
}

// The call was reopened, and nobody who was there had all of its events.
bool KeeperElection::skip_what_the_keeper_lacks() {
  for (auto& earlier = replica_.keeper.before_gaps(); !earlier.empty(); earlier.pop_front()) {
    const KeeperLink::Reading& stretch = earlier.front();
    if (!skip_to(stretch.snapshot)) return false;
    if (!take(stretch)) return true;  // take_reading() then says so
    if (!stretch.entries.empty() &&
        replica_.store.holds({stretch.entries.back().term, stretch.last()}))
      replica_.commit_through(stretch.last());
  }
  return skip_to(replica_.keeper.reading().snapshot);
}

bool KeeperElection::skip_to(const std::optional<keeper::Snapshot>& given) {
  LogStore& store = replica_.store;
  if (!given || holds_no_events(replica_) || given->covers.position <= replica_.settled() ||
      store.holds({given->covers.term, given->covers.position}) ||
      is_of_another_branch(*given, replica_)) {
    return true;
  }
  if (!store.is_kept()) {
    if (given->covers.position <= store.last()) return true;
    // Only a voter is sent entries before they are committed.
    if (!replica_.has_seat(replica_.id())) replica_.commit_through(store.last());
  }
  if (!replica_.apply_settled()) return false;
  const StoredSnapshot snapshot{given->covers.position, given->bytes};
  Ledger later(replica_.transport);
  if (!later.restore(snapshot)) return true;
  if (!store.is_kept()) store.set_kept(store.last(), {});  // so that the disk keeps a voter's too
  replica_.skip_to(snapshot);
  return true;
}

// ---- Reading ----

// One short of where the last reading ended, so that a difference shows.
Position KeeperElection::resume_after() const {
  if (shared_through_ != 0) return shared_through_;
  return std::max(read_after() + 1, std::min(taken_through_, replica_.store.last())) - 1;
}

bool KeeperElection::is_catching_up() const {
  const KeeperLink::Reading& read = replica_.keeper.reading();
  return std::holds_alternative<Reading>(state_) && !read.snapshot &&
         read.after + read.entries.size() > replica_.store.last();
}

void KeeperElection::catch_up(bool may_skip) {
  if (replica_.now() < next_read_) return;
  // Its ballot will never be answered.
  if (std::holds_alternative<Standing>(state_) && !is_reopening() &&
      hears_only_others(replica_.keeper.open().view()))
    wait(obstacle_, {});
  if (!std::holds_alternative<Waiting>(state_)) return;
  replica_.keeper.take_reading();
  keeper::Client& client = replica_.keeper.open();
  if (reads_whole_log_) client.read_whole_log();
  client.read(resume_after());
  state_ = Reading{replica_.now() + kLongestRead, may_skip};
}

void KeeperElection::read_abroad() {
  keeper::Client& client = replica_.keeper.open();
  replica_.keeper.accept_any_keeper();
  client.read_whole_log();  // a snapshot would hide who has vouched for that keeper
  client.read(read_after());
  state_ = Reading{replica_.now() + kLongestRead, true, true};
}

// The signature follows the reopener's log, which may be shorter than this one. True while it is
// sought.
bool KeeperElection::seeks_earlier_vouch(const Reading& reading) {
  keeper::Client& client = replica_.keeper.open();
  const keeper::View& view = client.view();
  if (is_vouched_for()) vouched_keeper_ = view.keeper;
  const bool is_found = vouched_keeper_ && vouched_keeper_ == view.keeper;
  if (reading.seeks_vouch ? !is_found : is_found || view.standing != keeper::Standing::kAdmitted)
    return false;
  replica_.keeper.take_reading();
  reading.seeks_vouch ? client.read(read_after()) : client.read_without_text(0);
  state_ = Reading{replica_.now() + kLongestRead, true, true, !reading.seeks_vouch};
  return true;
}

KeeperElection::Outcome KeeperElection::step(const Reading& reading, Alarm& alarm) {
  const Time now = replica_.now();
  keeper::Client& client = replica_.keeper.open();
  if (const size_t count = replica_.keeper.reading().entries.size(); count > reading.entries) {
    state_ = Reading{now + kLongestRead, reading.may_skip, reading.is_abroad, reading.seeks_vouch,
                     count};
    alarm.no_later_than(now);
    return {};
  }
  const bool has_just_begun = now < reading.ends - kLongestRead + kOwnKeeperWithin;
  // Members have told of a reopening, so the keeper that this log names need not be waited for.
  const bool has_moved = !has_just_begun || !replica_.store.reaches_history(replica_.store.last());
  if (!reading.is_abroad && has_moved && hears_only_others(client.view())) {
    read_abroad();
    alarm.no_later_than(now);
    return {};
  }
  if (client.is_reading() && now < reading.ends &&
      (now < turn() || client.in_touch() ||
       ((reading.is_abroad || hears_only_others(client.view())) && has_just_begun))) {
    alarm.no_later_than(std::min(reading.ends, now + kTurn));
    return {};
  }
  if (reading.is_abroad && seeks_earlier_vouch(reading)) {
    alarm.no_later_than(now);
    return {};
  }
  const keeper::View& view = client.view();
  const bool is_admitted = view.standing == keeper::Standing::kAdmitted;
  const bool is_trusted = !reading.is_abroad || (vouched_keeper_ && vouched_keeper_ == view.keeper);
  const bool is_of_use = is_trusted && (seats_members() || !drop_late_snapshot());
  if (is_of_use && !reads_as_latecomer() && !seats_members() && reading.may_skip && is_admitted &&
      !skip_what_the_keeper_lacks()) {
    alarm.no_later_than(now + kDiskTurn);
    return {};
  }
  next_read_ = now + kBetweenReads;
  state_ = Waiting{};
  alarm.no_later_than(now);
  if (reads_as_latecomer()) {
    replica_.keeper.take_reading();
    read_through_ = {client.view().history, client.view().end};
    return {};
  }
  Outcome outcome;
  if (is_of_use && seats_members()) {
    if (!client.is_reading()) outcome = take_news(reading.may_skip);
  } else if (is_of_use) {
    // A server that lags may hold entries that were never committed, so its log proves nothing.
    const KeeperLink::Reading& read = replica_.keeper.reading();
    const bool is_proof = is_admitted && view.kept >= replica_.settled() && !read.entries.empty() &&
                          read.entries.back().term == view.end.term;
    const bool was_reopened_short =
        is_admitted && view.end.position < replica_.settled() &&
        start_of(view.history) > start_of(replica_.store.seating().history);
    const bool reaches_this_log = !read.entries.empty() && read.last() >= replica_.settled();
    const bool fits = take_reading();
    const bool goes_on_from_this_log = fits && reaches_this_log;
    if (!goes_on_from_this_log && view.standing >= keeper::Standing::kForgotten &&
        !client.is_reading() && begins_to_seek_fork()) {
      next_read_ = now;
      catch_up();
      return {};
    }
    has_checked_branch_ = goes_on_from_this_log || !is_usurped();
    if (was_reopened_short || (!fits && (is_proof || !has_checked_branch_)))
      return Verdict::kForked;
    if (fits && is_admitted && replica_.store.holds({view.end.term, view.end.position}))
      replica_.commit_through(std::min(view.kept, view.end.position));
  }
  if (reading.is_abroad) replica_.keeper.close();
  return outcome;
}

bool KeeperElection::is_vouched_for() {
  const PeerConfig& config = replica_.context.config;
  const Bytes vouched =
      vouched_part(replica_.keeper.open().view().keeper.value_or(kAnyKeeper), config);
  const KeeperLink::Reading& reading = replica_.keeper.reading();
  const Ledger& known = replica_.whole_ledger();
  // Only its warrants are of use, and those are checked.
  Ledger later = reading.snapshot || reading.after == 0 ? replica_.ledger_of_reading() : known;
  Position position = reading.after;
  bool is_vouched = false;
  for (const keeper::Entry& read : reading.entries) {
    const std::optional<Entry> entry = decode(read.body);
    if (++position == later.applied() + 1 && entry) later.apply(*entry);
    if (!entry || entry->kind != EntryKind::kVouch) continue;
    const MemberId signer = config.suite->member_id(entry->key);
    is_vouched |= is_promoted(signer, promotions_of(signer, later, *config.suite), known, config) &&
                  config.suite->verify(entry->key, vouched, entry->signature);
  }
  return is_vouched;
}

// A member that has lost its folder is owed the events since its join, which a snapshot may hide.
bool KeeperElection::drop_late_snapshot() {
  const std::optional<keeper::Snapshot>& snapshot = replica_.keeper.reading().snapshot;
  Ledger ledger(replica_.transport);
  if (reads_whole_log_ || !snapshot || replica_.settled() > 0 ||
      !ledger.restore({snapshot->covers.position, snapshot->bytes}) ||
      !ledger.account(replica_.id())) {
    return false;
  }
  replica_.keeper.take_reading();
  reads_whole_log_ = true;
  return true;
}

bool KeeperElection::take_reading() {
  const bool fits = std::ranges::all_of(replica_.keeper.before_gaps(),
                                        [this](const auto& stretch) { return take(stretch); });
  const KeeperLink::Reading last = replica_.keeper.take_reading();
  joined_other_branch_.clear();
  has_read_whole_branch_ = false;
  if (!fits || !take(last)) {
    note_other_branch(last);
    return false;
  }
  if (!last.entries.empty()) shared_through_ = 0;
  return true;
}

bool KeeperElection::take(const KeeperLink::Reading& reading) {
  LogStore& store = replica_.store;
  if (const auto& snapshot = reading.snapshot; snapshot && holds_no_events(replica_)) {
    const StoredSnapshot stored{snapshot->covers.position, snapshot->bytes};
    if (!replica_.restore(stored)) return true;
    replica_.raise_term(snapshot->covers.term);
    store.truncate(0);
    store.start_from(stored);
  } else if (snapshot && is_of_another_branch(*snapshot, replica_)) {
    return false;
  } else if (snapshot && !store.holds({snapshot->covers.term, snapshot->covers.position})) {
    return snapshot->covers.position > replica_.settled();
  }
  Position position = reading.after;
  // What was read before may never have been committed.
  if (std::exchange(taken_through_, 0) > replica_.settled() && !reading.snapshot &&
      position >= replica_.settled() &&
      (reading.entries.empty() || !store.holds({reading.entries.front().term, position + 1}))) {
    return true;
  }
  for (const keeper::Entry& entry : reading.entries) {
    if (position > store.last() || entry.term < store.term_at(position) || !decode(entry.body))
      return position >= replica_.settled() || entry.term >= store.term_at(position);
    if (!replica_.take({entry.term, ++position}, entry.body)) return false;
    replica_.raise_term(entry.term);
    taken_through_ = position;
  }
  return true;
}

std::string KeeperElection::why_waiting() const {
  if (obstacle_ == Obstacle::kNone && (seats_members() || keepers_ledger_))
    return why_members_wait();
  const keeper::Client* client = replica_.keeper.client();
  switch (obstacle_) {
    case Obstacle::kHostObjects:
      return "the call has a host, which this peer cannot reach";
    case Obstacle::kShutOut:
      return std::string(explain(Verdict::kReplacedInvite));
    case Obstacle::kDoor:
      return std::string(explain(Verdict::kMustWait));
    case Obstacle::kMustReopen:
      return std::string(kKeeperForgot);
    case Obstacle::kOtherKeeper:
      return std::string(kKeeperReplaced);
    case Obstacle::kUnreadable:
      return "the rendezvous cannot give this peer the events that it has missed, so it waits for "
             "a member who has them. To go on without them, leave, delete state.db* from the state "
             "folder, and keep the identity";
    case Obstacle::kFull:
      return "the rendezvous has no room to store this call's events. Try later, or use another";
    case Obstacle::kNeedsToken:
      return "this call is from an earlier release, and the rendezvous takes it in only with its "
             "operator's token, which was missing or wrong. Give the token, or wait for a member "
             "who has it";
    case Obstacle::kForked:
      if (is_usurped()) return std::string(kUsurped);
      return "the call has forked: it has gone on without events of this state folder. Nothing was "
             "deleted. To join it, use a new state folder with this one's identity. Or `reopen` "
             "the call from this folder, in place of the other branch";
    case Obstacle::kNone:
      if (!client || !replica_.store.is_kept() || creates()) break;
      if (has_lost_call(client->view().standing)) return std::string(kKeeperForgot);
      if (!client->in_touch() && client->view().other_keeper) return std::string(kKeeperReplaced);
      break;
  }
  const bool is_silent = replica_.store.is_kept() && client && !client->in_touch();
  return is_silent ? std::string(why_silent(client->view())) : "";
}

std::string_view why_silent(const keeper::View& view) {
  if (view.other_version > keeper::kProtocolVersion)
    return "the rendezvous runs a newer version of Lanternhall: upgrade to use it";
  if (view.other_version != 0)
    return "the rendezvous runs an older version of Lanternhall: its operator must upgrade it";
  return kKeeperIsSilent;
}

}  // namespace lanternhall::control
