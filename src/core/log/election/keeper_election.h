#pragma once

#include "core/log/election/election.h"
#include "core/log/election/holdup.h"
#include "core/log/election/members_council.h"
#include "core/log/election/own_admission.h"
#include "core/log/recovery/reopening.h"

namespace lanternhall::control {

// The keeper's vote in an election in which members vote too.
struct KeepersVote {
  Term term = 0;
  Time as_of;  // the keeper had voted in no later term by this time
};

// Elects a host where the keeper is the council.
//
// Any member may stand, and they do so in turn: the root, then the host's deputies, then the rest.
// There is no pre-vote, because the keeper asks the present host before it votes. The winner adopts
// the keeper's log, so it needs no log of its own. Where members hold the seats, this class only
// does at the keeper what MembersCouncil decides.
//
// The peer has one connection to the keeper, so this class also decides when CatchUp and Reopening
// may use it.
class KeeperElection {
 public:
  // A Verdict means that this peer is not allowed into the call.
  using Outcome = std::variant<std::monostate, Mandate, KeepersVote, Verdict>;

  KeeperElection(Replica& replica, MeetingBoundary& boundary, OwnAdmission::OwnKnock knock)
      : replica_(replica), boundary_(boundary), own_admission_(replica, std::move(knock)) {}

  Turns& turns() { return turns_; }
  ForkCheck& forks() { return forks_; }
  MembersCouncil& members() { return members_; }
  Reopening& reopening() { return reopening_; }

  // Lists the members whose kicks are waiting. If one of them hosts, a moderator may replace it.
  void shun(const std::vector<MemberId>& members) { shunned_ = members; }
  // Stands without waiting for its turn, as the successor in a transfer does.
  void stand_now();
  // Waits, because another candidate has votes, and a higher term would only undo its election.
  void let_rival_finish();
  // Stands to reopen the call, unless the keeper turns out to hold all of it.
  void reopen_if_lost(bool is_forced);
  // Whether to ignore that member because this log has kicked it. Its word counts again only once
  // the keeper's log has shown that the kick was not lost. Calling this starts a read of that log.
  bool suspects(MemberId member);
  // The log has forked, and this peer is waiting for a moderator to replace the keeper's branch.
  bool holds_out() const { return obstacle_ == Obstacle::kForked; }
  void on_woken() { woke_at_ = replica_.now(); }
  // This peer has been with its meeting without a break since it last had a host.
  bool knows_no_other_host() const {
    return replica_.isolation.has_kept_company() && replica_.host.able_at() >= woke_at_;
  }
  // Fetches from the keeper what no member has given this peer. With `may_skip`, it goes on
  // without whatever the keeper lacks too.
  void catch_up(bool may_skip = false);
  // Must be called if this class will not be polled for a while. Otherwise it could later mistake a
  // read by Reentry, which has no text, for its own.
  void give_up_reading() {
    if (std::holds_alternative<Reading>(state_)) state_ = Waiting{};
  }

  void on_elected_by_members();

  // May be called only while this peer does not lead.
  Outcome poll(Alarm& alarm);

  bool is_reopening() const;
  bool is_kept_at_door() const { return obstacle_ == Obstacle::kDoor; }
  // Gives Obstacle::kNone unless the keeper is known to be the reason why there is no host.
  Holdup holdup() const;
  // The keeper is sending events that this peer has missed.
  bool is_catching_up() const;
  // This peer has just shown the members the keeper's vote, and their votes are on their way.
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
  // This peer has the keeper's vote. That counts together with the members' votes once this peer
  // has written to the keeper.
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
  Outcome stand_unless_refused(Alarm& alarm);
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
  OwnAdmission own_admission_;
  Turns turns_{replica_};
  CatchUp catch_up_{replica_};
  ForkCheck forks_{replica_, catch_up_};
  MembersCouncil members_{replica_, turns_, catch_up_};
  std::vector<MemberId> shunned_;
  Reopening reopening_{replica_, catch_up_, forks_, shunned_};
  std::variant<Waiting, Candidacy, Preparing, Reading, Claiming> state_;
  Obstacle obstacle_ = Obstacle::kNone;
  keeper::Reign sought_reign_;  // the reign whose host this peer looks for until it has joined
  Time sought_since_ = replica_.started;
  Time looked_at_ = kLongAgo;  // at the keeper's view, as a peer that has yet to join
  Time next_look_ = kLongAgo;
  Time stood_at_ = kLongAgo;
  Time next_try_ = kLongAgo;
  Time woke_at_ = kLongAgo;
  int refusals_ = 0;  // counted since this peer last had a host
  bool call_exists_ = false;
};

}  // namespace lanternhall::control
