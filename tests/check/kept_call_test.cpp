#include "check/scripted_call.h"

// How far the checker's excuses go where the servers keep the log.
namespace lanternhall::check {
namespace {

class KeptCall : public ScriptedCall {
 protected:
  static constexpr NodeId kModerator = 2;

  KeptCall() : ScriptedCall(1, CouncilPolicy::kServers) {
    for (NodeId node = 0; node < kNodes; ++node)
      observer.on_event(now, node, ModeratorsChanged{{name(kModerator)}});
  }

  void kick_p3(NodeId author, PeerState authors_state) {
    say(author, authors_state);
    observer.requested(now, author, {.id = 1, .kind = RequestKind::kKick, .target = name(3)});
  }

  void join_p3_at(uint64_t index) {
    observer.on_event(now, 3, Applied{index, EventKind::kJoin, name(3)});
  }
};

TEST_F(KeptCall, TheTargetOfAnUnsavedKickIsOwedNoMediaAndThatIsCounted) {
  kick_p3(kModerator, PeerState::kDisconnected);
  for (const NodeId node : {3, 4}) say(node, PeerState::kDisconnected);
  starve({3}, 10s);
  EXPECT_EQ(violations(), Counts{});
  EXPECT_THAT(results.excused, testing::ElementsAre(testing::Pair(testing::HasSubstr("kick"), 1)));
  starve({3, 4}, 7s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
}

TEST_F(KeptCall, NeitherAGuestsKickNorAConnectedModeratorsIsAnExcuse) {
  kick_p3(4, PeerState::kDisconnected);
  kick_p3(kModerator, PeerState::kConnected);
  say(3, PeerState::kDisconnected);
  starve({3}, 7s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
}

TEST_F(KeptCall, ARefusedKickStopsBeingAnExcuse) {
  kick_p3(kModerator, PeerState::kDisconnected);
  say(3, PeerState::kDisconnected);
  starve({3}, 1s);
  observer.on_event(now, kModerator, Refused{1, "no"});
  starve({3}, 13s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
}

TEST_F(KeptCall, TheTargetOfAnUnsavedKickMustSayThatItHasNoHost) {
  observer.set_rendezvous_up(now, false);
  for (const NodeId node : {0, 1, 4}) say(node, PeerState::kDisconnected);
  kick_p3(kModerator, PeerState::kDisconnected);
  starve({3}, 7s);
  EXPECT_EQ(violations(), (Counts{{"silent_failure", 1}}));
}

TEST_F(KeptCall, EventsFromBeforeAMembersJoinMayBeForgottenButNoLaterOnes) {
  observer.on_event(now, 3, Forgotten{1, 2});
  join_p3_at(3);
  EXPECT_EQ(violations(), Counts{});
  observer.on_event(now, 3, Forgotten{4, 4});
  EXPECT_EQ(violations(), (Counts{{"gap", 1}}));
}

TEST_F(KeptCall, DeletedEventsMayBeForgottenButNoLaterOnes) {
  join_p3_at(1);
  observer.on_event(now, 0, ChatDeleted{3, name(kModerator)});
  observer.on_event(now, 3, Forgotten{2, 3});
  EXPECT_EQ(violations(), Counts{});
  observer.on_event(now, 3, Forgotten{4, 4});
  EXPECT_EQ(violations(), (Counts{{"gap", 1}}));
}

class AReopeningWithoutAnEvent : public KeptCall {
 protected:
  void reopen(std::string_view how) {
    join_p3_at(1);
    observer.on_event(now, 3, Applied{.index = 2, .kind = EventKind::kLeave, .from = name(1)});
    observer.on_keeper_forgot(now);
    observer.requested(now, kModerator,
                       {.id = 1, .kind = RequestKind::kReopen, .target = std::string(how)});
    observer.on_event(now, kModerator, Forgotten{.first = 2, .last = 9, .by_reopening = true});
  }
};

TEST_F(AReopeningWithoutAnEvent, IsALossIfAKnownMemberHoldsIt) {
  reopen({});
  EXPECT_EQ(violations(), (Counts{{"acked_lost", 1}}));
}

TEST_F(AReopeningWithoutAnEvent, IsNoLossIfItWasForced) {
  reopen(kForce);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(KeptCall, OnlyALossOrAReopenThatWasNotRefusedAccountsForASkipAndOnlyForOne) {
  uint64_t index = 1;
  join_p3_at(index);
  const auto skip_and_count = [&] {
    observer.on_event(now, 3,
                      Forgotten{.first = index + 1, .last = index + 9, .by_reopening = true});
    join_p3_at(index += 10);
    return violations()["gap"];
  };
  observer.requested(now, kModerator, {.id = 1, .kind = RequestKind::kReopen});
  observer.on_event(now, kModerator, Refused{1, "the call has a host"});
  EXPECT_EQ(skip_and_count(), 1);
  observer.requested(now, kModerator, {.id = 2, .kind = RequestKind::kReopen});
  EXPECT_EQ(skip_and_count(), 1);
  EXPECT_EQ(skip_and_count(), 2);
  observer.on_server_lost_disk(now, 0, 3);
  EXPECT_EQ(skip_and_count(), 3);
  observer.set_rendezvous_up(now, true, true, 0b110);
  observer.on_server_lost_disk(now, 1, 3);
  EXPECT_EQ(skip_and_count(), 3);
}

}  // namespace
}  // namespace lanternhall::check
