#pragma once

#include <vector>

#include "core/log/histories.h"

namespace lanternhall::control {

struct Backer {
  Seat run;
  Time lease_until = kLongAgo;  // the first lease, which came with its vote
  Owed owed;                    // on the winner's clock
  Duration round_trip{};
  LogEnd log;  // a guess
};

// What a won election hands to the new leader.
struct Mandate {
  Council council;              // restarted voters that took part hold their seats anew
  std::vector<Backer> backers;  // the winner is one
  bool planned = false;         // the last host asked it to take over
  bool begins_history = false;
};

// Raft's election, arranged so that little of it is left to do when the old lease ends. Voters that
// miss the host tell each other unasked, which is the pre-vote. The best-ranked one that a majority
// would accept then stands. Votes do not wait for the old lease: they say how long it still runs.
class Election {
 public:
  Election(Replica& replica, const Histories& histories)
      : replica_(replica), histories_(histories) {}

  void on_suspicion(const Contact& from, const Suspicion& suspicion);
  // These two come after any newer term in the message has been adopted.
  void on_ballot(const Contact& from, const Ballot& ballot);
  void on_vote(const Contact& from, const Vote& vote);
  void on_leader_heard();
  // Some member's log ends here.
  void note_log(const LogEnd& log);
  // No host is elected because this peer's disk, or a fellow's, has lost what it had stored.
  bool stopped_by_lost_disk() const;
  // This peer has no leader, and its council's disks cannot prove that they are the newest.
  bool would_begin_history() const;

  // These two skip the pre-vote: for a planned transfer, and for its rollback.
  void take_over(Term term);
  void stand(Term term);

  std::optional<Mandate> poll(Alarm& alarm);

 private:
  struct Suspecter {
    Seat run;
    Suspicion said;
    Time heard;
  };
  struct Candidacy {
    Term term = 0;
    Time began;
    Duration allowance{};  // beyond two round trips
    Time next_ballot;
    uint64_t rank = 0;
    std::vector<Seat> restarted;  // backed the pre-vote, so their votes count in a recovery
    std::vector<Backer> backers;
    std::vector<Suspecter> awaited;  // backed the pre-vote, so they are alive
    MemberList answered;
    Time answered_at = kLongAgo;
    bool contested = false;  // by a worse-ranked voter
    bool planned = false;
  };
  struct OwedVote {
    MemberId to = kNobody;
    Ballot ballot;
  };

  void start_afresh();
  void begin_round();
  // The others whose word counts in an election.
  MemberList fellows() const;
  bool takes_part() const;
  bool suspecting() const;
  LogEnd best_heard() const;
  Term newest_term() const;
  Suspicion own_suspicion() const;
  void heed_other_traffic();
  void spread_suspicion(Alarm& alarm);
  void consider_standing(Alarm& alarm);
  bool electable(const LogEnd& log) const;
  bool proves_newest(const auto& still_runs) const;
  bool may_have_lost_events(const Suspecter& fellow) const;
  bool doubts_disk_of(MemberId member) const;
  size_t rank(MemberId member) const;
  Duration deference() const;
  Time better_voters_heard_at() const;
  Duration slowest_round_trip() const;
  Time end_of(const Candidacy& candidacy) const;
  Time defeat_at(const Candidacy& candidacy) const;
  void send_owed_vote();
  std::optional<Mandate> campaign(Candidacy& candidacy, Alarm& alarm);

  Replica& replica_;
  const Histories& histories_;
  std::vector<Suspecter> suspecters_;
  Term term_ = 0;
  Time term_began_ = kLongAgo;
  Time next_suspicion_ = kLongAgo;
  Time electable_since_ = kNever;
  int rounds_ = 0;  // votes cast since the last leader
  Duration backoff_{};
  LogEnd best_heard_;
  Time best_heard_at_ = kLongAgo;
  Time found_behind_at_ = kLongAgo;  // by a voter that counts on this peer's disk
  Time doubted_at_ = kLongAgo;       // by one that refuses to count on it
  std::optional<Candidacy> candidacy_;
  std::optional<OwedVote> owed_vote_;  // goes out once it is on disk
};

}  // namespace lanternhall::control
