#include "support/story.h"

// What happens when a parent fails without a word, and when many children want one parent.
namespace lanternhall::story {
namespace {

using testing::AnyOf;

Names numbered(const std::string& stem, int count) {
  Names names;
  for (int i = 0; i < count; ++i) names.push_back(stem + std::to_string(i));
  return names;
}

class ParentFails : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo", "cy", "di", "eli", "fay", "gus"});
    for (const char* name : {"bo", "cy", "fay", "gus"}) call.place(name, "ada");
    call.place("di", "bo");
    call.place("eli", "di");
    call.run_for(1s);
    call.mark();
  }

  Story call;
};

TEST_F(ParentFails, OnlyTheTopOfTheSubtreeMovesAndItGoesToItsStandby) {
  const std::optional<std::string> standby = call.stats("di").standby;
  call.kill("bo");
  call.run_for(1s);

  EXPECT_EQ(call.parent("di"), standby);
  EXPECT_EQ(call.count("di", kRepairAttempt), 1U);
  EXPECT_EQ(call.count("eli", kRepairAttempt), 0U);
  EXPECT_LT(call.gap("eli"), 150ms);
  EXPECT_EQ(call.missed("eli"), 0U);
}

TEST_F(ParentFails, AStandbyThatIgnoresTheOrphanCostsOneMoreTry) {
  const std::string standby = call.stats("di").standby.value_or("");
  call.lose(Channel::kTree).from("di").to(standby);
  call.kill("bo");
  call.run_for(1s);

  EXPECT_THAT(call.parent("di"), testing::Not(AnyOf("", "bo", "eli", standby)));
  EXPECT_LT(call.gap("eli"), 250ms);
}

TEST_F(ParentFails, AChildWhoseOwnLinkStallsStays) {
  const Generation before = call.generation("eli");
  call.partition({"eli"}, 300ms);
  call.run_for(2s);

  EXPECT_GT(call.count("eli", AbortReason::kParentRecovered), 0U);
  EXPECT_EQ(call.generation("eli"), before);
}

TEST_F(ParentFails, AParentThatWakesIsFencedOut) {
  call.pause("bo", 1s);
  call.run_for(3s);

  EXPECT_NE(call.parent("di"), "bo");
  EXPECT_EQ(call.count("di", TraceKind::kSwapped), 1U);
  EXPECT_THAT(call.stats("bo").children, testing::IsEmpty());
}

TEST_F(ParentFails, AParentThatRestartsAtOnceHasNoEdgeLeft) {
  const Generation before = call.generation("di");
  call.kill("bo");
  call.restart("bo");

  call.run_for(1s);
  EXPECT_TRUE(call.settle());
  EXPECT_GT(call.generation("di"), before);
  EXPECT_LT(call.gap("eli"), 150ms);
}

// RIOT's RPL counted to infinity this way.
TEST_F(ParentFails, AnOrphanNeverAttachesBelowItself) {
  call.partition({"di", "eli"}, 8s);
  call.run_for(6s);
  EXPECT_EQ(call.count("di", TraceKind::kSwapped), 0U);
  EXPECT_EQ(call.state("di"), PeerState::kDisconnected);
  EXPECT_EQ(call.state("eli"), PeerState::kDisconnected);

  call.run_for(2s);
  EXPECT_TRUE(call.settle(4s));
}

// Jicofo never probed a failed node again, and iroh-gossip made only one attempt.
TEST_F(ParentFails, CandidatesThatFailedAreAskedAgain) {
  call.lose(tree::Rescue{}).from("di");
  call.kill("bo");
  call.run_for(3s);
  EXPECT_NE(call.state("di"), PeerState::kConnected);

  call.heal();
  EXPECT_TRUE(call.run_until([&] { return call.state("di") == PeerState::kConnected; }, 1s));
}

TEST_F(ParentFails, HeavyLossAloneMovesNobody) {
  call.impair({"ada", "bo", "cy", "di", "eli", "fay", "gus"}, {.loss = {.share = 0.2}});
  call.run_for(2s);
  call.mark();
  call.run_for(50s);

  EXPECT_EQ(call.count("", TraceKind::kSwapped), 0U);
}

TEST(NoRoom, AnOrphanWithRoomTradesPlacesWithALeaf) {
  Story call;
  call.join("ada", {.max_children = 2});
  call.join("bo", {.max_children = 1});
  call.join("leaf", {.max_children = 0});
  call.join("di", {.max_children = 2});
  ASSERT_EQ(call.parent("di"), "bo");

  call.tell("bo", [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
  call.run_for(5s);

  EXPECT_EQ(call.parent("di"), "ada");
  EXPECT_TRUE(call.peer("bo").ready_to_sleep());
  EXPECT_TRUE(call.settle(1s));
}

TEST(NoRoom, AnOrphanFindsTheOneMemberItCanReachEvenIfThatWasItsChild) {
  Story call;
  call.join("ada", {.link = kFibre});
  call.join_all({"bo", "cy", "di"}, {.nat = NatKind::kCone});
  call.join("open", {.link = kPhone});
  call.join("hidden", {.link = kPhone, .nat = NatKind::kSymmetric});
  call.place("hidden", "ada");
  call.place("open", "hidden");
  call.run_for(1s);

  call.kill("ada");
  call.run_for(3s);
  EXPECT_EQ(call.parent("hidden"), "open");
}

// gossipsub grafted and pruned for ever, with one peer more than the hub could take.
TEST(Crowd, ThirtyChildrenMeetEightSlots) {
  Story call({.video_kbps = 100});
  const Names crowd = numbered("child", 30);
  call.join("ada", {.link = kFibre});
  call.join_all(numbered("relay", 8), {.link = kFibre});
  call.join_all(crowd, {.max_children = 0});
  call.join("hub", {.link = kFibre});
  call.mark();

  std::vector<Ticket> tickets;
  std::vector<std::string> parents;
  for (const std::string& child : crowd) {
    parents.push_back(call.parent(child));
    tickets.push_back(call.move(child, "hub"));
  }
  call.run_for(1s);

  EXPECT_EQ(call.stats("hub").children.size(), 8U);
  for (size_t i = 0; i < crowd.size(); ++i) {
    const bool moved = call.answer(tickets[i]) == Answer::kAcked;
    EXPECT_NE(call.answer(tickets[i]), Answer::kNone);
    EXPECT_EQ(call.parent(crowd[i]), moved ? "hub" : parents[i]);
    EXPECT_LT(call.gap(crowd[i]), moved ? 100ms : 40ms);
  }
  call.mark();
  call.run_for(10s);
  EXPECT_LE(call.count("", kPlannedAttempt), 8U);
}

TEST(BetterPeer, TakesChildrenAndThenTheHostsRole) {
  Story call({.video_kbps = 900});
  const Names phones = numbered("phone", 7);
  call.join_all(phones, {.link = kPhone});
  call.run_for(5s);
  call.mark();

  call.join("fibre", {.link = kFibre});
  call.run_for(12s);

  EXPECT_EQ(call.host(), "fibre");
  EXPECT_GE(call.stats("fibre").children.size(), 5U);
  for (size_t i = 1; i < phones.size(); ++i) EXPECT_LT(call.gap(phones[i]), 150ms);
}

TEST(LeavingRelay, HandsOverAlongAPathThatHasJustHealed) {
  Story call;
  call.join_all({"ada", "bo"});
  call.join("cy", {.max_children = 0});
  call.place("cy", "bo");
  call.lose(kEverything).from("cy").to("ada");
  call.run_for(7s);
  call.heal();
  call.mark();

  call.leave("bo");
  call.run_for(4s);
  EXPECT_EQ(call.parent("cy"), "ada");
  EXPECT_EQ(call.count("cy", kRepairAttempt), 0U);
  EXPECT_LT(call.gap("cy"), 100ms);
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

  EXPECT_TRUE(call.run_until([&] { return call.parent("ada") == "bo"; }, 1500ms));
  EXPECT_EQ(call.host(), "bo");
}

TEST(DeepSuccessor, MovesUpUnderAFullHostFirst) {
  Story call;
  call.join("ada", {.max_children = 2});
  call.join_all({"bo", "cy", "di", "eli"}, {.link = kPhone});
  call.place("di", "bo");
  call.place("eli", "di");
  call.mark();

  const Ticket ticket = call.transfer_host("ada", "eli");
  call.when("ada", TransferPhase::kCommit, [&] { EXPECT_EQ(call.parent("eli"), "ada"); });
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
