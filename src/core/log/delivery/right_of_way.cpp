#include "core/log/delivery/right_of_way.h"

namespace lanternhall::control {
namespace {

constexpr Duration kPauseAfter = 1s;
constexpr Duration kShortestPause = 200ms;
// Long enough for the other member of a pair to regain a seat that it lost because its replies were
// dropped.
constexpr Duration kLongestPause = 800ms;
constexpr Duration kRoomAfter = 150ms;
// A host that can acknowledge tells every member so more often than this.
constexpr Duration kHostIsStuckAfter = 2500ms;

}  // namespace

std::optional<Time> RightOfWay::poll(Time asked_at) {
  const Time now = replica_.now();
  // An orphan's requests for a parent wait in the same queue, so media also pauses for them.
  const Place& place = replica_.context.place;
  unfed_since_ = place.is_root || place.source != kNobody ? kNever : std::min(unfed_since_, now);
  if (!replica_.leader.is_heard() || !replica_.post.uplink_is_choked(replica_.leader.id()))
    return std::nullopt;
  // If the council is a pair, the host may be waiting for this peer's replies.
  const bool needed = replica_.store.seating().members() == 2 && replica_.attendance.has_joined();
  const Time stuck_at = needed ? replica_.host.able_at() + kHostIsStuckAfter : kNever;
  const Time since = std::min({asked_at, stuck_at, unfed_since_});
  const Duration waited = now - std::clamp(since, replica_.started, now);
  // Pauses grow rare, since events may also wait for other reasons.
  if (waited < kPauseAfter || now < paused_until_ + std::max(kLongestPause, waited / 5))
    return std::nullopt;
  paused_until_ = now + std::clamp(waited / 5, kShortestPause, kLongestPause);
  replica_.transport.make_way_until(paused_until_);
  return now + kRoomAfter;
}

}  // namespace lanternhall::control
