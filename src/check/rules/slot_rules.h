#pragma once

#include <set>

#include "check/rules/edge.h"
#include "core/boundary/trace.h"

namespace lanternhall::check {

// Follows each parent's slots and standby grants through the trace, and reports the violations
// `overbooked` and `revived`.
class SlotRules {
 public:
  explicit SlotRules(CallState& call) : call_(call) {}

  void add_seat() { seats_.emplace_back(); }
  void on_stopped(Seat seat);
  void on_trace(Seat seat, const Trace& step);

  bool holds_slot(Seat seat, Seat child) const {
    return std::ranges::any_of(seats_[seat].slots, [&](const Slot& slot) {
      return slot.edge.other == call_.members[child].id;
    });
  }
  // The children that it has fed since then, and has not told to do without video.
  std::vector<Seat> video_children(Seat seat, Time since) const;
  // Its slots, and the standby grants that cover any one parent.
  size_t booked(Seat seat) const { return seats_[seat].slots.size() + most_standing_by(seat); }
  size_t booked_beyond_lan(Seat seat) const;

 private:
  struct Slot {
    Edge edge;
    Time expires;
    Time fed_at = kLongAgo;
    bool video = true;
  };
  struct Grant {
    Edge edge;
    Time expires;
    MemberId covers;
  };
  struct SeatState {
    std::vector<Slot> slots;
    std::vector<Grant> grants;
    std::set<Edge> ended;  // in any run
    Edge claimable;        // the grant that has just ended, which may become a slot
    Time claimable_until = kLongAgo;
  };

  void grant_slot(Seat seat, const Edge& edge, const Trace& step);
  void grant_standby(Seat seat, const Edge& edge, const Trace& step);
  void free_standby(Seat seat, const Edge& edge);
  template <class Held>
  Held* use(Seat seat, std::vector<Held>& held, const Edge& edge, std::string_view deed);
  size_t standing_by(Seat seat, MemberId covered) const;
  size_t most_standing_by(Seat seat) const;

  CallState& call_;
  std::vector<SeatState> seats_;
};

}  // namespace lanternhall::check
