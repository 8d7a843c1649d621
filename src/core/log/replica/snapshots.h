#pragma once

#include <deque>
#include <map>
#include <memory>

#include "core/log/store/log_store.h"
#include "core/membership/ledger.h"

namespace lanternhall::control {

using Snapshot = std::shared_ptr<const StoredSnapshot>;

// Takes snapshots of the ledger as the log grows. One is stored, which lets the store drop old
// entries from memory. Another is offered to newcomers as their starting point. Both lag behind the
// ledger, so that whoever starts from one still sees the recent events.
class Snapshots {
 public:
  Snapshots(LogStore& store, const Ledger& ledger) : store_(store), ledger_(ledger) {}

  // Call this when the ledger has been restored from that snapshot.
  void start_from(const StoredSnapshot& snapshot);
  // The snapshots from which each unbroken stretch of this log begins, by the position that they
  // cover.
  const std::map<Position, Snapshot>& starts() const { return starts_; }
  const Snapshot& add_start(const StoredSnapshot& snapshot);
  // Must be called after each entry that may be shared with others.
  void on_applied();
  // Must be called after an entry that begins a meeting or deletes the chat. No newcomer is offered
  // anything from before that entry.
  void on_meeting_began();
  const Snapshot& start_of_meeting() const { return start_of_meeting_; }
  // Entries before this position are sent only to members who ask for them.
  Position meeting_began() const { return start_of_meeting_ ? start_of_meeting_->covers : 0; }
  // Whether a snapshot can be stored now. The next run will start from it, so it must not be ahead
  // of the events that the application has taken.
  bool one_is_due(const Driver& driver) const {
    return !due_.empty() && due_.front().after_index <= driver.taken_through();
  }
  void store_next();
  // The member has entered the roster. If it has no state folder, it is owed every event since its
  // previous arrival. So the snapshot of that time is kept for it, however often it restarts and
  // however far the log grows before it asks.
  void on_arrival(MemberId member, bool is_first);
  // Where it last did so, which a restart does not change. It is 0 if this run has not applied
  // that.
  Position arrival_of(MemberId member) const;
  // Returns null if that member has to start from the first entry.
  Snapshot offer_for(MemberId member, bool only_this_visit) const;
  // The newest snapshot at hand that covers no more than that position. Null stands for the empty
  // ledger.
  Snapshot no_later_than(Position position) const;

 private:
  struct Due {
    Snapshot snapshot;
    uint64_t after_index = 0;
  };

  struct Arrivals {
    Snapshot previous;
    Snapshot latest;
    Position last = 0;
  };

  size_t bytes_since(const Snapshot& snapshot) const;

  LogStore& store_;
  const Ledger& ledger_;
  Snapshot first_;  // the snapshot from which this run started
  std::map<Position, Snapshot> starts_;
  Snapshot stored_;
  Snapshot newest_;
  Snapshot offered_;
  Snapshot next_stored_;
  Snapshot start_of_meeting_;
  std::deque<Due> due_;
  std::map<MemberId, Arrivals> from_before_;
};

}  // namespace lanternhall::control
