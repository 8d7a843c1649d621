#include "core/log/election.h"

#include <utility>

namespace lanternhall::control {
namespace {

constexpr Duration kRepeatInterval = 30ms;
constexpr Duration kSlowestRepeat = 400ms;
constexpr Duration kSuspicionHolds = 1s;
// Covers a better-ranked voter that heard one more heartbeat, and lost a repeat or two.
constexpr Duration kGrace = 100ms;
// For one that is heard, but may itself hear too few to stand.
constexpr Duration kLongestDeference = 600ms;
// Such traffic usually outlasts the last heartbeat by this much, and should delay no real failover.
constexpr Duration kHeadStart = 25ms;
constexpr Duration kShortestCandidacy = 300ms;
// Not for ever, as a log may have been in the memory of a run that has since died.
constexpr Duration kLogRememberedFor = 10s;
constexpr int kMostRoundsCounted = 4;

// Suspicions repeat often at first, when time matters, and rarely in a call that has no majority.
Duration repeat_interval(Duration waited) {
  return std::clamp(waited / 10, kRepeatInterval, kSlowestRepeat);
}

// A majority of the seated runs elects. Where too many have restarted, their disks stand in, and
// one more than a majority is needed so that one of those disks may be old or empty.
class Tally {
 public:
  explicit Tally(const Store& store) : council_(store.council()), third_(store.third()) {}

  void add(const Seat& run, bool may_stand_in) {
    if (council_.contains(run)) {
      ++seated_;
    } else if (may_stand_in && (seat_of(council_, run.member) || run.member == third_)) {
      ++restarted_;
    }
  }
  bool seated_majority() const { return seated_ >= majority(council_); }
  bool elects() const {
    const size_t everyone = council_.size() + (third_ == kNobody ? 0 : 1);
    return seated_majority() || seated_ + restarted_ >= std::min(majority(council_) + 1, everyone);
  }

 private:
  const Council& council_;
  MemberId third_;
  size_t seated_ = 0;
  size_t restarted_ = 0;
};

// What the leader of the log's last term must have had on disk, where the council is of two. Its
// intact disk may lack the rest, because it sends entries while it writes them.
LogEnd stored_by_last_leader(const Store& store, Position commit) {
  const auto end_at = [&](Position position) { return LogEnd{store.term_at(position), position}; };
  // Two commit nothing unless both have it.
  if (store.third() == kNobody && commit >= store.council_position()) return end_at(commit);
  // It stored earlier terms with its vote, and one small council before it proposed the next.
  Position position = store.last();
  for (bool next_is_small = false;
       position > store.base() && store.term_at(position) == store.end().term; --position) {
    const Entry entry = store.entry_at(position);
    if (entry.kind != EntryKind::kCouncil) continue;
    const bool small = entry.council.size() <= 2;
    if (small && next_is_small) break;
    next_is_small = small;
  }
  return end_at(position);
}

}  // namespace

MemberList Election::fellows() const {
  MemberList others;
  for (const Seat& seat : replica_.store.council()) {
    if (seat.member != replica_.id()) others.push_back(seat.member);
  }
  const MemberId third = replica_.store.third();
  if (third != kNobody && third != replica_.id()) others.push_back(third);
  return others;
}

bool Election::takes_part() const {
  return seat_of(replica_.store.council(), replica_.id()) ||
         replica_.store.third() == replica_.id();
}

bool Election::suspecting() const {
  return replica_.now() >= replica_.suspect_at && !replica_.store.failing();
}

Term Election::newest_term() const {
  Term newest = replica_.store.term();
  for (const Suspecter& suspecter : suspecters_) newest = std::max(newest, suspecter.said.term);
  return newest;
}

Suspicion Election::own_suspicion() const {
  return {.term = newest_term(),
          .log = replica_.store.end(),
          .best_heard = best_heard(),
          .settled = replica_.now() - replica_.started >= kLongestLease};
}

void Election::on_suspicion(const Contact& from, const Suspicion& suspicion) {
  note_log(suspicion.log);
  if (!suspicion.is_reply && suspicion.log > replica_.store.end())
    found_behind_at_ = replica_.now();
  if (suspicion.doubts_disk) doubted_at_ = replica_.now();
  const bool trusted = from.id == replica_.leader ||
                       (replica_.leader == kNobody && from.id == replica_.store.voted_for());
  if (trusted && suspicion.term >= replica_.store.term()) {
    // It has stepped down, or given up.
    replica_.suspect_leader_at(std::min(replica_.suspect_at, replica_.now()));
  }
  if (fellows().contains(from.id) && takes_part()) {
    std::erase_if(suspecters_, [&](const Suspecter& old) { return old.run.member == from.id; });
    suspecters_.push_back({{from.id, from.boot}, suspicion, replica_.now()});
    // It has yet to see the ballot. The path may be longer than was known, and a new term would
    // void the votes that are on their way.
    if (candidacy_ && suspicion.term < candidacy_->term) {
      candidacy_->allowance =
          std::max(candidacy_->allowance, replica_.now() - candidacy_->began + kShortestCandidacy);
    }
  } else if (suspecting() && !suspicion.is_reply) {
    // The sender's log gives this peer a seat, and may be the newer one.
    Suspicion reply = own_suspicion();
    reply.is_reply = true;
    replica_.send(from.id, reply);
  }
}

void Election::note_log(const LogEnd& log) {
  if (log < best_heard()) return;
  best_heard_ = log;
  best_heard_at_ = replica_.now();
}

LogEnd Election::best_heard() const {
  return replica_.now() - best_heard_at_ < kLogRememberedFor ? best_heard_ : LogEnd{};
}

void Election::on_leader_heard() {
  start_afresh();
  rounds_ = 0;
  backoff_ = {};
  found_behind_at_ = doubted_at_ = kLongAgo;
}

void Election::start_afresh() {
  suspecters_.clear();
  candidacy_.reset();
  electable_since_ = kNever;
}

void Election::on_ballot(const Contact& from, const Ballot& ballot) {
  Store& store = replica_.store;
  const bool eligible = ballot.term == store.term() && ballot.log >= store.end();
  // Nobody else counts a candidate's own vote, so it may still give it away and mend a split.
  // A rival with a newer log cannot give way, whatever its rank.
  const bool yields =
      candidacy_ && (ballot.log > store.end() ||
                     std::pair(ballot.rank, from.id) < std::pair(candidacy_->rank, replica_.id()));
  const bool free = store.voted_for() == kNobody || store.voted_for() == from.id || yields;
  if (candidacy_ && !yields && ballot.term == candidacy_->term) candidacy_->contested = true;
  if (!eligible || !free)
    return replica_.send(from.id, Vote{.term = store.term(), .stamp = ballot.stamp});
  if (store.voted_for() != from.id) {
    store.set_vote(ballot.term, from.id);
    begin_round();
  }
  store.hurry();
  const Time until = replica_.now() + std::min(ballot.lease, kLongestLease);
  replica_.promises.grant(ballot.term, {from.id, from.boot}, replica_.now(), until);
  // A winner is heard from a round trip after this vote, and the lease allows for two.
  const Duration wait = (until - replica_.now() + replica_.patience.value()) / 2;
  replica_.suspect_leader_at(std::min(until, replica_.now() + wait));
  owed_vote_ = {from.id, ballot};
}

void Election::send_owed_vote() {
  if (!owed_vote_ || !replica_.store.vote_is_durable()) return;
  const Ballot& ballot = owed_vote_->ballot;
  if (ballot.term == replica_.store.term()) {
    const auto [in_all, holder, to_others] = replica_.promises.before(ballot.term);
    const Time now = replica_.now();
    Vote vote{ballot.term, true, ballot.stamp, ballot.lease, in_all.term, in_all.until - now};
    if (holder != Seat{}) vote.holder = {holder, to_others.term, to_others.until - now};
    replica_.send_urgently(owed_vote_->to, vote);
  }
  owed_vote_.reset();
}

void Election::on_vote(const Contact& from, const Vote& vote) {
  if (!candidacy_ || vote.term != candidacy_->term || candidacy_->answered.contains(from.id) ||
      !fellows().contains(from.id)) {
    return;
  }
  // A late ballot of an earlier term is refused under the newest, which says nothing of this one.
  if (replica_.time_of(vote.stamp) < candidacy_->began) return;
  candidacy_->answered.push_back(from.id);
  candidacy_->answered_at = replica_.now();
  if (!vote.granted) return;
  // The holder of a lease allows for drift, so counting from the vote's arrival is safe.
  const auto promise = [&](Term term, Duration left) {
    return Promise{term, replica_.now() + std::min(left, kLongestLease)};
  };
  const LastHolder& holder = vote.holder;
  const Seat run{from.id, from.boot};
  const auto suspecter = std::ranges::find(candidacy_->awaited, run, &Suspecter::run);
  candidacy_->backers.push_back(
      {run,
       replica_.lease_end(vote.stamp, vote.lease),
       {promise(vote.promised_term, vote.promise_left), holder.run,
        promise(holder.others_term, holder.others_left)},
       replica_.now() - replica_.time_of(vote.stamp),
       suspecter != candidacy_->awaited.end() ? suspecter->said.log : replica_.store.end()});
}

Duration Election::slowest_round_trip() const {
  Duration slowest{};
  for (const MemberId fellow : fellows()) slowest = std::max(slowest, replica_.round_trip(fellow));
  return slowest;
}

Time Election::end_of(const Candidacy& candidacy) const {
  return candidacy.began +
         std::min(candidacy.allowance + 2 * slowest_round_trip(), less_drift(kLongestLease));
}

// Once all have answered, more waiting brings no votes. The grace is for news that a rival has won.
Time Election::defeat_at(const Candidacy& candidacy) const {
  const bool all_answered = std::ranges::all_of(candidacy.awaited, [&](const Suspecter& voter) {
    return candidacy.answered.contains(voter.run.member);
  });
  const bool refused = candidacy.answered.size() > candidacy.backers.size() - 1;  // less its own
  // With no pre-vote, it does not know whose answers are still to come.
  const bool decided = all_answered && (candidacy.contested || !candidacy.awaited.empty());
  const bool lost = decided && refused && replica_.store.vote_is_durable();
  return lost ? candidacy.answered_at + kGrace : kNever;
}

void Election::take_over(Term term) {
  stand(term);
  candidacy_->planned = true;
}

void Election::stand(Term term) {
  const Duration allowance = (1 + rounds_) * replica_.context.random.jittered(kShortestCandidacy) +
                             replica_.patience.value() - kLeastPatience +
                             2 * replica_.store.write_time();
  Candidacy candidacy{term, replica_.now(), allowance, replica_.now(), rank(replica_.id())};
  for (const Suspecter& suspecter : suspecters_) {
    if (suspecter.said.settled) candidacy.restarted.push_back(suspecter.run);
  }
  candidacy.awaited = suspecters_;
  if (own_suspicion().settled) candidacy.restarted.push_back(replica_.seat());
  candidacy.backers.push_back({replica_.seat(), kNever, replica_.promises.before(term)});
  begin_round();
  candidacy_ = std::move(candidacy);
  replica_.leader = kNobody;
  replica_.suspect_leader_at(std::min(replica_.suspect_at, replica_.now()));
  replica_.context.driver.trace({.kind = TraceKind::kStood, .term = term});
  replica_.store.set_vote(term, replica_.id());
  replica_.store.hurry();
}

// Voters that disagree on the ranks split the vote every time, unless chance parts them.
void Election::begin_round() {
  start_afresh();
  // One failed round is more often bad luck, and on a long path a wait would cost seconds.
  const Duration slot = rounds_ > 1 ? 2 * (slowest_round_trip() + kGrace) : kGrace;
  backoff_ = replica_.context.random.between({}, rounds_ * slot);
  rounds_ = std::min(rounds_ + 1, kMostRoundsCounted);
}

std::optional<Mandate> Election::poll(Alarm& alarm) {
  const Time now = replica_.now();
  if (std::exchange(term_, replica_.store.term()) != replica_.store.term()) term_began_ = now;
  send_owed_vote();
  if (candidacy_ && (candidacy_->term != replica_.store.term() || now >= end_of(*candidacy_))) {
    candidacy_.reset();
  }
  if (!candidacy_ && takes_part()) {
    heed_other_traffic();
    if (suspecting()) {
      spread_suspicion(alarm);
      consider_standing(alarm);
    } else if (now < replica_.suspect_at) {
      alarm.no_later_than(replica_.suspect_at);
    }
  }
  if (!candidacy_) return std::nullopt;
  std::optional<Mandate> mandate = campaign(*candidacy_, alarm);
  if (mandate) {
    on_leader_heard();
  } else if (now < defeat_at(*candidacy_)) {
    return std::nullopt;
  } else if (!candidacy_->contested) {
    candidacy_.reset();
    alarm.no_later_than(now);
  } else {
    // A rival that gives way cannot pass on the votes that it had, so the one left asks again.
    std::vector<Seat> restarted = std::move(candidacy_->restarted);
    stand(candidacy_->term + 1);
    candidacy_->restarted = std::move(restarted);
  }
  return mandate;
}

// A voter that is the host's child hears its feed far more often than its heartbeats.
void Election::heed_other_traffic() {
  if (replica_.now() < replica_.suspect_at) return;
  if (const Contact* leader = replica_.transport.find(replica_.leader)) {
    const Time silent = leader->last_heard + replica_.patience.value() - kHeadStart;
    replica_.suspect_at = std::max(replica_.suspect_at, std::min(silent, replica_.suspect_by));
  }
}

void Election::spread_suspicion(Alarm& alarm) {
  const Time now = replica_.now();
  if (next_suspicion_ <= replica_.suspect_at) {
    replica_.context.driver.trace(
        {.kind = TraceKind::kSuspectedHost,
         .term = replica_.store.term(),
         .detail = static_cast<uint64_t>(replica_.patience.value() / 1ms)});
  }
  if (now >= next_suspicion_) {
    const Duration waited = now - replica_.suspect_at;
    for (const MemberId fellow : fellows()) {
      const bool awaited = waited < kRepeatInterval && rank(fellow) == 1;
      Suspicion suspicion = own_suspicion();
      suspicion.doubts_disk = doubts_disk_of(fellow);
      replica_.send(fellow, suspicion, awaited ? replica_.copies_for(fellow) : 1);
    }
    next_suspicion_ = now + repeat_interval(waited);
  }
  alarm.no_later_than(next_suspicion_);
}

// The leader of one or two voters can go on with no disk but its own knowing of that. So only its
// memory can vouch for a log that ends in such a council.
bool Election::proves_newest(const auto& still_runs) const {
  const Store& store = replica_.store;
  const bool led_last = store.council().size() == 1 || store.led_two_in() == store.end().term;
  return store.council().size() > 2 || std::ranges::all_of(store.council(), [&](const Seat& seat) {
           return (seat.member == replica_.id()) != led_last || still_runs(seat);
         });
}

bool Election::would_begin_history() const {
  return takes_part() && !replica_.hears_leader() && !proves_newest([&](const Seat& seat) {
           const Contact* contact = replica_.transport.find(seat.member);
           return seat == replica_.seat() || (contact && contact->boot == seat.boot);
         });
}

bool Election::electable(const LogEnd& log) const {
  Tally tally(replica_.store);
  if (replica_.store.end() <= log) tally.add(replica_.seat(), own_suspicion().settled);
  LogEnd best = best_heard();
  for (const Suspecter& suspecter : suspecters_) {
    if (suspecter.said.log <= log) {
      tally.add(suspecter.run, suspecter.said.settled && !may_have_lost_events(suspecter));
    }
    best = std::max(best, suspecter.said.best_heard);
  }
  // One of two voters may have gone on alone, with no other disk to check its own. So any member's
  // better log speaks against so small a council.
  const bool outdated = replica_.store.council().size() <= 2 && best > log;
  const bool may_resume = !outdated && (!would_begin_history() || histories_.may_begin());
  return tally.seated_majority() || (tally.elects() && may_resume);
}

// The leader of two can go on without the other, and acknowledge events with a newcomer. Only its
// own disk would tell of that, so a disk that has visibly lost entries cannot stand in for it.
bool Election::may_have_lost_events(const Suspecter& fellow) const {
  const Store& store = replica_.store;
  const Council& council = store.council();
  const bool restarted = seat_of(council, fellow.run.member) && !council.contains(fellow.run);
  return council.size() == 2 && restarted && store.led_two_in() != store.end().term &&
         fellow.said.log < stored_by_last_leader(store, replica_.commit);
}

bool Election::doubts_disk_of(MemberId member) const {
  return std::ranges::any_of(suspecters_, [&](const Suspecter& fellow) {
    return fellow.run.member == member && may_have_lost_events(fellow);
  });
}

bool Election::stopped_by_lost_disk() const {
  const Council& council = replica_.store.council();
  const bool own_disk = council.size() <= 2 && !council.contains(replica_.seat()) &&
                        replica_.now() < found_behind_at_ + kSuspicionHolds;
  // An old disk may name a larger council, and then only the companion knows that it was of two.
  const bool doubted = replica_.now() < doubted_at_ + kSuspicionHolds;
  return own_disk || doubted ||
         std::ranges::any_of(fellows(), [&](MemberId fellow) { return doubts_disk_of(fellow); });
}

// The root comes first, as the tree hangs from it.
size_t Election::rank(MemberId member) const {
  if (member == (replica_.root != kNobody ? replica_.root : replica_.host)) return 0;
  const MemberList& succession = replica_.succession;
  if (succession.contains(member)) {
    return 1 + (std::ranges::find(succession, member) - succession.begin());
  }
  const Council& council = replica_.store.council();
  return 1 + kMaxSeats + (std::ranges::find(council, member, &Seat::member) - council.begin());
}

// How long to leave to better-ranked voters: a moment for those not heard from, who may have died
// with the host, and time for a ballot to arrive from each one that could win.
Duration Election::deference() const {
  Duration for_silent{};
  Duration for_electable{};
  for (const Seat& seat : replica_.store.council()) {
    if (rank(seat.member) >= rank(replica_.id())) continue;
    const auto heard = std::ranges::find_if(
        suspecters_, [&](const Suspecter& other) { return other.run.member == seat.member; });
    const Duration round_trip = replica_.round_trip(seat.member);
    if (heard != suspecters_.end() && electable(heard->said.log)) {
      for_electable += round_trip + kGrace;
    } else if (seat.member != replica_.host) {
      for_silent = std::max(for_silent, round_trip / 2 + kGrace);
    }
  }
  return for_silent + for_electable;
}

// A voter's ballot follows straight on its last suspicion, however long the path has become. The
// last host is not waited for so, as it may have stepped down because it is deaf.
Time Election::better_voters_heard_at() const {
  Time heard = kLongAgo;
  for (const Suspecter& other : suspecters_) {
    if (other.run.member != replica_.host && rank(other.run.member) < rank(replica_.id()) &&
        electable(other.said.log)) {
      heard = std::max(heard, other.heard);
    }
  }
  return heard;
}

void Election::consider_standing(Alarm& alarm) {
  const Time now = replica_.now();
  // A suspicion from before this term may have been answered by it. A voter that still suspects
  // soon repeats the new term.
  std::erase_if(suspecters_, [&](const Suspecter& old) {
    return now - old.heard > kSuspicionHolds ||
           (old.said.term < term_ && old.heard - term_began_ < kSuspicionHolds);
  });
  if (!electable(replica_.store.end())) {
    electable_since_ = kNever;
    return;
  }
  electable_since_ = std::min(electable_since_, now);
  const Time earliest = electable_since_ + deference() + backoff_;
  const Time turn =
      std::clamp(better_voters_heard_at() + repeat_interval(now - replica_.suspect_at) + kGrace,
                 earliest, earliest + kLongestDeference);
  if (now < turn) return alarm.no_later_than(turn);
  stand(newest_term() + 1);
}

std::optional<Mandate> Election::campaign(Candidacy& candidacy, Alarm& alarm) {
  const Store& store = replica_.store;
  const auto stands_in = [&](const Seat& run) {
    return std::ranges::count(candidacy.restarted, run) > 0;
  };
  Tally tally(store);
  for (const Backer& backer : candidacy.backers) tally.add(backer.run, stands_in(backer.run));
  if (tally.elects() && store.vote_is_durable()) {
    Mandate mandate{store.council(), std::move(candidacy.backers), candidacy.planned};
    mandate.begins_history = !proves_newest([&](const Seat& seat) {
      return std::ranges::count(mandate.backers, seat, &Backer::run) > 0;
    });
    std::erase_if(mandate.backers, [&](const Backer& backer) {
      const bool counted = !tally.seated_majority() && stands_in(backer.run);
      return !counted && !store.council().contains(backer.run) && backer.run != replica_.seat();
    });
    for (Seat& seat : mandate.council) {
      for (const Backer& backer : mandate.backers) {
        if (backer.run.member == seat.member) seat = backer.run;
      }
    }
    // The third of a council of two wins only with both their votes, and takes its seat.
    if (!seat_of(mandate.council, replica_.id())) mandate.council.push_back(replica_.seat());
    return mandate;
  }
  if (replica_.now() >= candidacy.next_ballot) {
    for (const MemberId fellow : fellows()) {
      if (candidacy.answered.contains(fellow)) continue;
      // It is not renewed until the vote is back and the first heartbeat has been answered.
      const Duration lease = replica_.lease_over(2 * replica_.round_trip(fellow));
      replica_.send_urgently(
          fellow, Ballot{candidacy.term, store.end(), replica_.stamp(), lease, candidacy.rank});
    }
    candidacy.next_ballot = replica_.now() + std::max(kRepeatInterval, slowest_round_trip() / 4);
  }
  alarm.no_later_than(std::min({candidacy.next_ballot, end_of(candidacy), defeat_at(candidacy)}));
  return std::nullopt;
}

}  // namespace lanternhall::control
