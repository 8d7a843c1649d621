#pragma once

#include "core/log/catch_up/catch_up.h"

namespace lanternhall::control {

// Decides what a member does when the call has gone on without the end of its log. It normally
// stops, and its next run sets that branch aside. But if the other branch exists only because the
// keeper lost a kick, the member holds out: it waits with its events until a moderator takes the
// call back. So a log with a kick is compared with the keeper's before anyone's refusal is
// believed.
// So is a log that ends in leaves, since the loss of those alone is no fork.
class ForkCheck {
 public:
  ForkCheck(Replica& replica, CatchUp& catch_up) : replica_(replica), catch_up_(catch_up) {}

  // This log has a kick, and is yet to be compared with the call's.
  bool is_pending() const;
  // Whether that member's word must wait for the comparison, since this log has kicked it.
  bool doubts(MemberId member) const;
  std::optional<LogMark> unchecked_end() const;
  // After a reading that did not go on from this log. True if it must be read from further back.
  bool begins_to_seek_fork();
  // After any other reading. False if this peer holds out.
  bool conclude(bool fits) {
    fits_ = fits;
    return is_done_ = fits || !is_usurped();
  }

  bool is_usurped() const { return is_run_by_the_kicked() || !lost_kicks().empty(); }
  // Someone whom this log has kicked takes part in the keeper's branch, and no moderator does.
  bool is_run_by_the_kicked() const;
  // The names of those whom this log has kicked, and the keeper's has not. It is empty unless this
  // peer is the call's owner, who may take the call back from anyone.
  std::vector<std::string> lost_kicks() const;
  // The keeper would let this moderator replace its branch.
  bool may_take_back() const;

  // A member has turned this peer away, but may be of a branch that has lost one of this log's
  // kicks, or only its last leaves. If this is true, the keeper is asked first.
  bool appeal(std::optional<Verdict> verdict);
  bool has_appealed() const { return appealed_at_ != kNever; }
  // The appealed verdict, once the keeper has shown that it stands or has failed to answer.
  std::optional<Verdict> hear_appeal(bool holds_out, Alarm& alarm);

 private:
  bool is_unchecked() const;
  bool needs_keeper() const;

  Replica& replica_;
  CatchUp& catch_up_;
  bool is_done_ = false;
  bool has_given_up_ = false;  // on the keeper, which did not answer
  bool fits_ = false;          // the keeper's log went on from this one
  Time appealed_at_ = kNever;
  std::optional<Verdict> appealed_;
};

}  // namespace lanternhall::control
