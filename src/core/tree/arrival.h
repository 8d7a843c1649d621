#pragma once

#include "core/tree/surroundings.h"

namespace lanternhall::tree {

// A newcomer to a large call knows only the members that all newcomers know, and those are full. So
// it goes where the root refers it, and opens that link while its join is being committed.
class Arrival {
 public:
  explicit Arrival(Surroundings& around) : around_(around) {}

  void on(MemberId from, const Referral& referral);
  void on_failed(MemberId candidate);
  // False until the root has answered, and again if its referrals bring nothing.
  bool is_guided() const;
  // The member to ask now, or kNobody.
  MemberId tick();

 private:
  Surroundings& around_;
  MemberId guide_ = kNobody;
  MemberId seat_ = kNobody;
  MemberId failed_ = kNobody;
  Time guided_since_ = kNever;
  Time answered_at_ = kLongAgo;
  Time seat_fails_at_ = kNever;
  Time next_ask_ = kLongAgo;
};

}  // namespace lanternhall::tree
