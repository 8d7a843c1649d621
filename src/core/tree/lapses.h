#pragma once

#include <algorithm>
#include <vector>

#include "core/link/transport.h"

namespace lanternhall::tree {

// The roots that were lately replaced for their silence, and turned out to be alive.
class Lapses {
 public:
  explicit Lapses(const Transport& transport) : transport_(transport) {}

  void note(MemberId root, Time now) {
    const Contact* contact = transport_.find(root);
    if (contact == nullptr) return;
    if (lapses_.size() == kMost) lapses_.erase(lapses_.begin());
    lapses_.push_back({root, contact->boot, now});
  }

  // Counts the recent lapses of that member, or of all members if it is kNobody.
  int count(Time now, MemberId member = kNobody) const {
    return static_cast<int>(std::ranges::count_if(lapses_, [&](const Lapse& lapse) {
      if (now - lapse.at > kMemory || (member != kNobody && lapse.root != member)) return false;
      const Contact* root = transport_.find(lapse.root);
      return root != nullptr && root->boot == lapse.boot && root->last_heard > lapse.at;
    }));
  }

 private:
  static constexpr size_t kMost = 16;
  static constexpr Duration kMemory = 15min;

  struct Lapse {
    MemberId root;
    BootId boot;
    Time at;
  };

  const Transport& transport_;
  std::vector<Lapse> lapses_;
};

}  // namespace lanternhall::tree
