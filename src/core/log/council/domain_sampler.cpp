#include "core/log/council/domain_sampler.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace lanternhall::control {
namespace {

struct Normal {
  double mean_ms;
  double deviation_ms;
};

// What each part adds to a round trip: a domain is about a thousand kilometres across.
constexpr Normal kAccess{18, 11};
constexpr Normal kWithinDomain{17, 10};
constexpr Normal kBetweenDomains{50, 20};
// The prior weight of a new domain, in units of the pull of one member of an existing domain.
constexpr double kPullOfANewDomain = 3;
constexpr double kLogOddsOfASharedPrefix = 3;

constexpr size_t kGuesses = std::tuple_size_v<Domain>;
constexpr size_t kSweepsToSettle = 32;
constexpr size_t kSweepsBetweenGuesses = 3;
constexpr size_t kSweeps = kSweepsToSettle + kGuesses * kSweepsBetweenGuesses;
constexpr size_t kPairsInOneStep = 20'000;

// Normal measurements of one site's access delay, summed.
struct Evidence {
  double weight = 0;
  double sum = 0;
  double log_likelihood = 0;  // if the delay were 0

  void add(double delay_ms, double deviation_ms, double sign = 1) {
    const double precision = sign / (deviation_ms * deviation_ms);
    weight += precision;
    sum += precision * delay_ms;
    log_likelihood -= precision * delay_ms * delay_ms / 2;
  }
  Evidence operator+(const Evidence& other) const {
    return {weight + other.weight, sum + other.sum, log_likelihood + other.log_likelihood};
  }
  double mean() const { return sum / weight; }
  // The log-likelihood, integrated over all positive delays.
  double log_marginal() const {
    const double positive = std::erfc(-mean() * std::sqrt(weight / 2)) + 1e-300;
    return log_likelihood + sum * mean() / 2 + std::log(positive / std::sqrt(weight));
  }
};

double draw_exponential(Random& random) { return -std::log1p(-random.unit()); }

double draw_normal(Random& random) {
  const double radius = std::sqrt(2 * draw_exponential(random));
  return radius * std::cos(2 * std::numbers::pi * random.unit());
}

}  // namespace

double together(const Domain& a, const Domain& b) {
  uint32_t same = 0;
  for (size_t guess = 0; guess < kGuesses; ++guess) same += a[guess] == b[guess] ? 1 : 0;
  return same / double{kGuesses};
}

DomainSampler::DomainSampler(std::vector<Site> sites, uint64_t seed)
    : sites_(std::move(sites)),
      random_(seed),
      group_(sites_.size()),
      access_ms_(sites_.size(), kAccess.mean_ms),
      domains_(sites_.size()) {
  // All sites begin in one group, except that each further region that members have stated gets its
  // own.
  const auto first_stated = std::ranges::find_if(sites_, &Site::stated);
  for (size_t site = 0; site < sites_.size(); ++site) {
    if (!sites_[site].stated || sites_[site].region == first_stated->region) continue;
    group_[site] =
        std::ranges::find_if(sites_,
                             [&](const Site& other) {
                               return other.stated && other.region == sites_[site].region;
                             }) -
        sites_.begin();
  }
}

bool DomainSampler::advance() {
  for (size_t pairs = 0; pairs < kPairsInOneStep && sweeps_ < kSweeps;
       pairs += sites_.size() * sites_.size()) {
    for (size_t site = 0; site < sites_.size(); ++site) redraw(site);
    if (sweeps_ >= kSweepsToSettle) record((sweeps_ - kSweepsToSettle) / kSweepsBetweenGuesses);
    ++sweeps_;
  }
  return sweeps_ == kSweeps;
}

// Draws one site's group and access delay, given those of all the others.
void DomainSampler::redraw(size_t site) {
  static const double kLogOddsOfNarrowness =
      std::log(kBetweenDomains.deviation_ms / kWithinDomain.deviation_ms);
  const Site& own = sites_[site];
  Evidence alone;
  alone.add(kAccess.mean_ms, kAccess.deviation_ms);
  std::vector<Evidence> on_joining(sites_.size());
  std::vector<double> pull(sites_.size());
  for (size_t other = 0; other < sites_.size(); ++other) {
    if (other == site) continue;
    Evidence& change = on_joining[group_[other]];
    ++pull[group_[other]];
    if (sites_[other].region == own.region) change.log_likelihood += kLogOddsOfASharedPrefix;
    if (own.round_trips_ms[other] == 0) continue;
    const double rest_ms = own.round_trips_ms[other] - access_ms_[other];
    alone.add(rest_ms - kBetweenDomains.mean_ms, kBetweenDomains.deviation_ms);
    change.add(rest_ms - kBetweenDomains.mean_ms, kBetweenDomains.deviation_ms, -1);
    change.add(rest_ms - kWithinDomain.mean_ms, kWithinDomain.deviation_ms);
    change.log_likelihood += kLogOddsOfNarrowness;
  }
  *std::ranges::find(pull, 0) = kPullOfANewDomain;
  double best = -HUGE_VAL;
  for (size_t group = 0; group < pull.size() && !own.stated; ++group) {
    if (pull[group] == 0) continue;
    // The first of several exponential waits to end is a draw in proportion to their rates.
    const double score = (alone + on_joining[group]).log_marginal() +
                         std::log(pull[group] / draw_exponential(random_));
    if (score > best) {
      best = score;
      group_[site] = group;
    }
  }
  const Evidence evidence = alone + on_joining[group_[site]];
  access_ms_[site] =
      std::max(0.0, evidence.mean() + draw_normal(random_) / std::sqrt(evidence.weight));
}

void DomainSampler::record(size_t guess) {
  std::vector<size_t> sizes(sites_.size());
  for (const size_t group : group_) ++sizes[group];
  const size_t largest = std::ranges::max_element(sizes) - sizes.begin();
  for (size_t site = 0; site < sites_.size(); ++site) {
    domains_[site][guess] = group_[site] == largest ? 0 : group_[site] + 1;
  }
}

}  // namespace lanternhall::control
