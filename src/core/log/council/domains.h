#pragma once

#include <map>

#include "core/log/council/domain_sampler.h"
#include "core/log/replica/replica.h"

namespace lanternhall::control {

// A member whose user has stated no region tells each host how far it is from the others.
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
  // Takes the next guess a step further, if anything has changed.
  void review();

  // False while a new host has yet to hear from the members.
  bool known() const { return !infers() || !guessed_.empty(); }
  Domain of(const Contact& member) const;
  // Numbers their domains in order of appearance. Empty until those are known.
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
