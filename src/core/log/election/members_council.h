#pragma once

#include <memory>

#include "core/log/catch_up/catch_up.h"
#include "core/log/election/holdup.h"
#include "core/log/election/turns.h"

namespace lanternhall::control {

// Decides what a peer without a host should ask of the keeper, in a call where members hold the
// seats. The keeper is then at most one voter, and its copy of the log may be behind the members'
// or belong to another history.
//
// This class only decides. KeeperElection owns the connection, and carries out each Move.
class MembersCouncil {
 public:
  enum class Move : uint8_t {
    kNone,
    kAskForVote,
    kImport,  // send the keeper a log of an earlier release, which it has no record of
    kCatchUp,
    kReadAtOtherKeeper,
    kStopAsKicked,
    kStopAsForked,
    kHoldOut,  // the log has forked, so wait until a moderator reopens the call
  };
  static constexpr Duration kSlowestLook = 1s;

  MembersCouncil(Replica& replica, const Turns& turns, CatchUp& catch_up)
      : replica_(replica), turns_(turns), catch_up_(catch_up) {}

  // The term in which Election needs the keeper's vote, or 0. See Election::wants_keeper_for().
  void want_vote_for(Term term) { wanted_term_ = term; }
  Term wanted_term() const { return wanted_term_; }
  // Whether members who have yet to join may elect a host from their state folders.
  bool lets_folders_vote() const;

  // Watches the keeper while the members have no host.
  Move look(bool may_stand, Alarm& alarm);
  // Adopts the entries that were read from the keeper. With `may_skip`, this peer also skips any
  // entries that the keeper lacks too.
  Move take_reading(bool may_skip);
  // The keeper has another history, which lacks events of this state folder.
  bool would_lose_events() const;

  // True if the reading shows this peer to be a newcomer, whom the voters cannot elect. The reading
  // is then dropped.
  bool begins_to_wait_as_stranger();
  void end_waiting_as_stranger() { keepers_ledger_.reset(); }

  // Whether this class is needed: this peer's log gives seats to members, or it is a stranger
  // waiting to join a call whose log does.
  bool applies() const { return replica_.store.seats_members() || keepers_ledger_; }
  Holdup holdup() const;

 private:
  bool has_news() const;

  Replica& replica_;
  const Turns& turns_;
  CatchUp& catch_up_;
  Term wanted_term_ = 0;
  Time next_look_ = kLongAgo;
  std::unique_ptr<Ledger> keepers_ledger_;  // while this peer waits as a stranger
};

}  // namespace lanternhall::control
