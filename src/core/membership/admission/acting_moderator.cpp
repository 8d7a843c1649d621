#include "core/membership/admission/acting_moderator.h"

#include <utility>

#include "core/log/replica/access_list.h"

namespace lanternhall::control {
namespace {

constexpr Duration kSilentAfter = 1s;
// This is longer than the interval at which the host writes to a member without a seat.
constexpr Duration kTimeToCatchUp = 3s;

}  // namespace

bool ActingModerator::is_silent(const Progress& member) const {
  return member.silence(replica_.now()) > kSilentAfter;
}

bool ActingModerator::is_away(const Member& member) const {
  const Transport& transport = replica_.transport;
  const Contact* contact =
      member.id == replica_.id() ? &transport.self() : transport.find(member.id);
  return contact && contact->profile.away;
}

bool ActingModerator::is_behind(const Member& member) const {
  const Progress* progress = replication_.find(member.id);
  return progress && progress->voice &&
         progress->commit < replica_.ledger().device(member.id)->incarnation;
}

ActingModerator::Drawback ActingModerator::drawback_of(const Member& guest) const {
  const Progress* progress = replication_.find(guest.id);
  const bool lags = is_behind(guest) && replica_.ledger().device(guest.id)->incarnation <= overdue_;
  if ((progress && is_silent(*progress)) || is_away(guest) || lags) return Drawback::kAbsent;
  Voice voice = progress ? progress->voice.value_or(Voice::kNone) : replica_.context.voice;
  // Bots write chat too, so having written does not rank a guest as high as having spoken.
  if (replica_.ledger().device(guest.id)->last_request > 0) {
    voice = voice == Voice::kNone ? Voice::kUnused : Voice::kUsed;
  }
  if (voice == Voice::kNone) return Drawback::kOnlyListens;
  return voice == Voice::kUsed ? Drawback::kNone : Drawback::kHasSaidNothing;
}

// A muted member is never chosen, and among equals the one who has been in the call longest is. A
// stand-in is not replaced for a small gain, or anyone could take the chair by speaking up.
MemberId ActingModerator::choose(bool missed) const {
  const Roster& roster = replica_.ledger().roster();
  const Member* best = nullptr;
  for (const Member& member : roster.members()) {
    if (member.chairs() || member.muted || member.is_service) continue;
    if (!best || drawback_of(member) < drawback_of(*best)) best = &member;
  }
  const Member* sitting = roster.stand_in();
  if (!sitting || sitting->muted) return best ? best->id : kNobody;
  const bool only_listens = drawback_of(*sitting) == Drawback::kOnlyListens;
  const bool replaced = (only_listens || missed) && drawback_of(*best) < drawback_of(*sitting);
  return replaced ? best->id : sitting->id;
}

void ActingModerator::review() {
  if (replica_.now() >= next_sample_) {
    next_sample_ = replica_.now() + kTimeToCatchUp;
    overdue_ = std::exchange(sampled_, replica_.ledger().applied());
  }
  const Roster& roster = replica_.ledger().roster();
  const Member* sitting = roster.stand_in();
  bool any_answers = false;
  bool attended = false;
  bool moderator_attends = false;
  for (const Member& member : roster.members()) {
    if (!member.moderator || member.is_service) continue;
    // A host that the council does not answer is more likely to be the one who is cut off.
    const Progress* progress = replication_.find(member.id);
    if (progress && progress->silence(replica_.now()) >= kStandInAfter &&
        replica_.now() - replication_.confirmed_at() < kIdlePatience) {
      continue;
    }
    any_answers = true;
    if (is_away(member) || is_behind(member)) continue;
    attended = true;
    moderator_attends |= member.chairs();
  }
  unattended_since_ = attended ? kNever : std::min(unattended_since_, replica_.now());
  const bool missed = !any_answers || replica_.now() - kStandInAfter >= unattended_since_;
  const bool needed = !moderator_attends && (sitting || missed);
  const auto yet_to_answer = [this](const Progress& member) {
    return !member.voice && !is_silent(member);
  };
  if ((needed || sitting) && std::ranges::any_of(replication_.members(), yet_to_answer)) return;
  const MemberId wanted = needed ? choose(missed) : kNobody;
  if (wanted == (sitting ? sitting->id : kNobody) || replica_.any_uncommitted(bears_on_orders))
    return;
  const BootId boot = wanted == kNobody ? BootId{} : replica_.ledger().device(wanted)->boot;
  replication_.append(Entry{.kind = EntryKind::kStandIn, .author = {wanted, boot}});
}

}  // namespace lanternhall::control
