#pragma once

#include <vector>

#include "core/log/election/meeting_boundary.h"
#include "core/log/replica/replica.h"

namespace lanternhall::control {

struct Backer {
  RunId run;
  LogEnd log;
  bool is_meeting = false;  // see Vote
};

// What a won election hands to the new leader.
struct Mandate {
  Seating seating;              // voters that restarted and took part hold their seats again
  std::vector<Backer> backers;  // includes the winner, unless the keeper alone elected it
  // Set if the keeper has elected this leader, and is waiting for its first write.
  std::optional<keeper::Purpose> by_keeper;
  uint64_t skipped_indexes = 0;  // see Entry
  bool is_meeting = false;       // another member who backs it has been with the meeting throughout
  Duration silence{};            // how long every member on the roster counts as having been missed
  Boundary boundary = Boundary::kNone;  // decided as it takes office
};

// Raft's election, for a council of members.
//
// Voters that miss the host tell each other so without being asked, and those suspicions serve as
// the pre-vote. The voters that a majority would accept then stand one after another, the root
// first. A candidacy has no deadline. It lasts until a majority gives up on it and a later term
// begins, or until the log changes.
class Election {
 public:
  explicit Election(Replica& replica) : replica_(replica) {}

  void on_suspicion(const Contact& from, const Suspicion& suspicion);
  // The caller must first adopt any newer term that the message has.
  void on_ballot(const Contact& from, const Ballot& ballot);
  void on_vote(const Contact& from, const Vote& vote);
  void on_leader_heard();
  // The tree no longer has the host as its root. If the reason was its silence, voters need not
  // wait for kPatience to run out.
  void on_host_lost_root(Duration silence_limit);
  // Skips the pre-vote, as the successor in a planned transfer may.
  void stand(Term term);
  // The term in which this peer stands, or would stand now if it had the keeper's vote. Or 0.
  Term wants_keeper_for() const;
  // The keeper has voted for this peer in `term`, and had voted in no later term at `as_of`.
  void on_keepers_vote(Term term, Time as_of);

  // `may_resume` says that the keeper knows of nothing newer than this log, so that restarted
  // voters may vote from their state folders.
  std::optional<Mandate> poll(Alarm& alarm, bool may_resume);

 private:
  struct Suspecter {
    RunId run;
    Suspicion said;
    Time heard;
    Time first_heard = kLongAgo;
  };
  struct Candidacy {
    Term term = 0;
    LogEnd log;
    // Restarted voters that backed the pre-vote, and whose votes therefore count in a recovery.
    std::vector<Suspecter> restarted;
    std::vector<Backer> backers;
    bool has_keeper = false;
  };

  bool takes_part() const;
  bool suspecting() const;
  Suspicion own_suspicion() const;
  void repeat_to_electors(Alarm& alarm);
  bool counts_disks(std::span<const Suspecter> present) const;
  bool has_forgotten(const RunId& run, const Suspicion& said) const;
  bool electable(const LogEnd& log, bool with_keeper = true) const;
  size_t rank(const RunId& run) const;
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
