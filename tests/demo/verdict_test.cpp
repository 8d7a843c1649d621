#include "demo/story/verdict.h"

#include <gmock/gmock.h>

namespace lanternhall::demo {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

nlohmann::json chat(int index, const std::string& text) {
  return {{"event", "applied"}, {"index", index}, {"kind", "chat"}, {"text", text}};
}

// Starts from a run in which all went well. Each test spoils one thing.
class VerdictTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ada.edges = {{"", {1, 1}}};
    bo.edges = {{"cy", {2, 1}}, {"ada", {2, 3}}};
    ada.applied = bo.applied = {chat(4, "one"), chat(5, "two")};
    bo.chats = {"one", "two"};
    bo.answers = {{"one", {true, 4}}, {"two", {true, 5}}};
    floor.capture(Time{});
    bo.reception.add(floor, datagram, Time{});
  }

  std::vector<int> broken() const {
    std::vector<int> numbers;
    int number = 0;
    for (const Verdict& verdict : judge(evidence)) {
      ++number;
      if (!verdict.held()) numbers.push_back(number);
    }
    return numbers;
  }

  Bytes datagram;
  Floor floor{Time{}, [this](const SentPacket& packet) { datagram = packet.datagram; }};
  Record ada{.name = "ada"};
  Record bo{.name = "bo"};
  Evidence evidence{.records = {&ada, &bo},
                    .steps = {{"move", true, {{"bo", 299ms}}}, {"kill", false, {{"bo", 6s}}}},
                    .planned_moves = 1,
                    .failed_move = {true, {"ada"}, {"ada"}}};
};

TEST_F(VerdictTest, AGoodRunHolds) { EXPECT_THAT(broken(), IsEmpty()); }

TEST_F(VerdictTest, AnEmptyRunProvesNothing) {
  evidence = {};
  EXPECT_THAT(broken(), ElementsAre(1, 2, 3, 4));
}

TEST_F(VerdictTest, ARepeatedPacket) {
  bo.reception.add(floor, datagram, Time{});
  EXPECT_THAT(broken(), ElementsAre(1));
}

TEST_F(VerdictTest, TwoParentsUnderOneGeneration) {
  bo.edges[0].generation = bo.edges[1].generation;
  EXPECT_THAT(broken(), ElementsAre(1, 3));
}

TEST_F(VerdictTest, AnAcknowledgedChatThatASurvivorLacks) {
  ada.applied.pop_back();
  EXPECT_THAT(broken(), ElementsAre(2));
}

TEST_F(VerdictTest, TwoEventsAtOneIndex) {
  bo.applied[0] = chat(4, "other");
  EXPECT_THAT(broken(), ElementsAre(2));
}

TEST_F(VerdictTest, ASkippedIndex) {
  bo.applied.push_back(chat(7, "three"));
  EXPECT_THAT(broken(), ElementsAre(2));
}

TEST_F(VerdictTest, AChatAppliedTwice) {
  bo.applied.push_back(chat(6, "two"));
  EXPECT_THAT(broken(), ElementsAre(2));
}

TEST_F(VerdictTest, ARefusedChatThatTookEffect) {
  bo.answers["one"].acked = false;
  EXPECT_THAT(broken(), ElementsAre(2));
}

TEST_F(VerdictTest, AnAbortedMoveThatCostTheOldParent) {
  evidence.failed_move.after.parent = "cy";
  EXPECT_THAT(broken(), ElementsAre(3));
}

TEST_F(VerdictTest, ASurvivorLeftUnderADeadParent) {
  ada.alive = false;
  EXPECT_THAT(broken(), ElementsAre(3));
}

TEST_F(VerdictTest, ASlowPlannedMove) {
  evidence.steps[0].listeners[0].gap = 300ms;
  EXPECT_THAT(broken(), ElementsAre(4));
}

TEST_F(VerdictTest, ASlowRecoveryMustBeReported) {
  evidence.steps[1].listeners[0].gap = 6001ms;
  EXPECT_THAT(broken(), ElementsAre(4));
  evidence.steps[1].listeners[0].reported_disconnected = true;
  EXPECT_THAT(broken(), IsEmpty());
}

}  // namespace
}  // namespace lanternhall::demo
