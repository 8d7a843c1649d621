#include "either_council.h"

// Elections that are slow, as when every path has just become much longer than anyone has measured.
namespace lanternhall::story {
namespace {

void seat_all(Story& call, const Names& voters) {
  call.join_all(voters);
  ASSERT_TRUE(council_forms(call, voters.size()));
  call.run_for(1s);
  call.mark();
}

class LongerPaths : public testing::TestWithParam<size_t> {
 protected:
  LongerPaths() { voters.resize(GetParam()); }

  Names voters = {"ada", "bo", "cy", "di", "eli"};
};

// A suspicion, a split vote and a run-off come to two and a half round trips of 630 ms.
TEST_P(LongerPaths, ADeadHostIsReplacedWithinFourRoundTrips) {
  LinkKind reordering = kCable;
  reordering.jitter_ms = 15;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    Story call({.seed = seed, .video_kbps = 0});
    call.join_all(voters, {.link = reordering});
    ASSERT_TRUE(council_forms(call, voters.size()));
    call.run_for(1s);
    call.mark();
    call.impair(voters, {.delay_ms = 300});
    call.kill(call.host());

    EXPECT_TRUE(call.run_until([&] { return call.count("", TraceKind::kElected) > 0; }, 2520ms))
        << "seed " << seed;
  }
}

TEST_P(LongerPaths, OnlyTheHeirStands) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Story call(seated_members({.seed = seed, .video_kbps = 0}));
    ASSERT_NO_FATAL_FAILURE(seat_all(call, voters));
    call.impair(voters, {.delay_ms = 300});
    call.kill(call.host());

    ASSERT_TRUE(call.run_until([&] { return call.count("", TraceKind::kElected) > 0; }));
    EXPECT_EQ(call.count("", TraceKind::kStood), 1U) << "seed " << seed;
  }
}

// Suspicions are rare by then, so a pause in the heir's does not mean that it is gone.
TEST_P(LongerPaths, OnlyTheHeirStandsAfterALongWait) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Story call(seated_members({.seed = seed, .video_kbps = 0}));
    ASSERT_NO_FATAL_FAILURE(seat_all(call, voters));
    Rule& unheard = call.lose(control::MessageType::kSuspicion);
    call.kill(call.host());
    call.run_for(2500ms);
    unheard.end();
    call.impair(voters, {.delay_ms = 150});

    ASSERT_TRUE(call.run_until([&] { return call.count("", TraceKind::kElected) > 0; }));
    EXPECT_EQ(call.count("", TraceKind::kStood), 1U) << "seed " << seed;
  }
}

TEST_P(LongerPaths, ALiveHostStaysInOffice) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Story call({.seed = seed, .video_kbps = 0});
    ASSERT_NO_FATAL_FAILURE(seat_all(call, voters));
    call.impair(voters, {.delay_ms = 300});
    call.run_for(4s);

    EXPECT_EQ(call.count("", TraceKind::kHostEnded), 0U) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Voters, LongerPaths, testing::Values(3, 5));

// The second in line gets most votes, and then gives way to the heir.
TEST(SplitVote, IsFollowedAtOnceByARunOff) {
  const Names voters = {"ada", "bo", "cy", "di", "eli"};
  Story call(seated_members({.video_kbps = 0}));
  ASSERT_NO_FATAL_FAILURE(seat_all(call, voters));
  const std::string heir = call.stats("di").standby.value_or("");
  call.impair(voters, {.delay_ms = 300});
  call.delay(control::MessageType::kBallot, 250ms).from(heir);
  call.kill("ada");

  EXPECT_TRUE(call.run_until([&] { return call.count("", TraceKind::kElected) > 0; }, 2520ms));
}

TEST(SlowElection, ANewcomerThatWaitedThroughItGetsInSoonAfter) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Story call({.seed = seed, .video_kbps = 0});
    call.join_all({"ada", "bo", "cy"});
    Rule& unheard = call.lose(control::MessageType::kKnock);
    call.arrive("di");
    call.run_for(4500ms);
    unheard.end();

    EXPECT_TRUE(call.run_until([&] { return call.state("di") == PeerState::kConnected; }, 400ms))
        << "seed " << seed;
  }
}

TEST(SlowElection, ARestartedMemberLearnsItsIncarnationBeforeTheNewHostHasCommitted) {
  const Names members = {"ada", "bo", "cy", "di", "eli", "fay"};
  Story call(seated_members({.video_kbps = 0, .rtt_same_region_ms = 100, .fsync_ms = 400}));
  call.join_all(members);
  call.run_for(10s);
  call.mark();
  const Rule& told = call.watch(control::MessageType::kTurnedAway).to("fay");
  call.kill("ada");
  call.kill("fay", DiskFate::kEmpty);
  call.restart("fay");

  ASSERT_TRUE(call.run_until([&] { return call.count("", TraceKind::kVotersChanged) > 0; }));
  EXPECT_GT(told.hits(), 0U);
}

TEST(SlowElection, AMemberWithItsOwnDiskNeedsNoHintAndJoinsAheadOfTheFirstChangeOfSeats) {
  Story call(seated_members({.video_kbps = 0, .rtt_same_region_ms = 100, .fsync_ms = 400}));
  call.join_all({"ada", "bo", "cy", "di", "eli", "fay"});
  call.run_for(10s);
  call.mark();
  const Rule& told = call.watch(control::MessageType::kTurnedAway).to("fay");
  call.kill("ada");
  call.kill("fay");
  call.restart("fay");

  ASSERT_TRUE(call.run_until([&] { return call.state("fay") == PeerState::kConnected; }));
  const uint64_t terms_first = call.steps("", TraceKind::kVotersProposed).front().detail;
  EXPECT_EQ(call.generation("fay").incarnation, terms_first + 1);
  EXPECT_EQ(told.hits(), 0U);
}

TEST(SlowRepair, AnOrphanAsksASecondMemberBeforeTheFirstCouldHaveAnswered) {
  Story call({.video_kbps = 0, .rtt_same_region_ms = 600});
  call.join_all({"ada", "bo", "cy", "di", "eli"});
  call.run_for(5s);
  call.mark();
  call.lose(tree::Rescue{});
  call.kill("ada");
  ASSERT_TRUE(call.run_until([&] { return call.count("eli", kRepairAttempt) > 0; }));

  EXPECT_TRUE(call.run_until([&] { return call.count("eli", kRepairAttempt) > 1; }, 400ms));
}

TEST(SlowRepair, AnOrphanThatHasWaitedASecondKeepsMoreAsksOpen) {
  Story call({.video_kbps = 0, .rtt_same_region_ms = 600});
  call.join_all({"ada", "bo", "cy", "di", "eli", "fay", "gus", "hal"});
  call.run_for(5s);
  call.mark();
  call.lose(tree::Rescue{}).from("hal");
  call.lose(Channel::kFeed).to("hal");
  call.lose(tree::Pulse{}).to("hal");
  ASSERT_TRUE(call.run_until([&] { return call.count("hal", TraceKind::kAttemptCommitting) > 0; }));

  const auto open = [&] {
    return call.count("hal", TraceKind::kAttemptCommitting) -
           call.count("hal", TraceKind::kAttemptAborted);
  };
  call.run_for(450ms);
  EXPECT_EQ(open(), 3U);
  EXPECT_TRUE(call.run_until([&] { return open() > 4; }, 1500ms));
}

TEST(SlowFeed, AnHeirPassesOnPacketsThatItHeldLongBeforeTheyCameDownTheTree) {
  Story call({.video_kbps = 0});
  ASSERT_NO_FATAL_FAILURE(seat_all(call, {"ada", "bo", "cy", "di", "eli"}));
  call.join_all({"fay", "gus"});
  call.run_for(1s);
  const std::string heir = call.stats("gus").standby.value_or("");
  call.place("gus", heir);
  call.lose(tree::Rescue{});
  call.lose(tree::Prepare{});
  call.lose(tree::Booking{});
  call.give_floor("fay");
  for (Duration delay = 20ms; delay <= 1100ms; delay += 20ms) {
    call.delay(Channel::kFeed, 20ms).from("ada").to(heir);
    call.run_for(100ms);
  }
  call.run_for(1s);
  ASSERT_EQ(call.parent("gus"), heir);
  ASSERT_EQ(call.parent(heir), "ada");
  const uint64_t before = call.stats("gus").counters.packets_delivered;
  call.run_for(1s);

  EXPECT_GE(call.stats("gus").counters.packets_delivered, before + 45);
}

TEST(SlowRepair, AChildWhoseParentFindsNoSeatGoesToTheNewRootWithoutAnElection) {
  Story call(seated_members({.video_kbps = 0}));
  call.join_all({"ada", "bo", "cy", "di", "eli", "fay", "gus"});
  call.place("gus", "fay");
  call.lose(tree::Rescue{}).from("fay");
  call.lose(tree::Pulse{}).to("fay");
  call.lose(control::MessageType::kVote);
  call.mark();
  call.kill("ada");

  EXPECT_TRUE(call.run_until([&] { return call.count("gus", TraceKind::kSwapped) > 0; }, 500ms));
  EXPECT_EQ(call.count("gus", AbortReason::kParentRecovered), 0U);
}

// No ask is answered, so each orphan goes down its list.
TEST(SlowRepair, AnOrphanDoesNotGiveUpItsAskAtANewRootForAnotherGuess) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy", "di", "eli", "fay", "gus"});
  call.run_for(3s);
  call.lose(tree::Rescue{});
  call.mark();
  call.kill("ada");
  ASSERT_TRUE(call.run_until([&] { return call.count("", TraceKind::kRootBegan) > 0; }));
  const std::string root = call.steps("", TraceKind::kRootBegan)[0].who;
  call.run_for(100ms);
  call.mark();
  call.run_for(1s);

  for (const Step& aborted : call.steps("", AbortReason::kSuperseded)) {
    EXPECT_NE(aborted.other, root) << aborted.who;
  }
  EXPECT_GT(call.count("", AbortReason::kSuperseded), 0U);
}

}  // namespace
}  // namespace lanternhall::story
