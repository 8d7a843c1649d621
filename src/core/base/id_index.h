#pragma once

#include <algorithm>
#include <bit>
#include <functional>
#include <vector>

#include "core/base/ids.h"

namespace lanternhall {

// Finds a member in a vector that someone else owns, in constant time. It is a hash table of places
// in that vector, and stays empty while the vector is short enough to search.
class IdIndex {
 public:
  // Call this after items have been appended.
  void extend(const auto& items, const auto& id_of) {
    if (items.size() <= kMostSearched) return;
    if (2 * items.size() > slots_.size()) {
      slots_.assign(std::bit_ceil(2 * items.size()), kVacant);
      indexed_ = 0;
    }
    for (; indexed_ < items.size(); ++indexed_) {
      size_t slot = first_slot(std::invoke(id_of, items[indexed_]));
      while (slots_[slot] != kVacant) slot = next_slot(slot);
      slots_[slot] = static_cast<uint16_t>(indexed_);
    }
  }

  // Call this after any other change to the items' places.
  void rebuild(const auto& items, const auto& id_of) {
    slots_.clear();
    extend(items, id_of);
  }

  // The first such item, or null.
  auto find(auto& items, MemberId member, const auto& id_of) const -> decltype(items.data()) {
    if (slots_.empty()) {
      const auto found = std::ranges::find(items, member, id_of);
      return found != items.end() ? &*found : nullptr;
    }
    for (size_t slot = first_slot(member); slots_[slot] != kVacant; slot = next_slot(slot)) {
      if (std::invoke(id_of, items[slots_[slot]]) == member) return &items[slots_[slot]];
    }
    return nullptr;
  }

 private:
  static constexpr size_t kMostSearched = 24;
  static constexpr uint16_t kVacant = UINT16_MAX;

  // An id is a hash already.
  size_t first_slot(MemberId member) const {
    return static_cast<size_t>(member) & (slots_.size() - 1);
  }
  size_t next_slot(size_t slot) const { return (slot + 1) & (slots_.size() - 1); }

  std::vector<uint16_t> slots_;
  size_t indexed_ = 0;
};

}  // namespace lanternhall
