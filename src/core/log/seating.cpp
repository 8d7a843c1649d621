#include "core/log/seating.h"

namespace lanternhall::control {
namespace {

constexpr Duration kReviewInterval = 250ms;
constexpr Duration kReviewIntervalInChange = 25ms;
constexpr Duration kLostAfter = 500ms;  // beyond the patience shown to a host
constexpr double kMeritWorthATransfer = 2.25;
constexpr size_t kCaughtUpWithinBytes = 4 * kEntriesBudget;

}  // namespace

void Seating::require(MemberId member) {
  required_ = member;
  review_now();
}

bool Seating::answering(const Progress& member) const {
  const Time overdue = replica_.now() - kLostAfter - replica_.patience.value();
  return member.silent_since > overdue ||
         member.silent_since + replica_.round_trip(member.run.member) > overdue;
}

bool Seating::fit(const Progress& member) const {
  // After a power cut, a run holds its seat before its rejoin is committed.
  const bool belongs =
      replica_.store.council().contains(member.run) || replica_.ledger.present(member.run);
  return belongs && !member.unfit && member.unwanted_until <= replica_.now() && answering(member);
}

bool Seating::ready_to_vote(const Progress& member) const {
  return member.lease_until > replica_.now() && member.stored > 0 &&
         replica_.store.bytes_between(member.stored, replica_.commit) <= kCaughtUpWithinBytes;
}

Applicant Seating::own_application() const {
  return {.id = replica_.id(),
          .profile = replica_.transport.self().profile,
          .seated = true,
          .required = true};
}

Applicant Seating::application(const Progress& member) const {
  const MemberId id = member.run.member;
  Applicant applicant{.id = id,
                      .direct = false,
                      .seated = replica_.store.council().contains(member.run),
                      .required = id == required_};
  if (const Contact* contact = replica_.transport.find(id)) {
    applicant.profile = contact->profile;
    applicant.direct = contact->path == Path::kDirect;
    applicant.round_trip = contact->round_trip;
  }
  return applicant;
}

MemberList Seating::succession() const {
  ShortList<Applicant, kMaxSeats> voters;
  for (const Seat& seat : replica_.store.council()) {
    const Progress* voter = replication_.find(seat.member);
    if (voter && voter->run == seat && voter->has_answered() && fit(*voter)) {
      voters.push_back(application(*voter));
    }
  }
  return rank_succession(voters, replica_.transport.self().profile.region, replica_.succession);
}

MemberId Seating::best_successor() const {
  constexpr double kSeatedBonus = 1.2;  // it is ready sooner
  MemberId best = kNobody;
  double best_merit = 0;
  for (const Progress& member : replication_.members()) {
    if (!member.has_answered() || !fit(member)) continue;
    const Applicant applicant = application(member);
    const double merit = hosting_merit(applicant) * (applicant.seated ? kSeatedBonus : 1);
    if (merit > best_merit) {
      best = applicant.id;
      best_merit = merit;
    }
  }
  return best;
}

bool Seating::outclassed_by(MemberId member) const {
  const Progress* rival = replication_.find(member);
  if (!rival || !rival->has_answered() || !fit(*rival)) return false;
  return hosting_merit(application(*rival)) >
         kMeritWorthATransfer * hosting_merit(own_application());
}

void Seating::poll(Alarm& alarm) {
  if (replica_.now() >= next_review_) review();
  alarm.no_later_than(next_review_);
}

void Seating::review() {
  std::vector<Applicant> applicants{own_application()};
  applicants.reserve(1 + replication_.members().size());
  for (const Progress& member : replication_.members()) {
    if (fit(member)) applicants.push_back(application(member));
  }
  const MemberList plan = plan_council(applicants);
  const bool changing = step_toward(plan);
  for (Progress& member : replication_.members()) {
    const MemberId id = member.run.member;
    // Until its removal is committed, a voter may still be needed in an election.
    replication_.set_close(member, plan.contains(id) || seat_of(replica_.store.council(), id) ||
                                       seat_of(replica_.ledger.council(), id));
  }
  replication_.announce(succession());
  next_review_ = replica_.now() + (changing ? kReviewIntervalInChange : kReviewInterval);
}

// False if there is nothing to do. A useless seat goes first; a working one, after its replacement.
bool Seating::step_toward(const MemberList& plan) {
  const Council council = replica_.store.council();
  MemberId surplus = kNobody;
  for (const Seat& seat : council) {
    if (seat.member == replica_.id()) continue;
    const Progress* voter = replication_.find(seat.member);
    if (!voter || voter->run != seat || !fit(*voter)) {
      if (remove(seat.member)) return true;
    } else if (!plan.contains(seat.member)) {
      surplus = seat.member;
    }
  }
  if (surplus != kNobody && council.size() > plan.size()) {
    remove(surplus);
    return true;
  }
  bool vacancy = false;
  for (const MemberId id : plan) {
    if (seat_of(council, id)) continue;
    vacancy = true;
    const Progress& recruit = *replication_.find(id);
    if (council.size() < kMaxSeats && ready_to_vote(recruit)) {
      add(recruit.run);
      return true;
    }
  }
  if (replica_.store.third() == kNobody) return vacancy;
  if (may_change()) change_to(council);
  return true;
}

void Seating::add(const Seat& recruit) {
  Council larger = replica_.store.council();
  // Two voters store the name of a third before it gets its seat.
  if (larger.size() == 2 && replica_.store.third() != recruit.member) {
    if (may_change()) change_to(larger, recruit.member);
    return;
  }
  larger.push_back(recruit);
  change_to(larger);
}

bool Seating::vacate(MemberId member) {
  if (Progress* parting = replication_.find(member)) {
    parting->unwanted_until = replica_.now() + kLongestLease;
  }
  if (!seat_of(replica_.store.council(), member)) return true;
  review_now();
  return replica_.tenure.term == replication_.term() && remove(member);
}

bool Seating::remove(MemberId member) {
  Council smaller;
  size_t working = 0;
  for (const Seat& seat : replica_.store.council()) {
    if (seat.member == member) continue;
    smaller.push_back(seat);
    const Progress* voter = replication_.find(seat.member);
    if (seat.member == replica_.id() || (voter && voter->run == seat && answering(*voter))) {
      ++working;
    }
  }
  // A host that hears too few is more likely cut off than bereaved.
  return working >= majority(smaller) && change_to(smaller, smaller.size() == 2 ? member : kNobody);
}

bool Seating::may_change() const {
  return replication_.established() &&
         replica_.ledger.applied() >= replica_.store.council_position();
}

// Any two councils that can be in force must differ by one seat at most, so that their majorities
// meet. Going back to the committed one keeps that, and frees a host whose new voter died at once.
bool Seating::change_to(const Council& council, MemberId third) {
  const bool undoes = std::ranges::is_permutation(council, replica_.ledger.council());
  if (!may_change() && !(replication_.established() && undoes)) return false;
  replication_.append(Entry{.kind = EntryKind::kCouncil, .council = council, .third = third});
  return true;
}

}  // namespace lanternhall::control
