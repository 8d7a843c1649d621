#include "core/log/replica/snapshots.h"

#include <utility>

namespace lanternhall::control {
namespace {

// A newcomer is sent between one and two of these stretches of entries after its snapshot, and a
// restarted peer replays between one and two of the longer ones.
constexpr size_t kOfferedEveryBytes = 16'000;
constexpr size_t kStoredEveryBytes = 128'000;

}  // namespace

void Snapshots::start_from(const StoredSnapshot& snapshot) {
  first_ = newest_ = offered_ = next_stored_ = add_start(snapshot);
}

const Snapshot& Snapshots::add_start(const StoredSnapshot& snapshot) {
  return starts_[snapshot.covers] = std::make_shared<StoredSnapshot>(snapshot);
}

size_t Snapshots::bytes_since(const Snapshot& snapshot) const {
  return store_.bytes_between(snapshot ? snapshot->covers : 0, ledger_.applied());
}

void Snapshots::on_applied() {
  if (bytes_since(newest_) < kOfferedEveryBytes) return;
  offered_ = std::exchange(newest_, std::make_shared<StoredSnapshot>(
                                        ledger_.snapshot(store_.term_at(ledger_.applied()))));
  if (bytes_since(next_stored_) < kStoredEveryBytes) return;
  if (next_stored_) due_.push_back({next_stored_, ledger_.last_index()});
  next_stored_ = newest_;
}

void Snapshots::on_meeting_began() {
  start_of_meeting_ = offered_ = newest_ =
      std::make_shared<StoredSnapshot>(ledger_.snapshot(store_.term_at(ledger_.applied())));
}

void Snapshots::store_next() {
  stored_ = due_.front().snapshot;
  due_.pop_front();
  store_.compact(*stored_);
}

void Snapshots::on_arrival(MemberId member, bool is_first) {
  std::erase_if(from_before_, [&](const auto& kept) { return !ledger_.device(kept.first); });
  Arrivals& arrivals = from_before_[member];
  arrivals = {is_first ? offered_ : arrivals.latest, offered_, ledger_.applied()};
}

Position Snapshots::arrival_of(MemberId member) const {
  const auto found = from_before_.find(member);
  return found == from_before_.end() ? 0 : found->second.last;
}

Snapshot Snapshots::no_later_than(Position position) const {
  for (const Snapshot* snapshot : {&newest_, &offered_, &stored_, &first_}) {
    if (*snapshot && (*snapshot)->covers <= position) return *snapshot;
  }
  return nullptr;
}

Snapshot Snapshots::offer_for(MemberId member, bool only_this_visit) const {
  if (!ledger_.roster().find(member)) return offered_;  // its arrival is yet to be applied
  const auto kept = from_before_.find(member);
  if (kept == from_before_.end()) return nullptr;
  return only_this_visit ? kept->second.latest : kept->second.previous;
}

}  // namespace lanternhall::control
