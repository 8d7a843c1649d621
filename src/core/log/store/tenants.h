#pragma once

#include "core/base/codec.h"
#include "core/base/ids.h"

namespace lanternhall::control {

// Lists the runs that have voted or followed a host from one state folder, since one of them last
// knew its seat to be committed. A folder can hold what a seated run stored only if that run is on
// this list.
class Tenants {
 public:
  // For a folder from before tenants were recorded. Such a folder counts as any run's.
  static Tenants unknown() { return only(kAnyRun); }
  static Tenants only(BootId run) {
    Tenants tenants;
    tenants.runs_.push_back(run);
    return tenants;
  }

  bool include(BootId run) const { return runs_.contains(run) || runs_.contains(kAnyRun); }
  Tenants with(BootId run) const {
    if (runs_.contains(run)) return *this;
    Tenants more;
    // If the list is full, the second run is dropped. The first had the last seat that is known,
    // and the latest may have had one since.
    for (size_t at = 0; at < runs_.size(); ++at) {
      if (at != 1 || !runs_.full()) more.runs_.push_back(runs_[at]);
    }
    more.runs_.push_back(run);
    return more;
  }

  static constexpr size_t kMost = 8;
  friend bool operator==(const Tenants&, const Tenants&) = default;
  static void fields(auto& self, auto& codec) { codec(self.runs_); }

 private:
  static constexpr BootId kAnyRun{};

  ShortList<BootId, kMost> runs_;
};

}  // namespace lanternhall::control
