#include "core/link/messages.h"
#include "support/story.h"

// How a newcomer gets to its first parent.
namespace lanternhall::story {
namespace {

// The rendezvous lists three members, and a newcomer hears of the others only from them.
TEST(Joining, TheRendezvousListsWhoeverHosts) {
  const Names members = {"ada", "bo", "cy", "di", "eli", "fay"};
  for (const char* host : {"bo", "cy", "di", "eli", "fay"}) {
    Story call;
    call.join_all(members);
    ASSERT_EQ(call.await(call.transfer_host("ada", host)), Answer::kAcked);
    call.run_for(2s);
    call.lose(Channel::kLink).only_if([](Reader body) {
      return body.fixed<link::Kind>() == link::Kind::kCards;
    });
    call.arrive("gus");

    EXPECT_TRUE(call.run_until([&] { return call.state("gus") == PeerState::kConnected; }, 1s))
        << host;
  }
}

// It never hears a greeting or an answer to one.
TEST(Joining, ASlowNewcomersKnockGoesWithItsGreeting) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy"});
  call.run_for(2s);
  call.lose(Channel::kLink).to("di");
  call.arrive("di");

  EXPECT_TRUE(call.run_until([&] { return call.state("di") == PeerState::kConnected; }, 1s));
}

// A restarted voter hears of the host's term long before its join has committed.
TEST(Joining, TheFirstAskDoesNotWaitForATick) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    Story call({.seed = seed, .video_kbps = 0, .fsync_ms = 40});
    call.join_all({"ada", "bo", "cy", "di"});
    call.run_for(2s);
    call.mark();
    call.kill("di");
    call.restart("di");
    ASSERT_TRUE(call.run_until([&] { return call.count("di", TraceKind::kMayVote) > 0; }));
    call.run_for(1ms);

    EXPECT_GT(call.count("di", kRepairAttempt), 0U) << "seed " << seed;
  }
}

TEST(Joining, AStaleGuessFromAnOldDiskIsCorrectedAndReusesNoIncarnation) {
  uint64_t corrected = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Story call({.seed = seed, .video_kbps = 0});
    call.join_all({"ada", "bo", "cy", "di"});
    const Rule& told = call.watch(control::MessageType::kTurnedAway).to("di");
    for (const DiskFate disk : {DiskFate::kIntact, DiskFate::kIntact, DiskFate::kOld}) {
      call.run_for(2s);
      const Generation before = call.generation("di");
      call.kill("di", disk);
      call.restart("di");
      ASSERT_TRUE(call.settle());
      EXPECT_GT(call.generation("di").incarnation, before.incarnation);
    }
    corrected += told.hits();
  }
  EXPECT_GT(corrected, 0U);
}

// It knows no address that still holds, so only a sleeper without a NAT can be reached.
TEST(Joining, ASleeperThatMissedEveryRoamIsCalledBackWithoutTheRendezvous) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy"}, {.nat = NatKind::kCone});
  call.join("di");
  call.run_for(3s);
  call.pause("di");
  for (const char* name : {"ada", "bo", "cy"}) {
    call.roam(name, 100ms);
    call.run_for(3s);
  }
  call.set_rendezvous_up(false);
  call.wake("di");
  call.run_for(2s);

  EXPECT_TRUE(call.settle(1s));
}

TEST(Joining, ANewcomerDoesNotAskAHostThatIsFull) {
  Story call;
  call.join("ada", {.max_children = 2});
  call.join_all({"bo", "cy"}, {.max_children = 2});
  call.impair({"ada", "bo", "cy"}, {.delay_ms = 40});
  call.run_for(3s);
  ASSERT_EQ(call.stats(call.host()).children.size(), 2U);
  call.mark();
  call.join("di", {.max_children = 2});

  EXPECT_EQ(call.count("di", AbortReason::kRefused), 0U);
}

// Everyone is full by the measure of video, and those nearest the host are full by any.
TEST(Joining, ANewcomerFindsTheOnlySeatThoughItHasNoVideo) {
  const Person thin{.link = kPhone, .max_children = 1};
  Story call({.video_kbps = 4000});
  call.join("ada", thin);
  call.run_for(5s);
  for (int guest = 0; guest < 12; ++guest) {
    call.arrive(fmt::format("g{}", guest), thin);
    ASSERT_TRUE(call.settle(3s)) << call.tree();
  }
}

// Each sees many members that it could reach directly, and none of them has a feed.
TEST(Joining, ACrowdFindsTheOnlyRoomBehindSymmetricNats) {
  Story call({.video_kbps = 0});
  call.join("ada", {.link = kFibre, .max_children = 2});
  call.join_all({"bo", "cy"}, {.nat = NatKind::kSymmetric});
  Rule& no_rescue = call.lose(tree::Rescue{});
  Rule& no_reply = call.lose(tree::HailReply{}).from("bo");
  Rule& no_other_reply = call.lose(tree::HailReply{}).from("cy");
  for (int guest = 0; guest < 24; ++guest) {
    call.arrive(fmt::format("g{}", guest), {.nat = NatKind::kCone});
  }
  call.run_for(3500ms);
  ASSERT_THAT(call.stats("ada").children, testing::UnorderedElementsAre("bo", "cy"));
  for (Rule* rule : {&no_rescue, &no_reply, &no_other_reply}) rule->end();

  EXPECT_TRUE(call.settle(2400ms));
}

}  // namespace
}  // namespace lanternhall::story
