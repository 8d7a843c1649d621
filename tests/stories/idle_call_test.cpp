// A call in which nobody is heard or seen slows its pulse, and must still be repaired.

#include "stories/open_microphones.h"
#include "support/seeds.h"

namespace lanternhall::story {
namespace {

void gather_and_rest(Story& call) {
  call.join("m0", {.link = kFibre});
  call.join_all({"m1", "m2", "m3"});
  call.join("leaf", {.max_children = 0});
  call.place("leaf", "m2");
  call.run_for(20s);
  call.mark();
}

class AnIdleCall : public testing::Test {
 protected:
  void SetUp() override { gather_and_rest(call); }

  Story call{{.floors = 0}};
};

TEST_F(AnIdleCall, SendsALeafFewDatagrams) {
  const Rule& heartbeats = call.watch(Channel::kFeed).to("leaf");
  const Rule& others = call.watch(Channel::kTree).to("leaf");
  call.run_for(10s);

  EXPECT_LT(heartbeats.hits() + others.hits(), 120U);
}

TEST_F(AnIdleCall, ReplacesADeadRootWithinASecond) {
  call.kill("m0");
  call.run_for(1s);

  EXPECT_EQ(call.count("", TraceKind::kRootBegan), 1U);
  EXPECT_THAT(call.host(), testing::AnyOf("m1", "m2", "m3"));
  EXPECT_EQ(call.state("leaf"), PeerState::kConnected);
}

TEST_F(AnIdleCall, ReplacesADeadRelayWithinASecond) {
  call.kill("m2");
  call.run_for(1s);

  EXPECT_THAT(call.parent("leaf"), testing::AnyOf("m0", "m1", "m3"));
}

TEST_F(AnIdleCall, MovesAMemberWithoutARollback) {
  EXPECT_EQ(call.await(call.move("leaf", "m1")), Answer::kAcked);
  call.run_for(2s);

  EXPECT_EQ(call.parent("leaf"), "m1");
}

TEST_F(AnIdleCall, TakesNoLossForADeath) {
  for_each_seed(4, [](uint64_t seed) {
    Story lossy({.seed = seed, .floors = 0});
    gather_and_rest(lossy);
    lossy.impair({"m0", "m1", "m2", "m3", "leaf"}, {.loss = {.share = 0.1}});
    lossy.run_for(30s);

    EXPECT_EQ(lossy.count("", TraceKind::kRootBegan), 0U);
    EXPECT_EQ(lossy.count("", TraceKind::kSwapped), 0U);
  });
}

TEST_F(AnIdleCall, ReplaysWhatIsSaidBeforeTheRootsDeathIsKnown) {
  call.kill("m0");
  call.run_for(200ms);
  OpenRooms talker(call, 3, 4, kVoice);
  talker.run_for(1s);
  call.run_for(1s);

  for (const char* name : {"m1", "m2", "leaf"}) {
    EXPECT_EQ(std::ssize(call.diary(name).arrivals), 1s / check::kAudioInterval) << name;
  }
}

TEST_F(AnIdleCall, IsAsQuickAsEverOnceSomebodySpeaks) {
  OpenRooms talker(call, 3, 4, kVoice);
  talker.run_for(1s);
  EXPECT_EQ(call.count("", AbortReason::kCandidateGone), 0U);
  call.kill("m0");
  talker.run_for(200ms);

  EXPECT_EQ(call.count("", TraceKind::kRootBegan), 1U);
}

}  // namespace
}  // namespace lanternhall::story
