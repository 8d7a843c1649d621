#pragma once

#include <functional>
#include <span>

#include "core/link/transport.h"
#include "core/log/council/domain_sampler.h"
#include "core/log/store/entry.h"

namespace lanternhall::control {

// A member that is willing to vote, as the host sees it.
struct Applicant {
  MemberId id = kNobody;
  Profile profile;
  Domain domain{};
  bool direct = true;
  Duration round_trip{};
  bool seated = false;
  bool required = false;  // the host, or the target of its transfer
  bool backup_root = false;
  bool absent = false;  // silent or restarting, for what may be a short while
};

// How well the member would host. Only ratios mean anything.
double hosting_merit(const Applicant& applicant);
using Preference = std::function<double(MemberId)>;  // a factor on a member's merit
// From 1 down to 0, as the round trip grows.
double nearness(const Applicant& applicant);

// Chooses the council to aim for, which is the one that leaves the fewest members without a quorum
// when any one failure domain fails. It has five seats unless three do better. Among equally good
// councils, it prefers members who would host well and members who already have seats.
//
// An absence never shrinks the council, so an absent voter is kept if nobody can replace it. The
// size also stays the same until the domains are known.
MemberList plan_council(std::span<const Applicant> applicants, bool domains_known);

// Ranks the voters by who should host next. The `previous` ranking is kept unless a new one is
// clearly better.
MemberList rank_succession(std::span<const Applicant> voters, const Domain& hosts,
                           const MemberList& previous);

}  // namespace lanternhall::control
