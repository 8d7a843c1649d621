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

TEST(AHostAfterABriefOne, DoesNotSayThatHostsOnlyGiveUp) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Story call({.seed = seed, .video_kbps = 0});
    call.join_all(numbered(6));
    call.run_for(5s + seed * 130ms);
    call.partition(numbered(2), 3500ms, true, true);
    call.run_for(10s);
    for (const StateChanged& said : call.diary(call.host()).all<StateChanged>())
      EXPECT_THAT(said.why, testing::Not(HasSubstr("gave up"))) << seed;
  }
}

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

TEST(AVisitor, IsNotCutOffByABlipOfTwoSeconds) {
  Story call({.video_kbps = 0, .servers = 1, .first_invite = true});
  wait_in_the_lobby(call, 40s);
  for (int blip = 0; blip < 20; ++blip, call.run_for(8s)) call.partition({"bo"}, 2s);
  EXPECT_FALSE(has_said_disconnected(call, "bo"));
}

void build_queue(Story& call, const std::string& from, const std::string& to, Duration length) {
  for (Duration queue{}; queue < length; queue += 50ms) {
    Rule& rule = call.delay(kEverything, queue).from(from).to(to);
    call.run_for(200ms);
    rule.end();
  }
  call.delay(kEverything, length).from(from).to(to);
}

// The checker is not told of queues that rules make, so it blames the call for their late audio.
void while_bo_talks(const std::function<void(Story&)>& play) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter set_aside(&results);
    Story call({.video_kbps = 0});
    call.join("ada");
    call.join_all({"bo", "cy"}, {.max_children = 0});
    call.give_floor("bo");
    call.run_for(3s);
    play(call);
  }
  for (int at = 0; at < results.size(); ++at)
    EXPECT_THAT(results.GetTestPartResult(at).message(), HasSubstr("no timely audio"));
}

TEST(Speech, OverASecondLateIsNoConnectionForAnyListenerUntilItEnds) {
  while_bo_talks([](Story& call) {
    build_queue(call, "bo", "ada", 1200ms);
    call.run_for(2500ms);
    // For longer than a queue can stand before it passes for the path's own delay.
    for (int second = 0; second < 45; ++second, call.run_for(1s)) {
      for (const char* name : {"ada", "cy"}) {
        ASSERT_THAT(call.diary(name).all<StateChanged>().back().why, HasSubstr("speaker's uplink"))
            << name << " at " << second;
      }
    }
    call.give_floor("ada");
    call.run_for(1s);
    EXPECT_EQ(call.state("cy"), PeerState::kConnected);
    EXPECT_TRUE(call.settle());
  });
}

TEST(Speech, IsStaleIfItsTwoLegsTogetherTakeOverASecond) {
  while_bo_talks([](Story& call) {
    build_queue(call, "bo", "ada", 700ms);
    build_queue(call, "ada", "cy", 700ms);
    call.run_for(5s);
    EXPECT_EQ(call.state("cy"), PeerState::kDisconnected);
    const auto why = [&](const char* name) {
      return call.diary(name).all<StateChanged>().back().why;
    };
    EXPECT_THAT(why("cy"), HasSubstr("over a second late"));
    // One leg is under a second, though it is still a queue that nobody can talk through.
    EXPECT_THAT(why("ada"), HasSubstr("too late to be played"));
  });
}

TEST(Speech, BehindAQueueOnItsTalkersUplinkIsNoConnectionForAnyListener) {
  while_bo_talks([](Story& call) {
    build_queue(call, "bo", "ada", 600ms);
    call.run_for(5s);
    for (const char* name : {"ada", "cy"})
      EXPECT_THAT(call.diary(name).all<StateChanged>().back().why, HasSubstr("too late")) << name;
  });
}

TEST(Speech, BehindAQueueAboveTheParentIsNoConnection) {
  while_bo_talks([](Story& call) {
    call.join("di");
    call.join("eli");
    call.place("eli", "di");
    call.place("cy", "eli");
    build_queue(call, "di", "eli", 600ms);
    call.run_for(5s);
    ASSERT_EQ(call.parent("cy"), "eli");
    EXPECT_THAT(call.diary("cy").all<StateChanged>().back().why, HasSubstr("too late"));
  });
}

TEST(Speech, IsNotStaleForOneHiccupOnALongPath) {
  Story call({.video_kbps = 0});
  call.join("ada");
  call.join("cy", {.max_children = 0});
  LinkKind satellite = kCable;
  satellite.delay_ms = 500;
  call.join("bo", {.link = satellite, .max_children = 0});
  call.give_floor("bo");
  call.run_for(10s);
  call.impair({"bo"}, {.delay_ms = 700}, 700ms);
  call.run_for(20s);
  for (const char* name : {"ada", "cy"}) EXPECT_FALSE(has_said_disconnected(call, name)) << name;
}

TEST(Speech, IsNotStaleForAQueueOnItsTalkersDownlink) {
  while_bo_talks([](Story& call) {
    build_queue(call, "ada", "bo", 2500ms);
    call.run_for(1min);
    EXPECT_FALSE(has_said_disconnected(call, "cy"));
  });
}

}  // namespace
}  // namespace lanternhall::story
