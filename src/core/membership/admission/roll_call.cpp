#include "core/membership/admission/roll_call.h"

namespace lanternhall::control {
namespace {

constexpr Duration kAnswersWithin = 2 * kPatience;
constexpr Duration kAskAgainAfter = kPatience / 4;

// The verdict lets the run in, or would do so if the people on the roster had gone. Any other knock
// must change nothing.
bool depends_on_roster(Verdict verdict) {
  using enum Verdict;
  return verdict == kAccepted || verdict == kNameTaken || verdict == kOtherName ||
         verdict == kCallFull || verdict == kAccountPresent;
}

// A person who has never answered this host does not count as heard, however new the host is.
Duration time_without(std::span<Progress* const> people, Time now) {
  Duration least = people.empty() ? Duration{} : Duration::max();
  for (const Progress* person : people) {
    if (person->has_answered()) least = std::min(least, person->absence(now));
  }
  return least;
}

}  // namespace

std::vector<Progress*> RollCall::people() {
  const Ledger& ledger = replica_.ledger();
  std::vector<Progress*> people;
  if (!replica_.is_service() || !ledger.in_session()) return people;
  for (const Member& member : ledger.roster().members()) {
    if (member.is_service || ledger.has_said_goodbye(member.id)) continue;
    if (Progress* person = replication_.find(member.id)) people.push_back(person);
  }
  return people;
}

// A run that has restarted answers too, but it was not there.
bool RollCall::has_stayed(const Progress& person, Time answered_since) const {
  return person.answered_through >= answered_since && replica_.ledger().present(person.run) &&
         !(unattended_ && person.was_away);
}

bool RollCall::lets_answer(const Entry& join, Verdict verdict) {
  if (!replica_.is_service() || !depends_on_roster(verdict) || join.author == replica_.run())
    return true;
  if (unattended_ && !join.is_service) {
    call();
    return false;
  }
  const bool is_known_service = join.is_service && replica_.ledger().device(join.author.member);
  return verdict != Verdict::kAccepted || is_known_service || has_settled_backlog(join.author);
}

// A service's mute or limit waits for the next meeting's people only if it is stored after the last
// meeting has ended.
bool RollCall::lets_store(const Entry& request) {
  if (!unattended_ || traits_of(request.kind).lasts != Lasts::kAsLimitsDo) return true;
  const Device* author = replica_.ledger().moderator(request.author.member);
  if (!author || !author->member.is_service) return true;
  call();
  return false;
}

// A visitor's admission would lapse with the meeting that its join then ends.
bool RollCall::lets_wait_in_lobby() {
  call();
  return !unattended_;
}

// The meeting's chat stays open to newcomers only if a person is still in that meeting. A person
// who joins again would keep it open from then on, so that join needs the same proof, unless the
// person was alone.
bool RollCall::has_settled_backlog(const RunId& newcomer) {
  const Ledger& ledger = replica_.ledger();
  const auto is_another_person = [&](const Member& member) {
    return !member.is_service && member.id != newcomer.member;
  };
  if (std::ranges::none_of(ledger.roster().members(), is_another_person) ||
      ledger.meeting_began() == ledger.applied())
    return true;
  const Time lately = replica_.now() - kAnswersWithin;
  std::erase_if(first_knocks_, [&](const auto& knock) { return knock.second < lately; });
  const Time knocked_at = first_knocks_.try_emplace(newcomer, replica_.now()).first->second;
  bool all_are_silent = true;
  for (Progress* person : people()) {
    if (has_stayed(*person, knocked_at)) return true;
    if (!ledger.present(person->run)) continue;
    person->due = replica_.now();
    all_are_silent &= person->silent_since < lately;
  }
  if (all_are_silent) mark(Boundary::kBacklog);
  return false;
}

void RollCall::call() {
  if (unattended_) unattended_->called_at = std::min(unattended_->called_at, replica_.now());
}

// A host that the council does not confirm may be the one that is cut off, and its mark would take
// effect whenever it is back.
bool RollCall::mark(Boundary boundary) {
  const auto is_council = [](const Entry& entry) { return entry.kind == EntryKind::kCouncil; };
  if (!replication_.established() || replica_.any_uncommitted(is_council)) return false;
  if (replication_.confirmed_at() < replica_.now() - kPatience - replica_.slowest_round_trip()) {
    replication_.ask_for_confirmation();
    return false;
  }
  replication_.append({.kind = EntryKind::kCouncil,
                       .seating = replica_.store.seating(),
                       .begins_meeting = true,
                       .only_closes_backlog = boundary == Boundary::kBacklog,
                       .ends_orders = boundary == Boundary::kOrders});
  return true;
}

void RollCall::see_to_unattended(Unattended& meeting, Alarm& alarm) {
  const Time now = replica_.now();
  // Whoever hosts next may be a sleeper, who has only this service's word that the meeting went on.
  if (!meeting.has_closed_backlog && now - meeting.since >= kExpireAfter)
    meeting.has_closed_backlog = mark(Boundary::kBacklog);
  const bool is_long_over = now - meeting.since >= keeper::kOrdersEndAfter;
  if (is_long_over) call();
  if (meeting.called_at == kNever) return;
  // People could not have answered while this host had no network.
  if (replica_.host.age() > kHostIsGoneAfter) meeting.called_at = now;
  for (Progress* person : people()) {
    if (person->last_sent < now - kAskAgainAfter) replication_.prod(*person);
  }
  if (now - meeting.called_at >= kAnswersWithin)
    mark(is_long_over ? Boundary::kOrders : Boundary::kMeeting);
  alarm.no_later_than(now + kAskAgainAfter);
}

void RollCall::poll(Alarm& alarm) {
  const Time now = replica_.now();
  const std::vector<Progress*> awaited = people();
  if (replica_.is_service() && replica_.caught_up())
    replica_.keeper.open().set_unattended(time_without(awaited, now));
  if (awaited.empty()) {
    missed_people_at_ = kLongAgo;
    return unattended_.reset();
  }
  Duration unheard_for = Duration::max();
  for (const Progress* person : awaited) {
    unheard_for = std::min(unheard_for, person->absence(now));
    if (!unattended_ || person->last_heard < unattended_->noticed_at) continue;
    has_stayed(*person, kLongAgo) ? unattended_.reset() : call();
  }
  // A new host takes over the silence of earlier ones only up to this much.
  if (!unattended_ && unheard_for >= kExpireAfter - kLastCall)
    unattended_ = {.since = now - unheard_for, .noticed_at = now};
  if (unattended_ || unheard_for >= kHostIsGoneAfter) missed_people_at_ = now;
  if (unattended_) see_to_unattended(*unattended_, alarm);
}

}  // namespace lanternhall::control
