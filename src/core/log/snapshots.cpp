#include "core/log/snapshots.h"

#include <utility>

namespace lanternhall::control {
namespace {

// A newcomer gets one to two of these stretches of entries, and a restarted peer replays as much.
constexpr size_t kOfferedEveryBytes = 16'000;
constexpr size_t kStoredEveryBytes = 128'000;
constexpr Duration kPinnedFor = 1min;

}  // namespace

void Snapshots::start_from(const StoredSnapshot& snapshot) {
  newest_ = offered_ = next_stored_ = std::make_shared<StoredSnapshot>(snapshot);
}

size_t Snapshots::bytes_since(const Snapshot& snapshot) const {
  return store_.bytes_between(snapshot ? snapshot->covers : 0, ledger_.applied());
}

void Snapshots::on_applied() {
  if (bytes_since(newest_) < kOfferedEveryBytes) return;
  offered_ = std::exchange(newest_, std::make_shared<StoredSnapshot>(
                                        ledger_.snapshot(store_.term_at(ledger_.applied()))));
  if (bytes_since(next_stored_) < kStoredEveryBytes) return;
  if (next_stored_) store_.compact(*next_stored_);
  next_stored_ = newest_;
}

void Snapshots::on_join(const Seat& run, Time now) {
  std::erase_if(pins_, [&](const auto& pin) {
    return now - pin.second.since > kPinnedFor || !ledger_.present({pin.first, pin.second.boot});
  });
  pins_.try_emplace(run.member, Pin{run.boot, now, offered_});
}

Snapshot Snapshots::offer_for(const Seat& run) const {
  const auto pin = pins_.find(run.member);
  if (pin != pins_.end() && pin->second.boot == run.boot) return pin->second.snapshot;
  const Account* account = ledger_.present(run);
  return account && offered_ && offered_->covers < account->incarnation ? offered_ : nullptr;
}

}  // namespace lanternhall::control
