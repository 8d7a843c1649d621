#pragma once

#include "core/base/time.h"

namespace lanternhall::control {

class Replica;

// Notices that this run has heard neither a working host nor any other member for 30 s, as under a
// shut lid or with no network. It can then no longer know who is in the meeting. So MeetingEnd
// switches its devices off, refuses its requests until it hears somebody, and stops it from
// hosting. Only the run's own clock counts, and a sleep is time like any other, even if everybody
// else slept too.
class Isolation {
 public:
  Isolation(const Replica& replica, Time now)
      : replica_(replica), heard_at_(now), polled_at_(now) {}

  enum class Finding : uint8_t {
    kNothing,
    kSlept,       // it has slept for 30 s or more since the last review
    kBegan,       // 30 s have passed with nobody heard
    kContinuing,  // another 30 s have passed with nobody heard
  };
  // Must be called first in each turn, because the datagrams that a peer reads as it wakes are old.
  Finding review();
  // A host has just admitted this run, so any earlier isolation no longer matters.
  void on_joined();

  bool is_isolated() const { return is_isolated_; }
  // When it was last found to be isolated, and when it last woke from such a sleep. Both are
  // kLongAgo if that has not happened since it joined.
  Time found_at() const { return found_at_; }
  Time woke_at() const { return woke_at_; }
  // The longest time for which it has been isolated since it last joined, or 0.
  Duration absence() const { return absence_; }
  // This run takes part in the meeting, and has had a host since it was last isolated. It therefore
  // knows that the meeting has gone on.
  bool has_kept_company() const;

 private:
  Time last_heard_anyone() const;

  const Replica& replica_;
  Time heard_at_;  // when it last heard anyone, or was last found to be isolated
  Time polled_at_;
  Time found_at_ = kLongAgo;
  Time woke_at_ = kLongAgo;
  Time isolated_since_;
  Duration absence_{};
  bool is_isolated_ = false;
};

}  // namespace lanternhall::control
