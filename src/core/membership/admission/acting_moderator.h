#pragma once

#include "core/log/replication/replication.h"

namespace lanternhall::control {

// Makes sure that somebody can keep order. While no appointed moderator is attending, the leader
// uses this to name a guest as the stand-in.
class ActingModerator {
 public:
  ActingModerator(Replica& replica, Replication& replication)
      : replica_(replica), replication_(replication) {}

  // Call at least once a second.
  void review();

 private:
  // The reasons against choosing a guest, from the least to the most serious.
  enum class Drawback : uint8_t { kNone, kHasSaidNothing, kOnlyListens, kAbsent };

  bool is_silent(const Progress& member) const;
  bool is_away(const Member& member) const;
  // The member has not yet applied the log as far as its own join, and so can give no order.
  bool is_behind(const Member& member) const;
  Drawback drawback_of(const Member& guest) const;
  MemberId choose(bool missed) const;

  Replica& replica_;
  Replication& replication_;
  Time unattended_since_ = kNever;  // since when everyone who may give orders has been away
  // A newcomer's last answer may be from before its join, so only joins up to `overdue_` are
  // judged.
  Position overdue_ = 0;
  Position sampled_ = 0;
  Time next_sample_{};
};

}  // namespace lanternhall::control
