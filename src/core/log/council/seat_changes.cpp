#include "core/log/council/seat_changes.h"

#include "core/log/council/voter_changes.h"

namespace lanternhall::control {
namespace {

constexpr Duration kSilentUntilKeeperSits = 2s;
constexpr size_t kCaughtUpWithinBytes = 4 * kEntriesBudget;

}  // namespace

bool SeatChanges::step_toward(const MemberList& plan) {
  const bool is_changing = next_step(plan);
  if (!is_changing) change_waits_for_.reset();
  return is_changing;
}

bool SeatChanges::ready_to_vote(const Progress& member) const {
  return members_.prompt(member) && member.answered_through >= member.close_since &&
         member.stored > 0 && member.stored >= members_.overdue() &&
         replica_.store.bytes_between(member.stored, replica_.commit()) <= kCaughtUpWithinBytes;
}

bool SeatChanges::seats_members(const MemberList& plan) const {
  const auto is_tab = [this](MemberId id) {
    const Progress* member = replication_.find(id);
    return member ? member->is_tab : replica_.context.config.is_tab;
  };
  return replica_.ledger().policy() == CouncilPolicy::kMembers && plan.size() >= 2 &&
         std::ranges::none_of(plan, is_tab);
}

bool SeatChanges::next_step(const MemberList& plan) {
  const Seating seating = replica_.store.seating();
  if (seating.is_ceded) return may_change() && change_to({with({}, kKeepersSeat)});
  if (disbands_in_outage()) {
    cede_to_keeper();
    return true;
  }
  if (!may_change()) {
    if (!responsive(seating)) undo();
    return true;
  }
  if (seating.is_kept()) return seats_members(plan) && take_seats_from_keeper(plan);
  const bool is_for_keeper = !seats_members(plan) || has_lost_companion();
  if (is_for_keeper && replication_.keeper_seat().is_responsive()) {
    change_to(seating.is_joint ? Seating{with({}, kKeepersSeat)} : Seating{seating.council, true});
  } else if (seating.is_joint) {
    change_to({seating.council});
  } else if (seating.council.size() == 2) {
    change_to({with(seating.council, kKeepersSeat)});
  } else {
    return move_one_seat(plan) || is_for_keeper;
  }
  return true;
}

// A majority is still here but is about to go, and nobody can take the seats over.
bool SeatChanges::disbands_in_outage() const {
  const Seating seats{replica_.store.council()};
  if (replication_.keeper().in_touch() || !responsive(seats)) return false;
  const bool leaving = replica_.attendance.is_leaving();
  const auto remains = [&](const RunId& seat) {
    const Progress* voter = replication_.find(seat.member);
    if (!voter) return seat != kKeepersSeat && !leaving;
    return voter->fitness != Fitness::kLeaving || !(leaving || must_go(seat));
  };
  const auto could_sit = [this](const Progress& member) {
    return !member.is_tab && members_.stays(member);
  };
  return !seats.reached(remains) &&
         std::ranges::count_if(replication_.members(), could_sit) < (leaving ? 2 : 1);
}

// Hands the council over to the keeper, in two steps. Any one of the present voters can then bring
// the keeper the log, and begin the next meeting.
void SeatChanges::cede_to_keeper() {
  // Nothing is acknowledged after this step, so a leaving host first gives the keeper time to
  // return.
  if (replica_.attendance.is_leaving() &&
      replica_.now() < replica_.context.departure.end_of(leave_budget::kQueuedRequests))
    return;
  const Seating seating = replica_.store.seating();
  if (!seating.is_joint) {
    if (may_change())
      propose({.council = seating.council, .is_joint = true, .third = seating.third});
  } else if (stored_by({seating.council}) >= replica_.store.council_position()) {
    Seating ceded = seating;
    ceded.is_ceded = true;
    propose(ceded);
  }
}

bool SeatChanges::take_seats_from_keeper(const MemberList& plan) {
  if (replica_.attendance.fitness() != Fitness::kFit) return false;
  Council council = with({}, replica_.run());
  bool vacancy = false;
  for (const MemberId id : plan) {
    const Progress* recruit = replication_.find(id);
    if (!recruit || !members_.fit(*recruit)) continue;
    vacancy = true;
    if (ready_to_vote(*recruit)) council.push_back(recruit->run);
  }
  if (council.size() == 2) council.push_back(kKeepersSeat);
  if (council.size() > 2 && !departure_is_pending()) change_to({council, true});
  return vacancy;
}

// Whether the other member of a pair is lost. The host and the keeper could go on without it, but
// the call would then not survive the host's death.
bool SeatChanges::has_lost_companion() const {
  const auto is_lost = [this](const RunId& seat) {
    if (seat == kKeepersSeat || seat.member == replica_.id()) return false;
    const Progress* voter = replication_.find(seat.member);
    // A host that leaves has no time to see whether a disk has hung.
    return must_go(seat) || !members_.answering(*voter) || VoterChanges::lags(*voter) ||
           (replica_.attendance.is_leaving() && !replication_.has_stored_term(*voter)) ||
           voter->fitness == Fitness::kCannotWrite;
  };
  return replica_.store.seating().members() == 2 &&
         std::ranges::any_of(replica_.store.council(), is_lost);
}

bool SeatChanges::must_go(const RunId& seat) const {
  const Progress* voter = replication_.find(seat.member);
  return !voter || voter->run != seat || voter->unwanted_until > replica_.now();
}

// False if there is nothing to do. A seat that may still be of use goes after its replacement.
bool SeatChanges::move_one_seat(const MemberList& plan) {
  const Seating seating = replica_.store.seating();
  const Council& council = seating.council;
  MemberId surplus = kNobody;
  MemberId silent = kNobody;
  bool stuck = false;
  // A council of three with one silent member survives no further failure. A pair with the keeper
  // does.
  const auto gives_way_to_keeper = [&](const RunId& seat) {
    return seating.members() == 3 && replication_.keeper_seat().is_responsive() &&
           replication_.find(seat.member)->silence(replica_.now()) > kSilentUntilKeeperSits &&
           std::ranges::none_of(plan, [&](MemberId id) {
             return !seat_of(council, id) && members_.fit(*replication_.find(id));
           });
  };
  for (const RunId& seat : council) {
    if (seat.member == replica_.id() || seat == kKeepersSeat) continue;
    if (must_go(seat) || gives_way_to_keeper(seat)) {
      if (holds_seat_for_recruit(seat, plan)) continue;
      if (remove(seat.member)) return true;
      stuck = true;
      continue;
    }
    const Progress& voter = *replication_.find(seat.member);
    if (!members_.answering(voter) || VoterChanges::lags(voter)) silent = seat.member;
    if (!plan.contains(seat.member) && (surplus == kNobody || silent == seat.member)) {
      surplus = seat.member;
    }
  }
  if (seating.members() <= std::max<size_t>(plan.size(), 2))
    surplus = seating.seats_keeper() && seating.members() > 2 && !stuck ? kKeeperId : kNobody;
  if (surplus != kNobody) {
    if (remove(surplus)) return true;
    stuck = true;
  }
  bool vacancy = false;
  for (const MemberId id : plan) {
    const Progress* recruit = replication_.find(id);
    if (seat_of(council, id) || !members_.fit(*recruit) || recruit->is_tab || council.full())
      continue;
    vacancy = true;
    if (!ready_to_vote(*recruit) || !may_displace_keeper(*recruit)) continue;
    if (!departure_is_pending()) change_to({with(council, recruit->run)});
    return true;
  }
  // If the others would have no majority once the departing voter is removed, a silent voter is
  // removed first.
  if (stuck && !vacancy && silent != kNobody) remove(silent);
  return stuck || vacancy;
}

// If the host's companion has just died, the keeper's seat is worth more than a third member's. So
// the keeper is replaced only once every voter has answered lately.
bool SeatChanges::may_displace_keeper(const Progress& recruit) const {
  const Seating& seating = replica_.store.seating();
  if (!seating.seats_keeper() || !replication_.keeper_seat().is_responsive()) return true;
  return seating.members() > 2 || std::ranges::all_of(seating.council, [&](const RunId& seat) {
           const Progress* voter = replication_.find(seat.member);
           return !voter || voter->answered_through >= recruit.close_since;
         });
}

// Two members without the keeper need both their disks, and an idle disk may have hung unnoticed.
// So if one of three voters must go but still works, it keeps its seat until another member can
// take it. A host that is leaving has no time for that.
bool SeatChanges::holds_seat_for_recruit(const RunId& seat, const MemberList& plan) const {
  const Council& council = replica_.store.council();
  const Progress* voter = replication_.find(seat.member);
  const auto is_recruit = [&](MemberId id) {
    return !seat_of(council, id) && members_.fit(*replication_.find(id));
  };
  if (council.size() != 3 || replica_.attendance.is_leaving() ||
      replication_.keeper_seat().is_responsive())
    return false;
  return voter && voter->run == seat && members_.prompt(*voter) &&
         voter->fitness != Fitness::kCannotWrite && std::ranges::any_of(plan, is_recruit);
}

// Whether a quorum can write, and has answered so lately that it could commit an entry now.
bool SeatChanges::responsive(const Seating& seating) const {
  return seating.reached([this](const RunId& seat) {
    if (seat == kKeepersSeat) return replication_.keeper_seat().is_responsive();
    const Progress* voter = replication_.find(seat.member);
    return seat == replica_.run() || (voter && voter->run == seat && members_.prompt(*voter) &&
                                      voter->fitness != Fitness::kCannotWrite);
  });
}

Position SeatChanges::stored_by(const Seating& seating) const {
  return seating.reached([this](const RunId& seat) {
    if (seat == kKeepersSeat) return replication_.keeper().stored();
    if (seat == replica_.run()) return replica_.store.durable();
    const Progress* voter = replication_.find(seat.member);
    return voter && voter->run == seat ? voter->stored : 0;
  });
}

// A departure that is not yet committed may be that of the member who is about to get a seat.
bool SeatChanges::departure_is_pending() const {
  return replica_.any_uncommitted([](const Entry& entry) {
    return entry.kind == EntryKind::kKick || entry.kind == EntryKind::kLeave ||
           entry.kind == EntryKind::kExpire;
  });
}

// Two members share the council with the keeper, which is seated first if that can be committed.
bool SeatChanges::remove(MemberId member) {
  const Seating& seating = replica_.store.seating();
  if (seating.members() <= 2) return false;
  if (seating.council.size() == 3) {
    const Seating with_keeper{with(seating.council, kKeepersSeat)};
    if (responsive(with_keeper)) return change_to(with_keeper);
  }
  Council smaller;
  for (const RunId& seat : seating.council) {
    if (seat.member != member) smaller.push_back(seat);
  }
  return change_to({.council = smaller,
                    .third = smaller.size() == 2 ? *seat_of(seating.council, member) : RunId{}});
}

// Goes back to the committed council, so that a host whose change cannot commit is not stuck. That
// is safe, because the quorums of any two councils that can be in force still intersect.
void SeatChanges::undo() {
  const Seating& committed = replica_.ledger().seating();
  if (replication_.established() && !replica_.store.seating().has_quorums_of(committed) &&
      responsive(committed))
    propose(committed);
}

// Every majority of the council that follows an odd-sized one is also a majority of that one, but
// not the other way round. So an uncommitted change at the end of this log could only make the next
// election harder.
void SeatChanges::withdraw_change() {
  const Seating& committed = replica_.ledger().seating();
  if (replication_.established() && committed.council.size() % 2 == 1 && !committed.is_joint &&
      !replica_.store.seating().is_ceded && !replica_.store.seating().has_quorums_of(committed)) {
    propose(committed);
  }
}

bool SeatChanges::may_change() const {
  return replication_.established() &&
         replica_.ledger().applied() >= replica_.store.council_position();
}

bool SeatChanges::change_to(const Seating& next) {
  // A host that hears too few voters is more likely to be cut off than to have lost them all.
  if (!responsive(next)) return false;
  // The new voters must have stored entries, since mere answers get through a full link that no
  // entry does. The position that they must reach is fixed at the first try, so that a busy log
  // does not put the change off for ever.
  if (!change_waits_for_) change_waits_for_ = replica_.commit();
  if (stored_by(next) < std::max(*change_waits_for_, members_.overdue())) return false;
  propose(next);
  return true;
}

void SeatChanges::propose(const Seating& next) {
  change_waits_for_.reset();
  Entry entry{.kind = EntryKind::kCouncil, .seating = replica_.store.seating()};
  entry.seating.council = next.council;
  entry.seating.is_joint = next.is_joint;
  entry.seating.is_ceded = next.is_ceded;
  entry.seating.third = next.third;
  entry.seating.policy = replica_.ledger().policy();
  replication_.append(entry);
}

}  // namespace lanternhall::control
