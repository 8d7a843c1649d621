#pragma once

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// The log with which a reopening would begin its history: this peer's committed entries, and then
// those that it has gathered. They stay in memory for as long as the next
// member to answer may fill a gap in them, or bring a deletion of their text.
class Draft {
 public:
  explicit Draft(Replica& replica) : replica_(replica) {}

  // Entries and snapshots at any position. Those from before this peer's log begins are only sent
  // to the keeper.
  Salvaged pieces;

  bool has_entry(Position position) const;
  bool has_snapshot(Position covers) const;
  // Drops the pieces after that position, which may be of another branch.
  void cut(Position keep);

  // Joins the pieces as far as they reach without a hole, up to `through`. A snapshot may bridge a
  // gap. Returns false if they contradict this peer's log or each other.
  bool assemble(Position through, Position committed);
  // Makes this peer's whole log the draft, for when nobody holds a newer one.
  void keep_own_log(Position committed);
  // These describe what was last assembled or kept.
  LogEnd end() const { return ledger_ ? end_ : replica_.store.end(); }
  const Ledger& ledger() const { return ledger_ ? *ledger_ : replica_.whole_ledger(); }
  // What the draft's committed entries add up to.
  const Ledger& committed_ledger() const { return *committed_ledger_; }
  bool has_gap() const { return has_gap_; }
  bool has_unwritten_entries() const { return end() > replica_.store.end(); }

  // Copies the draft into this peer's log, without the text that it has deleted. The entries up to
  // `committed` take effect. Returns false while it is waiting for the disk.
  bool write(Position committed);

 private:
  bool skip_to(const StoredSnapshot& snapshot);

  Replica& replica_;
  std::unique_ptr<Ledger> ledger_;  // null if the draft is this peer's own log
  std::unique_ptr<Ledger> committed_ledger_;
  LogEnd end_;
  bool has_gap_ = false;
};

// What this peer's log adds up to at that position, or at the last applied entry if that is later.
Ledger ledger_through(Position position, const Replica& replica);
// Whether this peer's log may have that entry at that position, which must be committed.
bool agrees_with(const LogStore& store, Position position, const keeper::Entry& entry);

}  // namespace lanternhall::control
