#pragma once

#include <functional>

#include "core/membership/ledger.h"

namespace lanternhall::control {

// The events of an entry that the ledger has just applied, apart from the one that has its index.
// Those are an OrderApplied, a ChatDeleted, and a Forgotten for the indexes that a reopening skips.
std::vector<Event> unindexed_events(const Ledger& ledger, const Entry& entry,
                                    const Outcome& outcome, DoorState door_before);

// Replays the events of a stored log, without joining its call.
struct Replay {
  std::function<void(const Event&)> on_event;
  // Names a member who is present although no event may say so, because the log begins after its
  // join or because it has restarted.
  std::function<void(const std::string& name)> on_present;
  // All events so far belong to meetings before the folder's owner first came, and must not be
  // shown.
  std::function<void()> on_foreign;
  // The folder's owner never learned whether the call stored the events that follow.
  std::function<void()> on_doubt;
  // These two are optional. The first is given each grant with which the folder's owner has joined.
  std::function<void(std::string_view grant)> on_grant;
  std::function<void(const Ledger&)> on_end;

  // `starts` are the snapshots that follow the log's gaps, oldest first. A stretch of the log is
  // skipped if it has no such snapshot, or is damaged. Returns that member's device as it is at
  // the end.
  std::optional<Device> run(const StoredState& stored, std::vector<StoredSnapshot> starts,
                            Position through, MemberId member) const;
};

}  // namespace lanternhall::control
