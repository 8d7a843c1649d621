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
    if (const NodeId host = stage_.host(); host != kNoNode) give(0, host);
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

bool Floors::is_speaker(NodeId node) const {
  return std::ranges::find(floors_, node, &Floor::holder) != floors_.end();
}

void Floors::give(uint32_t floor, NodeId node) {
  const NodeId before = floors_[floor].holder;
  if (before == node) return;
  const auto other = std::ranges::find(floors_, node, &Floor::holder);
  if (node != kNoNode && other != floors_.end()) hand_over(other - floors_.begin(), before);
  hand_over(floor, node);
}

void Floors::hand_over(uint32_t floor, NodeId node) {
  floors_[floor].holder = node;
  ++floors_[floor].changes;
  sources_.floor_passed(floor, node);
  stage_.narrate(fmt::format("floor {} passes to {}", floor, cast_.name(node)));
  stage_.floor_passed(floor, node);
}

// Where the call goes on if it is split: the side with the most members.
uint64_t Floors::main_side() const {
  std::map<uint64_t, int> strength{{0, {}}};
  for (NodeId node = 0; node < cast_.size(); ++node) {
    if (!cast_[node].is_active() || cast_[node].access.offline) continue;
    ++strength[cast_[node].access.side];
  }
  return std::ranges::max_element(strength, {}, [](const auto& side) { return side.second; })
      ->first;
}

bool Floors::is_present(NodeId node) const {
  const Actor& actor = cast_[node];
  return actor.is_active() && !actor.access.offline && actor.access.side == main_side_;
}

bool Floors::is_in_touch(NodeId node) const {
  return cast_[node].is_active() && !cast_[node].access.offline && cast_[node].has_connected &&
         !stage_.is_apart(node);
}

// While the whole call is cut off or restarting, the floors still need holders.
bool Floors::can_speak(NodeId node) const {
  if (node == kNoNode || cast_.is_silenced(node) || cast_[node].plan.relay_only) return false;
  return anyone_in_touch_ ? is_in_touch(node) : is_present(node);
}

void Floors::pass_on(uint32_t floor) {
  const uint64_t draw = plan_.random(Purpose::kFloors, floor, 2 + floors_[floor].changes).next();
  const auto is_free = [&](NodeId node) { return !is_speaker(node) && can_speak(node); };
  const bool may_stay = can_speak(holder(floor));
  NodeId next =
      cast_.pick_one(draw, [&](NodeId node) { return plan_.has_camera(node) && is_free(node); });
  if (next == kNoNode && !(may_stay && plan_.has_camera(holder(floor))))
    next = cast_.pick_one(draw, is_free);
  if (next != kNoNode || !may_stay) give(floor, next);
}

void Floors::review() {
  reviewed_ = cast_.revision();
  main_side_ = main_side();
  anyone_in_touch_ = false;
  for (NodeId node = 0; node < cast_.size() && !anyone_in_touch_; ++node) {
    anyone_in_touch_ = is_in_touch(node);
  }
  for (uint32_t floor = 0; floor < floors_.size(); ++floor) {
    if (!can_speak(holder(floor))) pass_on(floor);
  }
}

}  // namespace lanternhall::scenario
