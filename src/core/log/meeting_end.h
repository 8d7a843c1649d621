#pragma once

#include "core/log/farewells.h"
#include "core/log/outbox.h"
#include "core/membership/admission/joiner.h"

namespace lanternhall::control {

// Keeps a run from carrying its meeting into the next one. When the run has been isolated, or the
// log shows that its meeting has ended without it, this class switches its devices off, refuses its
// waiting lines, and has it knock again as a run that is *left over*.
class MeetingEnd {
 public:
  MeetingEnd(Replica& replica, Role& role, Outbox& outbox, Joiner& joiner,
             const Farewells& farewells)
      : replica_(replica), role_(role), outbox_(outbox), joiner_(joiner), farewells_(farewells) {}

  // Must be called first in each turn. See Isolation::review().
  void review_isolation();
  // Must be called whenever the ledger has advanced, or members have vouched for this run.
  void follow_ledger();
  bool comes_after_own_meeting(MemberId member) const;
  // This peer's devices have been switched off since it was last found to be isolated.
  bool has_switched_off() const { return switched_off_at_ > replica_.isolation.found_at(); }

 private:
  bool is_left_over() const;
  void on_left_over();

  Replica& replica_;
  Role& role_;
  Outbox& outbox_;
  Joiner& joiner_;
  const Farewells& farewells_;
  Time switched_off_at_ = kLongAgo;  // when the end of its meeting switched this peer's devices off
};

}  // namespace lanternhall::control
