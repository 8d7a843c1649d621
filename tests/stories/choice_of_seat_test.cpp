#include "support/story.h"

// Who is given children, and who is moved, where the cheapest tree would break a promise.
namespace lanternhall::story {
namespace {

const Person kLeaf{.max_children = 0};

void cap(Story& call, const std::string& name) {
  call.tell(name, [](Peer& peer, Time now) { peer.watch(now, {.max_kbps = 300}); });
}

class CappedMember : public testing::Test {
 protected:
  void SetUp() override { call.join_all({"ada", "bo", "cy", "di"}); }

  Story call;
};

TEST_F(CappedMember, IsNotMadeTheRootForItsFastUplink) {
  call.join("eli", {.link = kFibre});
  cap(call, "eli");
  call.run_for(8s);
  EXPECT_EQ(call.await(call.transfer_host("ada", "eli")), Answer::kRefused);
  call.leave(call.host());
  call.run_for(3s);
  call.kill(call.host());
  call.run_for(2s);

  EXPECT_EQ(call.count("eli", TraceKind::kRootBegan), 0U);
}

TEST_F(CappedMember, HandsTheRootOverIfItHasIt) {
  call.run_for(2s);
  cap(call, "ada");
  call.run_for(8s);

  EXPECT_NE(call.host(), "ada");
  EXPECT_THAT(call.stats("ada").children, testing::IsEmpty());
}

TEST(SuccessorOfLeaves, HasASlotFreedBeforeItIsCrowned) {
  Story call({.rtt_same_region_ms = 20});
  call.join("ada", {.max_children = 3});
  call.join_all({"bo", "cy"}, kLeaf);
  call.join_all({"relay", "next"}, {.max_children = 3});
  for (const char* name : {"bo", "cy", "relay"}) {
    ASSERT_EQ(call.await(call.move(name, "ada")), Answer::kAcked);
  }
  ASSERT_EQ(call.await(call.move("next", "relay")), Answer::kAcked);
  for (const char* name : {"di", "eli", "fay"}) {
    call.join(name, kLeaf);
    ASSERT_EQ(call.await(call.move(name, "next")), Answer::kAcked);
  }
  call.give_floor("bo");
  call.run_for(2s);
  call.mark();

  EXPECT_EQ(call.await(call.transfer_host("ada", "next")), Answer::kAcked);
  call.run_for(5s);
  for (const char* name : {"ada", "cy", "relay", "next", "di", "eli", "fay"}) {
    EXPECT_LT(call.gap(name), 300ms) << name;
  }
}

TEST(NamedParent, IsKeptWhenARelayAboveItLeaves) {
  Story call({.rtt_same_region_ms = 20});
  call.join("ada", {.max_children = 4});
  call.join_all({"p1", "p2", "p3"}, kLeaf);
  call.join("relay", {.max_children = 4});
  call.join_all({"p4", "p5", "p6"}, kLeaf);
  call.join("named", {.max_children = 1});
  call.join("member", {.max_children = 4});
  ASSERT_EQ(call.await(call.move("member", "named")), Answer::kAcked);
  for (const char* name : {"p4", "p5", "p6", "named"}) call.place(name, "relay");
  call.run_for(2s);
  call.mark();
  call.leave("relay");
  call.run_for(5s);

  EXPECT_EQ(call.parent("member"), "named");
  EXPECT_LT(call.gap("p4"), 300ms);
}

TEST(LateMember, ClimbsToASlotThatItReachesOnlyThroughAThird) {
  Story call({.video_kbps = 0, .rtt_same_region_ms = 160});
  const auto phone = [](uint32_t slots) {
    return Person{.nat = NatKind::kSymmetric, .max_children = slots};
  };
  call.join("ada", {.max_children = 1});
  call.join("top", phone(2));
  call.join("leaf", phone(0));
  call.join("mid", phone(1));
  call.join("last", phone(0));
  ASSERT_EQ(call.parent("last"), "mid");
  call.run_for(1s);
  call.leave("leaf");

  EXPECT_TRUE(call.run_until([&] { return call.parent("last") == "top"; }, 5s));
}

// Every edge below bo is relayed by ada, so audio reaches eve 450 ms old. A slot at 270 comes free.
TEST(LateMember, HearsInTimeOnceARelayedSlotAboveItIsFree) {
  Story call({.video_kbps = 0, .rtt_same_region_ms = 160});
  call.join("ada", {.max_children = 1});
  call.join("bo", {.nat = NatKind::kSymmetric, .max_children = 2});
  call.join("di", {.nat = NatKind::kSymmetric, .max_children = 0});
  call.join("cy", {.nat = NatKind::kSymmetric, .max_children = 1});
  call.join("eve", {.nat = NatKind::kSymmetric, .max_children = 0});
  ASSERT_EQ(call.parent("eve"), "cy");
  call.leave("di");
  call.run_for(30s);

  EXPECT_LT(call.stats("eve").depth, 3U);
}

}  // namespace
}  // namespace lanternhall::story
