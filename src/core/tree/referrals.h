#pragma once

#include <optional>
#include <vector>

#include "core/tree/survey.h"

namespace lanternhall::tree {

// Names another parent to a member for which this peer has no room.
class Referrals {
 public:
  Referrals(Surroundings& around, const Upstream& upstream, const Survey& survey)
      : around_(around), upstream_(upstream), survey_(survey) {}

  // Returns kNobody if it knows of no parent with room.
  MemberId refer(MemberId child);
  void on(MemberId from, const Hail& hail);
  void on(MemberId from, const ReferralAsk& ask);

 private:
  struct Promised {
    MemberId child = kNobody;
    MemberId adopter = kNobody;
    Time at;
  };

  MemberId adopter_for(MemberId newcomer, MemberId failed);
  void read_map();

  Surroundings& around_;
  const Upstream& upstream_;
  const Survey& survey_;
  std::vector<Promised> promised_;  // the parents that newcomers have been referred to
  std::optional<TreeMap> map_;      // the map as it will be once they have arrived
  Time map_read_at_ = kLongAgo;
};

}  // namespace lanternhall::tree
