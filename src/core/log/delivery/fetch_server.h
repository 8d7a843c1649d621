#pragma once

#include <list>
#include <map>
#include <set>

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Answers fetches, from memory or from the disk. Askers take turns at what the pacer leaves, and
// each has one question at a time: a new one replaces the last.
class FetchServer {
 public:
  explicit FetchServer(Replica& replica) : replica_(replica) {}

  void on_fetch(const Contact& from, const Fetch& fetch);
  // For a member that means to reopen the call.
  Holdings answer(MemberId member, const Canvass& canvass);
  // Reads are answered in order, so this peer's own pass through here too.
  void read_for_self(const DiskRead& read);
  // Gives back the answer to one of those.
  std::optional<Records> on_read_done(Records records);
  void poll(Alarm& alarm);
  Time last_sent() const { return last_sent_; }

 private:
  struct Job {
    MemberId asker = kNobody;
    Fetch fetch;
    size_t stretch = 0;  // of those wanted; `after` moves on as they are sent
    Snapshot snapshot;
    std::optional<Records> from_disk;
    Priority priority = Priority::kBulk;
    bool reading = false;
    bool begun = false;
  };
  struct Read {
    MemberId asker = kNobody;
    // What the disk holds after this may never have been committed.
    Position trusted_through = 0;
  };

  bool may_read(const Job& job) const;
  // After which entry that member may have this log to reopen the call with. Nothing if it may not.
  std::optional<Position> salvage_after(MemberId member) const;
  void send_salvage(const Job& job, const News& packed);
  bool is_too_busy_for(const Snapshot& start) const;
  // False if that was the last.
  bool send_next(Job& job);
  // Marks the answer's next datagram, which ends at `reached`.
  static InAnswer advance(Job& job, Position reached, Position available);
  static Position pack_from_disk(const Records& records, const Stretch& wanted, News& news,
                                 Writer& out);

  Replica& replica_;
  Time last_sent_ = kLongAgo;
  std::map<MemberId, std::pair<BootId, uint64_t>> questions_;  // the last of each asker
  std::set<MemberId> promoted_;                                // since this log ended
  std::list<Job> jobs_;
  std::list<Read> reads_;  // under way, in order
};

}  // namespace lanternhall::control
