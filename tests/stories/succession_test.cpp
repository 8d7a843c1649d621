#include "core/log/replica/replica.h"
#include "support/story.h"

// Who takes the host's role in a planned transfer, and how the tree makes way.
namespace lanternhall::story {
namespace {

using testing::AnyOf;

TEST(BetterPeer, TakesChildrenAndThenTheHostsRole) {
  Story call({.video_kbps = 900});
  const Names phones{"ada", "bo", "cy", "di", "eli", "fay", "gus"};
  call.join_all(phones, {.link = kPhone});
  call.run_for(5s);
  call.mark();

  call.join("fibre", {.link = kFibre});
  call.run_for(12s);

  EXPECT_EQ(call.host(), "fibre");
  EXPECT_GE(call.stats("fibre").children.size(), 5U);
  for (size_t i = 1; i < phones.size(); ++i) EXPECT_LT(call.gap(phones[i]), 150ms);
}

TEST(SleepingHost, IsNotReadyUntilItsSuccessorHostsEvenIfItsReleaseIsLost) {
  Story call;
  call.join_all({"ada", "bo", "cy", "di"});
  call.run_for(2s);

  call.when("", TraceKind::kStood, [&] { call.lose(Channel::kLog).from("ada"); });
  call.tell("ada", [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
  ASSERT_TRUE(call.run_until([&] { return call.peer("ada").ready_to_sleep(); }, 3s));
  EXPECT_THAT(call.host(), AnyOf("bo", "cy", "di"));
}

TEST(SleepingHost, IsNotReadyWhileNobodyCanTakeOver) {
  Story call;
  call.join_all({"ada", "bo"});
  call.tell("bo", [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
  call.run_for(1s);

  call.tell("ada", [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
  EXPECT_FALSE(call.run_until([&] { return call.peer("ada").ready_to_sleep(); }, 1s));

  call.tell("bo", [](Peer& peer, Time now) { peer.network_changed(now); });
  EXPECT_TRUE(call.run_until([&] { return call.peer("ada").ready_to_sleep(); }, 3s));
  EXPECT_EQ(call.host(), "bo");
}

TEST(BarrenHost, CannotBeChosen) {
  Story call;
  call.join_all({"ada", "cy"});
  call.join("bo", {.max_children = 0});

  EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kRefused);
  EXPECT_EQ(call.host(), "ada");
}

TEST(BarrenHost, HandsOverToTheFirstMemberThatCanFeedOthers) {
  Story call;
  call.join("ada", {.max_children = 0});
  call.arrive("bo", {.link = kPhone});

  EXPECT_TRUE(
      call.run_until([&] { return call.host() == "bo" && call.parent("ada") == "bo"; }, 1500ms));
}

TEST(DeepSuccessor, TakesOverFromAFullHostWithoutAGap) {
  Story call;
  call.join("ada", {.max_children = 2});
  call.join_all({"bo", "cy", "di", "eli"}, {.link = kPhone});
  call.place("di", "bo");
  call.place("eli", "di");
  call.mark();

  const Ticket ticket = call.transfer_host("ada", "eli");
  EXPECT_EQ(call.await(ticket), Answer::kAcked);
  call.run_for(2s);
  for (const char* name : {"bo", "cy", "di", "eli"}) EXPECT_LT(call.gap(name), 120ms) << name;
}

TEST(FullSuccessor, GivesALeafsSlotToTheOldHost) {
  Story call;
  call.join_all({"ada", "bo", "cy", "di"}, {.max_children = 2});
  call.join_all({"leaf1", "leaf2"}, {.max_children = 0});
  call.place("di", "cy");
  call.place("leaf1", "bo");
  call.place("leaf2", "bo");
  call.mark();

  EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.run_for(2s);
  for (const char* name : {"cy", "di", "leaf1", "leaf2"}) EXPECT_LT(call.gap(name), 150ms) << name;
}

TEST(FarSuccessor, FeedsNoChildOfTheOldRootByADetour) {
  Story call({.rtt_same_region_ms = 220});
  call.join_all({"ada", "bo", "cy", "di"});
  call.place("cy", "ada");
  call.place("di", "cy");
  call.run_for(2s);
  call.mark();

  const Rule& new_feed = call.watch(Channel::kFeed).from("bo").to("cy");
  call.when("ada", TransferPhase::kCommit, [&] { EXPECT_EQ(new_feed.hits(), 0U); });
  EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.run_for(1s);
  EXPECT_EQ(call.parent("cy"), "bo");
  call.run_for(1s);
  EXPECT_LT(call.gap("cy"), 300ms);
}

TEST(FarSuccessor, IsElectedAsSoonAsTheVotesHaveCrossed) {
  Story call(seated_members({.rtt_same_region_ms = 220}));
  call.join_all({"ada", "bo", "cy", "di", "eli"});
  ASSERT_TRUE(call.run_until([&] { return call.voters().size() == 5; }));

  Time released;
  call.when("ada", TraceKind::kHostEnded, [&] { released = call.now(); });
  call.when("bo", TraceKind::kElected, [&] { EXPECT_LT(call.now() - released, 130ms); });
  EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
}

TEST(FarVoter, DoesNotDelayTheElectionAfterAHostDiesDuringATransfer) {
  Story call{seated_members()};
  call.join_all({"ada", "bo", "cy", "di", "eli"});
  for (int step = 0; step < 14; ++step) {
    call.impair({"eli"}, {.delay_ms = 50});
    call.run_for(1s);
  }
  call.run_for(10s);
  ASSERT_EQ(call.voters().size(), 5U);

  call.lose(tree::Prepare{});
  call.transfer_host("ada", "bo");
  call.run_for(200ms);
  call.kill("ada");
  call.mark();
  EXPECT_TRUE(call.run_until([&] { return call.count("", TraceKind::kHostBegan) > 0; },
                             control::kPatience + 200ms));
}

TEST(Successor, LivesWhereMostMembersDoIfRegionsAreFarApart) {
  Story call({.rtt_cross_region_ms = 180});
  call.join("ada", {.region = "abroad", .link = kFibre});
  call.join("bo", {.region = "abroad", .link = kFibre});
  call.join_all({"cy", "di", "eli", "fay", "gus"}, {.link = kFibre});
  call.run_for(2s);

  EXPECT_EQ(call.await(call.transfer_host("ada")), Answer::kAcked);
  EXPECT_THAT(call.host(), AnyOf("cy", "di", "eli", "fay", "gus"));
}

TEST(Successor, HasAFreeSeatIfAnEqualOneDoes) {
  for (const auto& [full, free] : {std::pair("bo", "cy"), std::pair("cy", "bo")}) {
    Story call;
    call.join_all({"ada", "bo", "cy"}, {.max_children = 2});
    call.join_all({"leaf1", "leaf2"}, {.max_children = 0});
    call.place("leaf1", full);
    call.place("leaf2", full);

    EXPECT_EQ(call.await(call.transfer_host("ada")), Answer::kAcked);
    EXPECT_EQ(call.host(), free);
  }
}

TEST(BetterPeer, IsAnEqualOnceTheRootsLinkHasAQueueThatStays) {
  Story call({.video_kbps = 900});
  call.join_all({"ada", "bo", "cy", "di"});
  EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.give_floor("di");
  call.run_for(5s);

  call.delay(kEverything, 120ms).to("bo");
  EXPECT_TRUE(call.run_until([&] { return call.host() != "bo"; }, 8s));
  call.run_for(5s);
  EXPECT_TRUE(call.stats("bo").children.empty()) << call.tree();
}

TEST(SpeakingRoot, LosesNoFrameWhicheverOfTheTwoSpeaks) {
  for (const char* speaker : {"ada", "bo"}) {
    Story call({.video_kbps = 900, .rtt_same_region_ms = 60});
    call.join_all({"ada", "bo", "cy", "di"});
    call.give_floor(speaker);
    call.run_for(3s);
    call.mark();

    EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
    call.run_for(4s);
    for (const char* name : {"ada", "bo", "cy", "di"}) {
      EXPECT_EQ(call.missed(name), 0U) << name << " of " << speaker;
    }
  }
}

TEST(Successor, KeepsTheRoleThoughNoMapNamedIt) {
  Story call;
  call.join_all({"ada", "bo", "cy"});
  call.run_for(2s);
  call.lose(tree::MapUpdate{}).from("ada");
  call.when("ada", TransferPhase::kCommit,
            [&] { call.delay(Channel::kLog, 700ms).from("bo").times(20); });

  EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.run_for(5s);
  EXPECT_EQ(call.count("ada", TraceKind::kRootBegan), 1U);
}

TEST(Successor, ThatDiesBeforeItHostsLeavesNoRequestUnanswered) {
  Story call;
  call.join_all({"ada", "bo", "cy"});
  call.run_for(2s);
  call.when("ada", TransferPhase::kCommit, [&] { call.lose(Channel::kLog).from("bo"); });
  call.when("ada", TransferPhase::kDrain, [&] { call.kill("bo"); });

  EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kRefused);
}

TEST(Successor, ThatIsBeingKickedIsNotCrowned) {
  Story call({.rtt_same_region_ms = 100});
  call.join_all({"ada", "cy", "di"});
  call.join("bo", {.link = kCable});
  call.run_for(3s);
  call.mark();

  const Ticket transfer = call.transfer_host("ada", "bo");
  call.run_for(100ms);
  call.order("ada", RequestKind::kKick, "bo");
  EXPECT_EQ(call.await(transfer), Answer::kRefused);
  call.run_for(2s);
  EXPECT_EQ(call.count("", TraceKind::kRootBegan), 0U);
  for (const char* name : {"cy", "di"}) EXPECT_LT(call.gap(name), 100ms) << name;
}

TEST(Successor, ThatIsBeingKickedIsNotTriedByARootThatNoLongerHosts) {
  Story call{seated_members()};
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  const std::string backup = call.stats("bo").standby == "cy" ? "cy" : "bo";
  call.mark();
  call.lose(Channel::kLog);
  call.order("ada", RequestKind::kKick, backup);
  ASSERT_TRUE(call.run_until([&] { return call.count("ada", TraceKind::kHostEnded) > 0; }));
  call.leave("ada");
  call.run_for(200ms);

  EXPECT_EQ(call.count("ada", TransferPhase::kPrepare), 0U);
}

TEST(Successor, OfAKickedRootCanLeaveAtOnce) {
  Story call;
  call.join_all({"ada", "bo", "cy", "di", "ed"});
  call.run_for(3s);
  ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.run_for(3s);
  call.mark();

  ASSERT_EQ(call.await(call.order("ada", RequestKind::kKick, "bo")), Answer::kAcked);
  ASSERT_EQ(call.count("", TraceKind::kRootBegan), 1U);
  for (const char* name : {"ada", "cy", "di", "ed"}) {
    if (call.count(name, TraceKind::kRootBegan) == 0) continue;
    call.leave(name);
    break;
  }
  call.run_for(500ms);
  EXPECT_EQ(call.count("", TraceKind::kRootBegan), 2U);
}

TEST(Successor, HandsOnOnlyOnceTheLastRootHasGone) {
  Story call({.rtt_same_region_ms = 100});
  call.join_all({"ada", "bo", "cy", "di"});
  call.run_for(3s);
  call.mark();
  call.lose(tree::Prepare{}).from("ada").times(4);

  ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  ASSERT_EQ(call.count("ada", TraceKind::kRootEnded), 0U);
  call.when("bo", TransferPhase::kProbe,
            [&] { EXPECT_EQ(call.count("ada", TraceKind::kRootEnded), 1U); });
  EXPECT_EQ(call.await(call.transfer_host("bo", "cy")), Answer::kAcked);
  EXPECT_LT(call.gap("di"), 300ms);
}

TEST(BetterPeer, DoesNotUndoARequestedTransfer) {
  Story call;
  call.join("ada", {.link = kFibre});
  call.join_all({"bo", "cy"}, {.link = kPhone});

  EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.run_for(30s);
  EXPECT_EQ(call.host(), "bo");
}

}  // namespace
}  // namespace lanternhall::story
