#pragma once

#include <deque>
#include <map>
#include <string>

#include "check/meters/reception.h"
#include "sim/simulated_call.h"

namespace lanternhall::phases {

using scenario::kNoSeat;
using scenario::Seat;

// The state of each member's way from the talker of the first floor, and so what it is waiting for.
class Ways {
 public:
  explicit Ways(const sim::SimulatedCall& call) : call_(call) {}

  void on_capture(Time now, const check::Stamp& stamp);
  void on_trace(Time now, Seat seat, const Trace& step);
  void on_send(Time now, const scenario::Passage& passage);
  // True if the packet brings newer sound, or a newer picture, in time to be played.
  bool on_deliver(Time now, Seat seat, const check::Stamp& stamp);

  Seat talker() const { return talker_; }
  bool is_up(Seat seat) const { return seat != kNoSeat && call_.cast()[seat].is_up(); }
  std::string why_no_sound(Time now, Seat seat);
  std::string why_no_picture(Time now, Seat seat);

 private:
  struct Member {
    bool is_root = false;
    Time swapped_at = kLongAgo;
    int asks = 0;          // for a new parent, since the last swap
    bool claimed = false;  // the first of them was at its standby
    Duration queue{};      // the longest that its datagrams have lately met on its uplink
    Time queued_at = kLongAgo;

    std::map<uint32_t, Time> sound;  // when each of the last packets came
    Time sound_at = kLongAgo;
    Time resumed_at = kLongAgo;
    Duration sound_age{};

    std::map<std::pair<Seat, uint8_t>, check::Reception> video;  // by speaker and layer
    uint32_t newest_picture = 0;
    Time picture_at = kLongAgo;
    Time video_at = kLongAgo;
    Duration video_age{};
  };

  Member& member(Seat seat);
  bool on_audio(Time now, Member& listener, const check::Stamp& stamp);
  // From the member up to the last who is alive.
  std::vector<Seat> way_up(Seat seat) const;
  Duration least_trip(Seat from, Seat to) const;
  std::string why_rootless(Seat top);
  std::string why_late(std::span<const Seat> way);
  std::string place_of_wait(Seat sender, bool uploads, Duration wait);

  const sim::SimulatedCall& call_;
  std::deque<Member> members_;
  std::map<std::pair<Seat, Seat>, Duration> least_trips_;
  std::map<uint32_t, Time> captured_;
  Seat talker_ = kNoSeat;
  Time floor_passed_at_ = kLongAgo;
};

}  // namespace lanternhall::phases
