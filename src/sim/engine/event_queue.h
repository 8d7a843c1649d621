#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "core/base/time.h"

namespace lanternhall::sim {

// Items by time, and in order of pushing at equal times. Nearly all are due within a round trip, so
// those go on a wheel of short sorted lists, and only the rest into a tree.
template <class Item>
class EventQueue {
 public:
  struct Due {
    Time time;
    Item item;
  };

  // `time` is no earlier than the last one popped.
  void push(Time time, const Item& item) {
    const uint64_t tick = tick_of(time);
    if (tick - cursor_ >= kSlots) [[unlikely]] {
      distant_.emplace(time, item);
      return;
    }
    const uint32_t node = allocate();
    const size_t slot = tick % kSlots;
    uint32_t* link = &heads_[slot];
    while (*link != kNone && nodes_[*link].due.time <= time) link = &nodes_[*link].next;
    nodes_[node] = {{time, item}, *link};
    *link = node;
    occupied_[slot / 64] |= uint64_t{1} << slot % 64;
    ++on_wheel_;
  }

  // The earliest item, if it is due before `limit`.
  std::optional<Due> pop_before(Time limit) {
    const size_t slot = on_wheel_ > 0 ? first_occupied() : 0;
    const uint32_t node = heads_[slot];
    const Time near = node != kNone ? nodes_[node].due.time : kNever;
    if (!distant_.empty() && distant_.begin()->first <= near) [[unlikely]] {
      if (distant_.begin()->first >= limit) return std::nullopt;
      const auto taken = distant_.extract(distant_.begin());
      cursor_ = tick_of(taken.key());
      return Due{taken.key(), taken.mapped()};
    }
    if (near >= limit) return std::nullopt;

    cursor_ = tick_of(near);
    heads_[slot] = nodes_[node].next;
    occupied_[slot / 64] ^= uint64_t{heads_[slot] == kNone} << slot % 64;
    nodes_[node].next = free_;
    free_ = node;
    --on_wheel_;
    return nodes_[node].due;
  }

 private:
  static constexpr Duration kTick = 64us;
  static constexpr size_t kSlots = 4096;
  static constexpr uint32_t kNone = 0;  // node 0 is never used

  struct Node {
    Due due;
    uint32_t next = kNone;
  };

  static uint64_t tick_of(Time time) {
    return static_cast<uint64_t>(time.time_since_epoch().count()) / kTick.count();
  }

  uint32_t allocate() {
    if (free_ != kNone) return std::exchange(free_, nodes_[free_].next);
    nodes_.emplace_back();
    return static_cast<uint32_t>(nodes_.size() - 1);
  }

  size_t first_occupied() const {
    size_t word = cursor_ % kSlots / 64;
    uint64_t bits = occupied_[word] & ~uint64_t{0} << cursor_ % 64;
    while (bits == 0) {
      word = (word + 1) % occupied_.size();
      bits = occupied_[word];
    }
    return word * 64 + std::countr_zero(bits);
  }

  uint64_t cursor_ = 0;
  size_t on_wheel_ = 0;
  uint32_t free_ = kNone;
  std::vector<Node> nodes_ = std::vector<Node>(1);
  std::multimap<Time, Item> distant_;
  std::array<uint64_t, kSlots / 64> occupied_{};
  std::array<uint32_t, kSlots> heads_{};
};

}  // namespace lanternhall::sim
