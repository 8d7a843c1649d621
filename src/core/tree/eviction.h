#pragma once

#include "core/tree/seeker.h"

namespace lanternhall::tree {

// The child's side of being asked to move, by a parent that is full, leaving or handing over.
class Eviction {
 public:
  Eviction(Surroundings& around, const Upstream& upstream, Handoff& handoff, const Survey& survey,
           Seeker& seeker)
      : around_(around), upstream_(upstream), handoff_(handoff), survey_(survey), seeker_(seeker) {}

  void on(MemberId from, const Evict& evict);
  void on_swapped() { told_to_go_at_ = kLongAgo; }
  void tick();

 private:
  bool can_take_detour(MemberId seat, MemberId successor) const;
  void ease_towards(MemberId seat, MemberId successor);
  void follow_succession(const Evict& evict);
  void fall_back_on_host();
  bool watch_leaving_parent(const Evict& evict);
  void take_named_seat(MemberId seat);
  void leave_relay(const Evict& evict);
  void prepare_for_break(const Evict& evict);

  Surroundings& around_;
  const Upstream& upstream_;
  Handoff& handoff_;
  const Survey& survey_;
  Seeker& seeker_;
  Time fall_back_at_ = kNever;
  Time told_to_go_at_ = kLongAgo;
  Time fell_back_for_ = kLongAgo;
};

}  // namespace lanternhall::tree
