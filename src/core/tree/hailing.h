#pragma once

#include <span>
#include <utility>
#include <vector>

#include "core/tree/planner.h"
#include "core/tree/surroundings.h"

namespace lanternhall::tree {

// What an orphan learns by calling out to several candidates at once, when its standby has failed
// it too. A hail takes no slot, and in one round trip sorts the dead, the unfed and the full.
class Hailing {
 public:
  // Starts the next round if it is due. Returns when the one after it is.
  Time hail(Surroundings& around, const Hail& hail, std::span<const Candidate> ranked,
            bool desperate);
  void on(MemberId from, const HailReply& reply);
  // The member's last reply has been acted on.
  void spend(MemberId member, Time now);

  // Its last reply, if that said that it has the host's packets.
  std::optional<Candidate> offer_from(MemberId member) const;
  // Orders offers that have no room for video: the lowest is the one to ask.
  std::pair<bool, Time> turn_of(MemberId member) const;
  bool silent(const Surroundings& around, MemberId member) const;

 private:
  struct Hailed {
    MemberId member;
    Time first_at;
    Time last_at;
    Time asked_at = kLongAgo;
    uint32_t times = 0;
    HailReply reply;
  };

  bool rests(const Surroundings& around, MemberId member) const;
  const Hailed* find(MemberId member) const;
  Hailed* find(MemberId member);

  std::vector<Hailed> hailed_;
  uint32_t rounds_ = 0;
  Time next_round_ = kLongAgo;
};

}  // namespace lanternhall::tree
