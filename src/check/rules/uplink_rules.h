#pragma once

#include "check/base/synthetic.h"
#include "check/rules/slot_rules.h"

namespace lanternhall::check {

// Weighs what each parent keeps against its true uplink, for overbooked. Every slot and standby
// grant takes each floor's audio, and a child takes the floors' video that it is booked for or is
// sent. Other tiles are extras that no slot promises.
class UplinkRules {
 public:
  UplinkRules(CallState& call, const SlotRules& slots) : call_(call), slots_(slots) {}

  void add_seat() { seats_.emplace_back(); }
  void on_forwarded(Seat seat, Seat child, const Sighting& packet);
  void tick();

 private:
  struct Picture {
    Seat child;
    uint8_t floor;
    Time sent_at;
  };
  struct SeatState {
    std::vector<Picture> pictures;
    double spent_kb = 0;  // of its token bucket
    Time over_since = kNever;
    bool counted = false;
  };

  double own_kbps(Seat seat, Time sent_since) const;
  double shared_kbps(Seat seat, Time sent_since) const;

  CallState& call_;
  const SlotRules& slots_;
  std::vector<SeatState> seats_;
  Time weighed_at_;
};

}  // namespace lanternhall::check
