#include "support/story.h"

// Promise 4 where it is hardest: phones in three regions, each with room for two children and none
// to spare. A hop takes up to 80 ms, so a careless tree or a queue makes audio too late to play.
namespace lanternhall::story {
namespace {

constexpr Duration kPlannedGap = 300ms;
const Names kPhones{"ada", "bo", "cy", "di", "eli", "fay", "gus", "hal", "ivy"};

class CrampedCall : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    const Names regions{"north", "south", "west"};
    for (size_t i = 0; i < kPhones.size(); ++i) {
      call.join(kPhones[i], {.region = regions[i % regions.size()], .link = kPhone});
    }
    call.run_for(10s);
    call.mark();
  }

  void expect_no_break(const Names& excused) {
    call.run_for(6s);
    for (const std::string& name : kPhones) {
      if (std::ranges::count(excused, name) > 0) continue;
      EXPECT_LT(call.gap(name), kPlannedGap) << name << " in " << call.tree();
    }
  }

  const std::string& member = kPhones[GetParam()];
  Story call{{.seed = GetParam(), .video_kbps = 900, .rtt_cross_region_ms = 70}};
};

TEST_P(CrampedCall, AnyMemberMayStartToSpeak) {
  call.give_floor(member);
  expect_no_break({"ada", member});
}

TEST_P(CrampedCall, AnyMemberMayTakeOver) {
  call.give_floor("bo");
  call.run_for(5s);
  call.mark();
  EXPECT_EQ(call.await(call.transfer_host("ada", member)), Answer::kAcked);
  expect_no_break({"bo"});
}

TEST_P(CrampedCall, TheHostMayLeaveWhoeverSpeaks) {
  call.give_floor(member);
  call.run_for(5s);
  call.mark();
  call.leave("ada");
  expect_no_break({"ada", member});
}

INSTANTIATE_TEST_SUITE_P(Phones, CrampedCall, testing::Range<size_t>(1, 9));

TEST(Speaker, GivesAwayTheChildThatItsOwnVideoLeavesNoRoomFor) {
  Story call({.video_kbps = 900});
  call.join("ada");
  call.join_all({"bo", "cy", "di"}, {.link = kPhone});
  call.place("cy", "bo");
  call.place("di", "bo");
  call.run_for(5s);
  ASSERT_EQ(call.stats("bo").children.size(), 2U);

  call.mark();
  call.give_floor("bo");
  call.run_for(1s);
  EXPECT_EQ(call.stats("bo").children.size(), 1U);
  call.run_for(2s);
  for (const char* name : {"cy", "di"}) EXPECT_EQ(call.missed(name), 0U) << name;

  call.give_floor("ada");
  call.run_for(1s);
  EXPECT_EQ(call.stats("bo").capacity, 2U);
}

TEST(Speaker, IsHeardAsSoonAsItsStalledLinkIsBack) {
  LinkKind wifi = kPhone;
  wifi.stalls_per_min = 6;
  wifi.stall_ms = {500, 500};
  wifi.stall_holds = true;
  Story call({.video_kbps = 900});
  call.join_all({"ada", "bo", "cy"});
  call.join("di", {.link = wifi});
  call.give_floor("di");
  call.run_for(1s);
  call.mark();
  call.run_for(20s);
  EXPECT_THAT(call.gap("bo"), testing::AllOf(testing::Ge(500ms), testing::Lt(600ms)));
}

size_t keyframes_asked_after_stalls(LinkKind link, Setting setting) {
  link.stalls_per_min = 6;
  link.stall_ms = {400, 400};
  link.stall_holds = true;
  setting.video_kbps = 900;
  Story call(setting);
  call.join_all({"ada", "bo", "cy"});
  call.join("di", {.link = link, .max_children = 0});
  call.give_floor("di");
  call.run_for(1s);
  const size_t before = call.diary("di").all<KeyframeWanted>().size();
  call.run_for(20s);
  EXPECT_GE(call.gap("bo"), 400ms);
  return call.diary("di").all<KeyframeWanted>().size() - before;
}

// A stall that ends shortly before a keyframe is due needs none, so the phone has three calls.
TEST(Speaker, AsksForAKeyframeAfterAStallOnlyIfItsBacklogWouldBeSlowToClear) {
  size_t by_phones = 0;
  for (uint64_t seed = 1; seed <= 3; ++seed)
    by_phones += keyframes_asked_after_stalls(kPhone, {.seed = seed});
  EXPECT_GE(by_phones, 3U);
  EXPECT_EQ(keyframes_asked_after_stalls(kCable, {}), 0U);
}

TEST(SpeakingSuccessor, HasTheRoomOfItsUploadAsSoonAsItHosts) {
  Story call({.video_kbps = 900});
  call.join("ada", {.link = kPhone});
  call.join("bo", {.link = kPhone});
  call.join("cy", {.link = kPhone});
  call.give_floor("bo");
  call.run_for(5s);
  ASSERT_EQ(call.stats("bo").capacity, 1U);
  call.transfer_host("ada", "bo");
  ASSERT_TRUE(call.run_until([&] { return call.count("bo", TraceKind::kHostBegan) > 0; }));

  EXPECT_EQ(call.stats("bo").capacity, 2U);
}

TEST(Speaker, KeepsItsRoomThroughABurstOfHeldInput) {
  Story call({.video_kbps = 900});
  call.join_all({"ada", "bo"});
  call.give_floor("bo");
  call.run_for(5s);
  const uint32_t before = call.stats("bo").capacity;
  call.lose(Channel::kMedia).from("bo");  // the checker knows nothing of these packets
  call.tell("bo", [](Peer& peer, Time now) {
    const Bytes payload(1000);
    for (int packet = 0; packet < 400; ++packet) {
      peer.publish(now, {.kind = MediaKind::kVideo, .ends_frame = true, .payload = payload});
    }
  });

  EXPECT_FALSE(call.run_until([&] { return call.stats("bo").capacity < before; }, 300ms));
}

}  // namespace
}  // namespace lanternhall::story
