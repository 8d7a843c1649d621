#pragma once

#include <vector>

#include "core/log/election/meeting_boundary.h"
#include "core/log/replica/replica.h"

namespace lanternhall::control {

struct Backer {
  Seat run;
  LogEnd log;
  bool is_meeting = false;  // see Vote
};

// What a won election hands to the new leader.
struct Mandate {
  Seating seating;              // restarted voters that took part hold their seats anew
  std::vector<Backer> backers;  // the winner is one, unless the keeper alone elected it
  // If the keeper has elected it, and waits for its first write.
  std::optional<keeper::Purpose> by_keeper;
  uint64_t skipped_indexes = 0;  // see Entry
  bool is_meeting = false;       // another member who backs it has been with the meeting throughout
  Duration silence{};  // for which every member on the roster is taken to have been missed
  Boundary boundary = Boundary::kNone;  // decided as it takes office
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
  // The term in which this peer stands, or would stand now if it had the keeper's vote. Or 0.
  Term wants_keeper_for() const;
  // The keeper had voted in no later term at `as_of`.
  void on_keepers_vote(Term term, Time as_of);

  // `may_resume`: the keeper knows of nothing newer than this log, so folders may vote.
  std::optional<Mandate> poll(Alarm& alarm, bool may_resume);

 private:
  struct Suspecter {
    Seat run;
    Suspicion said;
    Time heard;
    Time first_heard = kLongAgo;
  };
  struct Candidacy {
    Term term = 0;
    LogEnd log;
    std::vector<Suspecter> stand_ins;  // backed the pre-vote, so their votes count in a recovery
    std::vector<Backer> backers;
    bool has_keeper = false;
  };

  bool takes_part() const;
  bool suspecting() const;
  Suspicion own_suspicion() const;
  void repeat_to_electors(Alarm& alarm);
  bool counts_disks(std::span<const Suspecter> present) const;
  bool has_forgotten(const Seat& run, const Suspicion& said) const;
  bool electable(const LogEnd& log, bool with_keeper = true) const;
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
  bool wants_keeper_ = false;
  bool writing_vote_ = false;
  bool suspected_ = false;  // at the last poll
};

}  // namespace lanternhall::control
