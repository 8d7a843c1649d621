#include "support/story.h"

// Members ask for the hub's slots just as the hub itself goes under bo, who is one of them.
namespace lanternhall::story {
namespace {

constexpr uint32_t kHubSlots = 3;
constexpr Duration kAdviceDelay = 200ms;
// Well within a move's lease.
constexpr Duration kPromptly = 700ms;

class MovingHub : public testing::Test {
 protected:
  void seat(const std::string& name, const std::string& parent, uint32_t slots) {
    call.join(name, {.max_children = slots});
    seats.emplace_back(name, parent);
    call.place(name, parent);
  }

  // The hub ends a long chain, and bo's subtree has the only other free slot.
  void gather(bool bo_is_full) {
    call.join("ada", {.link = kFibre, .max_children = 5});
    for (const char* name : {"cy", "di", "eli"}) seat(name, "ada", 0);
    seat("bo", "ada", 1);
    if (bo_is_full) seat("b1", "bo", 1);
    std::string last = "ada";
    for (const char* name : {"a1", "a2", "a3", "a4", "a5"}) {
      seat(name, std::exchange(last, name), 1);
    }
    call.join("hub", {.max_children = kHubSlots});
    call.place("hub", last);
  }

  // Only the hub's pin runs out.
  void run_until_the_hub_is_advised() {
    call.run_for(30s);
    for (const auto& [name, parent] : seats) call.place(name, parent);
    const Rule& advice = call.delay(tree::Advice{}, kAdviceDelay).to("hub");
    ASSERT_TRUE(call.run_until([&] { return advice.hits() > 0; }, 40s));
  }

  void ask(const Names& members) {
    for (const std::string& member : members) moves.push_back(call.move(member, "hub"));
  }

  Story call{{.video_kbps = 0}};
  std::vector<std::pair<std::string, std::string>> seats;
  std::vector<Ticket> moves;
};

// Whether the advice is for a child of bo, and how many ms after it the others ask.
class CrowdAndAdvice : public MovingHub,
                       public testing::WithParamInterface<std::tuple<bool, int>> {};

TEST_P(CrowdAndAdvice, EverySlotIsTakenAtOnce) {
  const auto [below_bo, offset_ms] = GetParam();
  gather(below_bo);
  run_until_the_hub_is_advised();
  call.run_for(kAdviceDelay + 1ms * offset_ms);
  call.mark();
  ask({"bo", "cy", "di", "eli"});
  call.run_for(kPromptly);

  EXPECT_THAT(call.stats("hub").children, testing::SizeIs(kHubSlots));
  for (const Ticket& move : moves) {
    EXPECT_NE(call.await(move), Answer::kNone) << move.who;
    EXPECT_EQ(call.count(move.who, AbortReason::kLeaseEnded), 0U) << move.who;
    EXPECT_LT(call.gap(move.who), 300ms) << move.who;
  }
}

INSTANTIATE_TEST_SUITE_P(Offsets, CrowdAndAdvice,
                         testing::Combine(testing::Bool(), testing::Range(-140, 220, 40)));

TEST_F(MovingHub, AMemberThatRescuesTheHubHoldsUpNoOtherMove) {
  gather(false);
  call.run_for(8s);
  for (const char* other : {"ada", "a4"}) call.lose(tree::Rescue{}).to(other);
  Rule& commits = call.lose(tree::Commit{});
  call.when("bo", TraceKind::kAttemptCommitting, [&] { call.lose(kEverything).from("a5"); });
  call.when("hub", TraceKind::kSwapped, [&] { commits.end(); });
  ask({"bo", "cy", "di"});
  call.run_for(kPromptly);

  EXPECT_EQ(call.answer(moves[0]), Answer::kRefused);
  EXPECT_EQ(call.parent("hub"), "bo");
  EXPECT_THAT(call.stats("hub").children, testing::IsSupersetOf({"cy", "di"}));
}

TEST_F(MovingHub, AMemberWithASlotAtTheHubIsItsStandbyNoLonger) {
  gather(false);
  call.run_for(8s);
  ASSERT_EQ(call.stats("hub").standby, "bo");
  call.lose(tree::Commit{});
  ask({"bo"});
  call.run_for(100ms);

  EXPECT_NE(call.stats("hub").standby, "bo");
}

// How many ms after the hub's parent the crowd asks.
class SinkingHub : public MovingHub, public testing::WithParamInterface<int> {};

// Bo's own move would now close a loop, so only one of the two can be made.
TEST_P(SinkingHub, ACrowdMovesThoughTheHubsParentGoesBelowOneOfThem) {
  gather(false);
  call.run_for(8s);
  const Ticket above = call.move("a5", "bo");
  call.run_for(1ms * GetParam());
  ask({"bo", "cy", "di"});
  call.run_for(kPromptly);

  EXPECT_EQ(call.answer(moves[1]), Answer::kAcked);
  EXPECT_EQ(call.answer(moves[2]), Answer::kAcked);
  EXPECT_THAT((std::array{call.await(above), call.await(moves[0])}),
              testing::UnorderedElementsAre(Answer::kAcked, Answer::kRefused));
}

INSTANTIATE_TEST_SUITE_P(Offsets, SinkingHub, testing::Values(0, 30, 80, 130, 180));

}  // namespace
}  // namespace lanternhall::story
