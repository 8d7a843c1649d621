#include "core/log/election/election.h"

#include <utility>

#include "core/log/replica/quorum.h"

namespace lanternhall::control {
namespace {

// In a call that has no majority, repeats slow down from the first interval to the second.
constexpr Duration kQuickestRepeat = kHeartbeatInterval / 2;
constexpr Duration kSlowestRepeat = kPatience / 2;
constexpr Duration kSuspicionHolds = 3 * kSlowestRepeat;
constexpr int kMostRoundsCounted = 4;
// A needless election costs more than a needless change of root, so a voter waits this many times
// the silence limit before it stands.
constexpr double kLimitsBeforeStanding = 1.75;

bool vouches_for_meeting(const Replica& replica) {
  return !replica.is_service() && replica.isolation.has_kept_company(Isolation::Witness::kPerson);
}

}  // namespace

bool Election::takes_part() const { return electors(replica_.store).contains(replica_.id()); }

bool Election::suspecting() const {
  return replica_.now() >= replica_.leader.suspect_at() && !writing_vote_ &&
         !replica_.store.failing();
}

Suspicion Election::own_suspicion() const {
  const LogStore& store = replica_.store;
  Suspicion own{store.term(), store.end(), store.is_forgetful()};
  if (store.tenants() != Tenants::only(replica_.run().boot)) own.tenants = store.tenants();
  for (const Suspecter& suspecter : suspecters_) own.term = std::max(own.term, suspecter.said.term);
  return own;
}

void Election::on_suspicion(const Contact& from, const Suspicion& suspicion) {
  const LogStore& store = replica_.store;
  if (takes_part() && electors(store).contains(from.id)) {
    const RunId run{from.id, from.boot};
    const auto known = std::ranges::find(suspecters_, run, &Suspecter::run);
    const Time first_heard = known == suspecters_.end() ? replica_.now() : known->first_heard;
    std::erase_if(suspecters_, [&](const Suspecter& old) { return old.run.member == from.id; });
    // A suspicion from an earlier term may be about a host that has been replaced since, so its
    // sender is told the current term.
    if (suspicion.term >= store.term()) {
      suspecters_.push_back({run, suspicion, replica_.now(), first_heard});
    }
  } else if (suspecting() && !suspicion.is_reply) {
    // The sender's log gives this peer a seat, and may be the newer one.
    Suspicion reply = own_suspicion();
    reply.term = std::max(reply.term, suspicion.term);
    reply.is_reply = true;
    replica_.post.send(from.id, reply);
  }
}

// The pre-vote begins at once, so that it is over when the wait ends. Any message from the host
// cancels it.
void Election::on_host_lost_root(Duration silence_limit) {
  const Contact* host = replica_.transport.find(replica_.leader.id());
  if (!host || !takes_part()) return;
  stand_after_ = std::min(host->last_heard + scaled(silence_limit, kLimitsBeforeStanding),
                          replica_.leader.suspect_at());
  replica_.leader.suspect_no_later_than(host->last_heard + silence_limit);
}

void Election::on_leader_heard() {
  suspecters_.clear();
  candidacy_.reset();
  electable_since_ = kNever;
  rounds_ = 0;
  backoff_ = {};
  writing_vote_ = false;
}

void Election::on_ballot(const Contact& from, const Ballot& ballot) {
  const LogStore& store = replica_.store;
  const bool eligible = ballot.term == store.term() && ballot.log >= store.end();
  if (eligible && store.voted_for() == kNobody) {
    vote_for(ballot.term, from.id);
  } else if (!writing_vote_) {
    const bool granted = eligible && store.voted_for() == from.id && store.vote_is_durable();
    replica_.post.send(from.id,
                       Vote{store.term(), store.end(), granted, vouches_for_meeting(replica_)});
  }
}

// The next wait is partly random. Otherwise voters that disagree on the ranks would split the vote
// every time.
void Election::vote_for(Term term, MemberId candidate) {
  replica_.store.set_vote(term, candidate);
  replica_.take_tenancy();
  replica_.store.hurry();
  writing_vote_ = true;
  suspecters_.clear();
  electable_since_ = kNever;
  rounds_ = std::min(rounds_ + 1, kMostRoundsCounted);
  backoff_ = replica_.context.random.between(
      {}, rounds_ * (replica_.slowest_round_trip() + kSlowestRepeat));
}

// The wait for a winner begins once the vote is on disk, however long that takes.
void Election::see_to_vote() {
  const LogStore& store = replica_.store;
  if (!writing_vote_ || !store.vote_is_durable()) return;
  writing_vote_ = false;
  replica_.leader.suspect_after(kPatience / 2 + replica_.slowest_round_trip());
  if (store.voted_for() != kNobody && store.voted_for() != replica_.id()) {
    replica_.post.send_urgently(
        store.voted_for(), Vote{store.term(), store.end(), true, vouches_for_meeting(replica_)});
  }
}

void Election::on_vote(const Contact& from, const Vote& vote) {
  if (!candidacy_ || vote.term != candidacy_->term || !vote.granted) return;
  std::vector<Backer>& backers = candidacy_->backers;
  const auto is_theirs = [&](const Backer& backer) { return backer.run.member == from.id; };
  if (electors(replica_.store).contains(from.id) && std::ranges::none_of(backers, is_theirs)) {
    backers.push_back({{from.id, from.boot}, vote.log, vote.is_meeting});
  }
}

void Election::stand(Term term) {
  candidacy_ = {term, replica_.store.end(), suspecters_, {{replica_.run(), replica_.store.end()}}};
  candidacy_->restarted.push_back({replica_.run(), own_suspicion(), replica_.now()});
  replica_.leader.forget();
  replica_.context.driver.trace({.kind = TraceKind::kStood, .term = term});
  vote_for(term, replica_.id());
  next_repeat_ = replica_.now();
}

// The keeper's vote is not sought before this peer's own is on disk, since that write may never
// finish.
Term Election::wants_keeper_for() const {
  if (candidacy_ && !candidacy_->has_keeper && replica_.store.seating().counts_keeper())
    return writing_vote_ ? 0 : candidacy_->term;
  return wants_keeper_ ? own_suspicion().term + 1 : 0;
}

// A restarted voter's folder counts in place of its earlier run only if the new run began before
// every vote. Otherwise the earlier run may have won a later term with those same voters, and an
// old folder would not show that.
void Election::on_keepers_vote(Term term, Time as_of) {
  const auto is_late = [&](const Suspecter& other) {
    return other.first_heard > as_of && !replica_.store.council().contains(other.run);
  };
  std::erase_if(suspecters_, is_late);
  if (candidacy_) std::erase_if(candidacy_->restarted, is_late);
  if (takes_part() && term > replica_.store.term() && electable(replica_.store.end())) stand(term);
  if (candidacy_ && candidacy_->term == term) candidacy_->has_keeper = true;
}

std::optional<Mandate> Election::poll(Alarm& alarm, bool may_resume) {
  may_resume_ = may_resume;
  wants_keeper_ = false;
  see_to_vote();
  // Any member can bring entries from a rival that has won, and those may add voters who have not
  // voted. So a candidacy ends when the log changes.
  const LogStore& store = replica_.store;
  if (candidacy_ && (candidacy_->term != store.term() || candidacy_->log != store.end()))
    candidacy_.reset();
  if (std::optional<Mandate> mandate = count_votes()) {
    on_leader_heard();
    return mandate;
  }
  if (!takes_part()) return std::nullopt;
  if (!std::exchange(suspected_, suspecting()) && suspecting()) {
    replica_.context.driver.trace(
        {.kind = TraceKind::kSuspectedHost, .term = replica_.store.term()});
  }
  if (suspecting()) consider_standing(alarm);
  if (suspecting() || candidacy_) repeat_to_electors(alarm);
  if (replica_.now() < replica_.leader.suspect_at())
    alarm.no_later_than(replica_.leader.suspect_at());
  return std::nullopt;
}

void Election::repeat_to_electors(Alarm& alarm) {
  const Time now = replica_.now();
  if (now < next_repeat_) return alarm.no_later_than(next_repeat_);
  for (const MemberId member : electors(replica_.store)) {
    if (member == replica_.id()) continue;
    const auto is_theirs = [&](const auto& one) { return one.run.member == member; };
    if (candidacy_ && std::ranges::none_of(candidacy_->backers, is_theirs)) {
      replica_.post.send_urgently(member, Ballot{candidacy_->term, replica_.store.end()});
    }
    if (!suspecting()) continue;
    replica_.post.send(member, own_suspicion());
  }
  const Duration waited = now - std::min(now, replica_.leader.suspect_at());
  next_repeat_ = now + std::clamp(waited / 10, kQuickestRepeat, kSlowestRepeat);
  alarm.no_later_than(next_repeat_);
}

bool Election::counts_disks(std::span<const Suspecter> present) const {
  const LogStore& store = replica_.store;
  if (store.is_forgetful() || !(may_resume_ || replica_.attendance.has_joined())) return false;
  if (store.council().size() > 2) return true;
  if (!store.seating().is_imported()) return seat_of(store.council(), replica_.id()) != nullptr;
  const Imported* pair = store.imported();
  // The other voter crashed in the middle of a write, and cannot win with what its disk has.
  const auto is_cut_short = [&](const Suspecter& other) {
    return seat_of(store.council(), other.run.member) && !other.said.forgetful &&
           other.said.log < store.end() && other.said.log.position >= pair->writer_had;
  };
  return pair &&
         (pair->wrote_last || (pair->writer_had && std::ranges::any_of(present, is_cut_short)));
}

// A folder that was refilled from other members, or that its owner left for another device, has a
// log. But it lacks what the run that this peer's log relies on had stored.
bool Election::has_forgotten(const RunId& run, const Suspicion& said) const {
  const BootId counted_on = replica_.counted_run(run.member).boot;
  return said.forgetful || (run.boot != counted_on && !said.tenants.include(counted_on));
}

bool Election::electable(const LogEnd& log, bool with_keeper) const {
  const LogStore& store = replica_.store;
  const bool by_disks = counts_disks(suspecters_);
  Tally tally(store.seating());
  if (with_keeper) tally.add_keeper();
  if (store.end() <= log)
    tally.add(replica_.run(), by_disks, has_forgotten(replica_.run(), own_suspicion()));
  for (const auto& [run, said, heard, first_heard] : suspecters_) {
    if (said.log <= log) tally.add(run, by_disks, has_forgotten(run, said));
  }
  return tally.elects();
}

// The root ranks first, since the tree depends on it, and runs that have lost their seats rank
// last.
size_t Election::rank(const RunId& run) const {
  const Council& council = replica_.store.council();
  const MemberList& succession = replica_.host.succession();
  const size_t place = std::ranges::find(council, run.member, &RunId::member) - council.begin();
  if (!council.contains(run)) return 1 + 2 * kMaxSeats + place;
  if (run.member == replica_.tree.root()) return 0;
  if (!succession.contains(run.member)) return 1 + kMaxSeats + place;
  return 1 + (std::ranges::find(succession, run.member) - succession.begin());
}

// How long this voter waits before it stands. It allows one turn for each better-ranked voter that
// could win, and one for all those not heard from, who may have had a later heartbeat or may have
// died with the host. The best-ranked voter may still need this peer's suspicion, so it gets a
// whole round trip.
Duration Election::deference() const {
  const auto is_better = [&](const RunId& run) { return rank(run) < rank(replica_.run()); };
  const auto is_awaited = [&](const RunId& seat) {
    return is_better(seat) && seat != kKeepersSeat && seat.member != replica_.host.id() &&
           std::ranges::count(suspecters_, seat, &Suspecter::run) == 0;
  };
  const auto turns = std::ranges::count_if(suspecters_, [&](const Suspecter& other) {
    return is_better(other.run) && electable(other.said.log);
  });
  const bool awaits = std::ranges::any_of(replica_.store.council(), is_awaited);
  return (turns + (awaits ? 1 : 0)) * (replica_.slowest_round_trip() + kPatience / 2) +
         (turns > 0 ? kPatience / 2 : Duration{});
}

void Election::consider_standing(Alarm& alarm) {
  const Time now = replica_.now();
  std::erase_if(suspecters_, [&](const Suspecter& old) {
    return now - old.heard > kSuspicionHolds || old.said.term < replica_.store.term();
  });
  if (!electable(replica_.store.end())) {
    electable_since_ = kNever;
    return;
  }
  electable_since_ = std::min(electable_since_, now);
  const Time turn = std::max(electable_since_, stand_after_) + deference() + backoff_;
  if (now < turn) return alarm.no_later_than(turn);
  wants_keeper_ = !electable(replica_.store.end(), false);
  if (!wants_keeper_) stand(own_suspicion().term + 1);
}

std::optional<Mandate> Election::count_votes() const {
  const LogStore& store = replica_.store;
  if (!candidacy_ || !store.vote_is_durable()) return std::nullopt;
  const std::vector<Suspecter>& restarted = candidacy_->restarted;
  const auto counts_by_disk = [&](const RunId& run) {
    return counts_disks(restarted) && std::ranges::count(restarted, run, &Suspecter::run) > 0;
  };
  Tally tally(store.seating());
  if (candidacy_->has_keeper) tally.add_keeper();
  for (const Backer& backer : candidacy_->backers) {
    const auto own_word = std::ranges::find(restarted, backer.run, &Suspecter::run);
    tally.add(backer.run, counts_by_disk(backer.run),
              own_word != restarted.end() && has_forgotten(backer.run, own_word->said));
  }
  if (!tally.elects()) return std::nullopt;
  Mandate mandate{store.seating(), candidacy_->backers};
  mandate.is_meeting = std::ranges::any_of(mandate.backers, &Backer::is_meeting);
  Council& council = mandate.seating.council;
  std::erase_if(mandate.backers, [&](const Backer& backer) {
    const bool counted = !tally.seated_majority() && counts_by_disk(backer.run);
    return !counted && !store.council().contains(backer.run) && backer.run != replica_.run();
  });
  for (RunId& seat : council) {
    for (const Backer& backer : mandate.backers) {
      if (backer.run.member == seat.member) seat = backer.run;
    }
  }
  if (store.seating().is_imported()) {
    // Two restarted voters could not win another election from their folders alone, so a third
    // member or the keeper gets a seat at once.
    for (const Backer& backer : mandate.backers) {
      if (!council.contains(backer.run)) council.push_back(backer.run);
    }
    if (council.size() == 2) council.push_back(kKeepersSeat);
    mandate.seating = {.council = council, .history = store.history()};
  }
  return mandate;
}

}  // namespace lanternhall::control
