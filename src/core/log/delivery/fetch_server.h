#pragma once

#include <list>
#include <map>
#include <set>

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Answers other members' fetches, from memory or from the disk. The askers take turns at the
// bandwidth that the pacer has left. Each has one question at a time, and a new question replaces
// its last.
class FetchServer {
 public:
  explicit FetchServer(Replica& replica) : replica_(replica) {}

  void on_fetch(const Contact& from, const Fetch& fetch);
  // Tells a member that is preparing to reopen the call what this log holds.
  Holdings answer(MemberId member, const Canvass& canvass);
  // The driver answers disk reads in order, so this peer's own reads must also pass through here.
  void read_for_self(const DiskRead& read);
  // Returns the records if they answer a read_for_self().
  std::optional<Records> on_read_done(Records records);
  void poll(Alarm& alarm);
  Time last_sent() const { return last_sent_; }

 private:
  struct Job {
    MemberId asker = kNobody;
    Fetch fetch;
    size_t stretch = 0;  // which of the wanted stretches is being sent
    Snapshot snapshot;
    std::optional<Records> from_disk;
    Priority priority = Priority::kBulk;
    bool reading = false;
    bool begun = false;
  };
  struct Read {
    MemberId asker = kNobody;
    // Entries on the disk after this position may never have been committed.
    Position trusted_through = 0;
  };

  bool may_read(const Job& job) const;
  // The position after which that member may have this log in order to reopen the call. Returns
  // nothing if it may have none of it.
  std::optional<Position> salvage_after(MemberId member) const;
  void send_salvage(const Job& job, const News& packed);
  bool is_too_busy_for(const Snapshot& start) const;
  // Sends the answer's next datagram. Returns false if that was the last.
  bool send_next(Job& job);
  // Marks the answer's next datagram, which ends at `reached`.
  static InAnswer advance(Job& job, Position reached, Position available);
  static Position pack_from_disk(const Records& records, const Stretch& wanted, News& news,
                                 Writer& out);

  Replica& replica_;
  Time last_sent_ = kLongAgo;
  std::map<MemberId, std::pair<BootId, uint64_t>> questions_;  // the last of each asker
  std::set<MemberId> promoted_;  // members who were promoted after this log ended
  std::list<Job> jobs_;
  std::list<Read> reads_;  // under way, in order
};

}  // namespace lanternhall::control
