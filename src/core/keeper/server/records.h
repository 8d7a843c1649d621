#pragma once

#include <deque>
#include <functional>
#include <set>
#include <unordered_map>

#include "core/base/shards.h"
#include "core/keeper/server/record.h"

namespace lanternhall::keeper {

// The records that are in use. A changed head is saved about once a minute, so a start replays only
// the last minute of the journal, and an idle record costs no memory.
class Records {
 public:
  // Replays the journal.
  Records(const CipherSuite& suite, Journal& journal, Time now, uint64_t seed);

  // find() returns null if there is no such record. Both results are valid until poll().
  Record* find(const RecordId& id, Time now);
  Record& find_or_make(const RecordId& id, Time now);
  // The next record, in the order of their ids.
  std::optional<RecordId> after(const RecordId& id);
  // Reads a head without loading its record.
  Head head_of(const RecordId& id);
  size_t loaded() const { return loaded_.size(); }

  void poll(Time now, Alarm& alarm, const std::function<bool(const RecordId&)>& is_in_use);
  // Call this after a record's log has grown. It does a little of the erasing that is due, and
  // leaves the rest to poll().
  void tidy(Record& record);
  // While any host is heard, this writes the calendar often, so that the time of a crash is known.
  void review_hosting(Time now, Alarm& alarm);
  // Call this when that partner has restarted, since it then no longer hears any host.
  void forget_hosts_heard_by(size_t server);
  // Saves a loaded record's head with the next batch.
  void save(const RecordId& id);
  // Call this at a start, once the calendar has counted the stop.
  void save_the_idle();
  void expire(Time now, Alarm& alarm);
  // Call this when rows have suddenly become older, as when a stop's length is stated.
  void hurry_expiry() {
    expire_at_ = look_ahead_at_ = kLongAgo;
    expiring_ = 0;
  }

 private:
  struct Loaded {
    Record record;
    RowId saved_through = 0;
    BatchId saved_in = 0;
  };
  // Each loaded record has one. Its stored head had every row through `clean_through`.
  struct Review {
    Time due;
    RecordId id{};
    RowId clean_through = 0;
  };

  Record& load(const RecordId& id, Head head, Time now, RowId clean_through);

  const CipherSuite& suite_;
  Journal& journal_;
  std::unordered_map<RecordId, Loaded, SeededHash<RecordId>> loaded_;
  std::set<RecordId> never_saved_;
  std::deque<Review> reviews_;
  Bytes scratch_;
  Time review_at_ = kLongAgo;
  Time review_hosting_at_ = kLongAgo;
  Time expire_at_ = kLongAgo;
  RowId expiring_ = 0;  // how far it has looked ahead, among backdated rows
  Time look_ahead_at_ = kLongAgo;
};

}  // namespace lanternhall::keeper
