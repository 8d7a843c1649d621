#include "core/log/council/placement.h"

#include <cmath>
#include <vector>

namespace lanternhall::control {
namespace {

constexpr size_t kLargeCouncil = 5;
constexpr size_t kSmallCouncil = 3;

constexpr uint32_t kAssumedUplinkKbps = 2'000;
constexpr uint32_t kAmpleUplinkKbps = 50'000;  // more makes no better host
constexpr int kAmpleChildren = 8;
constexpr double kHardToReach = 0.1;
constexpr double kLagging = 0.1;
constexpr double kSeatedBonus = 2.5;
// If the backup root has a seat, it is elected host as it takes over the tree, which saves a
// transfer.
constexpr double kBackupRootBonus = 50;
constexpr double kOtherDomainBonus = 1.5;
constexpr double kBonusPerRankHeld = 1.25;
constexpr double kMeritWorthANewHub = 2;
constexpr Duration kRoundTripThatHalvesMerit = 300ms;

// What a factor of e in merit adds to a candidate's score. Sharing a domain with one voter
// subtracts 1.
constexpr double kWorthOfMerit = 0.07;
// Three seats are chosen over five if they save this share of the call from a domain's outage. Once
// chosen, they are kept while they save half as much.
constexpr double kWorthTwoSeats = 0.06;

using Choice = ShortList<const Applicant*, kMaxSeats>;

double merit_as_heir(const Applicant& applicant) {
  return hosting_merit(applicant) * nearness(applicant) *
         (applicant.backup_root ? kBackupRootBonus : 1);
}

// The second in line is a hub, so replacing it can cost every page a new connection. A page's
// measured uplink varies, so the hub counts as the equal of any voter that is not far better.
double merit_as_hub(const Applicant& hub, std::span<const Applicant> voters) {
  const double own = merit_as_heir(hub);
  double merit = own;
  for (const Applicant& voter : voters) {
    const double rivals = merit_as_heir(voter);
    if (rivals < kMeritWorthANewHub * own) merit = std::max(merit, rivals);
  }
  return merit;
}

// Voters need direct paths to each other, since a relayed path may run through the very host whose
// death they must agree on.
bool meets_all(const Choice& choice, const Applicant& applicant) {
  return std::ranges::all_of(choice, [&](const Applicant* chosen) {
    return can_meet(chosen->profile, applicant.profile);
  });
}

// The share of members left without a majority, summed over the loss of each domain.
double stranded(const Choice& choice, std::span<const Applicant> applicants) {
  size_t sum = 0;
  for (size_t guess = 0; guess < Domain{}.size(); ++guess) {
    for (const Applicant* chosen : choice) {
      const auto beside = [&](const Applicant& other) {
        return other.domain[guess] == chosen->domain[guess];
      };
      const size_t voters =
          std::ranges::count_if(choice, [&](const Applicant* voter) { return beside(*voter); });
      if (2 * voters <= choice.size()) continue;
      sum += applicants.size() - std::ranges::count_if(applicants, beside);
      break;
    }
  }
  return static_cast<double>(sum) / static_cast<double>(Domain{}.size() * applicants.size());
}

// In each guess, the domain with the most members, and among equals with the most seats.
Domain largest_domain(std::span<const Applicant> applicants) {
  Domain largest{};
  std::vector<std::pair<uint32_t, size_t>> weights;
  for (size_t guess = 0; guess < largest.size(); ++guess) {
    weights.clear();
    for (const Applicant& applicant : applicants) {
      const uint32_t label = applicant.domain[guess];
      auto found = std::ranges::find(weights, label, &std::pair<uint32_t, size_t>::first);
      if (found == weights.end()) found = weights.insert(found, {label, 0});
      found->second += kMaxSeats + (applicant.seated ? 1 : 0);
    }
    largest[guess] = std::ranges::max(weights, {}, &std::pair<uint32_t, size_t>::second).first;
  }
  return largest;
}

// Fills one seat after another with whoever shares the least with those chosen. Given a `home`, it
// first gives that domain a majority.
Choice choose(size_t seats, std::span<const Applicant> applicants, const Domain* home) {
  std::vector<double> worth;
  for (Applicant applicant : applicants) {
    applicant.profile.lag_ms = 0;  // lag changes too quickly to move seats for
    const double merit = merit_as_heir(applicant) * (applicant.seated ? kSeatedBonus : 1);
    worth.push_back(kWorthOfMerit * std::log(merit));
  }
  Choice choice;
  std::vector<double> shared(applicants.size());
  for (double at_home = 0; choice.size() < seats;) {
    const bool gathers = home && 2 * at_home < static_cast<double>(seats);
    const Applicant* best = nullptr;
    std::tuple best_score(false, false, -HUGE_VAL);
    for (size_t index = 0; index < applicants.size(); ++index) {
      const Applicant& one = applicants[index];
      const std::tuple score(
          one.required, meets_all(choice, one),
          worth[index] + (gathers ? together(one.domain, *home) : -shared[index]));
      if (score <= best_score || choice.contains(&one)) continue;
      best = &one;
      best_score = score;
    }
    if (!best || !(best->required || meets_all(choice, *best) || seats == kSmallCouncil)) break;
    choice.push_back(best);
    if (home) at_home += together(best->domain, *home);
    for (size_t index = 0; index < applicants.size(); ++index) {
      shared[index] += together(applicants[index].domain, best->domain);
    }
  }
  return choice;
}

// If some domain must hold a majority of the seats, the largest is chosen, since that leaves the
// fewest members outside it.
Choice choose(size_t seats, std::span<const Applicant> applicants) {
  const Choice spread = choose(seats, applicants, nullptr);
  const double cost = stranded(spread, applicants);
  if (cost == 0) return spread;
  const Domain home = largest_domain(applicants);
  const Choice gathered = choose(seats, applicants, &home);
  return stranded(gathered, applicants) <= cost ? gathered : spread;
}

MemberList ids_of(const Choice& choice) {
  MemberList ids;
  for (const Applicant* chosen : choice) ids.push_back(chosen->id);
  return ids;
}

// Those who are present come first, and the absent keep the seats that are left.
MemberList with_substitutes(size_t seats, std::span<const Applicant> applicants) {
  std::vector<Applicant> present(applicants.begin(), applicants.end());
  std::erase_if(present, [](const Applicant& applicant) { return applicant.absent; });
  MemberList plan = ids_of(choose(seats, present));
  for (const Applicant& applicant : applicants) {
    if (plan.size() < seats && applicant.absent && applicant.seated) plan.push_back(applicant.id);
  }
  return plan;
}

}  // namespace

double hosting_merit(const Applicant& applicant) {
  const Profile& profile = applicant.profile;
  const uint32_t uplink = profile.uplink_kbps == 0 ? kAssumedUplinkKbps : narrowest_kbps(profile);
  const double fan_out = std::min<int>(profile.max_children, kAmpleChildren) + 0.1;
  const bool reachable = applicant.direct && profile.nat != Nat::kSymmetric;
  return std::min(uplink, kAmpleUplinkKbps) * fan_out * (reachable ? 1 : kHardToReach) *
         (profile.lag_ms > 0 ? kLagging : 1);
}

double nearness(const Applicant& applicant) {
  return 1 / (1 + to_ms(applicant.round_trip) / to_ms(kRoundTripThatHalvesMerit));
}

MemberList plan_council(std::span<const Applicant> applicants, bool domains_known) {
  const Choice small = choose(kSmallCouncil, applicants);
  const Choice large = choose(kLargeCouncil, applicants);
  const bool is_small = std::ranges::count_if(applicants, &Applicant::seated) <= int{kSmallCouncil};
  const double saved = stranded(large, applicants) - stranded(small, applicants);
  const bool stays_small = domains_known ? saved > kWorthTwoSeats / (is_small ? 2 : 1) : is_small;
  const bool take_large = large.size() == kLargeCouncil && !stays_small;
  const Choice& choice = take_large ? large : small;
  if (std::ranges::none_of(choice, &Applicant::absent)) return ids_of(choice);
  // Four seats tolerate no more failures than three, so a council has three or five.
  const MemberList five = take_large ? with_substitutes(kLargeCouncil, applicants) : MemberList{};
  return five.size() == kLargeCouncil ? five : with_substitutes(kSmallCouncil, applicants);
}

MemberList rank_succession(std::span<const Applicant> voters, const Domain& hosts,
                           const MemberList& previous) {
  std::vector<Applicant> ranked(voters.begin(), voters.end());
  std::ranges::stable_sort(ranked, std::greater{}, [&](const Applicant& voter) {
    const bool is_second = previous.size() > 1 && previous[1] == voter.id;
    double merit =
        is_second && voter.profile.page ? merit_as_hub(voter, voters) : merit_as_heir(voter);
    merit *= std::lerp(kOtherDomainBonus, 1, together(voter.domain, hosts));
    for (const MemberId* held = std::ranges::find(previous, voter.id); held != previous.end();
         ++held) {
      merit *= kBonusPerRankHeld;
    }
    return merit;
  });
  MemberList succession;
  for (const Applicant& voter : ranked) succession.push_back(voter.id);
  return succession;
}

}  // namespace lanternhall::control
