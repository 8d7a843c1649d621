#pragma once

#include <functional>

#include "core/membership/ledger.h"

namespace lanternhall::control {

// For a deletion that the ledger has just applied.
uint64_t last_index_deleted_by(const Entry& order, const Ledger& ledger);

// What an entry that has just been applied has ordered, if that has no event with an index.
std::optional<OrderApplied> unindexed_order(const Ledger& ledger, const Entry& entry,
                                            const Outcome& outcome, DoorState door_before);

// Tells of a stored log's events again, with no call.
struct Replay {
  std::function<void(const Event&)> on_event;
  // Someone is there of whose coming no event may tell: the log begins later, or they restarted.
  std::function<void(const std::string& name)> on_present;
  // All so far was of meetings before the holder's first, which it is not to be shown.
  std::function<void()> on_foreign;
  // The log's holder never learned whether the call stored the events that follow.
  std::function<void()> on_doubt;
  // These two may be left out. The first is told of each grant with which the holder has joined.
  std::function<void(std::string_view grant)> on_grant;
  std::function<void(const Ledger&)> on_end;

  // `starts` are the snapshots that followed the log's gaps, oldest first. A stretch that has none,
  // or is damaged, is passed over. Gives that member's account, as it stands at the end.
  std::optional<Account> run(const StoredState& stored, std::vector<StoredSnapshot> starts,
                             Position through, MemberId member) const;
};

}  // namespace lanternhall::control
