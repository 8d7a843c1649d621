#pragma once

#include "check/rules/log_rules.h"

namespace lanternhall::check {

// Times how long each peer goes without a host, for orphaned and silent_failure. Each such stretch
// counts once.
class HostlessRules {
 public:
  HostlessRules(CallState& call, const LogRules& log) : call_(call), log_(log) {}

  void add_seat() { seats_.emplace_back(); }
  // Call each tick, and after any change to who has a host or says `disconnected`.
  void review();
  void review(Seat seat);
  void on_applied(Seat seat);

 private:
  // For how long something has been so, without a break.
  class Stretch {
   public:
    // Returns true once, when it has passed the limit.
    bool passes_limit(Time now, bool goes_on);
    void begins_no_sooner_than(Time time) { since_ = std::max(since_, time); }

   private:
    Time since_ = kNever;
    bool counted_ = false;
  };
  struct SeatState {
    Stretch needless;
    Stretch excusable;  // the same, going by the true paths alone
    Stretch unreported;
    Stretch behind;
    Time able_at = kLongAgo;  // to acknowledge, as a host
    Term hosting = 0;
    Seat named_host = kNoSeat;
  };

  bool overhears_host(Seat seat) const;

  CallState& call_;
  const LogRules& log_;
  std::vector<SeatState> seats_;
};

}  // namespace lanternhall::check
