#pragma once

#include "core/log/applier.h"
#include "core/log/delivery/fetch_server.h"

namespace lanternhall::control {

// Exchanges committed entries with any member, which needs no host. Parents push News down the
// tree, a peer that is behind fetches from one that is ahead, and a moderator who reopens the call
// gathers what everyone holds. This class takes those messages, and notices when they show a fork.
class Exchange {
 public:
  Exchange(Replica& replica, Role& role, Outbox& outbox, GuestList& guests, EventPush& event_push,
           Fetcher& fetcher, KeeperElection& keeper_election, Exit& exit, Applier& applier,
           Alarm& alarm)
      : replica_(replica),
        role_(role),
        outbox_(outbox),
        guests_(guests),
        event_push_(event_push),
        fetcher_(fetcher),
        keeper_election_(keeper_election),
        exit_(exit),
        applier_(applier),
        alarm_(alarm) {}

  // Makes whichever of this peer and the neighbour has applied less catch up from the other.
  void compare_with(MemberId neighbour);
  // A member that is shut out has contacted this peer. Checks whether this peer has merely missed
  // its join.
  void check_on(MemberId stranger);
  void on_unban(MemberId member, Reader& proof);
  void on_read_done(Records records);

  bool handle(const Contact& from, const News& news);
  bool handle(const Contact& from, const Fetch& fetch);
  bool handle(const Contact& from, const SnapshotPart& part);
  bool handle(const Contact& from, const Canvass& canvass);
  bool handle(const Contact& from, const Holdings& holdings);
  bool handle(const Contact& from, const Salvage& salvage);
  void poll();
  // Asks the disk for the older entries that this peer itself needs next.
  void read_older_entries();

 private:
  Gathering* gathering();

  Replica& replica_;
  Role& role_;
  Outbox& outbox_;
  GuestList& guests_;
  EventPush& event_push_;
  Fetcher& fetcher_;
  KeeperElection& keeper_election_;
  Exit& exit_;
  Applier& applier_;
  Alarm& alarm_;
  FetchServer fetch_server_{replica_};
  Time asked_parent_ = kLongAgo;
  std::map<MemberId, Time> checked_on_;
};

}  // namespace lanternhall::control
