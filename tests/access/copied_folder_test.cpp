// A host of one or two copies its state folder to a second machine, while the first still runs.

#include "access/devices.h"
#include "core/base/random.h"

namespace lanternhall::access {
namespace {

using testing::HasSubstr;

std::string last_why(const Device& device) {
  std::string why;
  for (const Event& event : device.events) {
    if (const auto* changed = std::get_if<StateChanged>(&event)) why = changed->why;
  }
  return why;
}

void kick_a_pest(World& call, Device& moderator) {
  call.join("pest");
  ASSERT_TRUE(moderator.is_acked(moderator.request(RequestKind::kKick, "pest")));
  call.run_for(30s);
}

// The parameter is whether the call has a beacon.
class CopiedFolder : public testing::TestWithParam<bool> {
 protected:
  CopiedFolder() : first(call.join("ada")) {
    EXPECT_TRUE(first.is_acked(first.chat("before the copy")));
    call.run_for(3s);
  }

  World call = World::with_beacon(GetParam());
  Device& first;
};

TEST_P(CopiedFolder, TakesOverFromALoneHost) {
  Device& second = call.copy_of(first);
  second.start();
  EXPECT_TRUE(second.connects());
  ASSERT_FALSE(first.running());
  EXPECT_THAT(first.turned_away, HasSubstr("identity"));
  EXPECT_TRUE(second.is_acked(second.chat("on the second")));
  EXPECT_EQ(second.applied(EventKind::kChat).size(), 2);
}

TEST_P(CopiedFolder, ThatIsBehindStopsNobodyAndNeverGoesOnByItself) {
  Device& second = call.copy_of(first);
  EXPECT_TRUE(first.is_acked(first.chat("after the copy")));
  second.start();
  EXPECT_FALSE(second.connects(40s));
  EXPECT_TRUE(first.is_acked(first.chat("still on the first")));
  first.leave();
  EXPECT_FALSE(second.connects(60s));
  EXPECT_THAT(last_why(second), HasSubstr("old copy"));

  first.start();
  EXPECT_TRUE(first.connects());
  EXPECT_FALSE(second.running());
  call.join("guest");
  second.start();
  EXPECT_TRUE(second.connects());
  EXPECT_TRUE(first.stops());
  EXPECT_TRUE(second.is_acked(second.chat("on the second")));
  EXPECT_EQ(second.applied(EventKind::kChat).size(), 4);
}

TEST_P(CopiedFolder, RemembersThatItWasShownToBeBehind) {
  Device& second = call.copy_of(first);
  EXPECT_TRUE(first.is_acked(first.chat("after the copy")));
  second.start();
  EXPECT_FALSE(second.connects());
  first.leave();
  second.kill();
  call.run_for(1min);
  second.start();
  EXPECT_FALSE(second.connects(1min));
}

TEST_P(CopiedFolder, RemembersAGuestsNewerLogToo) {
  Device& second = call.copy_of(first);
  Device& guest = call.join("guest");
  guest.leave();
  first.leave();
  guest.start();
  second.start();
  call.run_for(10s);
  guest.kill();
  second.kill();
  call.run_for(1min);
  second.start();
  EXPECT_FALSE(second.connects(1min));
}

TEST_P(CopiedFolder, UnderAnotherNameIsRefusedAndStopsNobody) {
  Device& second = call.copy_of(first);
  second.name = "someone else";
  second.start();
  EXPECT_TRUE(second.stops());
  EXPECT_THAT(second.turned_away, HasSubstr("another name"));
  ASSERT_TRUE(first.running());
  EXPECT_TRUE(first.is_acked(first.chat("still on the first")));
}

TEST_P(CopiedFolder, WaitsForAGuestWhoCallsItBackAndHasNoPathToIt) {
  Device& second = call.copy_of(first);
  call.join("guest");
  ASSERT_TRUE(first.is_acked(first.request(RequestKind::kReplaceInvite)));
  first.leave();
  call.run_for(1min);
  call.tap = [](const World::Datagram& sent) {
    return sent.from == World::rendezvous() || sent.to == World::rendezvous();
  };
  second.start();
  EXPECT_FALSE(second.connects(1min));
}

// The two are then in different rooms of the rendezvous.
TEST_P(CopiedFolder, FromBeforeAKickNeverGoesOnByItself) {
  Device& second = call.copy_of(first);
  ASSERT_NO_FATAL_FAILURE(kick_a_pest(call, first));
  ASSERT_NE(second.invite, first.invite);
  second.start();
  EXPECT_FALSE(second.connects(40s));
  EXPECT_TRUE(first.is_acked(first.chat("still on the first")));
  first.leave();
  EXPECT_FALSE(second.connects(60s));
}

// The first is then not listed where the copy looks, and only calls it back.
TEST_P(CopiedFolder, FromBeforeANewInviteNeverGoesOnByItself) {
  Device& second = call.copy_of(first);
  ASSERT_TRUE(first.is_acked(first.request(RequestKind::kReplaceInvite)));
  EXPECT_TRUE(first.is_acked(first.chat("after the copy")));
  call.run_for(1min);
  ASSERT_NE(second.invite, first.invite);
  second.start();
  EXPECT_FALSE(second.connects(40s));
  EXPECT_TRUE(first.is_acked(first.chat("still on the first")));
  first.leave();
  EXPECT_FALSE(second.connects(60s));
  EXPECT_THAT(last_why(second), HasSubstr("old copy"));
}

TEST_P(CopiedFolder, ThatTookOverLeavesTheFirstUnableToGoOnAlone) {
  Device& second = call.copy_of(first);
  second.start();
  ASSERT_TRUE(second.connects());
  Device& guest = call.join("guest");
  EXPECT_TRUE(guest.is_acked(guest.chat("after the move")));
  second.leave();
  guest.leave();
  call.run_for(1min);

  first.start();
  const RequestId line = first.chat("next week");
  EXPECT_FALSE(first.is_acked(line, 1min));
  EXPECT_THAT(last_why(first), HasSubstr("the one that it used last"));
  guest.start();
  EXPECT_TRUE(first.is_acked(line, 30s));
}

TEST_P(CopiedFolder, WaitsForAFirstRunThatIsCutOffButStillListed) {
  Device& second = call.copy_of(first);
  first.offline = true;
  second.start();
  EXPECT_FALSE(second.connects(15s));
  EXPECT_TRUE(first.is_acked(first.chat("while cut off")));
  first.offline = false;
  EXPECT_FALSE(second.connects(60s));
  EXPECT_TRUE(first.running());
}

TEST_P(CopiedFolder, WaitsAsLongForAFirstRunThatHadResumedTheCall) {
  first.start();
  ASSERT_TRUE(first.connects());
  call.run_for(3s);
  Device& second = call.copy_of(first);
  first.offline = true;
  second.start();
  EXPECT_FALSE(second.connects(15s));
}

TEST_P(CopiedFolder, LacksTheLeaveOfAFirstRunThatEndsAsItStarts) {
  Device& second = call.copy_of(first);
  second.start();
  call.run_for(30ms);
  first.leave();
  EXPECT_FALSE(second.connects(60s));
  EXPECT_THAT(last_why(second), HasSubstr("old copy"));

  second.kill();
  second.disk = first.disk;
  second.start();
  EXPECT_TRUE(second.connects(6s));
}

TEST_P(CopiedFolder, FromBeforeAKickHearsOfSuchALeaveToo) {
  Device& second = call.copy_of(first);
  ASSERT_NO_FATAL_FAILURE(kick_a_pest(call, first));
  second.start();
  first.leave();
  EXPECT_FALSE(second.connects(60s));
}

TEST_P(CopiedFolder, IsNotSuspectedInARestartAfterALeaveThatWasNeverStored) {
  first.disk_full = true;
  first.leave();
  first.disk_full = false;
  first.start();
  EXPECT_TRUE(first.connects(6s));
}

// The first has told the copy how long its log is, and falls silent before it can hand over.
class CopyOfAHostThatFellSilent : public CopiedFolder {
 protected:
  CopyOfAHostThatFellSilent() : second(call.copy_of(first)) {
    first.disk_full = true;
    second.start();
    call.run_for(2s);
    first.offline = true;
    first.disk_full = false;
  }

  Device& second;
};

TEST_P(CopyOfAHostThatFellSilent, WaitsForWhatItMayHaveAcknowledged) {
  EXPECT_TRUE(first.is_acked(first.chat("its last line")));
  first.kill();
  EXPECT_FALSE(second.connects(2min));
  EXPECT_THAT(last_why(second), HasSubstr("has not handed the call over"));

  first.offline = false;
  first.start();
  EXPECT_TRUE(first.connects());
}

TEST_P(CopyOfAHostThatFellSilent, TakesOverOnceItIsBack) {
  EXPECT_FALSE(second.connects(1min));
  first.offline = false;
  EXPECT_TRUE(second.connects(15s));
}

TEST_P(CopiedFolder, GoesOnOnceACrashedFirstRunIsNoLongerListed) {
  first.kill();
  Device& second = call.copy_of(first);
  second.start();
  EXPECT_TRUE(second.connects(30s));
}

TEST_P(CopiedFolder, IsNotSuspectedInARestartOnAnotherPort) {
  first.kill();
  first.change_port();
  first.start();
  EXPECT_TRUE(first.connects(6s));
}

TEST_P(CopiedFolder, OnTheSameMachineTakesOverToo) {
  Device& second = call.copy_of(first);
  second.share_machine_with(first);
  second.start();
  EXPECT_TRUE(second.connects());
  EXPECT_FALSE(first.running());
}

TEST_P(CopiedFolder, EndsAFirstRunThatSleptThroughIt) {
  first.asleep = true;
  Device& second = call.copy_of(first);
  second.start();
  EXPECT_TRUE(second.connects(30s));
  EXPECT_TRUE(second.is_acked(second.chat("on the second")));
  first.asleep = false;
  EXPECT_TRUE(first.stops(2s));
  EXPECT_TRUE(second.is_acked(second.chat("and again")));
}

TEST_P(CopiedFolder, ThatWentOnWithoutSomeEventsStopsWhenTheFirstIsBack) {
  call.may_fork = true;
  Device& second = call.copy_of(first);
  EXPECT_TRUE(first.is_acked(first.chat("after the copy")));
  first.asleep = true;
  second.start();
  EXPECT_TRUE(second.connects(30s));
  first.asleep = false;
  EXPECT_TRUE(second.stops(5s));
  EXPECT_THAT(second.turned_away, HasSubstr("forked"));
  call.run_for(30s);
  EXPECT_TRUE(first.is_acked(first.chat("on the first")));
}

// A later history may still lack events of an earlier one.
class CopyThatWentOnAlone : public CopiedFolder {
 protected:
  CopyThatWentOnAlone() : second(call.copy_of(first)) {
    call.may_fork = true;
    EXPECT_TRUE(first.is_acked(first.chat("after the copy")));
  }

  void open_the_copy_alone() {
    call.run_for(30s);
    second.start();
    EXPECT_TRUE(second.connects(30s));
    second.leave();
  }

  Device& second;
};

TEST_P(CopyThatWentOnAlone, AndRestartedStillStopsForAFirstRunThatWakes) {
  first.asleep = true;
  open_the_copy_alone();
  second.start();
  ASSERT_TRUE(second.connects(30s));
  first.asleep = false;
  EXPECT_TRUE(second.stops());
  EXPECT_THAT(second.turned_away, HasSubstr("forked"));
  ASSERT_TRUE(first.running());
  EXPECT_TRUE(first.is_acked(first.chat("on the first")));
}

TEST_P(CopyThatWentOnAlone, DoesNotDisableTheFolderThatWaitsForAGuest) {
  Device& guest = call.join("guest");
  call.run_for(3s);
  guest.kill();
  first.kill();
  open_the_copy_alone();
  first.start();
  call.run_for(10s);
  second.start();
  call.run_for(20s);
  second.kill();
  first.start();
  guest.start();
  EXPECT_TRUE(first.connects(40s));
}

TEST_P(CopyThatWentOnAlone, DoesNotEndTheLiveRun) {
  first.leave();
  open_the_copy_alone();
  first.start();
  ASSERT_TRUE(first.connects(30s));
  call.join("guest");
  call.run_for(3s);
  second.start();
  call.run_for(30s);
  ASSERT_TRUE(first.running()) << first.turned_away;
  EXPECT_TRUE(first.is_acked(first.chat("on the first")));
}

TEST_P(CopiedFolder, TakesOverOnlyOnceTheFirstHasStoredThat) {
  Device& second = call.copy_of(first);
  first.disk_full = true;
  second.start();
  EXPECT_FALSE(second.connects(30s));
  first.disk_full = false;
  EXPECT_TRUE(second.connects(30s));
}

TEST_P(CopiedFolder, ThatNeverGotTheCallLeavesTheFirstAbleToResume) {
  Device& second = call.copy_of(first);
  first.disk_full = true;
  second.start();
  EXPECT_FALSE(second.connects(5s));
  second.kill();
  call.run_for(1s);
  first.disk_full = false;
  call.run_for(3s);
  ASSERT_TRUE(first.running());
  first.start();
  EXPECT_TRUE(first.connects(40s));
}

TEST_P(CopiedFolder, FromBeforeItHostedLastHoldsUpNoRestart) {
  Device& second = call.second_device_of(first);
  Device& guest = call.join("another");
  call.run_for(3s);
  EXPECT_TRUE(first.is_acked(first.request(RequestKind::kTransferHost, "another")));
  call.run_for(3s);
  second.disk = first.disk;
  guest.leave();
  first.leave();
  second.start();
  first.start();
  EXPECT_TRUE(first.connects(6s));
}

// A host that loses its companion writes entries that it shows to nobody.
class CopiedFolderOfAPair : public CopiedFolder {
 protected:
  CopiedFolderOfAPair() : guest(call.join("bo")), second(settled_copy()) {}

  Device& settled_copy() {
    call.run_for(3s);
    return call.copy_of(first);
  }

  void go_on_at_the_copy() {
    second.start();
    ASSERT_TRUE(second.connects(40s));
    ASSERT_TRUE(guest.is_acked(guest.chat("after the move")));
  }

  void expect_the_call_to_outlast_the_first() {
    first.start();
    call.run_for(40s);
    ASSERT_TRUE(guest.running()) << guest.turned_away;
    EXPECT_TRUE(guest.is_acked(guest.chat("still here")));
  }

  Device& guest;
  Device& second;
};

TEST_P(CopiedFolderOfAPair, ThatLacksThoseEntriesGetsInOnlyWithTheGuest) {
  guest.asleep = true;
  call.run_for(3s);
  second.start();
  EXPECT_FALSE(first.stops(10s));
  guest.asleep = false;
  EXPECT_TRUE(second.connects(40s));
  EXPECT_TRUE(first.stops());
  expect_the_call_to_outlast_the_first();
}

TEST_P(CopiedFolderOfAPair, TakesBackAFirstRunThatWokeBeforeItsNetwork) {
  first.asleep = first.offline = true;
  ASSERT_NO_FATAL_FAILURE(go_on_at_the_copy());
  first.asleep = false;
  call.run_for(3s);
  first.offline = false;
  EXPECT_TRUE(first.stops());
  call.run_for(100ms);  // for its last write
  expect_the_call_to_outlast_the_first();
  EXPECT_TRUE(first.is_acked(first.chat("back on the first"))) << first.turned_away;
}

TEST_P(CopiedFolderOfAPair, IsNotStoppedByAFirstRunThatCrashedWithThem) {
  first.offline = true;
  call.run_for(3s);
  first.kill();
  first.offline = false;
  ASSERT_NO_FATAL_FAILURE(go_on_at_the_copy());
  expect_the_call_to_outlast_the_first();
  EXPECT_THAT(first.turned_away, HasSubstr("forked"));
  EXPECT_TRUE(second.running()) << second.turned_away;
}

// Both meetings have the same events, or the world would fail the copy for its indexes.
INSTANTIATE_TEST_SUITE_P(Beacon, CopiedFolder, testing::Bool());
INSTANTIATE_TEST_SUITE_P(Beacon, CopyOfAHostThatFellSilent, testing::Bool());
INSTANTIATE_TEST_SUITE_P(Beacon, CopyThatWentOnAlone, testing::Bool());
INSTANTIATE_TEST_SUITE_P(Beacon, CopiedFolderOfAPair, testing::Bool());

TEST(StaleCopy, ThatWentOnAndHasJustLeftDoesNotStopTheFolderThatMetEarlier) {
  World call{CouncilPolicy::kMembers};
  Device& first = call.join("ada");
  first.leave();
  Device& stale = call.copy_of(first);
  for (Device* run : {&first, &stale}) {
    call.run_for(1min);
    run->start();
    ASSERT_TRUE(run->connects(40s));
    run->leave();
  }
  first.start();

  EXPECT_TRUE(first.connects(40s));
}

// The world checks that no index names two events.
TEST(TwoCopies, LeaveOneHostHoweverTheyStartAndWhateverIsLost) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    World call{CouncilPolicy::kMembers};
    call.gather(1 + seed % 2);
    Device& first = call[0];
    ASSERT_TRUE(first.is_acked(first.chat("before the copy")));
    call.run_for(3s);
    if (seed % 3 == 0) first.kill();
    Device& second = call.copy_of(first);
    call.tap = [&](const World::Datagram&) { return random.below(5) > 0; };
    if (seed % 3 == 0) first.start();
    call.run_for(random.between(0s, 6s));
    second.start();
    for (int line = 0; line < 40; ++line) {
      call.run_for(1s);
      for (Device* run : {&first, &second}) {
        if (line >= 10 && run->running() && run->state() == PeerState::kConnected)
          run->chat(std::to_string(line) + (run == &first ? " first" : " second"));
      }
    }
    call.tap = {};
    call.run_for(10s);
    EXPECT_NE(first.state() == PeerState::kConnected, second.state() == PeerState::kConnected);
  }
}

}  // namespace
}  // namespace lanternhall::access
