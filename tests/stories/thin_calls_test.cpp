#include "open_microphones.h"

// Calls in which the root's own link is thin.
namespace lanternhall::story {
namespace {

class ThinCall : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, ThinCall, testing::Range<uint64_t>(1, 3));

TEST_P(ThinCall, TabsInOneHouseDivideItsUplinkAndDoNotTimeTheirLan) {
  const LinkKind line{
      .name = "house", .up_kbps = 2400, .down_kbps = 30e3, .delay_ms = 8, .household = {3, 3}};
  const Names house{"ada", "bo", "cy"};
  Story call({.seed = GetParam(), .video_kbps = 0, .has_pages = true});
  call.join_all(house,
                {.link = line, .nat = NatKind::kCone, .claimed_kbps = 0, .client = Client::kTab});
  call.run_for(3s);
  call.join_all({"di", "eli"}, {.client = Client::kTab});
  call.run_for(6s);

  for (const std::string& name : house) {
    EXPECT_THAT(call.stats(name).uplink_kbps, testing::AllOf(testing::Gt(400), testing::Lt(1000)));
  }
}

TEST_P(ThinCall, CamerasThatNobodyWatchesStayOffThroughAChangeOfRoot) {
  const Names all = numbered(16);
  Story call({.seed = GetParam(), .fps = 10, .layers_kbps = {60, 200}, .cameras = 16});
  for (const std::string& name : all) {
    call.join(name, {.link = kPhone});
    call.tell(name, [](Peer& peer, Time now) { peer.watch(now, {.tiles = 2}); });
  }
  call.run_for(5s);
  const auto running = [&] {
    return std::ranges::count_if(all, [&](const std::string& name) {
      const auto advice = call.diary(name).all<SendAdvice>();
      return advice.empty() || advice.back().layers_kbps.front() != 0;
    });
  };
  ASSERT_LE(running(), 4);

  call.transfer_host("m0");
  EXPECT_FALSE(call.run_until([&] { return running() > 6; }, 4s));
  EXPECT_NE(call.host(), "m0");
}

TEST_P(ThinCall, APhoneThatSpeaksKeepsItsChildOnlyWhileItsUploadNeedsLittleRepair) {
  Story call({.seed = GetParam(), .video_kbps = 900});
  call.join("ada", {.link = kFibre});
  call.join("phone", {.link = kPhone});
  call.join("cy");
  call.run_for(3s);
  call.place("cy", "phone");
  call.give_floor("phone");
  call.run_for(4s);
  ASSERT_EQ(call.parent("cy"), "phone");

  call.impair({"ada"}, {.loss = {0.15}});
  EXPECT_TRUE(call.run_until([&] { return call.parent("cy") != "phone"; }, 8s));
}

}  // namespace
}  // namespace lanternhall::story
