#pragma once

#include <utility>

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Keeps the answer to a `transfer_host` request consistent with the `host` events, whenever the
// successor fails and however late the asker catches up.
//
// A peer that becomes the host because of a request writes a record of that into the log, once a
// majority has stored the first entry of its term. Nobody is told of that host before the record is
// committed, and everyone who applies the record is told. A host that refuses a request which may
// already be under way first commits a record that names no successor. The crown is logged too, and
// the ledger keeps it, so the duty to write the record survives a restart or a snapshot.
class TransferRecord {
 public:
  explicit TransferRecord(Replica& replica) : replica_(replica) {}

  // This peer is to become the host because of that request, and so owes a record. Only the log can
  // cancel that, since an election that the request has set off may outlast this peer's time as the
  // root.
  void owe(const TransferTicket& ticket) {
    worn_ = ticket;
    written_in_ = 0;
    reigns_for_it_ = true;
  }
  void on_other_root() { reigns_for_it_ = false; }
  bool is_owed_as_root() const { return worn_ && reigns_for_it_; }
  // Gives a leader the record that it owes, at most once in each term.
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

  // Call this when a crown is applied. A crown that this peer got through the tree is never older.
  void on_crowned(const Entry& crown) {
    if (!crown.targets.contains(replica_.id()) || is_owed_as_root()) return;
    worn_.reset();
    written_in_ = 0;
  }
  void on_applied(const Entry& record) {
    if (worn_ == TransferTicket{record.author, record.number}) worn_.reset();
    if (record.author == replica_.run() && !record.targets.empty())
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
