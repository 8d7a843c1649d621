#pragma once

#include <cstdint>

#include "core/base/time.h"

namespace lanternhall {

// How the 3 s of a leave are spent. Each of these deadlines is counted from the start of the leave.
// The rest is slack, since a busy machine takes 200 ms to deliver a signal and end a process.
namespace leave_budget {

inline constexpr Duration kQueuedRequests = 1500ms;  // then those that have no number are refused
inline constexpr Duration kHandOver = 2100ms;   // for handing over the children and the root's role
inline constexpr Duration kSignOff = 2400ms;    // then the others log the leave by themselves
inline constexpr Duration kLastWrite = 2500ms;  // a slow disk is waited for no longer
inline constexpr Duration kClose = 2600ms;      // for closing the storage
inline constexpr Duration kExit = 2650ms;       // the process exits, whatever it is waiting for
// Seats change hands one at a time. This is enough for all of them on round trips of a second.
inline constexpr Duration kLongestExtension = 20s;
inline constexpr Duration kLastWriteAfterExtension = 500ms;

}  // namespace leave_budget

// How far this member's leave has come. Stages only go forward, and any may be skipped.
class OwnDeparture {
 public:
  enum class Stage : uint8_t {
    kStaying,
    kHandingOver,  // it sends no more media, and gives away its duties
    kSigningOff,   // its leave is on its way into the log
    kExtended,     // its time is up, but its seat is still on its way to those who stay
    kGone,         // the run has stopped, whether by a leave or not
  };

  // Does nothing if it has come that far already.
  void reach(Stage stage, Time now);

  bool has_reached(Stage stage) const { return stage_ >= stage; }
  bool is_extended() const { return stage_ == Stage::kExtended; }
  // This member was asked to leave. That stays true after it has gone.
  bool is_leaving() const { return began_at_ != kNever; }
  // When that part of leave_budget runs out. kNever unless it is leaving.
  Time end_of(Duration budget) const { return is_leaving() ? began_at_ + budget : kNever; }
  // kNever until it has gone.
  Time last_write_by() const { return last_write_by_; }

 private:
  Stage stage_ = Stage::kStaying;
  Time began_at_ = kNever;
  Time last_write_by_ = kNever;
};

}  // namespace lanternhall
