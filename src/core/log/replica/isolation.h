#pragma once

#include <functional>
#include <optional>

#include "core/log/store/entry.h"

namespace lanternhall::control {

class Replica;

// Notices that this run has heard neither a working host nor any other member for 30 s, as under a
// shut lid or with no network. It can then no longer know who is in the meeting. So MeetingEnd
// switches its devices off, refuses its requests until it hears somebody, and stops it from
// hosting. Only the run's own clock counts, and a sleep is time like any other, even if everybody
// else slept too.
//
// A run that is alone in its meeting has nobody to hear, and cannot tell a stopped server from a
// lost network. While it stays awake, it is found to be isolated only once it learns that somebody
// has come meanwhile.
class Isolation {
 public:
  Isolation(const Replica& replica, Time now)
      : replica_(replica), heard_at_(now), polled_at_(now) {}

  enum class Finding : uint8_t {
    kNothing,
    kSlept,       // it has slept for 30 s or more since the last review
    kAlone,       // 30 s have passed with nobody heard, and nobody to hear
    kBegan,       // 30 s have passed with nobody heard
    kContinuing,  // another 30 s have passed with nobody heard
  };
  // Must be called first in each turn, because the datagrams that a peer reads as it wakes are old.
  Finding review(const std::function<bool()>& is_alone);
  // A host has just admitted this run, so any earlier isolation no longer matters.
  void on_joined();
  // Who can tell a run that has restarted in an outage that its meeting has gone on.
  enum class Witness : uint8_t { kService, kRestartedPerson, kPerson };
  void on_witness(Witness witness) { best_witness_ = std::max(best_witness_, witness); }

  bool is_isolated() const { return is_isolated_; }
  bool waits_alone() const { return waits_alone_; }
  // When it was last found to be isolated, and when it last woke from such a sleep. Both are
  // kLongAgo if that has not happened since it joined.
  Time found_at() const { return found_at_; }
  Time woke_at() const { return woke_at_; }
  // The longest time for which it has been isolated since it last joined, or 0.
  Duration absence() const { return absence_; }
  // This run takes part in the meeting, and has had a host since it was last isolated. It therefore
  // knows that the meeting has gone on.
  bool has_kept_company() const;
  // The same, and unless a host has admitted it, it has at least that witness.
  bool has_kept_company(Witness least) const;
  // It has been isolated since it last joined, whether or not review() has found that yet.
  bool was_away() const;
  // It has heard nobody for seconds, and no host since, and the log shows that others went on.
  bool has_missed_others() const;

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
  bool waits_alone_ = false;  // it would be isolated, but has nobody to hear
  Witness best_witness_ = Witness::kService;
  struct Cut {
    Position applied = 0;
    LogEnd end;
  };
  std::optional<Cut> cut_;  // its log when it ceased to hear anybody, until it has a host again
};

}  // namespace lanternhall::control
