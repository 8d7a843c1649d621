#include "support/story.h"

// Planned handoffs in calls where nearly every seat is taken.
namespace lanternhall::story {
namespace {

constexpr Duration kPlannedGap = 300ms;
const Person kTwoSeats{.max_children = 2};
const Person kOneSeat{.max_children = 1};
const Person kNoSeat{.max_children = 0};
const Person kCarrier{.nat = NatKind::kSymmetric, .max_children = 0};

TEST(TradedLeaf, GoesStraightToTheOrphanThoughOneNoticeIsLost) {
  Story call({.rtt_same_region_ms = 140});
  call.join("ada", kOneSeat);
  call.join("leaf", kNoSeat);
  call.run_for(2s);
  call.lose(tree::MapUpdate{}).to("leaf");
  call.lose(tree::Refusal{}).from("ada").to("leaf").once();
  call.mark();

  call.join("bo", kOneSeat);
  call.run_for(1s);
  EXPECT_EQ(call.parent("leaf"), "bo");
  EXPECT_LT(call.gap("leaf"), 220ms);
}

TEST(TradedLeaf, IsOneThatCanReachTheOrphan) {
  Story call;
  call.join("ada", kTwoSeats);
  call.join("carrier", kCarrier);
  call.run_for(1s);
  call.join("leaf", kNoSeat);
  call.run_for(2s);

  call.join("bo", {.nat = NatKind::kCone, .max_children = 1});
  call.run_for(1s);
  EXPECT_EQ(call.count("carrier", TraceKind::kParentDropped), 0U);
  EXPECT_EQ(call.parent("leaf"), "bo");
}

TEST(FormerLeaf, TellsItsParentAtOnce) {
  Story call;
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.place("cy", "ada");
  ASSERT_TRUE(call.run_until(
      [&, &renewals = call.watch(tree::Renew{}).from("bo")] { return renewals.hits() > 0; }));

  const Rule& renewals = call.watch(tree::Renew{}).from("bo");
  call.move("cy", "bo");
  call.run_for(250ms);
  ASSERT_EQ(call.parent("cy"), "bo");
  EXPECT_GT(renewals.hits(), 0U);
}

TEST(OldHost, TakesNoLeafsSlotWhileItHoldsASeat) {
  Story call({.rtt_same_region_ms = 60});
  call.join_all({"ada", "bo"}, kTwoSeats);
  call.join("leaf", kNoSeat);
  call.join("cy", kOneSeat);
  call.place("leaf", "bo");
  call.place("cy", "bo");
  call.run_for(2s);
  call.mark();

  EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.run_for(1s);
  EXPECT_EQ(call.count("leaf", TraceKind::kAttemptCommitting), 0U) << call.tree();
}

TEST(OldHost, DoesNotSeatItselfBelowAChildThatCouldNotMove) {
  Story call({.rtt_same_region_ms = 60});
  call.join("ada", kTwoSeats);
  call.join("bo", kOneSeat);
  call.join("di", {.link = kPhone, .max_children = 1});
  call.place("di", "bo");
  call.join("cy", kTwoSeats);
  call.place("cy", "ada");
  call.join("eli", kNoSeat);
  call.place("eli", "cy");
  call.run_for(2s);
  call.lose(tree::Advice{}).to("cy");
  call.mark();

  EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  ASSERT_TRUE(call.run_until([&] { return call.count("ada", TraceKind::kSwapped) > 0; }, 3s));
  call.run_for(1s);
  EXPECT_EQ(call.steps("ada", TraceKind::kAttemptBegan).front().other,
            call.steps("ada", TraceKind::kSwapped).front().other);
  for (const char* name : {"cy", "eli"}) EXPECT_LT(call.gap(name), kPlannedGap) << name;
}

// Its child's only seat is behind its present feed, and the relay's own parent is out of reach.
TEST(LeavingRelay, WithNoHeirEndsTheFeedOnceItsChildHasASeat) {
  Story call({.rtt_same_region_ms = 100});
  call.join("ada", {.nat = NatKind::kCone, .max_children = 2});
  call.join("relay", kOneSeat);
  call.join("carrier", kCarrier);
  call.join_all({"bo", "cy"}, {.nat = NatKind::kCone, .max_children = 1});
  call.join("thin", {.max_children = 1, .claimed_kbps = 300});
  call.place("carrier", "relay");
  call.run_for(3s);
  call.mark();

  call.leave("relay");
  call.run_for(1s);
  EXPECT_EQ(call.parent("carrier"), "thin") << call.tree();
  EXPECT_LT(call.gap("carrier"), 200ms);
}

TEST(OldHost, NamesAnotherSeatIfThePlannedOneIsTaken) {
  Story call;
  call.join("ada", kTwoSeats);
  call.join("bo", kOneSeat);
  call.join_all({"cy", "di"}, {.link = kPhone, .max_children = 1});
  call.place("di", "cy");
  call.run_for(2s);
  Rule& stall = call.lose(tree::Advice{});
  call.leave("ada");
  call.run_for(20ms);
  call.move("di", "bo");
  call.run_for(600ms);
  ASSERT_EQ(call.parent("di"), "bo");
  call.mark();
  stall.end();

  call.run_for(1s);
  EXPECT_EQ(call.parent("cy"), "di");
  EXPECT_LT(call.gap("cy"), kPlannedGap) << call.tree();
}

TEST(SurplusChild, StaysWhereItIsUntilTheHostHasChanged) {
  Story call({.video_kbps = 900, .rtt_same_region_ms = 60});
  call.join_all({"ada", "bo"});
  call.join("relay", {.claimed_kbps = 1800});
  call.join("cy");
  call.place("relay", "ada");
  call.place("cy", "relay");
  call.run_for(3s);
  Rule& stall = call.lose(tree::Crown{});
  const Rule& evictions = call.watch(tree::Advice{}).from("relay");
  call.mark();

  const Ticket ticket = call.transfer_host("ada", "bo");
  call.give_floor("relay");
  call.run_for(1200ms);
  EXPECT_GT(evictions.hits(), 0U);
  EXPECT_EQ(call.count("cy", kPlannedAttempt), 0U);
  stall.end();
  EXPECT_EQ(call.await(ticket), Answer::kAcked);
  EXPECT_TRUE(call.run_until([&] { return call.parent("cy") != "relay"; }, 2s));
}

TEST(Successor, IsNotOneWhoseTreeWouldBeTooDeep) {
  Story call({.rtt_same_region_ms = 120});
  call.join_all({"ada", "bo"}, {.link = kFibre, .max_children = 2});
  // One at a time, since two members cannot trade places in a full tree.
  for (const auto& [name, parent] :
       {std::pair("cy", "ada"), {"di", "bo"}, {"eli", "bo"}, {"fay", "cy"}, {"gus", "fay"}}) {
    call.join(name, {.max_children = 2, .claimed_kbps = 5000});
    call.run_for(1s);
    call.place(name, parent);
  }
  call.run_for(2s);

  EXPECT_EQ(call.await(call.transfer_host("ada")), Answer::kAcked);
  EXPECT_NE(call.host(), "bo");
}

TEST(DeepSuccessor, IsNotBroughtUpAtThePriceOfItsOwnLastSeat) {
  Story call({.rtt_same_region_ms = 90});
  call.join("ada", kTwoSeats);
  call.join("relay", kOneSeat);
  call.join("cy", kNoSeat);
  call.join("bo", kOneSeat);
  call.run_for(3s);
  ASSERT_EQ(call.parent("bo"), "relay") << call.tree();
  call.mark();

  const Ticket ticket = call.transfer_host("ada", "bo");
  call.when("ada", TransferPhase::kProbe, [&] { EXPECT_EQ(call.parent("cy"), "ada"); });
  EXPECT_EQ(call.await(ticket), Answer::kAcked);
}

TEST(NewSpeaker, IsToldOfTheSuccessorLateInATransfer) {
  Story call({.rtt_same_region_ms = 100});
  call.join_all({"ada", "bo", "cy", "di"});
  call.place("di", "cy");
  call.run_for(2s);
  call.lose(tree::MapUpdate{}).from("cy");
  Rule& stall = call.lose(tree::Crown{});
  const Ticket ticket = call.transfer_host("ada", "bo");
  call.run_for(400ms);
  const Rule& notices = call.watch(tree::MapUpdate{}).from("ada").to("di");
  call.give_floor("di");
  stall.end();

  EXPECT_EQ(call.await(ticket), Answer::kAcked);
  EXPECT_GT(notices.hits(), 0U);
}

}  // namespace
}  // namespace lanternhall::story
