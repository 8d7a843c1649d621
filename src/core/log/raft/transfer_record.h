#pragma once

#include <utility>

#include "core/log/raft/replica.h"

namespace lanternhall::control {

// Whoever hosts because of a request says so in the log, once a majority has stored the first entry
// of its term. Nobody is told of that host before the record is committed, and whoever applies the
// record is. So the answer and the `host` events agree, whenever the successor fails and however
// late the asker catches up. A host that refuses a request which may have been begun first commits
// a record that names no successor. The crown is logged too, so that the debt outlives a restart.
class TransferRecord {
 public:
  explicit TransferRecord(Replica& replica) : replica_(replica) {}

  // This peer is to host for that request. Only the log ends that, since an election that the
  // request has set off may outlast the reign.
  void owe(const TransferTicket& ticket) {
    owed_ = ticket;
    written_in_ = 0;
    reigns_for_it_ = true;
  }
  void on_other_root() { reigns_for_it_ = false; }
  bool is_owed_as_root() const { return owed_ && reigns_for_it_; }
  // For the leader: the record that is owed, once in each term.
  std::optional<Entry> take_owed() {
    const Term term = replica_.store.term();
    if (!owed_ || std::exchange(written_in_, term) == term) return std::nullopt;
    return record_of(*owed_);
  }
  static Entry calling_off(const TransferTicket& ticket) {
    return {.kind = EntryKind::kTransferred, .author = ticket.asker, .number = ticket.number};
  }
  Entry record_of(const TransferTicket& ticket) const {
    Entry record = calling_off(ticket);
    record.targets.push_back(replica_.id());
    return record;
  }

  static Entry crowning(const TransferTicket& ticket, MemberId successor) {
    Entry crown{.kind = EntryKind::kCrowned, .author = ticket.asker, .number = ticket.number};
    crown.targets.push_back(successor);
    return crown;
  }

  // A crown that this peer wears is no older than any that it applies.
  void on_crowned(const Entry& crown) {
    if (!crown.targets.contains(replica_.id()) || is_owed_as_root()) return;
    owe({crown.author, crown.number});
    reigns_for_it_ = false;
  }
  void on_applied(const Entry& record) {
    if (owed_ == TransferTicket{record.author, record.number}) owed_.reset();
    if (record.author == replica_.seat() && !record.targets.empty())
      done_ = std::max(done_, record.number);
  }

  // The number of this run's last request that was carried out.
  uint64_t last_done() const { return done_; }

 private:
  Replica& replica_;
  std::optional<TransferTicket> owed_;
  bool reigns_for_it_ = false;
  Term written_in_ = 0;
  uint64_t done_ = 0;
};

}  // namespace lanternhall::control
