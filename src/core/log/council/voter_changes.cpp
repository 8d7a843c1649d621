#include "core/log/council/voter_changes.h"

#include <utility>

#include "core/log/replica/quorum.h"

namespace lanternhall::control {
namespace {

constexpr Duration kReviewInterval = 250ms;
constexpr Duration kReviewIntervalInChange = 25ms;
constexpr Duration kLongestLag = 1s;
constexpr double kMeritWorthATransfer = 2.25;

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

// A slow member stays marked after it has lost its seat, or it would at once be first in line for
// that seat again.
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

// A host that can have no children would feed nobody. But if this host cannot go on, even such a
// member may succeed it.
bool VoterChanges::may_host(const Progress& member) const {
  if (member.lacks_keeper && replication_.keeper().in_touch()) return false;
  if (member.is_tab && needs_native_host()) return false;
  return member.has_answered() && fit(member) &&
         (replica_.attendance.fitness() != Fitness::kFit ||
          application(member).profile.max_children > 0);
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
  const bool changing = seats_.step_toward(plan);
  // Whoever is the root when this host dies stands first, and must be connected to the keeper then.
  const MemberId first_to_stand = !replica_.store.is_kept() ? kNobody
                                  : replica_.tree.root() == replica_.id()
                                      ? replica_.tree.backup_root()
                                      : replica_.tree.root();
  for (Progress& member : replication_.members()) {
    const MemberId id = member.run.member;
    // A successor that rested when it last answered has to be asked again.
    const bool close =
        plan.contains(id) || replica_.has_seat(id) || id == required_ || id == first_to_stand;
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
  // A resting member that cannot write reports only that, which would not cost it its seat. So the
  // seat is taken from it here.
  if (resting->fitness == Fitness::kCannotWrite ? !vacate(member) : replica_.has_seat(member))
    return;
  resting->released = rest;
  replication_.prod(*resting);
}

// Asks leaving members to stay while the log needs them. Everyone is told, since a member that
// begins to leave during a change of host has no host to ask.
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

}  // namespace lanternhall::control
