#pragma once

#include "core/log/replica/messages.h"
#include "core/log/store/log_store.h"
#include "core/log/store/revision.h"
#include "core/membership/call_view.h"

namespace lanternhall::control {

// This run's own part in the call: whether it has joined, and whether it means to stay.
class Attendance {
 public:
  Attendance(const Context& context, LogStore& store, Revision& revision)
      : context_(context), store_(store), revision_(revision) {}

  bool has_joined() const { return join_position_ != 0; }
  // Of this run's committed join. It rises if the run is dropped for a long silence and comes back.
  Position join_position() const { return join_position_; }
  // The same, but offset by the history, so that it also rises where a history has lost entries.
  uint64_t incarnation() const { return incarnation_; }
  // No host can admit it, and other members have vouched for it instead.
  bool is_vouched_for() const { return is_vouched_for_; }
  bool has_reentered() const { return reentered_after_ != Generation{}; }  // so, at any time
  bool has_attended() const { return has_joined() || has_reentered(); }
  // Above all that earlier runs have used. Empty until it has joined or been vouched for.
  Generation generations_after() const {
    return incarnation_ != 0 ? Generation{incarnation_} : reentered_after_;
  }
  // Sets its epochs apart from every other run's. 0 while it may be no root.
  uint64_t run_number(BootId boot) const;
  Intent intent() const { return context_.now < dismissed_until_ ? Intent::kGoing : own_intent(); }
  Intent own_intent() const;
  Time dismissed_until() const { return dismissed_until_; }
  Fitness fitness() const;
  bool is_leaving() const { return context_.departure.is_leaving(); }
  Time resting_since() const { return resting_since_; }
  // Until when somebody is taken to stay in the call, going by its leaders' word.
  Time needed_until() const { return needed_until_; }
  // The number of the present rest until a host has released it, and otherwise 0.
  uint64_t unreleased_rest() const;

  void on_joined(Position position);
  void on_vouched_for(Generation after);
  void on_disowned() { is_vouched_for_ = false; }
  void set_resting(bool resting);
  void on_released(uint64_t rest) { released_ = std::max(released_, rest); }
  void on_regard(bool needed, Duration round_trip);
  // A kick of this member waits. If that is not said again in time, the member stays after all.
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
  bool is_vouched_for_ = false;
  Time needed_until_ = kLongAgo;
  Time dismissed_until_ = kLongAgo;
  Time resting_since_ = kNever;
  uint64_t rests_ = 0;
  uint64_t released_ = 0;
};

}  // namespace lanternhall::control
