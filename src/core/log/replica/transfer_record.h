#pragma once

#include <utility>

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Whoever hosts because of a request says so in the log, once a majority has stored the first entry
// of its term. Nobody is told of that host before the record is committed, and whoever applies the
// record is. So the answer and the `host` events agree, whenever the successor fails and however
// late the asker catches up. A host that refuses a request which may have been begun first commits
// a record that names no successor. The crown is logged too, and the ledger keeps it, so that the
// debt outlives a restart and a snapshot.
class TransferRecord {
 public:
  explicit TransferRecord(Replica& replica) : replica_(replica) {}

  // This peer is to host for that request. Only the log ends that, since an election that the
  // request has set off may outlast the reign.
  void owe(const TransferTicket& ticket) {
    worn_ = ticket;
    written_in_ = 0;
    reigns_for_it_ = true;
  }
  void on_other_root() { reigns_for_it_ = false; }
  bool is_owed_as_root() const { return worn_ && reigns_for_it_; }
  // For the leader: the record that is owed, once in each term.
  std::optional<Entry> take_owed() {
    const Term term = replica_.store.term();
    const auto owed = worn_ ? worn_ : replica_.ledger().crown_of(replica_.id());
    if (!owed || std::exchange(written_in_, term) == term) return std::nullopt;
    return record_of(*owed);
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
    worn_.reset();
    written_in_ = 0;
  }
  void on_applied(const Entry& record) {
    if (worn_ == TransferTicket{record.author, record.number}) worn_.reset();
    if (record.author == replica_.seat() && !record.targets.empty())
      done_ = std::max(done_, record.number);
  }

  // The number of this run's last request that was carried out.
  uint64_t last_done() const { return done_; }

 private:
  Replica& replica_;
  std::optional<TransferTicket> worn_;  // a crown that came by the tree, perhaps ahead of the log
  bool reigns_for_it_ = false;
  Term written_in_ = 0;
  uint64_t done_ = 0;
};

}  // namespace lanternhall::control
