#pragma once

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// What an order's author had seen of the call when it gave the order. The order must not fall on a
// member, a line, a vote or a meeting that came later.
//
// A run that has yet to catch up has seen what its folder holds. That may be a week old, and an
// order that named so old a position would lapse. So the position moves on with the ledger, and
// stops only before an entry that would give the order something new to fall on. With an empty
// folder it has seen nothing, and means whatever it finds once it has joined.
class Sighting {
 public:
  Sighting(const Request& request, Replica& replica);

  void on_applied(const Entry& entry, const Outcome& outcome, const Replica& replica);
  // Writes the position into the order. Returns false if the order was given before its run had
  // caught up, and what it was meant for has passed.
  bool write_into(Entry& order, const Ledger& ledger);

  // Whoever had the name that the order gives, if that is known.
  Targets meant;

 private:
  enum class Moves : uint8_t { kNever, kUntilSomethingNew, kUntilSigned };

  bool is_new_object(const Entry& entry, const Replica& replica) const;
  void move_to(const Ledger& ledger);

  EntryKind kind_;
  bool was_current_;
  Moves moves_ = Moves::kNever;
  LogEnd folders_end_;
  Position position_ = 0;
  uint64_t index_ = 0;
};

}  // namespace lanternhall::control
