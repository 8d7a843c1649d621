#pragma once

#include "core/base/ids.h"
#include "core/base/short_list.h"

namespace lanternhall {

// The runs that one run has met, or is ready to meet, by a port hunt. Each is named by 16 bits. A
// full list may leave out some runs that it has met, and their own lists then count for both sides.
class Partners {
 public:
  static constexpr size_t kMost = 8;

  Partners() = default;
  explicit Partners(BootId owner) : owner_(name_of(owner)) {}

  void add(BootId run, bool met) {
    met_ |= static_cast<uint8_t>(met) << names_.size();
    names_.push_back(name_of(run));
  }
  bool empty() const { return names_.empty(); }
  bool full() const { return names_.full(); }
  bool names(BootId run) const { return lists(name_of(run)); }
  bool has_met_anyone() const { return met_ != 0; }
  bool has_room_for_hunt() const { return !full() || has_met_anyone(); }
  bool met(const Partners& other) const { return confirms(other) || other.confirms(*this); }

  friend bool operator==(const Partners& a, const Partners& b) {
    return a.names_ == b.names_ && a.met_ == b.met_;
  }
  static void fields(auto& self, auto& codec) {
    codec(self.names_);
    if (!self.empty()) codec(self.owner_, self.met_);
  }

 private:
  static uint16_t name_of(BootId run) { return static_cast<uint16_t>(run); }

  bool confirms(const Partners& other) const {
    return has_met(other.owner_) &&
           (other.has_met(owner_) || (other.full() && !other.lists(owner_)));
  }
  bool lists(uint16_t name) const { return names_.contains(name); }
  bool has_met(uint16_t name) const {
    const size_t place = std::ranges::find(names_, name) - names_.begin();
    return (met_ >> place & 1) != 0;
  }

  uint16_t owner_ = 0;
  uint8_t met_ = 0;  // a bit for each name
  ShortList<uint16_t, kMost> names_;
};

}  // namespace lanternhall
