#pragma once

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Decides which chat in this peer's log may be sent to another member at this moment. Chat that the
// call has deleted must not be sent, even if this peer has not heard of the deletion yet.
class TextGate {
 public:
  // `is_stranded`: the member has restarted, and needs the log before it can join.
  TextGate(const Replica& replica, MemberId to, bool is_stranded = false);

  // Whether every entry in memory after that position may be sent unchanged.
  bool passes_all(Position after) const;
  // Copies packed entries to `out`. It stops before the first line that must not be sent, and
  // leaves out the text of deleted lines. Returns the position of the last entry that it copied.
  Position sift(Position after, ByteView entries, Writer& out) const;

 private:
  bool withholds(const Entry& entry, Position position) const;

  const Replica& replica_;
  bool is_open_;
  Position fresh_after_;
};

}  // namespace lanternhall::control
