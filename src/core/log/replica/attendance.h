#pragma once

#include "core/log/replica/messages.h"
#include "core/log/store/log_store.h"
#include "core/log/store/revision.h"
#include "core/membership/call_view.h"

namespace lanternhall::control {

// This run's own status in the call: whether it has joined, and whether it intends to stay.
class Attendance {
 public:
  Attendance(const Context& context, LogStore& store, Revision& revision)
      : context_(context), store_(store), revision_(revision) {}

  bool has_joined() const { return join_position_ != 0; }
  // It has applied its own join, so further events are live.
  bool has_caught_up() const { return has_caught_up_; }
  // The ledger shows the call as it is now, with this member in it.
  bool is_current() const { return has_caught_up_ || is_vouched_for_; }
  // The position of this run's committed join. It rises if the run is dropped and joins again.
  Position join_position() const { return join_position_; }
  // The join's position plus an offset, so that it rises even if a new history has lost entries.
  uint64_t incarnation() const { return incarnation_; }
  // No host can admit this run, and other members have vouched for it instead. See Reentry.
  bool is_vouched_for() const { return is_vouched_for_; }
  // Members have vouched for this run at some time.
  bool has_reentered() const { return reentered_after_ != Generation{}; }
  bool has_attended() const { return has_joined() || has_reentered(); }
  // This run's generations must be above this one, which is above all that earlier runs have used.
  // It is empty until the run has joined or been vouched for.
  Generation generations_after() const {
    return incarnation_ != 0 ? Generation{incarnation_} : reentered_after_;
  }
  // A number that makes this run's epochs differ from every other run's. It is 0 while this run may
  // not be a root.
  uint64_t run_number(BootId boot) const;
  Intent intent() const { return context_.now < dismissed_until_ ? Intent::kGoing : own_intent(); }
  Intent own_intent() const;
  Time dismissed_until() const { return dismissed_until_; }
  Fitness fitness() const;
  bool is_leaving() const { return context_.departure.is_leaving(); }
  Time resting_since() const { return resting_since_; }
  // Until this time, this peer assumes that somebody is staying in the call, because a leader said
  // so.
  Time needed_until() const { return needed_until_; }
  // Identifies the present rest while no host has released this member from its duties. Otherwise
  // it is 0.
  uint64_t unreleased_rest() const;
  // This run has a ballot on its way to the host. See LastCall.
  bool ballot_waits() const { return ballot_waits_; }

  void set_ballot_waits(bool waits) { ballot_waits_ = waits; }
  void on_joined(Position position);
  void on_own_join_applied(Position position) {
    has_caught_up_ = true;
    on_joined(position);
  }
  void on_vouched_for(Generation after);
  void on_disowned() { is_vouched_for_ = false; }
  void set_resting(bool resting);
  void on_released(uint64_t rest) { released_ = std::max(released_, rest); }
  void on_regard(bool needed, Duration round_trip);
  // A kick of this member is waiting. Unless this is called again within `time`, the member stays
  // after all.
  void dismiss_for(Duration time) {
    dismissed_until_ = std::max(dismissed_until_, context_.now + time);
  }

 private:
  const Context& context_;
  LogStore& store_;
  Revision& revision_;
  Position join_position_ = 0;
  uint64_t incarnation_ = 0;
  Generation reentered_after_;
  bool has_caught_up_ = false;
  bool is_vouched_for_ = false;
  bool ballot_waits_ = false;
  Time needed_until_ = kLongAgo;
  Time dismissed_until_ = kLongAgo;
  Time resting_since_ = kNever;
  uint64_t rests_ = 0;
  uint64_t released_ = 0;
};

}  // namespace lanternhall::control
