#pragma once

#include <array>
#include <vector>

#include "core/base/random.h"

namespace lanternhall::control {

// A member's failure domain in each of several equally likely guesses at who fails with whom.
// Labels compare only within one guess.
using Domain = std::array<uint32_t, 32>;

// The share of guesses in which the two fail together.
double together(const Domain& a, const Domain& b);

// Draws such guesses from the least round trips between members. A round trip is taken to be the
// two access links plus a backbone, which is short within a domain and long between two. One
// distance cannot tell a far member from a slow link, but all of them together often can.
// This is Gibbs sampling, and journal/failure-domains.md has what else was tried.
class DomainSampler {
 public:
  struct Site {
    uint32_t region = 0;
    bool stated = false;                // by its user. Otherwise the region is an address prefix
    std::vector<float> round_trips_ms;  // to each site, or 0
  };

  DomainSampler(std::vector<Site> sites, uint64_t seed);

  // Does about a millisecond's work at most. True once domains() is complete.
  bool advance();
  // One for each site. The largest domain of each guess has the label 0.
  const std::vector<Domain>& domains() const { return domains_; }

 private:
  void redraw(size_t site);
  void record(size_t guess);

  std::vector<Site> sites_;
  Random random_;
  std::vector<size_t> group_;
  std::vector<double> access_ms_;
  std::vector<Domain> domains_;
  size_t sweeps_ = 0;
};

}  // namespace lanternhall::control
