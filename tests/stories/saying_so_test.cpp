#include "stories/lost_calls.h"
#include "stories/open_microphones.h"

// The 6 s run from when a peer was last served, whatever troubles follow each other meanwhile.
namespace lanternhall::story {
namespace {

using testing::HasSubstr;

bool has_said_disconnected(const Story& call, const std::string& name) {
  return std::ranges::count(call.diary(name).all<StateChanged>(), PeerState::kDisconnected,
                            &StateChanged::state) > 0;
}

class HostsGroup : public testing::TestWithParam<std::tuple<size_t, bool>> {};

TEST_P(HostsGroup, ThatNobodyElseHearsSaysSoWithinSixSeconds) {
  const auto [size, hears_the_rest] = GetParam();
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Story call({.seed = seed, .video_kbps = 0});
    const Names group = numbered(size);
    call.join_all(numbered(9));
    call.run_for(5s + seed * 400ms);
    call.partition(group, kForever, hears_the_rest, true);
    call.run_for(6s);
    for (const std::string& name : group)
      EXPECT_EQ(call.state(name), PeerState::kDisconnected) << name << ", seed " << seed;
    EXPECT_EQ(call.state("m8"), PeerState::kConnected);
  }
}

INSTANTIATE_TEST_SUITE_P(OfEachSize, HostsGroup,
                         testing::Combine(testing::Values(1, 2, 3, 4), testing::Bool()));

TEST(AHostsLastWord, IsDatedByWhenItWasSaidThoughItWaitedOnTheWay) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo"});
  call.run_for(5s);
  ASSERT_EQ(call.await(call.chat("ada", "the last line")), Answer::kAcked);
  call.delay(Channel::kLog, 1500ms).from("ada").to("bo");
  call.set_rendezvous_up(false);
  call.run_for(6s);
  EXPECT_EQ(call.state("bo"), PeerState::kDisconnected);
}

void wait_in_the_lobby(Story& call, Duration length) {
  call.join("ada");
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kDoor, "lobby")), Answer::kAcked);
  call.run_for(3s);
  call.arrive("bo");
  call.run_for(length);
  ASSERT_EQ(call.state("bo"), PeerState::kWaiting);
}

TEST(AVisitor, SaysWithinSixSecondsThatItIsCutOff) {
  for (const uint32_t servers : {1, 3}) {
    for (const Duration waited : {5s, 40s, 41s, 42s}) {
      Story call({.video_kbps = 0, .servers = servers, .first_invite = true});
      wait_in_the_lobby(call, waited);
      call.partition({"bo"});
      call.run_for(6s);
      EXPECT_EQ(call.state("bo"), PeerState::kDisconnected);
      call.heal();
      EXPECT_TRUE(call.run_until([&] { return call.state("bo") == PeerState::kWaiting; }, 6s));
    }
  }
}

TEST(AVisitor, IsNotCutOffByALossyLine) {
  Story call({.video_kbps = 0, .servers = 1, .first_invite = true});
  wait_in_the_lobby(call, 40s);
  call.impair({"bo"}, {.loss = {0.1}});
  call.run_for(5min);
  EXPECT_FALSE(has_said_disconnected(call, "bo"));
}

TEST(SpeechOverASecondLate, IsNoConnectionForAnyListenerUntilItEnds) {
  Story call({.audio_kbps = 128});
  call.join_all({"ada", "bo", "cy"}, {.link = kFibre});
  call.place("cy", "bo");
  const LinkKind thin{
      .name = "thin", .up_kbps = 135, .down_kbps = 20e3, .queue_ms = 1200, .delay_ms = 10};
  call.join("di", {.link = thin, .max_children = 0, .claimed_kbps = 0});
  call.run_for(8s);
  call.give_floor("di");
  call.run_for(7s);
  // For longer than a queue can stand before it passes for the path's own delay.
  for (int second = 0; second < 45; ++second, call.run_for(1s)) {
    for (const char* name : {"ada", "bo", "cy"}) {
      ASSERT_EQ(call.state(name), PeerState::kDisconnected) << name << " at " << second;
      ASSERT_THAT(call.diary(name).all<StateChanged>().back().why, HasSubstr("speaker's uplink"));
    }
  }
  call.give_floor("bo");
  call.run_for(1s);
  EXPECT_EQ(call.state("cy"), PeerState::kConnected);
  EXPECT_TRUE(call.settle());
}

}  // namespace
}  // namespace lanternhall::story
