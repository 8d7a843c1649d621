#include "core/log/placement.h"

#include <vector>

namespace lanternhall::control {
namespace {

constexpr size_t kLargeCouncil = 5;
constexpr size_t kSmallCouncil = 3;

constexpr uint32_t kAssumedUplinkKbps = 2'000;
constexpr uint32_t kAmpleUplinkKbps = 50'000;  // more makes no better host
constexpr int kAmpleChildren = 8;
constexpr double kHardToReach = 0.1;
constexpr double kSeatedBonus = 2.5;
constexpr double kOtherRegionBonus = 1.5;
constexpr double kBonusPerRankHeld = 1.25;
constexpr Duration kRoundTripThatHalvesMerit = 300ms;

using Choice = ShortList<const Applicant*, kMaxSeats>;

double voting_merit(const Applicant& applicant) {
  return hosting_merit(applicant) * nearness(applicant) * (applicant.seated ? kSeatedBonus : 1);
}

size_t count_in(const Choice& choice, uint32_t region) {
  return std::ranges::count_if(
      choice, [&](const Applicant* chosen) { return chosen->profile.region == region; });
}

size_t population(std::span<const Applicant> applicants, uint32_t region) {
  return std::ranges::count_if(
      applicants, [&](const Applicant& applicant) { return applicant.profile.region == region; });
}

// A relayed path may run through the very host whose death the voters must agree on.
bool meets_all(const Choice& choice, const Applicant& applicant) {
  return std::ranges::all_of(choice, [&](const Applicant* chosen) {
    return can_meet(chosen->profile, applicant.profile);
  });
}

// Members left without a majority, summed over the loss of each region.
size_t stranded(const Choice& choice, std::span<const Applicant> applicants) {
  for (const Applicant* chosen : choice) {
    const uint32_t region = chosen->profile.region;
    if (2 * count_in(choice, region) > choice.size()) {
      return applicants.size() - population(applicants, region);
    }
  }
  return 0;
}

Choice choose(size_t seats, std::span<const Applicant> by_merit) {
  Choice choice;
  const auto fill = [&](const auto& acceptable) {
    for (const Applicant& applicant : by_merit) {
      if (choice.size() < seats && !choice.contains(&applicant) && acceptable(applicant)) {
        choice.push_back(&applicant);
      }
    }
  };
  fill([](const Applicant& applicant) { return applicant.required; });
  fill([&](const Applicant& applicant) {
    return meets_all(choice, applicant) && count_in(choice, applicant.profile.region) < seats / 2;
  });
  if (choice.size() == seats) return choice;
  // Some region must hold a majority. The largest leaves the fewest outside it, and among equals
  // the one that has it keeps it.
  const auto weight = [&](const Applicant& applicant) {
    const uint32_t region = applicant.profile.region;
    const auto seated = std::ranges::count_if(by_merit, [&](const Applicant& other) {
      return other.seated && other.profile.region == region;
    });
    return std::pair(population(by_merit, region), seated);
  };
  const uint32_t largest = std::ranges::max(by_merit, {}, weight).profile.region;
  fill([&](const Applicant& applicant) {
    return meets_all(choice, applicant) && applicant.profile.region == largest;
  });
  fill([&](const Applicant& applicant) { return meets_all(choice, applicant); });
  if (seats == kSmallCouncil) fill([](const Applicant&) { return true; });
  return choice;
}

}  // namespace

double hosting_merit(const Applicant& applicant) {
  const Profile& profile = applicant.profile;
  const uint32_t uplink = profile.uplink_kbps == 0 ? kAssumedUplinkKbps : profile.uplink_kbps;
  const double fan_out = std::min<int>(profile.max_children, kAmpleChildren) + 0.1;
  const bool reachable = applicant.direct && profile.nat != Nat::kSymmetric;
  return std::min(uplink, kAmpleUplinkKbps) * fan_out * (reachable ? 1 : kHardToReach);
}

double nearness(const Applicant& applicant) {
  return 1 / (1 + to_ms(applicant.round_trip) / to_ms(kRoundTripThatHalvesMerit));
}

MemberList plan_council(std::span<const Applicant> applicants) {
  std::vector<Applicant> by_merit(applicants.begin(), applicants.end());
  std::ranges::stable_sort(by_merit, std::greater{}, voting_merit);
  const Choice small = choose(kSmallCouncil, by_merit);
  const Choice large = choose(kLargeCouncil, by_merit);
  const bool take_large =
      large.size() == kLargeCouncil && stranded(large, by_merit) <= stranded(small, by_merit);
  const Choice& if_all_were_here = take_large ? large : small;

  std::vector<Applicant> present = by_merit;
  std::erase_if(present, [](const Applicant& applicant) { return applicant.absent; });
  MemberList plan;
  for (const Applicant* chosen : choose(take_large ? kLargeCouncil : kSmallCouncil, present)) {
    plan.push_back(chosen->id);
  }
  for (const bool seated : {true, false}) {
    for (const Applicant& applicant : by_merit) {
      if (plan.size() < if_all_were_here.size() && applicant.absent && applicant.seated == seated) {
        plan.push_back(applicant.id);
      }
    }
  }
  return plan;
}

MemberList rank_succession(std::span<const Applicant> voters, uint32_t host_region,
                           const MemberList& previous) {
  std::vector<Applicant> ranked(voters.begin(), voters.end());
  std::ranges::stable_sort(ranked, std::greater{}, [&](const Applicant& voter) {
    double merit = hosting_merit(voter) * nearness(voter);
    if (voter.profile.region != host_region) merit *= kOtherRegionBonus;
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
