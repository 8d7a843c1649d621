#include "core/log/delivery/held_orders.h"

#include <algorithm>
#include <utility>

namespace lanternhall::control {

// Each held order counts as it would if all were committed, but none lifts an applied mute.
void HeldOrders::review() {
  const Ledger& ledger = replica_.ledger();
  const std::pair held(ledger.applied(), replica_.store.end());
  if (std::exchange(reviewed_, held) == held) return;
  bool silences = false;
  replica_.any_uncommitted([&](const Entry& entry) {
    silences |= entry.kind == EntryKind::kMute || entry.kind == EntryKind::kKick;
    const Account* target = entry.kind == EntryKind::kMute ? ledger.target_of(entry) : nullptr;
    if (target && target->member.id == replica_.id() && ledger.judge(entry) == Verdict::kAccepted)
      note_own_mute(entry.author, entry.number);
    return false;
  });
  std::vector<MemberId> silenced;
  if (silences) silenced = replica_.whole_ledger().roster().all_silenced();
  if (std::exchange(silenced_, silenced) != silenced) replica_.revision.raise();
}

void HeldOrders::note_own_mute(const Seat& author, uint64_t number) {
  if (std::ranges::count(own_mutes_, Mute(author, number)) > 0) return;
  own_mutes_.emplace_back(author, number);
  has_new_mute_ = true;
}

bool HeldOrders::has_told_of(const Entry& mute) const {
  return std::ranges::count(own_mutes_, Mute(mute.author, mute.number)) > 0;
}

void HeldOrders::report(std::vector<MemberId> ahead) {
  const Ledger& ledger = replica_.ledger();
  std::erase_if(own_mutes_, [&](const Mute& mute) {
    const Account* author = ledger.present(mute.first);
    return !author || author->last_request >= mute.second;
  });
  std::erase_if(ahead, [&](MemberId id) {
    const Member* member = ledger.roster().find(id);
    return !member || member->muted;
  });
  std::ranges::sort(ahead);
  ahead.erase(std::unique(ahead.begin(), ahead.end()), ahead.end());
  if (ahead == reported_ && !has_new_mute_) return;
  UnsavedMutes event{.mutes_self = std::exchange(has_new_mute_, false)};
  for (const MemberId id : ahead) event.names.push_back(ledger.roster().find(id)->name);
  reported_ = std::move(ahead);
  replica_.context.driver.notify(event);
}

}  // namespace lanternhall::control
