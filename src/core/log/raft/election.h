#pragma once

#include <vector>

#include "core/log/raft/replica.h"

namespace lanternhall::control {

struct Backer {
  Seat run;
  LogEnd log;
};

struct KeepersVote {
  keeper::Purpose purpose = keeper::Purpose::kElect;
  PublicKey key{};
  bool begins_meeting = false;
  Duration silence{};  // for which every member on the roster is taken to have been missed
  std::vector<keeper::Entry> older;  // for a reopening: those just before the store's base
};

// What a won election hands to the new leader.
struct Mandate {
  Council council;              // restarted voters that took part hold their seats anew
  std::vector<Backer> backers;  // the winner is one, unless the keeper elected it
  std::optional<KeepersVote> by_keeper;
};

// Raft's election. Voters that miss the host tell each other unasked, which is the pre-vote, and
// those whom a majority would accept stand in turn, the root first. A candidacy has no deadline:
// it lasts until a majority has tired of it and a later term begins, or until the log changes.
class Election {
 public:
  explicit Election(Replica& replica) : replica_(replica) {}

  void on_suspicion(const Contact& from, const Suspicion& suspicion);
  // These two come after any newer term in the message has been adopted.
  void on_ballot(const Contact& from, const Ballot& ballot);
  void on_vote(const Contact& from, const Vote& vote);
  void on_leader_heard();
  // The tree has given up the host as its root. If that was for its silence, voters need not wait
  // out their patience.
  void on_host_lost_root(Duration silence_limit);
  // Skips the pre-vote, as the successor in a planned transfer may.
  void stand(Term term);
  // `may_resume`: the roll call has nothing against a restarted host of one or two voters.
  std::optional<Mandate> poll(Alarm& alarm, bool may_resume);

 private:
  struct Suspecter {
    Seat run;
    Suspicion said;
    Time heard;
  };
  struct Candidacy {
    Term term = 0;
    LogEnd log;
    std::vector<Suspecter> stand_ins;  // backed the pre-vote, so their votes count in a recovery
    std::vector<Backer> backers;
  };

  bool takes_part() const;
  bool suspecting() const;
  Suspicion own_suspicion() const;
  void repeat_to_electors(Alarm& alarm);
  bool counts_disks(std::span<const Suspecter> present) const;
  bool is_writer_cut_short(const Suspecter& other) const;
  bool has_forgotten(const Seat& run, const Suspicion& said) const;
  bool electable(const LogEnd& log) const;
  size_t rank(const Seat& run) const;
  Duration deference() const;
  void consider_standing(Alarm& alarm);
  void vote_for(Term term, MemberId candidate);
  void see_to_vote();
  std::optional<Mandate> count_votes() const;

  Replica& replica_;
  std::vector<Suspecter> suspecters_;
  Time next_repeat_ = kLongAgo;
  Time electable_since_ = kNever;
  Time stand_after_ = kLongAgo;
  int rounds_ = 0;  // votes cast since the last leader
  Duration backoff_{};
  std::optional<Candidacy> candidacy_;
  bool may_resume_ = false;
  bool writing_vote_ = false;
  bool suspected_ = false;  // at the last poll
};

}  // namespace lanternhall::control
