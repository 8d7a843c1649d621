#include "core/log/council/voter_changes.h"

#include <utility>

#include "core/log/replica/quorum.h"

namespace lanternhall::control {
namespace {

constexpr Duration kReviewInterval = 250ms;
constexpr Duration kReviewIntervalInChange = 25ms;
constexpr Duration kLongestLag = 1s;
constexpr Duration kSilentUntilKeeperSits = 2s;
constexpr double kMeritWorthATransfer = 2.25;
constexpr size_t kCaughtUpWithinBytes = 4 * kEntriesBudget;

}  // namespace

void VoterChanges::require(MemberId member) {
  required_ = member;
  review_now();
}

bool VoterChanges::answering(const Progress& member) const {
  return member.silent_since >
         replica_.now() - kPatience - replica_.post.round_trip(member.run.member);
}

bool VoterChanges::anyone_answers() const {
  return std::ranges::any_of(replication_.members(),
                             [this](const Progress& member) { return answering(member); });
}

bool VoterChanges::anyone_stays() const {
  return std::ranges::any_of(replication_.members(),
                             [this](const Progress& member) { return stays(member); });
}

// Losing its seat does not clear a member, or it would be first in line for that seat again.
void VoterChanges::find_laggards() {
  const Time now = replica_.now();
  if (now - sampled_at_ >= kLongestLag) {
    sampled_at_ = now;
    overdue_ = std::exchange(sampled_, replica_.commit());
  }
  for (Progress& member : replication_.members()) {
    if (member.close && now - member.close_since > 2 * kLongestLag) {
      member.overdue = member.stored < overdue_ ? overdue_ : 0;
    } else if (member.commit >= member.overdue) {
      member.overdue = 0;
    }
  }
}

bool VoterChanges::prompt(const Progress& member) const {
  const Time overdue =
      replica_.now() - replica_.post.timeout(member.run.member) - kHeartbeatInterval;
  return member.close && member.has_answered() && member.silent_since > overdue;
}

bool VoterChanges::is_placed(const Progress& member) const {
  return replica_.store.is_kept() ? deputies_.contains(member.run.member)
                                  : replica_.store.council().contains(member.run);
}

bool VoterChanges::may_succeed(const Progress& member) const {
  const Seating& committed = replica_.ledger().seating();
  if (!is_placed(member) || committed.is_joint || replica_.store.seating().is_joint) return false;
  return committed.is_kept() || committed.council.contains(member.run);
}

bool VoterChanges::needs_native_host() const {
  if (replica_.ledger().policy() != CouncilPolicy::kMembers) return false;
  const bool counts_self =
      !replica_.context.config.is_tab && replica_.attendance.fitness() == Fitness::kFit;
  return std::ranges::count_if(replication_.members(), [this](const Progress& member) {
           return member.voice && !member.is_tab && fit(member);
         }) >= (counts_self ? 1 : 2);
}

bool VoterChanges::fit(const Progress& member) const { return stays(member) && !lags(member); }

bool VoterChanges::stays(const Progress& member) const {
  // After a power cut, a run holds its seat before its rejoin is committed.
  const bool belongs =
      replica_.store.council().contains(member.run) || replica_.ledger().present(member.run);
  return belongs && willing(member) && answering(member);
}

bool VoterChanges::needs_the_resting() const {
  return replica_.attendance.intent() == Intent::kGoing &&
         std::ranges::none_of(replication_.members(), [this](const Progress& member) {
           return member.fitness == Fitness::kFit && fit(member);
         });
}

bool VoterChanges::willing(const Progress& member) const {
  const bool able = member.fitness == Fitness::kFit ||
                    (member.fitness == Fitness::kResting && needs_the_resting());
  return able && is_wanted(member);
}

bool VoterChanges::is_wanted(const Progress& member) const {
  return member.unwanted_until <= replica_.now() && member.silence(replica_.now()) <= kExpireAfter;
}

// A host without children feeds nobody, but anyone may succeed one that cannot go on.
bool VoterChanges::may_host(const Progress& member) const {
  if (member.lacks_keeper && replication_.keeper().in_touch()) return false;
  if (member.is_tab && needs_native_host()) return false;
  return member.has_answered() && fit(member) &&
         (replica_.attendance.fitness() != Fitness::kFit ||
          application(member).profile.max_children > 0);
}

bool VoterChanges::ready_to_vote(const Progress& member) const {
  return prompt(member) && member.answered_through >= member.close_since && member.stored > 0 &&
         member.stored >= overdue_ &&
         replica_.store.bytes_between(member.stored, replica_.commit()) <= kCaughtUpWithinBytes;
}

Applicant VoterChanges::own_application() const {
  return {.id = replica_.id(),
          .profile = replica_.transport.self().profile,
          .domain = domains_.of(replica_.transport.self()),
          .seated = true,
          .required = true};
}

Applicant VoterChanges::application(const Progress& member) const {
  const MemberId id = member.run.member;
  Applicant applicant{.id = id,
                      .direct = false,
                      .seated = is_placed(member),
                      .required = id == required_,
                      .backup_root = id == replica_.tree.backup_root(),
                      .absent = !fit(member)};
  if (const Contact* contact = replica_.transport.find(id)) {
    applicant.profile = contact->profile;
    applicant.domain = domains_.of(*contact);
    applicant.direct = contact->path == Path::kDirect;
    applicant.round_trip = contact->round_trip;
  }
  return applicant;
}

MemberList VoterChanges::succession() const {
  ShortList<Applicant, kMaxSeats> voters;
  for (const MemberId id : replica_.store.is_kept() ? deputies_ : electors(replica_.store)) {
    const Progress* voter = replication_.find(id);
    if (voter && is_placed(*voter) && voter->has_answered() && fit(*voter)) {
      voters.push_back(application(*voter));
    }
  }
  return rank_succession(voters, domains_.of(replica_.transport.self()),
                         replica_.host.succession());
}

MemberId VoterChanges::best_successor(const Preference& preference) const {
  constexpr double kSeatedBonus = 1.2;  // it is ready sooner
  MemberId best = kNobody;
  double best_merit = 0;
  for (const Progress& member : replication_.members()) {
    if (!may_host(member)) continue;
    const Applicant applicant = application(member);
    const double merit = hosting_merit(applicant) * nearness(applicant) *
                         (preference ? preference(applicant.id) : 1) *
                         (applicant.seated ? kSeatedBonus : 1);
    if (merit > best_merit) {
      best = applicant.id;
      best_merit = merit;
    }
  }
  return best;
}

bool VoterChanges::outclassed_by(MemberId member) const {
  const Progress* rival = replication_.find(member);
  if (!rival || !may_host(*rival)) return false;
  return hosting_merit(application(*rival)) >
         kMeritWorthATransfer * hosting_merit(own_application());
}

void VoterChanges::poll(Alarm& alarm) {
  if (replica_.now() >= next_review_) review();
  alarm.no_later_than(next_review_);
}

void VoterChanges::review() {
  domains_.review();
  find_laggards();
  std::vector<Applicant> applicants{own_application()};
  applicants.reserve(1 + replication_.members().size());
  for (const Progress& member : replication_.members()) {
    // A full disk may have room again soon, so it keeps a seat that nobody else can take.
    const bool absent = member.fitness == Fitness::kCannotWrite &&
                        replica_.store.council().contains(member.run) && is_wanted(member);
    if (willing(member) || absent) applicants.push_back(application(member));
  }
  const MemberList plan = deputies_ = this->plan(std::move(applicants));
  const bool changing = step_toward(plan);
  if (!changing) change_waits_for_.reset();
  for (Progress& member : replication_.members()) {
    const MemberId id = member.run.member;
    // A successor that rested when it last answered has to be asked again.
    const bool close = plan.contains(id) || replica_.has_seat(id) || id == required_;
    // Only close members are watched, and silence can cost one its seat before it is seen to lag.
    if (member.close && !close && member.stored > 0 && member.stored < sampled_)
      member.overdue = sampled_;
    replication_.set_close(member, close);
  }
  replication_.announce(succession());
  next_review_ = replica_.now() + (changing ? kReviewIntervalInChange : kReviewInterval);
}

// Tabs are named only as deputies, where too few others are there to hold seats.
MemberList VoterChanges::plan(std::vector<Applicant> applicants) const {
  const auto is_tab = [this](const Applicant& applicant) {
    const Progress* member = replication_.find(applicant.id);
    return member && member->is_tab && !applicant.required;
  };
  if (replica_.ledger().policy() == CouncilPolicy::kMembers &&
      std::ssize(applicants) - std::ranges::count_if(applicants, is_tab) >= 2) {
    std::erase_if(applicants, is_tab);
  }
  return plan_council(applicants, domains_.known());
}

bool VoterChanges::seats_members(const MemberList& plan) const {
  const auto is_tab = [this](MemberId id) {
    const Progress* member = replication_.find(id);
    return member ? member->is_tab : replica_.context.config.is_tab;
  };
  return replica_.ledger().policy() == CouncilPolicy::kMembers && plan.size() >= 2 &&
         std::ranges::none_of(plan, is_tab);
}

// False if there is nothing to do.
bool VoterChanges::step_toward(const MemberList& plan) {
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
bool VoterChanges::disbands_in_outage() const {
  const Seating seats{replica_.store.council()};
  if (replication_.keeper().in_touch() || !responsive(seats)) return false;
  const bool leaving = replica_.attendance.is_leaving();
  const auto remains = [&](const Seat& seat) {
    const Progress* voter = replication_.find(seat.member);
    if (!voter) return seat != kKeepersSeat && !leaving;
    return voter->fitness != Fitness::kLeaving || !(leaving || must_go(seat));
  };
  const auto could_sit = [this](const Progress& member) { return !member.is_tab && stays(member); };
  return !seats.reached(remains) &&
         std::ranges::count_if(replication_.members(), could_sit) < (leaving ? 2 : 1);
}

// Any one of these voters can then bring the keeper the log, and begin the next meeting.
void VoterChanges::cede_to_keeper() {
  // Nothing more is acknowledged afterwards, and the keeper may yet return.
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

bool VoterChanges::take_seats_from_keeper(const MemberList& plan) {
  if (replica_.attendance.fitness() != Fitness::kFit) return false;
  Council council = with({}, replica_.seat());
  bool vacancy = false;
  for (const MemberId id : plan) {
    const Progress* recruit = replication_.find(id);
    if (!recruit || !fit(*recruit)) continue;
    vacancy = true;
    if (ready_to_vote(*recruit)) council.push_back(recruit->run);
  }
  if (council.size() == 2) council.push_back(kKeepersSeat);
  if (council.size() > 2 && !departure_is_pending()) change_to({council, true});
  return vacancy;
}

// The host and the keeper could go on without it, but the call would not outlive the host.
bool VoterChanges::has_lost_companion() const {
  const auto is_lost = [this](const Seat& seat) {
    if (seat == kKeepersSeat || seat.member == replica_.id()) return false;
    const Progress* voter = replication_.find(seat.member);
    // A host that leaves has no time to see whether a disk has hung.
    return must_go(seat) || !answering(*voter) || lags(*voter) ||
           (replica_.attendance.is_leaving() && !replication_.has_stored_term(*voter)) ||
           voter->fitness == Fitness::kCannotWrite;
  };
  return replica_.store.seating().members() == 2 &&
         std::ranges::any_of(replica_.store.council(), is_lost);
}

bool VoterChanges::must_go(const Seat& seat) const {
  const Progress* voter = replication_.find(seat.member);
  return !voter || voter->run != seat || voter->unwanted_until > replica_.now();
}

// False if there is nothing to do. A seat that may still be of use goes after its replacement.
bool VoterChanges::move_one_seat(const MemberList& plan) {
  const Seating seating = replica_.store.seating();
  const Council& council = seating.council;
  MemberId surplus = kNobody;
  MemberId silent = kNobody;
  bool stuck = false;
  // Two of three survive no further fault, but a pair and the keeper do.
  const auto gives_way_to_keeper = [&](const Seat& seat) {
    return seating.members() == 3 && replication_.keeper_seat().is_responsive() &&
           replication_.find(seat.member)->silence(replica_.now()) > kSilentUntilKeeperSits &&
           std::ranges::none_of(plan, [&](MemberId id) {
             return !seat_of(council, id) && fit(*replication_.find(id));
           });
  };
  for (const Seat& seat : council) {
    if (seat.member == replica_.id() || seat == kKeepersSeat) continue;
    if (must_go(seat) || gives_way_to_keeper(seat)) {
      if (holds_seat_for_recruit(seat, plan)) continue;
      if (remove(seat.member)) return true;
      stuck = true;
      continue;
    }
    const Progress& voter = *replication_.find(seat.member);
    if (!answering(voter) || lags(voter)) silent = seat.member;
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
    if (seat_of(council, id) || !fit(*recruit) || recruit->is_tab || council.full()) continue;
    vacancy = true;
    if (!ready_to_vote(*recruit) || !may_displace_keeper(*recruit)) continue;
    if (!departure_is_pending()) change_to({with(council, recruit->run)});
    return true;
  }
  // The rest would be no majority without the voter that must go, so a silent one goes first.
  if (stuck && !vacancy && silent != kNobody) remove(silent);
  return stuck || vacancy;
}

// Beside a companion that has just died, the keeper is worth more than a third member.
bool VoterChanges::may_displace_keeper(const Progress& recruit) const {
  const Seating& seating = replica_.store.seating();
  if (!seating.seats_keeper() || !replication_.keeper_seat().is_responsive()) return true;
  return seating.members() > 2 || std::ranges::all_of(seating.council, [&](const Seat& seat) {
           const Progress* voter = replication_.find(seat.member);
           return !voter || voter->answered_through >= recruit.close_since;
         });
}

// Without the keeper, two members need both their disks, and one that is idle may have hung
// unnoticed. So one of three who must go, but still serves, then waits for a member who can take
// its place. A host that leaves has no time for that.
bool VoterChanges::holds_seat_for_recruit(const Seat& seat, const MemberList& plan) const {
  const Council& council = replica_.store.council();
  const Progress* voter = replication_.find(seat.member);
  const auto is_recruit = [&](MemberId id) {
    return !seat_of(council, id) && fit(*replication_.find(id));
  };
  if (council.size() != 3 || replica_.attendance.is_leaving() ||
      replication_.keeper_seat().is_responsive())
    return false;
  return voter && voter->run == seat && prompt(*voter) && voter->fitness != Fitness::kCannotWrite &&
         std::ranges::any_of(plan, is_recruit);
}

// Whether a quorum can write, and has answered so lately that it could commit an entry now.
bool VoterChanges::responsive(const Seating& seating) const {
  return seating.reached([this](const Seat& seat) {
    if (seat == kKeepersSeat) return replication_.keeper_seat().is_responsive();
    const Progress* voter = replication_.find(seat.member);
    return seat == replica_.seat() || (voter && voter->run == seat && prompt(*voter) &&
                                       voter->fitness != Fitness::kCannotWrite);
  });
}

Position VoterChanges::stored_by(const Seating& seating) const {
  return seating.reached([this](const Seat& seat) {
    if (seat == kKeepersSeat) return replication_.keeper().stored();
    if (seat == replica_.seat()) return replica_.store.durable();
    const Progress* voter = replication_.find(seat.member);
    return voter && voter->run == seat ? voter->stored : 0;
  });
}

// It may be a recruit's.
bool VoterChanges::departure_is_pending() const {
  return replica_.any_uncommitted([](const Entry& entry) {
    return entry.kind == EntryKind::kKick || entry.kind == EntryKind::kLeave ||
           entry.kind == EntryKind::kExpire;
  });
}

bool VoterChanges::vacate(MemberId member) {
  if (Progress* parting = replication_.find(member)) {
    parting->unwanted_until = replica_.now() + kIdlePatience;
  }
  if (replica_.has_seat(member)) review_now();
  return !replica_.has_seat(member);
}

void VoterChanges::release(MemberId member, uint64_t rest) {
  Progress* resting = replication_.find(member);
  if (!resting || willing(*resting)) return;
  // Its fitness says only that it cannot write, and that alone would leave it its seat.
  if (resting->fitness == Fitness::kCannotWrite ? !vacate(member) : replica_.has_seat(member))
    return;
  resting->released = rest;
  replication_.prod(*resting);
}

// Everyone is told, since whoever begins to leave as the host changes has nobody to ask.
void VoterChanges::detain_leavers() {
  const auto leaves = [](const Progress& member) { return member.fitness == Fitness::kLeaving; };
  // A member is presumed fit until its first reply.
  const auto goes_on = [this](const Progress& member) { return member.voice && stays(member); };
  const std::span<Progress> members = replication_.members();
  const bool leaving = replica_.attendance.is_leaving();
  const bool awaits_keeper =
      !replica_.ledger().seating().is_kept() && replica_.keeper.is_about_to_vote();
  const bool detains = leaving ? awaits_keeper || std::ranges::any_of(members, goes_on)
                               : !replica_.host.is_self() || std::ranges::any_of(members, leaves);
  if (detains || replica_.host.is_self())
    replica_.attendance.on_regard(detains, replica_.slowest_round_trip());
  for (Progress& member : members) {
    member.needed = detains && answering(member);
    if (member.needed && leaves(member)) {
      member.due = std::min(member.due, member.last_sent + kReviewInterval);
    }
  }
}

// Two members share the council with the keeper, which is seated first if that can be committed.
bool VoterChanges::remove(MemberId member) {
  const Seating& seating = replica_.store.seating();
  if (seating.members() <= 2) return false;
  if (seating.council.size() == 3) {
    const Seating with_keeper{with(seating.council, kKeepersSeat)};
    if (responsive(with_keeper)) return change_to(with_keeper);
  }
  Council smaller;
  for (const Seat& seat : seating.council) {
    if (seat.member != member) smaller.push_back(seat);
  }
  return change_to({.council = smaller,
                    .third = smaller.size() == 2 ? *seat_of(seating.council, member) : Seat{}});
}

// The quorums of any two councils that can be in force must meet. Going back to the committed one
// keeps that, and frees a host whose change cannot commit.
void VoterChanges::undo() {
  const Seating& committed = replica_.ledger().seating();
  if (replication_.established() && !replica_.store.seating().has_quorums_of(committed) &&
      responsive(committed))
    propose(committed);
}

// Every majority of the council that follows an odd one is also a majority of that, but not the
// other way round. So a change that this peer's log ends in could only hinder the next election.
void VoterChanges::withdraw_change() {
  const Seating& committed = replica_.ledger().seating();
  if (replication_.established() && committed.council.size() % 2 == 1 && !committed.is_joint &&
      !replica_.store.seating().is_ceded && !replica_.store.seating().has_quorums_of(committed)) {
    propose(committed);
  }
}

bool VoterChanges::may_change() const {
  return replication_.established() &&
         replica_.ledger().applied() >= replica_.store.council_position();
}

bool VoterChanges::change_to(const Seating& next) {
  // A host that hears too few is more likely cut off than bereaved.
  if (!responsive(next)) return false;
  // Answers prove little: they get through a full link that no entry does. The mark stands still,
  // so that a busy log does not put the change off for ever.
  if (!change_waits_for_) change_waits_for_ = replica_.commit();
  if (stored_by(next) < std::max(*change_waits_for_, overdue_)) return false;
  propose(next);
  return true;
}

void VoterChanges::propose(const Seating& next) {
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
