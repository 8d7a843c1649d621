#pragma once

#include "core/log/doorstep.h"
#include "core/log/exchange.h"

namespace lanternhall::control {

// Answers other runs' knocks, and takes the answers to this run's own, which Joiner sends. Only the
// leader admits a run. Any member can direct it to the leader, vouch for it in an outage, or tell
// it that a later run has replaced it.
class Knocks {
 public:
  Knocks(Replica& replica, const Role& role, Outbox& outbox, GuestList& guests, Joiner& joiner,
         Reentry& reentry, UnmuteTimes& unmutes, KeeperElection& keeper_election,
         const ViewPublisher& view, Exit& exit, Doorstep& doorstep, Exchange& exchange,
         Alarm& alarm)
      : replica_(replica),
        role_(role),
        outbox_(outbox),
        guests_(guests),
        joiner_(joiner),
        reentry_(reentry),
        unmutes_(unmutes),
        keeper_election_(keeper_election),
        view_(view),
        exit_(exit),
        doorstep_(doorstep),
        exchange_(exchange),
        alarm_(alarm) {}

  bool handle(const Contact& from, const Knock& knock);
  bool handle(const Contact& from, const Testimony& word);
  bool handle(const Contact& from, const Directions& directions);
  bool handle(const Contact& from, const TurnedAway& refusal);
  // From a run that is not its member's current one.
  void on_knock_of_other_run(const Contact& from, const Knock& knock);
  // May be called only while this peer leads.
  void knock_at_own_door();

 private:
  void answer_knock(const Contact& from, const Knock& knock);
  void on_newer_run(MemberId teller, const TurnedAway& news);

  Replica& replica_;
  const Role& role_;
  Outbox& outbox_;
  GuestList& guests_;
  Joiner& joiner_;
  Reentry& reentry_;
  UnmuteTimes& unmutes_;
  KeeperElection& keeper_election_;
  const ViewPublisher& view_;
  Exit& exit_;
  Doorstep& doorstep_;
  Exchange& exchange_;
  Alarm& alarm_;
};

}  // namespace lanternhall::control
