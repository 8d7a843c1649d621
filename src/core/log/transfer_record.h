#pragma once

#include "core/log/replication.h"

namespace lanternhall::control {

// One host's time in office. Later ones are greater.
struct Tenure {
  HistoryId history = 0;
  Term term = 0;

  friend auto operator<=>(const Tenure&, const Tenure&) = default;
  static void fields(auto& self, auto& codec) { codec(self.history, self.term); }
};

// Names one request for a change of host.
struct TransferTicket {
  Seat asker;
  uint64_t number = 0;

  friend bool operator==(const TransferTicket&, const TransferTicket&) = default;
  static void fields(auto& self, auto& codec) { codec(self.asker, self.number); }
};

// Whoever hosts because of a request says so in the log, with the first entry of its term. So the
// asker learns the truth however late it catches up, and whoever hosts by then.
class TransferRecord {
 public:
  explicit TransferRecord(Replica& replica) : replica_(replica) {}

  // This peer is to host for that request, or no longer for any.
  void owe(const std::optional<TransferTicket>& ticket) { owed_ = ticket; }
  // For the leader.
  void write_owed(Replication& replication) const {
    if (owed_) write(replication, *owed_);
  }
  static void write(Replication& replication, const TransferTicket& ticket) {
    replication.append(
        Entry{.kind = EntryKind::kTransferred, .author = ticket.asker, .number = ticket.number});
  }

  void on_applied(const Entry& entry) {
    if (entry.kind != EntryKind::kTransferred) return;
    if (owed_ == TransferTicket{entry.author, entry.number}) owed_.reset();
    if (entry.author != replica_.seat() || entry.number < done_) return;
    done_ = entry.number;
    done_in_ = {replica_.store.lineage().id(), replica_.store.term_at(replica_.ledger().applied())};
  }

  Tenure tenure() const { return {replica_.store.lineage().id(), replica_.host.term()}; }
  // This run's request of that number was carried out, and the host that it made is known here.
  bool done(uint64_t number) const { return recorded(number) && tenure() >= done_in_; }
  bool recorded(uint64_t number) const { return number == done_; }

 private:
  Replica& replica_;
  std::optional<TransferTicket> owed_;
  uint64_t done_ = 0;
  Tenure done_in_;
};

}  // namespace lanternhall::control
