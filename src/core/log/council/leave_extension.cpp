#include "core/log/council/leave_extension.h"

#include <utility>

namespace lanternhall::control {
namespace {

// The vote of a disk that takes longer is of no use.
constexpr Duration kLongestUsefulWrite = 1500ms;
// The time allowed for one step, besides this peer's round trips and writes. A leave that makes no
// progress is not extended.
constexpr Duration kLongestStep = 2500ms;

}  // namespace

void LeaveExtension::poll() {
  const Time now = replica_.now();
  const LogStore& store = replica_.store;
  const bool moved = std::exchange(durable_, store.durable()) != store.durable();
  if (moved || !store.is_writing()) disk_moved_at_ = now;
  const Position council = store.council_position();
  const Stage stage{store.term(), council, store.durable() >= council,
                    replica_.commit() >= council};
  if (std::exchange(stage_, stage) != stage || replica_.keeper.is_about_to_vote()) staged_at_ = now;
}

Time LeaveExtension::heard_until() const {
  Time until = kLongAgo;
  for (const Contact& contact : replica_.transport.contacts()) {
    until = std::max(until, contact.last_heard + kPatience + contact.round_trip);
  }
  return until;
}

Time LeaveExtension::until() const {
  const Attendance& attendance = replica_.attendance;
  if (!attendance.is_leaving() || !replica_.has_seat(replica_.id())) return kLongAgo;
  if (replica_.store.seating().is_ceded && !replica_.keeper.is_about_to_vote()) return kLongAgo;
  const Duration step =
      kLongestStep + 2 * (replica_.slowest_round_trip() + replica_.store.write_time());
  return std::min({attendance.needed_until(), heard_until(), staged_at_ + step,
                   disk_moved_at_ + kLongestUsefulWrite,
                   replica_.context.departure.end_of(leave_budget::kLongestExtension)});
}

}  // namespace lanternhall::control
