#include "core/tree/handoff.h"

#include <algorithm>
#include <utility>

namespace lanternhall::tree {
namespace {

constexpr Duration kMoveLease = 1200ms;
constexpr Duration kUnplannedLease = 1500ms;
constexpr int kLeaseRoundTrips = 8;
constexpr Duration kProbation = 500ms;
constexpr Duration kQuickResend = 15ms;
constexpr Duration kSlowResend = 200ms;
constexpr Duration kStaleAnswerInterval = 20ms;
// Beacons are too far apart to measure a lag smaller than this.
constexpr Duration kUnnoticedLag = 2 * kBeaconInterval;
// Of the time that media has left to be played, this much is kept for jitter and repair.
constexpr Duration kSpareSlack = 40ms;
// If the lag grows by this much more than was first measured, the candidate is falling behind as
// fast as this peer. It is then below this peer, or is easing too.
constexpr Duration kLagOvershoot = 100ms;
constexpr uint32_t kCommitsWorthEasing = 6;
// An ask is repeated at least eight times within this, so a candidate that has not answered is
// gone.
constexpr Duration kGrantWait = 400ms;
constexpr int kGrantRoundTrips = 4;

AbortReason expiry_reason(const Attempt& attempt) {
  if (!attempt.answered) return AbortReason::kGrantTimedOut;
  return attempt.phase == Attempt::Phase::kProbing ? AbortReason::kProbeTimedOut
                                                   : AbortReason::kLeaseEnded;
}

}  // namespace

template <class Predicate>
void Handoff::abort_where(Predicate doomed, AbortReason reason) {
  for (;;) {
    const auto attempt = std::find_if(attempts_.begin(), attempts_.end(), doomed);
    if (attempt == attempts_.end()) return;
    abort(attempt->generation, reason);
  }
}

void Handoff::begin(MemberId candidate, const Plea& plea) {
  LANTERNHALL_REQUIRE(candidate != upstream_.parent() && attempt_at(candidate) == nullptr);
  const bool planned = plea.planned();
  if (planned && standby_.is_at(candidate)) standby_.drop(AbortReason::kSuperseded);
  const std::optional<Generation> granted = standby_.claim(candidate);
  const Duration lease =
      (planned ? kMoveLease : kUnplannedLease) + kLeaseRoundTrips * around_.round_trip(candidate);
  Attempt& attempt =
      attempts_.emplace_back(Attempt{.candidate = candidate,
                                     .generation = granted ? *granted : upstream_.next_generation(),
                                     .plea = plea,
                                     .began = around_.now(),
                                     .lease = std::min(lease, kLongestLease)});
  const AttemptKind kind = planned ? AttemptKind::kPlanned : AttemptKind::kRepair;
  around_.trace({.kind = granted ? TraceKind::kAttemptRenewed : TraceKind::kAttemptBegan,
                 .other = candidate,
                 .generation = attempt.generation,
                 .detail = static_cast<uint64_t>(kind),
                 .lease = less_drift(attempt.lease)});
  // A root that moves below a relay will hear everything two hops later. It knows that without
  // measuring, and begins to ease at once.
  if (planned && upstream_.is_root() && candidate != upstream_.rival()) {
    const Duration lag =
        std::min(around_.round_trip(candidate), around_.media.slack() - kSpareSlack);
    if (lag >= kUnnoticedLag) ease(lag);
  }
  if (planned) return transmit(attempt);
  enter(attempt, Attempt::Phase::kCommitting);
}

// A root has no feed to hold back, so it holds back what it originates.
void Handoff::ease(Duration lag) {
  if (upstream_.is_root()) return around_.media.ease_origination(lag);
  easing_.aim_for(lag);
}

void Handoff::stop_easing() {
  easing_.flush();
  around_.media.ease_origination({});
  upstream_.expect_lag({});
}

void Handoff::enter(Attempt& attempt, Attempt::Phase phase) {
  attempt.phase = phase;
  attempt.sends = 0;
  around_.trace({.kind = phase == Attempt::Phase::kProbing ? TraceKind::kAttemptProbing
                                                           : TraceKind::kAttemptCommitting,
                 .other = attempt.candidate,
                 .generation = attempt.generation});
  transmit(attempt);
}

void Handoff::transmit(Attempt& attempt) {
  const MemberId to = attempt.candidate;
  if (attempt.phase == Attempt::Phase::kPreparing) {
    around_.send(to, Prepare{attempt.generation, attempt.lease, attempt.plea.desperate});
  } else if (attempt.phase == Attempt::Phase::kProbing) {
    around_.send(to, Probe{attempt.generation, attempt.their_nonce, attempt.our_nonce,
                           attempt.most_lag ? ByteView{} : probe_padding()});
  } else {
    send_commit(attempt);
  }
  ++attempt.sends;
  attempt.resend_at = around_.now() + around_.context.random.jittered(resend_interval(attempt));
  around_.alarm.no_later_than(attempt.resend_at);
}

void Handoff::send_commit(Attempt& attempt) {
  const std::vector<Bytes> pages = around_.media.cursor_pages();
  // After a swap that a standby's audio caused, this peer's position is already the candidate's, so
  // it is not updated.
  if (attempt.generation != upstream_.generation()) attempt.position = upstream_.position();
  const uint32_t last = std::min<uint32_t>(pages.size(), Page::kMost) - 1;
  for (uint32_t number = 0; number <= last; ++number) {
    send_page(attempt, pages[number], {number, last});
  }
}

void Handoff::send_page(const Attempt& attempt, ByteView cursors, Page page) {
  const MemberId to = attempt.candidate;
  const Plea& plea = attempt.plea;
  switch (plea.approach) {
    case Approach::kMove:
      return around_.send(to, Commit{attempt.generation, attempt.position, cursors, page});
    case Approach::kBooking:
      return around_.send(to, Booking{attempt.generation, attempt.lease, attempt.position,
                                      plea.parent_gone, cursors, page});
    case Approach::kRescue:
      return around_.send(to, Rescue{attempt.generation, attempt.lease, attempt.position,
                                     plea.parent_gone, plea.desperate, plea.spare, cursors, page});
  }
}

// A rescue is repeated well within a round trip, since a lost ask would otherwise add a round trip
// to the gap.
Duration Handoff::resend_interval(const Attempt& attempt) const {
  if (attempt.phase == Attempt::Phase::kProbing && attempt.most_lag) return kUnnoticedLag;
  if (attempt.planned()) return around_.round_trip(attempt.candidate) / 2 + 2 * kQuickResend;
  if (attempt.answered) return kSlowResend;
  return std::min(kQuickResend * (1 + attempt.sends / 4), kSlowResend);
}

void Handoff::abort(Generation generation, AbortReason reason, const Refusal* refusal) {
  const auto found = std::find_if(attempts_.begin(), attempts_.end(), [&](const Attempt& attempt) {
    return attempt.generation == generation;
  });
  if (found == attempts_.end()) return;
  const Attempt attempt = *found;
  attempts_.erase(found);
  if (attempt.planned()) {
    stop_easing();
    around_.run_soon();
  }
  ++around_.context.counters.handoffs_aborted;
  around_.trace({.kind = TraceKind::kAttemptAborted,
                 .other = attempt.candidate,
                 .generation = generation,
                 .detail = static_cast<uint64_t>(reason)});
  if (refusal == nullptr) around_.send(attempt.candidate, Release{generation});
  listener_.on_aborted(attempt, reason, refusal);
}

void Handoff::abort_unplanned(AbortReason reason) {
  abort_where([](const Attempt& attempt) { return !attempt.planned(); }, reason);
}

void Handoff::detach() {
  standby_.drop(AbortReason::kSuperseded);
  abort_where([](const Attempt&) { return true; }, AbortReason::kSuperseded);
  if (upstream_.parent() != kNobody) {
    around_.send(upstream_.parent(), Release{upstream_.generation()});
  }
  upstream_.drop_parent();
}

void Handoff::release_unheard_parent() {
  const Contact* parent = around_.transport.find(upstream_.parent());
  if (parent != nullptr && around_.now() - std::max(parent->last_heard, upstream_.heard_at()) >=
                               kSilentEdge + parent->round_trip) {
    around_.send(parent->id, Release{upstream_.generation()});
  }
}

void Handoff::on_member_gone(MemberId member) {
  abort_where([&](const Attempt& attempt) { return attempt.candidate == member; },
              AbortReason::kCandidateGone);
  if (standby_.is_at(member)) standby_.drop(AbortReason::kCandidateGone);
  if (member == upstream_.parent()) upstream_.drop_parent();
}

bool Handoff::admit(MemberId from, const FeedHeader& header, bool bridges) {
  const bool active = from == upstream_.parent() && header.generation == upstream_.generation();
  if (!active && !try_swap(from, header, bridges)) return false;
  const Epoch& epoch = header.position.label.epoch;
  if (epoch < upstream_.epoch()) {
    ++around_.context.counters.stale_dropped;
    return false;
  }
  upstream_.follow(header, holding_label());
  around_.trace({.kind = TraceKind::kAdmitted,
                 .other = from,
                 .generation = header.generation,
                 .epoch = epoch});
  return true;
}

bool Handoff::try_swap(MemberId from, const FeedHeader& header, bool bridges) {
  Attempt* attempt = find(from, header.generation);
  if (attempt == nullptr) {
    reject_stale(from, header.generation);
    return false;
  }
  // The lease is checked here as well as by the timer, because a peer that has just woken has not
  // run its timers yet.
  if (around_.now() >= attempt->lease_end()) {
    abort(header.generation, AbortReason::kLeaseEnded);
    return false;
  }
  const Label& label = header.position.label;
  const bool is_feasible =
      bridges ? upstream_.may_follow_bridge(label) : label.better_than(upstream_.position().label);
  if (attempt->phase != Attempt::Phase::kCommitting || !is_feasible) {
    // A candidate that opens the slot at once sends no grant, so its feed counts as its answer even
    // while this peer's old feed is still ahead.
    if (!attempt->planned() && !std::exchange(attempt->answered, true)) around_.run_soon();
    return false;
  }
  swap(Attempt(*attempt));
  return true;
}

void Handoff::swap(const Attempt& winner) {
  std::erase_if(attempts_,
                [&](const Attempt& attempt) { return attempt.generation == winner.generation; });
  abort_where([](const Attempt&) { return true; }, AbortReason::kSuperseded);

  standby_.drop(AbortReason::kSuperseded);
  stop_easing();
  listener_.before_swap();

  const bool rollback = !winner.planned() && winner.candidate == rollback_parent();
  const MemberId old_parent = upstream_.parent();
  const Release release{upstream_.generation(), winner.planned()};
  draining_parent_ = release.drain ? old_parent : kNobody;
  probation_end_ = around_.now() + kProbation;

  Counters& counters = around_.context.counters;
  ++(rollback ? counters.handoffs_rolled_back : counters.handoffs_completed);
  around_.trace({.kind = TraceKind::kSwapped,
                 .other = winner.candidate,
                 .generation = winner.generation,
                 .detail = rollback});
  upstream_.swap_to(winner.candidate, winner.generation,
                    winner.plea.approach == Approach::kRescue && old_parent != kNobody);
  if (rollback) upstream_.pin();
  if (old_parent != kNobody) around_.send(old_parent, release);
  listener_.on_swapped(winner);
}

// Stale traffic is answered with a Release, so that a lost Release costs one round trip and not a
// whole lease.
void Handoff::reject_stale(MemberId from, Generation generation) {
  ++around_.context.counters.stale_dropped;
  answer_stale(from, Release{generation, from == rollback_parent()});
}

void Handoff::answer_stale(MemberId from, const Release& release) {
  if (around_.now() - stale_answered_at_ < kStaleAnswerInterval) return;
  stale_answered_at_ = around_.now();
  around_.send(from, release);
}

// While a move is committing, this peer stops advancing its label, so that a candidate that is
// deeper or still a little behind can overtake it.
bool Handoff::holding_label() const {
  const Attempt* move = planned_attempt();
  return move != nullptr && move->phase == Attempt::Phase::kCommitting &&
         around_.now() < move->lease_end();
}

void Handoff::on(MemberId from, const Grant& grant) {
  Attempt* attempt = find(from, grant.generation);
  if (attempt == nullptr || attempt->answered) return;
  attempt->answered = true;
  if (!attempt->planned()) {
    attempt->resend_at = around_.now() + resend_interval(*attempt);
    around_.alarm.no_later_than(attempt->resend_at);
    return;
  }
  attempt->their_nonce = grant.nonce;
  attempt->our_nonce = around_.context.random.next();
  enter(*attempt, Attempt::Phase::kProbing);
}

void Handoff::on(MemberId from, const ProbeEcho& echo) {
  Attempt* attempt = find(from, echo.generation);
  if (attempt == nullptr || attempt->phase != Attempt::Phase::kProbing ||
      echo.echo != attempt->our_nonce) {
    return;
  }
  upstream_.beat();
  const Duration held = around_.media.origination_lag();
  const Duration behind = echo.position.behind(upstream_.position().later_by(held));
  const bool first = !attempt->most_lag;
  // Others may be moving in below this peer meanwhile, and use up the slack.
  attempt->most_lag = std::clamp(around_.media.slack() - kSpareSlack, Duration{},
                                 attempt->most_lag.value_or(behind + kLagOvershoot));
  // Easing goes on during the commit's round trip, at half speed.
  const Duration near_enough = kUnnoticedLag + around_.round_trip(from) / 2;
  const Duration eased = easing_.applied() + held;
  const Duration lag = eased + behind;
  // Between the trees of two roots the lag is known only as an upper bound. So the peer eases as
  // much as it can afford, and then commits.
  const bool crosses = echo.position.label.epoch > upstream_.epoch();
  if (!crosses && behind > kUnnoticedLag && lag > *attempt->most_lag + kBeaconInterval) {
    return abort(attempt->generation, AbortReason::kTooFarBehind);
  }
  upstream_.expect_lag(behind);
  if (behind >= kUnnoticedLag) ease(std::min(lag, *attempt->most_lag));
  // A root whose speakers have all gone over to its successor has nothing left to ease.
  const bool deserted = upstream_.is_root() && around_.now() - around_.media.active_at() > kScan;
  if (behind <= near_enough || deserted || (crosses && eased + near_enough >= *attempt->most_lag)) {
    enter(*attempt, Attempt::Phase::kCommitting);
  } else if (first) {
    transmit(*attempt);
  }
}

void Handoff::on(MemberId from, const Refusal& refusal) {
  if (from == upstream_.parent() && refusal.generation == upstream_.generation()) {
    upstream_.drop_parent();
    listener_.on_sent_away(from, refusal.try_instead);
  } else if (find(from, refusal.generation) != nullptr) {
    abort(refusal.generation, AbortReason::kRefused, &refusal);
  }
}

bool Handoff::admit(MemberId from, const Pulse& pulse) {
  const FeedHeader& header = pulse.header;
  if (claiming() && from == upstream_.parent()) {
    // Pulses alone are not a feed. If no feed follows them in time they stop counting, and the
    // search for a parent goes on.
    const bool overdue = around_.now() > upstream_.attached_at() + 2 * around_.answer_time(from);
    return !overdue && header.generation == upstream_.generation() && admit(from, header);
  }
  const Attempt* attempt = find(from, header.generation);
  if (attempt == nullptr) {
    // A standby whose release was lost would pulse until its grant ran out.
    if (!standby_.is_at(from) && from != upstream_.parent()) {
      answer_stale(from, Release{header.generation});
    }
    return false;
  }
  const bool helps = pulse.bridges ? upstream_.parent() == upstream_.root()
                                   : header.position.leads(upstream_.position(), kRescueLead);
  if (pulse.audio.empty() || !helps || around_.now() < swap_due(pulse)) return false;
  Attempt claim = *attempt;
  claim.position = upstream_.position();
  if (!admit(from, header, pulse.bridges)) return false;
  claim_ = claim;
  return true;
}

// A pulse from a new root needs no further wait, since that root has already waited out the old
// one's silence.
Time Handoff::swap_due(const Pulse& pulse) const {
  if (upstream_.parent() == kNobody) return kLongAgo;
  if (pulse.bridges) {
    const Time soonest = upstream_.lossy() ? kLongAgo : upstream_.heard_at() + kAlwaysBorne;
    return std::max(upstream_.gives_root_up_at(), soonest);
  }
  const bool new_root = pulse.header.position.label.epoch > upstream_.epoch();
  return new_root ? upstream_.missed_at() : upstream_.suspect_at();
}

void Handoff::on_claim_honoured() {
  if (std::exchange(claim_, std::nullopt)) around_.run_soon();
}

void Handoff::tick() {
  if (claiming() && upstream_.parent() != kNobody) {
    if (around_.now() >= claim_->resend_at) transmit(*claim_);
    around_.alarm.no_later_than(claim_->resend_at);
  }
  for (size_t i = attempts_.size(); i-- > 0;) {
    Attempt& attempt = attempts_[i];
    if (around_.now() >= attempt.lease_end() ||
        (attempt.phase == Attempt::Phase::kPreparing && is_stuck(attempt))) {
      abort(attempt.generation, expiry_reason(attempt));
      continue;
    }
    if (around_.now() >= attempt.resend_at) transmit(attempt);
    // A commit that brings no feed has probably been stopped by the loop rule, so the added delay
    // only does harm.
    if (attempt.planned() && attempt.phase == Attempt::Phase::kCommitting && is_stuck(attempt)) {
      stop_easing();
    }
    around_.alarm.no_later_than(std::min(attempt.resend_at, attempt.lease_end()));
  }
}

bool Handoff::is_stuck(const Attempt& move) const {
  if (move.phase == Attempt::Phase::kCommitting) return move.sends > kCommitsWorthEasing;
  const Duration wait = kGrantWait + kGrantRoundTrips * around_.round_trip(move.candidate);
  return !move.most_lag && around_.now() >= move.began + wait;
}

Attempt* Handoff::find(MemberId candidate, Generation generation) {
  for (Attempt& attempt : attempts_) {
    if (attempt.candidate == candidate && attempt.generation == generation) return &attempt;
  }
  return nullptr;
}

const Attempt* Handoff::attempt_at(MemberId candidate) const {
  for (const Attempt& attempt : attempts_) {
    if (attempt.candidate == candidate) return &attempt;
  }
  return nullptr;
}

const Attempt* Handoff::planned_attempt() const {
  for (const Attempt& attempt : attempts_) {
    if (attempt.planned()) return &attempt;
  }
  return nullptr;
}

MemberId Handoff::rollback_parent() const {
  return upstream_.fed_at() < probation_end_ ? draining_parent_ : kNobody;
}

}  // namespace lanternhall::tree
