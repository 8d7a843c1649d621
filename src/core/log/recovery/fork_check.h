#pragma once

#include "core/log/catch_up/catch_up.h"

namespace lanternhall::control {

// Decides what a member does when the call has gone on without the last entries of its log.
//
// Normally the member stops, and its next run sets those entries aside. But if the other branch
// exists only because the keeper lost a kick, the member holds out: it keeps its events and waits
// until a moderator takes the call back. So a log that has a kick is compared with the keeper's
// before any member's refusal is believed. A log that ends in leaves is compared too, because
// losing only those is no fork. The demotion of whoever reopened the call counts as a kick.
class ForkCheck {
 public:
  ForkCheck(Replica& replica, CatchUp& catch_up) : replica_(replica), catch_up_(catch_up) {}

  // This log has kicked that member, or has demoted it and not promoted it again.
  bool has_unseated(MemberId member) const;
  // This log has a kick or a demotion, and has not yet been compared with the keeper's.
  bool is_pending() const;
  // Whether that member's word must wait for the comparison, since this log has kicked it.
  bool doubts(MemberId member) const;
  // The end of this log while is_pending().
  std::optional<LogMark> unchecked_end() const;
  // What a host's log must have for this peer to join it. Only the keeper's log can waive that.
  std::optional<LogMark> needed_at_host() const;
  // Call this after a reading that did not continue this log. Returns true if the keeper's log must
  // be read again from further back.
  bool begins_to_seek_fork();
  // Call this after any other reading. Returns false if this peer must hold out.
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

  // Call this when a member has turned this peer away. That member may have been replaced as host,
  // or be on a branch that has lost one of this log's kicks, or only its last leaves. Returns true
  // if the keeper will be asked before the refusal is accepted.
  bool appeal(std::optional<Verdict> verdict);
  bool has_appealed() const { return appealed_at_ != kNever; }
  // Returns the appealed verdict, once the keeper has confirmed it or has failed to answer.
  std::optional<Verdict> hear_appeal(bool holds_out, Alarm& alarm);

 private:
  bool is_unchecked() const;
  bool needs_keeper() const;

  Replica& replica_;
  CatchUp& catch_up_;
  bool is_done_ = false;
  bool has_given_up_ = false;  // the keeper did not answer
  bool fits_ = false;          // the keeper's log continues this one
  Time appealed_at_ = kNever;
  std::optional<Verdict> appealed_;
};

}  // namespace lanternhall::control
