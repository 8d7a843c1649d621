#include "core/membership/admission/waiting_list.h"

#include "core/log/council/voter_changes.h"

namespace lanternhall::control {
namespace {

// The limit lets a whole lobby fill at once, but keeps visitors who come and go from flooding the
// log.
constexpr Duration kBetweenArrivals = 200ms;
constexpr Duration kBurstOfArrivals = kBetweenArrivals * static_cast<int>(kLobbyLimit);
// Visitors knock every second, and in a full lobby every 3.5 s.
constexpr Duration kSilentAfter = 5s;
constexpr Duration kLaterForEachVisitor = 35ms;

}  // namespace

bool WaitingList::is_being_logged(MemberId member) const {
  return replica_.any_uncommitted([member](const Entry& entry) {
    return entry.author.member == member || entry.targets.contains(member);
  });
}

void WaitingList::on_visit(const RunId& run, const Visit& visit) {
  const Ledger& ledger = replica_.ledger();
  const Lobby& lobby = ledger.lobby();
  const Visitor* listed = lobby.waiting(run.member);
  const bool gives_up = visit.name.empty();
  if (is_being_logged(run.member)) return;
  if (listed && listed->run == run) {
    heard_at_[run.member] = replica_.now();
    if (gives_up) replication_.append({.kind = EntryKind::kStoppedWaiting, .author = run});
    if (!listed->is_silent) return;
  }
  const bool must_wait = ledger.door() == DoorState::kLobby && !ledger.device(run.member);
  if (!gives_up && must_wait && lobby.may_enter(run, visit.name) &&
      arrivals_.take(replica_.now(), kBetweenArrivals, kBurstOfArrivals)) {
    heard_at_.erase(run.member);
    replication_.append({.kind = EntryKind::kWaiting, .author = run, .name = visit.name});
  }
}

// A visitor under a member's name is admitted only to be told that the name is taken. If it does
// not come for that answer, it must not be able to walk in once the member has left.
void WaitingList::withdraw_vain_admissions() {
  const Ledger& ledger = replica_.ledger();
  std::erase_if(in_vain_since_,
                [&](const auto& each) { return !ledger.lobby().is_admitted(each.first); });
  for (const Visitor& visitor : ledger.lobby().visitors()) {
    const MemberId id = visitor.run.member;
    if (visitor.stage != Visitor::Stage::kAdmitted || is_being_logged(id)) continue;
    const bool is_taken = ledger.roster().find_by_sight(visitor.name) != nullptr;
    if (is_taken) in_vain_since_.try_emplace(id, replica_.now());
    if (const auto since = in_vain_since_.find(id);
        since != in_vain_since_.end() &&
        (!is_taken || replica_.now() - since->second > kExpireAfter))
      replication_.append({.kind = EntryKind::kStoppedWaiting, .author = visitor.run});
  }
}

void WaitingList::review_silence() {
  // Visitors' knocks come only through the servers, so their silence means nothing while no server
  // answers.
  const keeper::Client& servers = replication_.keeper();
  if (!servers.in_touch() && !servers.view().other_keeper) heard_at_.clear();
  const Lobby& lobby = replica_.ledger().lobby();
  std::erase_if(heard_at_, [&](const auto& each) { return !lobby.waiting(each.first); });
  withdraw_vain_admissions();
  const Duration patience = kSilentAfter + std::ssize(heard_at_) * kLaterForEachVisitor;
  for (const Visitor& visitor : lobby.visitors()) {
    if (visitor.stage != Visitor::Stage::kWaiting) continue;
    const Duration silence =
        replica_.now() - heard_at_.try_emplace(visitor.run.member, replica_.now()).first->second;
    if (silence <= patience || is_being_logged(visitor.run.member)) continue;
    if (silence > kExpireAfter) {
      replication_.append({.kind = EntryKind::kStoppedWaiting, .author = visitor.run});
    } else if (!visitor.is_silent) {
      replication_.append(
          {.kind = EntryKind::kWaiting, .author = visitor.run, .number = 1, .name = visitor.name});
    }
  }
}

}  // namespace lanternhall::control
