#include "scenario/director/floors.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace lanternhall::scenario {

Floors::Floors(const CallPlan& plan, Agenda& agenda, const Cast& cast, Sources& sources,
               Stage& stage)
    : plan_(plan),
      agenda_(agenda),
      cast_(cast),
      sources_(sources),
      stage_(stage),
      floors_(plan.group().speakers) {}

void Floors::schedule_changes() {
  agenda_.at(plan_.scenario().measured_from(), [this] {
    if (const Seat host = stage_.host(); host != kNoSeat) give(0, host);
    if (plan_.group().speaker_change_s <= 0) return;
    for (uint32_t floor = 0; floor < floors_.size(); ++floor) {
      schedule_change(floor, plan_.random(Purpose::kFloors, floor, 1));
    }
  });
}

void Floors::schedule_change(uint32_t floor, Random random) {
  const Time when =
      agenda_.now() + exponential(random, from_seconds(plan_.group().speaker_change_s));
  if (when >= plan_.scenario().end()) return;
  agenda_.at(when, [this, floor, random] {
    pass_on(floor);
    schedule_change(floor, random);
  });
}

bool Floors::is_speaker(Seat seat) const {
  return std::ranges::find(floors_, seat, &Floor::holder) != floors_.end();
}

void Floors::give(uint32_t floor, Seat seat) {
  const Seat before = floors_[floor].holder;
  if (before == seat) return;
  const auto other = std::ranges::find(floors_, seat, &Floor::holder);
  if (seat != kNoSeat && other != floors_.end()) hand_over(other - floors_.begin(), before);
  hand_over(floor, seat);
}

void Floors::hand_over(uint32_t floor, Seat seat) {
  floors_[floor].holder = seat;
  ++floors_[floor].changes;
  sources_.floor_passed(floor, seat);
  stage_.narrate(fmt::format("floor {} passes to {}", floor, cast_.name(seat)));
  stage_.floor_passed(floor, seat);
}

// Where the call goes on if it is split: the side with the most members.
uint64_t Floors::main_side() const {
  std::map<uint64_t, int> strength{{0, {}}};
  for (Seat seat = 0; seat < cast_.size(); ++seat) {
    if (!cast_[seat].is_active() || cast_[seat].access.offline) continue;
    ++strength[cast_[seat].access.side];
  }
  return std::ranges::max_element(strength, {}, [](const auto& side) { return side.second; })
      ->first;
}

bool Floors::is_present(Seat seat) const {
  const Actor& actor = cast_[seat];
  return actor.is_active() && !actor.access.offline && actor.access.side == main_side_;
}

bool Floors::is_in_touch(Seat seat) const {
  return cast_[seat].is_active() && !cast_[seat].access.offline && cast_[seat].has_connected &&
         !stage_.is_apart(seat);
}

// While the whole call is cut off or restarting, the floors still need holders.
bool Floors::can_speak(Seat seat) const {
  if (seat == kNoSeat || cast_.is_silenced(seat) || cast_[seat].plan.relay_only) return false;
  return anyone_in_touch_ ? is_in_touch(seat) : is_present(seat);
}

void Floors::pass_on(uint32_t floor) {
  const uint64_t draw = plan_.random(Purpose::kFloors, floor, 2 + floors_[floor].changes).next();
  const auto is_free = [&](Seat seat) { return !is_speaker(seat) && can_speak(seat); };
  const bool may_stay = can_speak(holder(floor));
  Seat next =
      cast_.pick_one(draw, [&](Seat seat) { return plan_.has_camera(seat) && is_free(seat); });
  if (next == kNoSeat && !(may_stay && plan_.has_camera(holder(floor))))
    next = cast_.pick_one(draw, is_free);
  if (next != kNoSeat || !may_stay) give(floor, next);
}

void Floors::review() {
  reviewed_ = cast_.revision();
  main_side_ = main_side();
  anyone_in_touch_ = false;
  for (Seat seat = 0; seat < cast_.size() && !anyone_in_touch_; ++seat) {
    anyone_in_touch_ = is_in_touch(seat);
  }
  for (uint32_t floor = 0; floor < floors_.size(); ++floor) {
    if (!can_speak(holder(floor))) pass_on(floor);
  }
}

}  // namespace lanternhall::scenario
