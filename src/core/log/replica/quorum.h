#pragma once

#include "core/log/store/log_store.h"

// Whose word elects a host, going by the council that a log ends in.
namespace lanternhall::control {

// A majority of the seated runs elects. Where too many have restarted, their
// folders stand in, and one more than a majority is needed so that one folder may be old or empty.
class Tally {
 public:
  explicit Tally(const Seating& seating) : seating_(seating) {}

  // `forgetful`: its folder is known to lack what it once held. At most one such counts.
  void add(const Seat& run, bool may_stand_in, bool forgetful);
  void add_keeper();
  bool seated_majority() const { return seated_ >= majority(seating_.council); }
  bool elects() const;

 private:
  const Seating& seating_;
  size_t seated_ = 0;
  size_t restarted_ = 0;
  bool has_forgetful_ = false;
  bool has_keeper_ = false;
};

// The members who vote.
MemberList electors(const Seating& seating);
inline MemberList electors(const LogStore& store) { return electors(store.seating()); }

}  // namespace lanternhall::control
