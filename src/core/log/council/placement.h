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

// The council to aim for: the one that strands the fewest members when any one domain fails, with
// five seats unless three do better. Among equals it prefers good hosts, and those already seated.
// An absence never makes it smaller: absent voters are named where nobody can replace them.
// Until the domains are known, its size is kept.
MemberList plan_council(std::span<const Applicant> applicants, bool domains_known);

// Orders voters by who should host next. `previous` is the order so far, which a small gain keeps.
MemberList rank_succession(std::span<const Applicant> voters, const Domain& hosts,
                           const MemberList& previous);

}  // namespace lanternhall::control
