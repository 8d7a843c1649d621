#pragma once

#include "core/log/election/election.h"
#include "core/log/election/holdup.h"
#include "core/log/election/members_council.h"
#include "core/log/recovery/reopening.h"

namespace lanternhall::control {

// For an election in which members vote too.
struct KeepersVote {
  Term term = 0;
  Time as_of;  // it had voted in no later term by then, however late its answer came
};

// Elections where the keeper is the council. Any member may stand, in turn: the root, then the
// host's deputies, then the rest. There is no pre-vote, since the keeper asks the host before it
// votes. The winner takes the keeper's log as it is, and so needs none of its own.
// Where members hold seats, it does at the keeper what MembersCouncil asks.
//
// It has one connection to the keeper, so it also decides when CatchUp and Reopening may use that.
class KeeperElection {
 public:
  // With a verdict, this peer has no place in the call.
  using Outcome = std::variant<std::monostate, Mandate, KeepersVote, Verdict>;

  KeeperElection(Replica& replica, MeetingBoundary& boundary)
      : replica_(replica), boundary_(boundary) {}

  Turns& turns() { return turns_; }
  ForkCheck& forks() { return forks_; }
  MembersCouncil& members() { return members_; }
  Reopening& reopening() { return reopening_; }

  // Their kicks wait, so a moderator overrules one of them that hosts.
  void shun(const std::vector<MemberId>& members) { shunned_ = members; }
  // Out of turn: as the successor in a transfer.
  void stand_now();
  // Another candidate has votes. A higher term now would only undo its election.
  void let_rival_finish();
  // Stands to reopen the call, unless the keeper turns out to hold all of it.
  void reopen_if_lost(bool is_forced);
  // This log has kicked that member, whose word counts only once the keeper's log has shown that
  // the kick was not lost. Asking has that log read.
  bool suspects(MemberId member);
  // It waits for a moderator to replace the keeper's branch.
  bool holds_out() const { return obstacle_ == Obstacle::kForked; }
  void on_woken() { woke_at_ = replica_.now(); }
  // Its meeting has gone on without a break since it last had a host.
  bool knows_no_other_host() const {
    return replica_.isolation.has_kept_company() && replica_.host.able_at() >= woke_at_;
  }
  // Fetches from the keeper what no member has given this peer. With `may_skip`, it goes on
  // without whatever the keeper lacks too.
  void catch_up(bool may_skip = false);
  // For a peer that will not poll. It would later take Reentry's read, which has no text, as its
  // own.
  void give_up_reading() {
    if (std::holds_alternative<Reading>(state_)) state_ = Waiting{};
  }

  void on_elected_by_members();

  // For a peer that does not lead.
  Outcome poll(Alarm& alarm);

  bool is_reopening() const;
  bool is_kept_at_door() const { return obstacle_ == Obstacle::kDoor; }
  // No obstacle, if the keeper is not known to be the cause.
  Holdup holdup() const;
  // The keeper is sending events that this peer has missed.
  bool is_catching_up() const;
  // It has just shown the keeper's vote, and members' votes are on their way.
  bool is_about_to_win() const;

 private:
  static constexpr Duration kBetweenBallots = 400ms;

  struct Waiting {};
  struct Candidacy {
    keeper::Purpose purpose;
    keeper::Reign reign;
    Time out_of_turn_until;
  };
  struct Preparing {};  // to reopen the call
  struct Reading {};
  // It has the keeper's vote, which counts beside those of members once it has written there.
  struct Claiming {
    Term term;
    Time began;
    Time ends;
    bool is_counted = false;
  };

  Outcome step(const Waiting& waiting, Alarm& alarm);
  Outcome step(const Candidacy& candidacy, Alarm& alarm);
  Outcome step(const Preparing& preparing, Alarm& alarm);
  Outcome step(const Reading& reading, Alarm& alarm);
  Outcome step(const Claiming& claiming, Alarm& alarm);

  // In reading_and_reopening.cpp.
  void read_at_other_keeper();
  Outcome take_log();

  bool creates() const;
  Time turn() const { return creates() ? kLongAgo : turns_.own_turn(); }
  Outcome carry_out(MembersCouncil::Move move);
  Outcome look_before_standing(Alarm& alarm);
  void look_again(keeper::Client& client);
  void stand(keeper::Purpose purpose, Time out_of_turn_until);
  Outcome on_refusal(const Candidacy& candidacy);
  Outcome take_office(const Candidacy& candidacy);
  Mandate begin_reign(const Candidacy& candidacy, const LogEnd& base, bool was_empty);
  bool awaits_last_host(Alarm& alarm);
  bool lets_members_go_first();
  void wait(Obstacle obstacle, Duration before_next_try);

  Replica& replica_;
  MeetingBoundary& boundary_;
  Turns turns_{replica_};
  CatchUp catch_up_{replica_};
  ForkCheck forks_{replica_, catch_up_};
  MembersCouncil members_{replica_, turns_, catch_up_};
  std::vector<MemberId> shunned_;
  Reopening reopening_{replica_, catch_up_, forks_, shunned_};
  std::variant<Waiting, Candidacy, Preparing, Reading, Claiming> state_;
  Obstacle obstacle_ = Obstacle::kNone;
  keeper::Reign sought_reign_;  // whose host this peer looks for, until it has joined
  Time sought_since_ = replica_.started;
  Time looked_at_ = kLongAgo;  // at the keeper's view, as a peer that has yet to join
  Time next_look_ = kLongAgo;
  Time stood_at_ = kLongAgo;
  Time next_try_ = kLongAgo;
  Time woke_at_ = kLongAgo;
  int refusals_ = 0;  // since it last had a host
  bool call_exists_ = false;
};

}  // namespace lanternhall::control
