#include "support/story.h"

// Planned handoffs in trees that have no hop to spare. Each takes 70 ms, so a speaker other than
// the host is heard in time down to a depth of four.
namespace lanternhall::story {
namespace {

const Person kRoomForOne{.max_children = 2, .claimed_kbps = 1800};
const Person kRoomForTwo{.max_children = 2};

class DeepHandoff : public testing::Test {
 protected:
  // Each becomes the child of the one before.
  void chain(std::string parent, const Names& names, const Person& person) {
    for (const std::string& name : names) {
      call.join(name, person);
      call.run_for(2s);
      call.place(name, std::exchange(parent, name));
    }
  }

  void expect_no_break(const Names& listeners) {
    call.run_for(6s);
    for (const std::string& name : listeners) {
      EXPECT_LT(call.gap(name), 300ms) << name << " in " << call.tree();
    }
  }

  Story call{{.video_kbps = 900, .rtt_same_region_ms = 120}};
};

TEST_F(DeepHandoff, ALeavingRelaysChildTakesAudioFromItsSiblingRatherThanSink) {
  call.join("ada", kRoomForTwo);
  chain("ada", {"sam"}, {.max_children = 0});
  chain("ada", {"relay"}, kRoomForTwo);
  chain("relay", {"a1", "a2", "a3"}, kRoomForOne);
  chain("relay", {"b1", "b2", "b3"}, kRoomForOne);
  call.give_floor("sam");
  call.run_for(3s);
  call.mark();

  call.leave("relay");
  expect_no_break({"a1", "a2", "a3", "b1", "b2", "b3"});
}

TEST_F(DeepHandoff, ALeavingRelaysOnlyChildAvoidsASeatThatSuitsOnlyThePresentSpeaker) {
  call.join("ada", kRoomForTwo);
  chain("ada", {"a1", "a2", "a3"}, kRoomForOne);
  chain("ada", {"relay", "b1", "b2"}, kRoomForOne);
  call.run_for(3s);
  call.mark();

  call.leave("relay");
  call.run_for(3s);
  call.give_floor("a1");
  expect_no_break({"b1", "b2"});
}

TEST_F(DeepHandoff, AStrongHostKeepsNoChildWhoseSubtreeWouldThenBeLate) {
  call.join("ada");
  chain("ada", {"a1", "a2", "a3", "a4"}, {.max_children = 1});
  chain("ada", {"heir"}, kRoomForOne);
  for (const char* leaf : {"bo", "cy", "di", "sam"}) chain("ada", {leaf}, {.max_children = 0});
  call.give_floor("sam");
  call.run_for(3s);
  call.mark();

  EXPECT_EQ(call.await(call.transfer_host("ada", "heir")), Answer::kAcked);
  expect_no_break({"a1", "a2", "a3", "a4", "bo", "cy", "di"});
}

TEST_F(DeepHandoff, TheOldHostDoesNotCountOnTheSlotThatItsSuccessorStillHolds) {
  const Person no_video_to_give{.max_children = 2, .claimed_kbps = 500};
  call.join("ada", kRoomForTwo);
  chain("ada", {"a1", "heir"}, kRoomForTwo);
  chain("a1", {"a2"}, no_video_to_give);
  chain("ada", {"b1", "b2"}, kRoomForTwo);
  chain("b1", {"b3"}, kRoomForTwo);
  call.give_floor("b2");
  call.run_for(3s);
  call.mark();

  EXPECT_EQ(call.await(call.transfer_host("ada", "heir")), Answer::kAcked);
  expect_no_break({"a1", "a2", "b1", "b3"});
  EXPECT_EQ(call.count("a2", TraceKind::kParentDropped), 0U);
}

TEST_F(DeepHandoff, AMemberWhoseLastSeatIsAboutToGoOnAdviceIsPassedOverAsSuccessor) {
  call.join("ada", kRoomForTwo);
  chain("ada", {"a1"}, {.max_children = 1});
  chain("ada", {"bo"}, {.max_children = 1});
  chain("a1", {"a2", "a3", "a4"}, {.max_children = 1});
  bool advised = false;
  call.when("bo", TraceKind::kSlotGranted, [&] { advised = true; });
  ASSERT_TRUE(call.run_until([&] { return advised; }, 70s));
  call.mark();

  EXPECT_EQ(call.await(call.transfer_host("ada")), Answer::kAcked);
  EXPECT_NE(call.host(), "bo");
  expect_no_break({"a1", "a2", "a3", "a4", "bo"});
}

TEST_F(DeepHandoff, ALeafTakesALeavingRelaysSlotWhereBothSubtreesAreFull) {
  call.join("ada", {.max_children = 1});
  chain("ada", {"relay"}, kRoomForTwo);
  chain("relay", {"a1", "a2"}, {.max_children = 1});
  chain("relay", {"b1", "b2"}, {.max_children = 1});
  chain("a2", {"leaf"}, kRoomForTwo);
  call.run_for(2s);
  call.mark();

  call.leave("relay");
  expect_no_break({"a1", "a2", "b1", "b2", "leaf"});
  EXPECT_EQ(call.parent("leaf"), "ada") << call.tree();
  EXPECT_EQ(call.count("", TraceKind::kRootBegan), 0U);
}

TEST_F(DeepHandoff, ALeavingHostDoesNotCountOnAnAdvisedMove) {
  call.join("ada", kRoomForTwo);
  chain("ada", {"a1"}, {.max_children = 1});
  chain("ada", {"bo"}, {.max_children = 1});
  chain("a1", {"a2", "a3", "a4"}, {.max_children = 1});
  call.lose(tree::Prepare{}).to("bo");
  bool advised = false;
  call.when("", TraceKind::kAttemptBegan, [&] { advised = true; });
  ASSERT_TRUE(call.run_until([&] { return advised; }, 70s));
  call.mark();

  call.leave("ada");
  expect_no_break({"bo", "a2", "a3", "a4"});  // a1 speaks
}

}  // namespace
}  // namespace lanternhall::story
