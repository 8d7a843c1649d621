#include "core/log/raft/quorum.h"

#include <utility>

namespace lanternhall::control {

void Tally::add(const Seat& run, bool may_stand_in, bool forgetful) {
  if (council_.contains(run)) {
    ++seated_;
  } else if (may_stand_in && (seat_of(council_, run.member) || run.member == third_)) {
    if (!forgetful || !std::exchange(has_forgetful_, true)) ++restarted_;
  }
}

bool Tally::elects() const {
  const size_t everyone = council_.size() + (third_ == kNobody ? 0 : 1);
  return seated_majority() || seated_ + restarted_ >= std::min(majority(council_) + 1, everyone);
}

MemberList electors(const LogStore& store) {
  MemberList members;
  if (store.keeper()) return members;
  for (const Seat& seat : store.council()) members.push_back(seat.member);
  if (store.third() != kNobody) members.push_back(store.third());
  return members;
}

bool is_last_writer(const LogStore& store, MemberId member) {
  return is_small(store.council()) && seat_of(store.council(), member) && store.wrote_last() &&
         !store.is_forgetful();
}

bool may_be_ahead_of_its_writer(const LogStore& store, MemberId member) {
  return store.writer_had() && store.council().size() == 2 && seat_of(store.council(), member) &&
         !store.is_forgetful();
}

}  // namespace lanternhall::control
