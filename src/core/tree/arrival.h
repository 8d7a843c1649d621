#pragma once

#include "core/tree/surroundings.h"

namespace lanternhall::tree {

// Finds a newcomer's first parent in a large call. The only members that it knows are those that
// all newcomers know, and they are full. So it asks the root for a referral, and opens a link to
// that member while its join is being committed.
class Arrival {
 public:
  explicit Arrival(Surroundings& around) : around_(around) {}

  void on(MemberId from, const Referral& referral);
  void on_failed(MemberId candidate);
  // False until the root has answered, and false again if its referrals lead nowhere.
  bool is_guided() const;
  bool has_ushers() const;
  // Asks the root and the rendezvous once no usher has given hope for a while. False once that has
  // not helped either.
  bool waits_for_ushers(bool hopes);
  // The member to ask now, or kNobody.
  MemberId tick();

 private:
  Surroundings& around_;
  MemberId guide_ = kNobody;
  MemberId adopter_ = kNobody;
  MemberId failed_ = kNobody;
  Time guided_since_ = kNever;
  Time answered_at_ = kLongAgo;
  Time adopter_fails_at_ = kNever;
  Time hoped_at_ = kNever;
  Time next_ask_ = kLongAgo;
};

}  // namespace lanternhall::tree
