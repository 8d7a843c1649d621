#pragma once

#include "core/log/store.h"

// Whose word elects a host, going by the council that a log ends in.
namespace lanternhall::control {

// A majority of the seated runs elects. Where too many have restarted, their disks stand in, and
// one more than a majority is needed so that one of those disks may be old or empty.
class Tally {
 public:
  explicit Tally(const Store& store) : council_(store.council()), third_(store.third()) {}

  void add(const Seat& run, bool may_stand_in);
  bool seated_majority() const { return seated_ >= majority(council_); }
  bool elects() const;

 private:
  const Council& council_;
  MemberId third_;
  size_t seated_ = 0;
  size_t restarted_ = 0;
};

// The voters, and the third of a council of two.
MemberList electors(const Store& store);

// The leader of one or two voters can go on with no disk but its own knowing of that. So only the
// memory of these runs can vouch for the log. Empty for a larger council.
Council sole_witnesses(const Store& store, MemberId self);

// Whether the run is such a witness restarted, with a disk that visibly lacks what it had stored.
bool has_lost_entries(const Store& store, Position commit, const Seat& run, const LogEnd& log);

}  // namespace lanternhall::control
