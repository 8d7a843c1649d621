#pragma once

#include <deque>
#include <map>
#include <memory>

#include "core/log/store/log_store.h"
#include "core/membership/ledger.h"

namespace lanternhall::control {

using Snapshot = std::shared_ptr<const StoredSnapshot>;

// Takes snapshots of the ledger as the log grows. One lets the store forget old entries, and
// another is what newcomers start from. Both trail the ledger, so that recent events are seen
// again.
class Snapshots {
 public:
  Snapshots(LogStore& store, const Ledger& ledger) : store_(store), ledger_(ledger) {}

  // The ledger has been restored from it.
  void start_from(const StoredSnapshot& snapshot);
  // From which the stretches of this log can be read, by what each covers.
  const std::map<Position, Snapshot>& starts() const { return starts_; }
  const Snapshot& add_start(const StoredSnapshot& snapshot);
  // After each entry that may be made known.
  void on_applied();
  // After the entry that begins a meeting or deletes the chat. No newcomer is offered anything from
  // before it.
  void on_meeting_began();
  const Snapshot& start_of_meeting() const { return start_of_meeting_; }
  // Earlier entries go only to members who ask for them.
  Position meeting_began() const { return start_of_meeting_ ? start_of_meeting_->covers : 0; }
  // The next run starts from the stored snapshot, so that trails what the application has taken.
  bool one_is_due(const Driver& driver) const {
    return !due_.empty() && due_.front().after_index <= driver.taken_through();
  }
  void store_next();
  // The member has entered the roster. With no folder, it is owed every event since the time
  // before, in however many runs and however far the log moves on before it asks.
  void on_arrival(MemberId member, bool is_first);
  // Null if that member has to start from the first entry.
  Snapshot offer_for(MemberId member, bool only_this_visit) const;
  // The newest at hand that covers no more than that. Null for the empty ledger.
  Snapshot no_later_than(Position position) const;

 private:
  struct Due {
    Snapshot snapshot;
    uint64_t after_index = 0;
  };

  struct Arrivals {
    Snapshot previous;
    Snapshot latest;
  };

  size_t bytes_since(const Snapshot& snapshot) const;

  LogStore& store_;
  const Ledger& ledger_;
  Snapshot first_;  // of this run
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
