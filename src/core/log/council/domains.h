#pragma once

#include <map>

#include "core/log/council/domain_sampler.h"
#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Reports this member's round trips to each new host, unless its user has stated a region. The host
// infers failure domains from those reports.
class DistanceReporter {
 public:
  explicit DistanceReporter(Replica& replica) : replica_(replica) {}

  void poll(Alarm& alarm);

 private:
  Replica& replica_;
  MemberId told_ = kNobody;
  Duration interval_{};
  Time due_ = kNever;
};

// The host's picture of which members would fail together: their stated regions, or else guesses
// from their distances and addresses.
class Domains {
 public:
  explicit Domains(Replica& replica);

  void on_distances(MemberId from, const Distances& distances);
  // If anything has changed, does the next step of computing a new guess.
  void review();

  // False while a new host has yet to hear from the members.
  bool known() const { return !infers() || !guessed_.empty(); }
  Domain of(const Contact& member) const;
  // Gives each member the number of its domain, counting domains in order of appearance. Returns an
  // empty list until the domains are known.
  std::vector<size_t> label(std::span<const Contact* const> members) const;

 private:
  bool infers() const { return !reports_.empty() || replica_.context.config.region.empty(); }
  void begin_guessing();

  Replica& replica_;
  std::map<MemberId, Distances> reports_;
  bool changed_ = true;
  Time next_guess_;
  std::vector<MemberId> sampled_;
  std::optional<DomainSampler> sampler_;
  std::map<MemberId, Domain> guessed_;
};

}  // namespace lanternhall::control
