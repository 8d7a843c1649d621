#include "core/log/council/voter_changes.h"

#include <utility>

#include "core/log/raft/quorum.h"

namespace lanternhall::control {
namespace {

constexpr Duration kReviewInterval = 250ms;
constexpr Duration kReviewIntervalInChange = 25ms;
constexpr Duration kLongestLag = 1s;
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
    overdue_ = std::exchange(sampled_, replica_.shared_commit());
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
  return replica_.store.keeper() ? deputies_.contains(member.run.member)
                                 : replica_.store.council().contains(member.run);
}

bool VoterChanges::may_succeed(const Progress& member) const {
  return is_placed(member) &&
         (replica_.store.keeper() || replica_.ledger().council().contains(member.run));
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
  const keeper::Client* keeper = replication_.keeper();
  if (member.lacks_keeper && keeper && keeper->in_touch()) return false;
  return member.has_answered() && fit(member) &&
         (replica_.attendance.fitness() != Fitness::kFit ||
          application(member).profile.max_children > 0);
}

bool VoterChanges::ready_to_vote(const Progress& member) const {
  return prompt(member) && member.answered_through >= member.close_since && member.stored > 0 &&
         member.stored >= overdue_ &&
         replica_.store.bytes_between(member.stored, replica_.shared_commit()) <=
             kCaughtUpWithinBytes;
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
  for (const MemberId id : replica_.store.keeper() ? deputies_ : electors(replica_.store)) {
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
  const MemberList plan = plan_council(applicants, domains_.known());
  if (replica_.store.keeper()) deputies_ = plan;
  const bool changing = !replica_.store.keeper() && step_toward(plan);
  if (!changing) change_waits_for_.reset();
  for (Progress& member : replication_.members()) {
    const MemberId id = member.run.member;
    // A successor that rested when it last answered has to be asked again.
    const bool close =
        plan.contains(id) || replica_.has_seat(id) || id == seeing_off() || id == required_;
    // Only close members are watched, and silence can cost one its seat before it is seen to lag.
    if (member.close && !close && member.stored > 0 && member.stored < sampled_)
      member.overdue = sampled_;
    replication_.set_close(member, close);
  }
  replication_.announce(succession());
  next_review_ = replica_.now() + (changing ? kReviewIntervalInChange : kReviewInterval);
}

// False if there is nothing to do. A seat that may still be of use goes after its replacement.
bool VoterChanges::step_toward(const MemberList& plan) {
  const Council council = replica_.store.council();
  if (!may_change()) {
    if (!responsive(council) && responsive(replica_.ledger().council())) undo();
    return true;
  }
  MemberId surplus = kNobody;
  MemberId silent = kNobody;
  bool stuck = false;
  for (const Seat& seat : council) {
    if (seat.member == replica_.id()) continue;
    const Progress* voter = replication_.find(seat.member);
    const bool over = !voter || voter->run != seat || voter->unwanted_until > replica_.now();
    // Two voters tolerate no loss, so the host gives up nothing by going on alone.
    const auto useless = [&] {
      return !answering(*voter) || voter->fitness == Fitness::kCannotWrite ||
             (!willing(*voter) && plan.size() == 1);
    };
    if (over && holds_seat_for_recruit(seat, plan)) continue;
    if (over || (council.size() == 2 && useless())) {
      if (remove(seat.member)) return true;
      stuck = true;
      continue;
    }
    if (!answering(*voter) || lags(*voter)) silent = seat.member;
    if (!plan.contains(seat.member) && (surplus == kNobody || silent == seat.member)) {
      surplus = seat.member;
    }
  }
  // A lone voter's disk is the only copy, so any second voter is better than none.
  if (surplus != kNobody && council.size() > std::max<size_t>(plan.size(), 2)) {
    if (remove(surplus)) return true;
    stuck = true;
  }
  bool vacancy = false;
  for (const MemberId id : plan) {
    const Progress* recruit = replication_.find(id);
    if (seat_of(council, id) || !fit(*recruit) || council.size() == kMaxSeats) continue;
    vacancy = true;
    if (!ready_to_vote(*recruit)) continue;
    add(recruit->run);
    return true;
  }
  // The rest would be no majority without the voter that must go, so a silent one goes first.
  if (stuck && !vacancy && silent != kNobody) remove(silent);
  if (stuck || replica_.store.third() == kNobody) return stuck || vacancy;
  change_to(council);
  return true;
}

// A council of two needs both disks, and one that is idle may have hung unnoticed. So one of three
// who must go, but still serves, waits for a member who can take its place. A host that leaves has
// no time for that.
bool VoterChanges::holds_seat_for_recruit(const Seat& seat, const MemberList& plan) const {
  const Council& council = replica_.store.council();
  const Progress* voter = replication_.find(seat.member);
  const auto is_recruit = [&](MemberId id) {
    return !seat_of(council, id) && fit(*replication_.find(id));
  };
  if (council.size() != 3 || replica_.attendance.is_leaving()) return false;
  return voter && voter->run == seat && prompt(*voter) && voter->fitness != Fitness::kCannotWrite &&
         std::ranges::any_of(plan, is_recruit);
}

// Whether a majority of the council can write, and has answered so lately that it could commit an
// entry now.
bool VoterChanges::responsive(const Council& council) const {
  const auto heard = std::ranges::count_if(council, [&](const Seat& seat) {
    const Progress* voter = replication_.find(seat.member);
    return seat == replica_.seat() || (voter && voter->run == seat && prompt(*voter) &&
                                       voter->fitness != Fitness::kCannotWrite);
  });
  return static_cast<size_t>(heard) >= majority(council);
}

bool VoterChanges::has_stored(const Council& council, Position position) const {
  const auto holders = std::ranges::count_if(council, [&](const Seat& seat) {
    const Progress* voter = replication_.find(seat.member);
    if (seat == replica_.seat()) return replica_.store.durable() >= position;
    return voter && voter->run == seat && voter->stored >= position;
  });
  return static_cast<size_t>(holders) >= majority(council);
}

void VoterChanges::add(const Seat& recruit) {
  // The entry in question may be the recruit's.
  const auto is_departure = [](const Entry& entry) {
    return entry.kind == EntryKind::kKick || entry.kind == EntryKind::kLeave ||
           entry.kind == EntryKind::kExpire;
  };
  if (replica_.any_uncommitted(is_departure)) return;
  Council larger = replica_.store.council();
  // Two voters store the name of a third before it gets its seat.
  if (larger.size() == 2 && replica_.store.third() != recruit.member) {
    change_to(larger, recruit.member);
    return;
  }
  larger.push_back(recruit);
  change_to(larger);
}

bool VoterChanges::vacate(MemberId member) {
  if (Progress* parting = replication_.find(member)) {
    parting->unwanted_until = replica_.now() + kIdlePatience;
  }
  if (counts_on(member)) review_now();
  return !counts_on(member);
}

void VoterChanges::release(MemberId member, uint64_t rest) {
  Progress* resting = replication_.find(member);
  if (!resting || willing(*resting)) return;
  // Its fitness says only that it cannot write, and that alone would leave it its seat.
  if (resting->fitness == Fitness::kCannotWrite ? !vacate(member) : counts_on(member)) return;
  // The entry that no longer names it as the third may be yet to commit.
  if (is_small(replica_.store.council()) && !may_change()) return;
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
  const bool detains = leaving ? std::ranges::any_of(members, goes_on)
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

// Two voters could not resume from their disks without the third whom they name.
bool VoterChanges::counts_on(MemberId member) const {
  return replica_.has_seat(member) || replica_.store.third() == member || member == seeing_off();
}

MemberId VoterChanges::seeing_off() const {
  const Progress* parting = replication_.parting_companion();
  return parting && parting->fitness != Fitness::kCannotWrite ? parting->run.member : kNobody;
}

bool VoterChanges::remove(MemberId member) {
  Council smaller;
  for (const Seat& seat : replica_.store.council()) {
    if (seat.member != member) smaller.push_back(seat);
  }
  return change_to(smaller, member);
}

// Any two councils that can be in force must differ by one seat at most, so that their majorities
// meet. Going back to the committed one keeps that, and frees a host whose change cannot commit.
void VoterChanges::undo() {
  const Council& committed = replica_.ledger().council();
  if (!replication_.established() || replica_.store.council() == committed) return;
  MemberId dropped = kNobody;
  for (const Seat& seat : replica_.store.council()) {
    if (!committed.contains(seat)) dropped = seat.member;
  }
  if (responsive(committed)) propose(committed, dropped);
}

// Every majority of the council that follows an odd one is also a majority of that, but not the
// other way round. So a change that this peer's log ends in could only hinder the next election.
void VoterChanges::withdraw_change() {
  const Council& committed = replica_.ledger().council();
  if (replication_.established() && committed.size() % 2 == 1 && committed.size() > 1 &&
      replica_.store.council() != committed) {
    replication_.append(Entry{.kind = EntryKind::kCouncil, .council = committed});
  }
}

bool VoterChanges::may_change() const {
  return replication_.established() &&
         replica_.ledger().applied() >= replica_.store.council_position();
}

bool VoterChanges::change_to(const Council& council, MemberId third) {
  // A host that hears too few is more likely cut off than bereaved.
  if (!responsive(council)) return false;
  // Answers prove little: they get through a full link that no entry does. The mark stands still,
  // so that a busy log does not put the change off for ever.
  if (!change_waits_for_) change_waits_for_ = replica_.shared_commit();
  if (!has_stored(council, std::max(*change_waits_for_, overdue_))) return false;
  propose(council, third);
  return true;
}

void VoterChanges::propose(const Council& council, MemberId third) {
  change_waits_for_.reset();
  replication_.append(Entry{.kind = EntryKind::kCouncil,
                            .council = council,
                            .third = council.size() == 2 ? third : kNobody});
}

}  // namespace lanternhall::control
