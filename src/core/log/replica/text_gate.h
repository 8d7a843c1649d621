#pragma once

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Which of this peer's chat may go to another member just now. None that the call has taken back
// must, whether or not this peer has heard of that.
class TextGate {
 public:
  // `is_stranded`: the member has restarted, and needs the log before it can join.
  TextGate(const Replica& replica, MemberId to, bool is_stranded = false);

  // Every entry in memory after that one may go as it is.
  bool passes_all(Position after) const;
  // Cuts packed entries short before the first line that must not go, and leaves out the text of
  // deleted ones. Gives the position of the last that remains.
  Position sift(Position after, ByteView entries, Writer& out) const;

 private:
  bool withholds(const Entry& entry, Position position) const;

  const Replica& replica_;
  bool is_open_;
  Position fresh_after_;
};

}  // namespace lanternhall::control
