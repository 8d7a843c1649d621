#pragma once

#include "core/log/store/log_store.h"

// Whose word elects a host, going by the council that a log ends in.
namespace lanternhall::control {

// A majority of the seated runs elects. Where too many have restarted, their disks stand in, and
// one more than a majority is needed so that one of those disks may be old or empty.
class Tally {
 public:
  explicit Tally(const LogStore& store) : council_(store.council()), third_(store.third()) {}

  // `forgetful`: its disk is known to lack what it once held. At most one such counts.
  void add(const Seat& run, bool may_stand_in, bool forgetful);
  bool seated_majority() const { return seated_ >= majority(council_); }
  bool elects() const;

 private:
  const Council& council_;
  MemberId third_;
  size_t seated_ = 0;
  size_t restarted_ = 0;
  bool has_forgetful_ = false;
};

// The members who vote, and the third of a council of two.
MemberList electors(const LogStore& store);

// The member wrote the last entry of a small council, as far as its folder and its machine can
// tell. Nobody else may count disks there.
bool is_last_writer(const LogStore& store, MemberId member);
// The member is one of a pair whose logs an earlier release left. See LogStore::writer_had().
bool may_be_ahead_of_its_writer(const LogStore& store, MemberId member);

}  // namespace lanternhall::control
