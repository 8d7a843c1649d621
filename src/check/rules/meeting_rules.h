#pragma once

#include <map>
#include <vector>

#include "check/base/call_state.h"
#include "core/boundary/events.h"

namespace lanternhall::check {

// Works out where each meeting ends, and believes no boundary that lacks a cause. A wrong boundary
// or mute counts as `order`. Whatever crosses a boundary or outlives a deletion is `outsider`.
class MeetingRules {
 public:
  explicit MeetingRules(CallState& call) : call_(call) {}

  void add_seat() { seats_.emplace_back(); }
  void on_started(Seat seat);
  void on_request(Seat seat, const Request& request);
  void on_event(Seat seat, const Event& event);
  void on_deliver(Seat seat, Seat speaker, Time captured) {
    if (seats_[seat].first_meeting > 1) [[unlikely]]
      check_device(seat, speaker, captured);
  }
  void tick();

  // That event is a mute's end or return which needs no request, and is judged here.
  bool accounts_for(const Applied& event) const;

 private:
  struct SeatState {
    // Meetings are numbered from 1.
    size_t first_meeting = 0;
    size_t last_meeting = 0;
    uint64_t lowest_index = UINT64_MAX;
    uint64_t highest_index = 0;
    bool is_present = false;
    bool is_muted = false;
    bool has_muted_itself = false;
    size_t mute_lapsed_in = 0;  // a meeting that nobody ended
    bool mute_must_resume = false;
    // The rest are of its present run.
    uint64_t deleted_through = 0;  // before it began
    size_t meeting = 0;            // that it was last connected in
    bool has_connected = false;
    Time switched_off_at = kLongAgo;
    size_t switched_off_in = 0;
    Seat heard_by = kNoSeat;  // a newcomer of a later meeting
  };

  void on_applied(Seat seat, const Applied& event);
  void follow(Seat witness, const Applied& event);
  void follow_join(Seat witness, Seat joiner, const Applied& event);
  void follow_mute(Seat witness, const Applied& event);
  void check_newcomer(Seat seat);
  void check_device(Seat seat, Seat speaker, Time captured);

  CallState& call_;
  std::vector<SeatState> seats_;
  uint64_t followed_ = 0;                // every event up to this index
  std::map<uint64_t, Applied> early_;    // those past a gap
  std::vector<uint64_t> first_indexes_;  // of each meeting
  bool is_over_ = true;
  bool was_ended_ = false;  // by an order
  size_t resumed_ = 0;      // a meeting whose mutes have just come back
  uint64_t deleted_through_ = 0;
  bool was_hosted_ = false;
  Time hosted_at_;
  Duration longest_vacancy_{};  // of this meeting
};

}  // namespace lanternhall::check
