#include "core/log/replica/quorum.h"

#include <utility>

namespace lanternhall::control {

void Tally::add(const RunId& run, bool counts_by_disk, bool forgetful) {
  if (seating_.council.contains(run)) {
    ++seated_;
  } else if (counts_by_disk && electors(seating_).contains(run.member)) {
    if (!forgetful || !std::exchange(has_forgetful_, true)) ++restarted_;
  }
}

void Tally::add_keeper() {
  has_keeper_ = true;
  if (seating_.seats_keeper()) ++seated_;
}

bool Tally::elects() const {
  if (seating_.is_joint && !has_keeper_) return false;
  const size_t voters = seated_ + restarted_;
  if (seating_.is_ceded) return voters > (seating_.seats_keeper() ? 1 : 0);
  if (seated_majority()) return true;
  // Both members of a pair are needed, since either may have gone on with a third member or the
  // keeper, and the other may have come back with an old folder.
  if (seating_.council.size() == 2)
    return voters == electors(seating_).size() && (has_keeper_ || seating_.is_imported());
  return voters > majority(seating_.council);
}

MemberList electors(const Seating& seating) {
  MemberList members;
  for (const RunId& seat : seating.council) {
    if (seat != kKeepersSeat) members.push_back(seat.member);
  }
  const MemberId third = seating.is_imported() ? seating.imported_third : seating.third.member;
  if (third != kNobody) members.push_back(third);
  return members;
}

}  // namespace lanternhall::control
