#include "support/story.h"

// Meetings with every camera on, whose founder's link cannot carry them. Nobody is told its uplink.
namespace lanternhall::story {
namespace {

const Person kHome{.claimed_kbps = 0};
const Person kCapped{
    .link = {.name = "capped", .up_kbps = 420, .down_kbps = 800, .queue_ms = 300, .delay_ms = 25},
    .claimed_kbps = 0};
const Person kNarrow{
    .link = {.name = "narrow", .up_kbps = 15e3, .down_kbps = 1500, .queue_ms = 300, .delay_ms = 5},
    .claimed_kbps = 0};
const Names kHomes{"cy", "di", "eli", "fay"};

class ThinRoot : public testing::TestWithParam<uint64_t> {
 protected:
  bool a_home_hosts() const { return std::ranges::count(kHomes, call.host()) > 0; }

  Story call{{.seed = GetParam(), .layers_kbps = {130, 420, 1300}, .cameras = 6}};
};

INSTANTIATE_TEST_SUITE_P(Seeds, ThinRoot, testing::Range<uint64_t>(1, 5));

TEST_P(ThinRoot, PassesOverANewcomerAsThinWhoseUplinkIsYetToBeMeasured) {
  call.join("ada", kCapped);
  call.arrive("bo", kCapped);
  call.run_for(4s);
  for (const std::string& name : kHomes) call.arrive(name, kHome);

  EXPECT_TRUE(call.run_until([&] { return a_home_hosts(); }, 6s));
  call.run_for(10s);
  EXPECT_TRUE(a_home_hosts());
  for (const Step& step : call.steps("ada", TraceKind::kTransferPhase)) EXPECT_NE(step.other, "bo");
  EXPECT_EQ(call.count("ada", TraceKind::kRootBegan), 1U);
}

TEST_P(ThinRoot, HandsOverIfItCannotReceiveTheCameras) {
  call.join("ada", kNarrow);
  for (const std::string& name : kHomes) call.arrive(name, kHome);

  EXPECT_TRUE(call.run_until([&] { return a_home_hosts(); }, 8s));
  call.run_for(10s);
  EXPECT_EQ(call.count("ada", TraceKind::kRootBegan), 1U);
}

// To be cut off is a gap, and the seat that an orphan finds may be too deep to hear from.
TEST(ARootThatLosesItsRoomForTiles, CutsOffNoChildWhoseAudioFits) {
  const Names children{"bo", "cy", "di", "eli", "fay"};
  Story call({.layers_kbps = {300, 600, 1300}, .cameras = 6});
  call.join("ada", {.link = kPhone});
  call.join_all(children, {.link = kPhone, .max_children = 0});
  call.run_for(5s);
  call.mark();
  call.impair({"ada"}, {.up_kbps = 1300});
  call.run_for(10s);

  for (const std::string& name : children)
    EXPECT_EQ(call.count(name, TraceKind::kParentDropped), 0U) << name;
}

}  // namespace
}  // namespace lanternhall::story
