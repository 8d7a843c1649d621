#include "open_microphones.h"

namespace lanternhall::story {
namespace {

// Lets what has been captured until now arrive, and returns what counts a member's packets of it.
auto count_video_since(Story& call, Time since) {
  const Time until = call.now();
  call.run_for(1s);
  return [&call, since, until](const std::string& name) {
    return std::ranges::count_if(call.diary(name).arrivals, [&](const Arrival& arrival) {
      const check::Stamp& stamp = arrival.stamp;
      return stamp.kind == MediaKind::kVideo && stamp.captured >= since && stamp.captured < until;
    });
  };
}

TEST(ALargeGallery, LosesNoFrameInAPlannedMove) {
  constexpr uint32_t kCameras = 46;
  const Names cameras = numbered(kCameras);
  const auto watch = [](uint32_t tiles) {
    return [tiles](Peer& peer, Time now) { peer.watch(now, {.tiles = tiles}); };
  };
  Story call({.video_kbps = 30, .fps = 10, .cameras = kCameras, .rtt_same_region_ms = 40});
  call.join("m0", {.link = kFibre, .max_children = 60});
  for (const std::string& name : std::span(cameras).subspan(1)) {
    call.join(name, {.max_children = 0});
    call.tell(name, watch(0));
  }
  call.join("relay", {.link = kFibre});
  call.join("viewer", {.max_children = 0});
  for (const char* name : {"m0", "relay", "viewer"}) call.tell(name, watch(49));
  call.place("viewer", "relay");
  call.run_for(5s);

  const Time since = call.now();
  call.place("viewer", "m0");
  call.place("viewer", "relay");
  const auto packets_at = count_video_since(call, since);
  EXPECT_GE(packets_at("relay"), kCameras * 10);
  EXPECT_EQ(packets_at("viewer"), packets_at("relay"));
}

// The relay's place in them all takes more than one message.
class ARelayOfManyLayeredCameras : public testing::Test {
 protected:
  static constexpr uint32_t kCameras = 88;

  void SetUp() override {
    const Names cameras = numbered(kCameras);
    call.join("m0", {.link = kFibre, .max_children = 99});
    for (const std::string& name : std::span(cameras).subspan(1)) {
      call.arrive(name, {.max_children = 0});
      watch(name, {});
      call.run_for(50ms);
    }
    call.join_all({"relay", "other"}, {.link = kFibre});
    call.join_all({"left", "right"}, {.max_children = 0});
    for (const char* name : {"left", "other"}) watch(name, {cameras.begin(), cameras.begin() + 44});
    for (const char* name : {"right", "m0"}) watch(name, {cameras.begin() + 44, cameras.end()});
    call.place("other", "m0");
    call.place("relay", "other");
    for (const char* name : {"left", "right"}) call.place(name, "relay");
    call.run_for(3s);
  }

  void watch(const std::string& name, const Names& pins) {
    call.tell(name, [&](Peer& peer, Time now) {
      peer.watch(now, {.tiles = static_cast<uint32_t>(pins.size()), .pins = pins});
    });
  }

  void expect_no_frame_lost(const std::function<void()>& change) {
    const Time since = call.now();
    change();
    const auto packets_at = count_video_since(call, since);
    EXPECT_GE(packets_at("other"), 44 * 5);
    EXPECT_EQ(packets_at("left"), packets_at("other"));
    EXPECT_EQ(packets_at("right"), packets_at("m0"));
  }

  Story call{{.fps = 10, .layers_kbps = {20}, .cameras = kCameras, .rtt_same_region_ms = 40}};
};

TEST_F(ARelayOfManyLayeredCameras, LosesNoFrameInAPlannedMove) {
  expect_no_frame_lost([&] { call.place("relay", "m0"); });
}

TEST_F(ARelayOfManyLayeredCameras, LosesNoFrameInARescue) {
  expect_no_frame_lost([&] {
    call.lose(kEverything).from("other").to("relay");
    call.run_for(1s);
    EXPECT_EQ(call.parent("relay"), "m0");
  });
}

// No planned move begins, so the parent that leaves has it book a place.
TEST_F(ARelayOfManyLayeredCameras, LosesNoFrameInABooking) {
  call.lose(tree::Prepare{}).from("relay");
  call.lose(tree::Rescue{}).from("relay");
  const Time since = call.now();
  call.leave("other");
  call.run_for(3s);
  EXPECT_EQ(call.parent("relay"), "m0");
  const auto packets_at = count_video_since(call, since);
  EXPECT_GE(packets_at("m0"), 44 * 5);
  EXPECT_EQ(packets_at("right"), packets_at("m0"));
}

}  // namespace
}  // namespace lanternhall::story
