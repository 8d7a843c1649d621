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
    Time word_at = kLongAgo;  // the last moment at which it can know a host to have been able
    Term hosting = 0;
    bool hosted = false;
    bool deaf = false;
  };

  bool overhears_host(Seat seat) const;
  bool is_deaf(Seat seat) const;
  void note_host(Seat seat);
  void share_last_word(Seat seat);
  void judge(Seat seat);

  CallState& call_;
  const LogRules& log_;
  std::vector<SeatState> seats_;
};

}  // namespace lanternhall::check
