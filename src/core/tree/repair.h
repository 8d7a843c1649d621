#pragma once

#include <optional>
#include <vector>

#include "core/tree/hailing.h"
#include "core/tree/handoff.h"
#include "core/tree/survey.h"

namespace lanternhall::tree {

// Decides when the feed has failed and whom to ask for another. Asking is cheap and commits to
// nothing: the old parent stays active until a rescuer's media arrives while it is still silent.
class Repair {
 public:
  Repair(Surroundings& around, const Upstream& upstream, Handoff& handoff, const Standby& standby,
         const Slots& slots, const Survey& survey)
      : around_(around),
        upstream_(upstream),
        handoff_(handoff),
        standby_(standby),
        slots_(slots),
        survey_(survey) {}

  // The active parent's datagram was admitted.
  void on_heard();
  void on(MemberId from, const HailReply& reply);
  void on_swapped();
  void on_aborted(const Attempt& attempt, AbortReason reason, const Refusal* refusal);
  void on_rival_known();
  void tick();

 private:
  struct Skipped {
    MemberId member;
    Time until;
    bool silent;  // probably dead, so plan without it
  };
  struct Episode {
    Time began;
    MemberId lost_parent = kNobody;
    MemberId ask_first = kNobody;
    Time next_try;
    Time next_guess;
    Time next_offer = kLongAgo;
    Time hail_from = kNever;
    Time next_release = kLongAgo;
    uint32_t tries = 0;
    uint32_t refusals = 0;
    std::vector<Skipped> skipped;
    Hailing hailing;
  };

  Time trouble_at() const;
  bool standby_would_help() const;
  void scout();
  void release_unheard_parent(Episode& episode);
  Duration patience(MemberId candidate) const;
  Duration turn(MemberId candidate) const;
  void try_next(Episode& episode);
  void ask(Episode& episode, const Candidate& candidate);
  std::vector<Candidate> rank(const Episode& episode) const;
  std::optional<Candidate> best_offer(const Episode& episode,
                                      std::span<const Candidate> ranked) const;
  std::optional<Candidate> best_guess(const Episode& episode,
                                      std::span<const Candidate> ranked) const;
  bool desperate(const Episode& episode) const;
  bool untried(const Episode& episode, MemberId member) const;
  std::vector<MemberId> presumed_dead(const Episode& episode) const;
  MemberId likely_root(std::span<const MemberId> dead) const;
  MemberId next_root(const Episode& episode) const;
  bool make_way(const Episode& episode);

  Surroundings& around_;
  const Upstream& upstream_;
  Handoff& handoff_;
  const Standby& standby_;
  const Slots& slots_;
  const Survey& survey_;
  MemberId last_parent_ = kNobody;
  std::optional<Episode> episode_;
  const Time started_ = around_.now();
  Hailing scouting_;  // until this peer's join is committed
};

}  // namespace lanternhall::tree
