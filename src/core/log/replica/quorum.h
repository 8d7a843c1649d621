#pragma once

#include "core/log/store/log_store.h"

// Decides whose votes elect a host, according to the last council in a log.
namespace lanternhall::control {

// Counts the votes for one candidate. A majority of the runs that hold seats elects it. If too many
// of those have restarted, their state folders vote in their place. One more than a majority is
// then needed, so that one folder may be old or empty.
class Tally {
 public:
  explicit Tally(const Seating& seating) : seating_(seating) {}

  // `forgetful` says that the voter's folder is known to have lost entries. At most one such vote
  // counts.
  void add(const RunId& run, bool counts_by_disk, bool forgetful);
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
