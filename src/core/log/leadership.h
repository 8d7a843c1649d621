#pragma once

#include "core/log/knocks.h"

namespace lanternhall::control {

// Moves this peer between following and leading. It takes Raft's messages, polls the two elections
// while it follows, takes office when one is won, and steps down when the keeper or the council no
// longer has it as its leader.
class Leadership {
 public:
  Leadership(Replica& replica, Role& role, Follower& follower, MeetingBoundary& boundary,
             KeeperElection& keeper_election, const Outbox& outbox, GuestList& guests,
             EventPush& event_push, const Fetcher& fetcher, Reporter& reporter,
             ReopenRequests& reopen_requests, Exit& exit, Knocks& knocks, Alarm& alarm)
      : replica_(replica),
        role_(role),
        follower_(follower),
        boundary_(boundary),
        keeper_election_(keeper_election),
        outbox_(outbox),
        guests_(guests),
        event_push_(event_push),
        fetcher_(fetcher),
        reporter_(reporter),
        reopen_requests_(reopen_requests),
        exit_(exit),
        knocks_(knocks),
        alarm_(alarm) {}

  // Leaves Role::Starting. The peer that creates the call writes its first entry here.
  void start();
  bool handle(const Contact& from, const Append& append);
  bool handle(const Contact& from, const AppendReply& reply);
  bool handle(const Contact& from, const Suspicion& suspicion);
  bool handle(const Contact& from, const Ballot& ballot);
  bool handle(const Contact& from, const Vote& vote);
  bool handle(const Contact& from, const Distances& distances);
  // The tree has a new root in place of the host. See HostRole::follow_root().
  void on_host_lost_root(MemberId root, Duration silence_limit);
  void gate_kicks(KickGate may_kick) { may_kick_ = std::move(may_kick); }
  // The keeper asks this before it votes for another candidate.
  bool objects_to(const RunId& candidate, uint32_t supporters);

  // These two may be called only while this peer leads.
  void follow_keeper();
  void poll_leader();
  // Stands for election when that is due.
  void poll_elections();

 private:
  bool is_being_kicked() const;
  bool leaves_hosting_to_others();
  void lead(Mandate mandate);
  void tell_creator_of(const keeper::View& view);

  Replica& replica_;
  Role& role_;
  Follower& follower_;
  MeetingBoundary& boundary_;
  KeeperElection& keeper_election_;
  const Outbox& outbox_;
  GuestList& guests_;
  EventPush& event_push_;
  const Fetcher& fetcher_;
  Reporter& reporter_;
  ReopenRequests& reopen_requests_;
  Exit& exit_;
  Knocks& knocks_;
  Alarm& alarm_;
  Election election_{replica_};
  KickGate may_kick_ = [](MemberId) { return true; };
  std::optional<Time> may_stand_at_;  // set while a kick of this peer is waiting
  bool told_of_expiry_ = false;
  bool told_of_lone_servers_ = false;
};

}  // namespace lanternhall::control
