#include "open_microphones.h"

// The host's downlink becomes useless, while all that it sends still arrives.
namespace lanternhall::story {
namespace {

class ADeafHost : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    call.join_all(all);
    call.give_floor("m7");
    call.run_for(4s);
    call.mark();
  }

  void lose_nine_in_ten() {
    call.lose(kEverything).to("m0").only_if([&](Reader) { return random.chance(0.9); });
  }

  void expect_the_others_to_have_heard(Time since) {
    for (size_t seat = 1; seat < 7; ++seat) {
      EXPECT_GT(voice_in_time(call, all[seat], since), 0.98) << all[seat];
      EXPECT_EQ(call.state(all[seat]), PeerState::kConnected) << all[seat];
    }
  }

  void expect_another_host_as_its_queue_grows(int steps, Duration each) {
    for (int step = 0; step < steps; ++step) {
      call.delay(kEverything, each).to("m0");
      call.run_for(20ms);
    }
    call.run_for(3500ms);
    const Time since = call.now();
    call.run_for(1400ms);
    EXPECT_NE(call.host(), "m0");
    expect_the_others_to_have_heard(since);
  }

  // The checker sees no rule. m0 may go without media only while it says so, and can disturb the
  // call throughout. The checker lets a peer that is cut off be a second root, and this does not.
  void expect_the_others_to_go_on() {
    const Time since = call.now();
    call.mark();
    while (call.now() < since + 15s) {
      call.count_as_cut_off("m0", call.state("m0") == PeerState::kDisconnected);
      call.run_for(20ms);
    }
    EXPECT_NE(call.host(), "m0");
    EXPECT_EQ(call.count("m0", TraceKind::kOriginated), 0U);
    EXPECT_GT(call.count(call.host(), TraceKind::kOriginated), 0U);
    expect_the_others_to_have_heard(since);
    call.heal();
    call.count_as_cut_off("m0", false);
    EXPECT_TRUE(call.settle());
  }

  const Names all = numbered(8);
  Random random{GetParam()};
  Story call{{.seed = GetParam(), .rtt_same_region_ms = 20}};
};

TEST_P(ADeafHost, WhoseDownlinkFillsToTwoSecondsIsReplaced) {
  expect_another_host_as_its_queue_grows(50, 40ms);
  EXPECT_EQ(call.state("m0"), PeerState::kDisconnected);
  expect_the_others_to_go_on();
}

TEST_P(ADeafHost, ThatHearsOneDatagramInTenIsReplaced) {
  lose_nine_in_ten();
  call.run_for(6s);
  expect_the_others_to_go_on();
}

TEST_P(ADeafHost, ComesBackAsAMemberWhenItHearsAgain) {
  lose_nine_in_ten();
  ASSERT_TRUE(call.run_until([&] { return call.count("", TraceKind::kHostBegan) > 0; }, 6s));
  call.heal();
  EXPECT_TRUE(call.settle());
}

TEST_P(ADeafHost, ThatStillHearsOneDatagramInThreeHandsOverAndFeedsNobody) {
  call.lose(kEverything).to("m0").only_if([&](Reader) { return random.chance(0.66); });
  call.run_for(8s);
  const Time since = call.now();
  call.run_for(20s);
  EXPECT_NE(call.host(), "m0");
  for (const std::string& name : all) EXPECT_NE(call.parent(name), "m0") << name;
  expect_the_others_to_have_heard(since);
}

// The story ends before m0's own late audio would count, since the checker sees no rule.
TEST_P(ADeafHost, WhoseDownlinkFillsToHalfASecondHandsOverAtOnce) {
  expect_another_host_as_its_queue_grows(25, 20ms);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ADeafHost, testing::Values(1, 2, 3));

}  // namespace
}  // namespace lanternhall::story
