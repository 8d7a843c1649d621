#pragma once

#include <vector>

#include "check/base/synthetic.h"
#include "core/boundary/driver.h"

namespace lanternhall::story {

// A trace step that outlives its call to the driver.
struct Step {
  Time time;
  std::string who;
  TraceKind kind = TraceKind::kAdmitted;
  std::string other;
  Generation generation;
  Term term = 0;
  uint64_t detail = 0;
};

// Picks trace steps. What is left out matches anything.
struct Cue {
  Cue(TraceKind of) : kind(of) {}
  Cue(TransferPhase phase)
      : kind(TraceKind::kTransferPhase), detail(static_cast<uint64_t>(phase)) {}
  Cue(AbortReason why) : kind(TraceKind::kAttemptAborted), detail(static_cast<uint64_t>(why)) {}
  Cue(TraceKind of, uint64_t with_detail) : kind(of), detail(with_detail) {}

  bool matches(const Step& step) const {
    return step.kind == kind && (!detail || step.detail == *detail);
  }

  TraceKind kind;
  std::optional<uint64_t> detail;
};

inline const Cue kPlannedAttempt{TraceKind::kAttemptBegan, 0};
inline const Cue kRepairAttempt{TraceKind::kAttemptBegan, 1};
inline const Cue kClaim{TraceKind::kAttemptRenewed, 1};  // of a standby's grant
inline const Cue kRollback{TraceKind::kSwapped, 1};

struct Arrival {
  Time time;
  check::Stamp stamp;
};

// All that one member told its application, over all of its runs.
struct Diary {
  std::vector<Event> events;
  std::vector<Arrival> arrivals;

  template <class Wanted>
  std::vector<Wanted> all() const {
    std::vector<Wanted> found;
    for (const Event& event : events) {
      if (const auto* wanted = std::get_if<Wanted>(&event)) found.push_back(*wanted);
    }
    return found;
  }

  // The longest wait between two audio packets that advance the floor in time, among the waits
  // that end after `since`. The wait that is still open at `now` counts.
  Duration longest_gap(uint8_t floor, Time since, Time now) const;
  // How many of these audio packets and video frames never arrived whole.
  size_t missed(const std::vector<check::Stamp>& captured) const;
};

}  // namespace lanternhall::story
