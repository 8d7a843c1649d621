#include <map>
#include <set>

#include "support/story.h"

// Every camera on, each in three sizes: who sees what, and what the encoders are told.
namespace lanternhall::story {
namespace {

using testing::_;
using testing::ElementsAre;
using testing::Gt;
using testing::IsEmpty;
using testing::Pair;
using Sizes = std::map<std::string, int>;

const Names kEveryone{"ada", "bo", "cy", "di", "eve", "fay"};

class Gallery : public testing::Test {
 protected:
  void gather() {
    call.join_all(kEveryone, {.link = kFibre});
    call.run_for(3s);
  }
  void watch(const std::string& name, const Watching& watching) {
    call.tell(name, [&](Peer& peer, Time now) { peer.watch(now, watching); });
  }
  Sizes showing(const std::string& name) const {
    Sizes sizes;
    const std::vector<Showing> events = call.diary(name).all<Showing>();
    if (events.empty()) return sizes;
    for (const Showing::Tile& tile : events.back().tiles) sizes[tile.name] = tile.layer;
    return sizes;
  }
  std::vector<uint32_t> advice(const std::string& name) const {
    return call.diary(name).all<SendAdvice>().back().layers_kbps;
  }
  // The frames of that camera that were delivered since then, each checked to follow what it needs.
  std::vector<Arrival> frames(const std::string& listener, const std::string& camera,
                              Time since) const {
    const auto seat = std::ranges::find(kEveryone, camera) - kEveryone.begin();
    std::vector<Arrival> found;
    std::set<std::pair<uint8_t, uint32_t>> decoded;
    for (const Arrival& arrival : call.diary(listener).arrivals) {
      const check::Stamp& stamp = arrival.stamp;
      if (stamp.kind != MediaKind::kVideo || stamp.speaker != seat || stamp.part != 0) continue;
      const uint32_t needs = stamp.number - (stamp.is_droppable() ? 1 : 2);
      EXPECT_TRUE(stamp.since_keyframe == 0 || decoded.contains({stamp.layer, needs}));
      decoded.emplace(stamp.layer, stamp.number);
      if (arrival.time >= since) found.push_back(arrival);
    }
    return found;
  }
  Duration longest_freeze(const std::string& listener, const std::string& camera,
                          Time since) const {
    Duration longest{};
    for (const Arrival& frame : frames(listener, camera, since)) {
      longest = std::max(longest, frame.time - std::exchange(since, frame.time));
    }
    return std::max(longest, call.now() - since);
  }

  Story call{{.layers_kbps = {120, 450, 1400}, .cameras = 6}};
};

TEST_F(Gallery, TheTalkerIsLargeAndTheRestAreSmall) {
  gather();
  EXPECT_EQ(showing("fay"), (Sizes{{"ada", 2}, {"bo", 0}, {"cy", 0}, {"di", 0}, {"eve", 0}}));
  EXPECT_THAT(advice("ada"), ElementsAre(Gt(120), 0, Gt(1400)));
  EXPECT_THAT(advice("bo"), ElementsAre(Gt(120), 0, 0));
}

TEST_F(Gallery, ATurnChangesSizesWithoutAFreeze) {
  gather();
  call.place("fay", "eve");
  const Time since = call.now();
  call.give_floor("cy");
  EXPECT_TRUE(call.run_until([&] { return showing("fay")["cy"] == 2; }, 600ms));
  call.run_for(5s);

  EXPECT_EQ(showing("fay")["ada"], 0);
  EXPECT_THAT(advice("ada"), ElementsAre(Gt(0), 0, 0));
  for (const char* camera : {"ada", "cy"}) EXPECT_LT(longest_freeze("fay", camera, since), 100ms);
}

TEST_F(Gallery, OneTileFollowsTheTalkerAndAPinOutranksIt) {
  gather();
  watch("fay", {.tiles = 1});
  call.run_for(500ms);
  EXPECT_THAT(showing("fay"), ElementsAre(Pair("ada", 2)));
  call.give_floor("di");
  call.run_for(1s);
  EXPECT_THAT(showing("fay"), ElementsAre(Pair("di", 2)));

  watch("fay", {.tiles = 1, .pins = {"bo"}});
  call.run_for(1s);
  EXPECT_THAT(showing("fay"), ElementsAre(Pair("bo", 2)));
}

TEST_F(Gallery, APageShowsThoseWhomItNamesAtTheirSmallest) {
  gather();
  watch("fay", {.tiles = 2, .page = {"di", "eve"}});
  call.run_for(2s);
  EXPECT_EQ(showing("fay"), (Sizes{{"di", 0}, {"eve", 0}}));
  watch("fay", {.pins = {"cy"}, .page = {"ada", "bo"}});
  call.run_for(2s);
  EXPECT_EQ(showing("fay"), (Sizes{{"ada", 2}, {"bo", 0}, {"cy", 2}}));
}

TEST_F(Gallery, ALeaverGivesUpItsTileWithItsLeave) {
  gather();
  watch("fay", {.tiles = 2});
  call.run_for(2s);
  ASSERT_EQ(showing("fay"), (Sizes{{"ada", 2}, {"bo", 0}}));
  call.leave("bo");
  call.run_for(1200ms);
  EXPECT_EQ(showing("fay"), (Sizes{{"ada", 2}, {"cy", 0}}));
}

TEST_F(Gallery, APinFindsANameHoweverItIsSpelt) {
  gather();
  watch("fay", {.tiles = 1, .pins = {"b\u043e"}});
  call.run_for(1s);
  EXPECT_THAT(showing("fay"), ElementsAre(Pair("bo", 2)));
}

TEST_F(Gallery, ARelayCarriesWhatItsChildWantsWithoutShowingIt) {
  gather();
  call.place("fay", "eve");
  watch("eve", {.tiles = 0});
  watch("fay", {.tiles = 2, .pins = {"cy"}});
  call.run_for(2s);
  const Time since = call.now();
  call.run_for(1s);

  EXPECT_EQ(showing("fay"), (Sizes{{"ada", 2}, {"cy", 2}}));
  EXPECT_THAT(showing("eve"), IsEmpty());
  EXPECT_THAT(frames("eve", "ada", since), IsEmpty());
  EXPECT_FALSE(call.stats("eve").receives_video);
  EXPECT_TRUE(call.stats("fay").receives_video);
}

TEST_F(Gallery, ACameraThatNobodyWatchesIsToldToStopAndComesBack) {
  gather();
  for (const std::string& name : kEveryone) watch(name, {.tiles = 1});
  call.run_for(8s);
  EXPECT_THAT(advice("fay"), ElementsAre(0, 0, 0));

  call.give_floor("fay");
  EXPECT_TRUE(call.run_until([&] { return showing("bo").contains("fay"); }, 600ms));
}

TEST_F(Gallery, AMeteredListenerStaysUnderItsCapAndSeesEveryone) {
  gather();
  watch("fay", {.max_kbps = 1000});
  call.run_for(3s);
  const uint64_t before = call.stats("fay").counters.bytes_received;
  const size_t changes = call.diary("fay").all<Showing>().size();
  call.run_for(20s);

  EXPECT_LT((call.stats("fay").counters.bytes_received - before) * 8 / 20'000, 1000U);
  EXPECT_EQ(showing("fay").size(), 5U);
  EXPECT_EQ(showing("fay")["ada"], 1);
  EXPECT_EQ(call.diary("fay").all<Showing>().size(), changes);
  EXPECT_EQ(showing("eve")["ada"], 2);
}

TEST_F(Gallery, AThinDownlinkGetsLessAndCostsNobodyElse) {
  gather();
  call.join("gus", {.link = {.name = "thin", .up_kbps = 1000, .down_kbps = 1500, .delay_ms = 10}});
  call.run_for(10s);
  const Time since = call.now();
  call.run_for(20s);

  EXPECT_GT(frames("gus", "ada", since).size(), 20U * 12);
  EXPECT_LT(longest_freeze("gus", "ada", since), 1s);
  EXPECT_EQ(showing("bo")["ada"], 2);
  EXPECT_LT(longest_freeze("bo", "ada", since), 100ms);
}

TEST_F(Gallery, ATalkerOnAThinUplinkIsSeenSmaller) {
  call.join_all({"ada", "bo", "cy"}, {.link = kFibre});
  call.join("di", {.link = {.name = "thin", .up_kbps = 900, .down_kbps = 20e3, .delay_ms = 10}});
  call.run_for(5s);
  call.give_floor("di");
  call.run_for(5s);
  const Time since = call.now();
  call.run_for(5s);

  EXPECT_LT(longest_freeze("bo", "di", since), 300ms);
  EXPECT_THAT(advice("di"), ElementsAre(Gt(0), _, 0));
}

TEST_F(Gallery, PicturesRunOnAcrossAMoveAndATransfer) {
  gather();
  call.give_floor("cy");
  watch("fay", {.pins = {"di"}});
  call.run_for(3s);
  const Time since = call.now();
  call.place("fay", "eve");
  ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.run_for(4s);

  EXPECT_EQ(showing("fay"), (Sizes{{"ada", 0}, {"bo", 0}, {"cy", 2}, {"di", 2}, {"eve", 0}}));
  for (const char* camera : {"ada", "bo", "cy", "di", "eve"}) {
    EXPECT_LT(longest_freeze("fay", camera, since), 300ms) << camera;
  }
}

TEST_F(Gallery, TheRootsDeathCostsOnlyItsOwnTile) {
  gather();
  call.give_floor("cy");
  call.run_for(3s);
  const Time since = call.now();
  call.kill("ada");
  call.run_for(5s);

  EXPECT_EQ(showing("fay"), (Sizes{{"bo", 0}, {"cy", 2}, {"di", 0}, {"eve", 0}}));
  for (const char* camera : {"bo", "cy", "di", "eve"}) {
    EXPECT_LT(longest_freeze("fay", camera, since), 500ms) << camera;
  }
}

TEST_F(Gallery, EveryFrameDecodesUnderHeavyLoss) {
  gather();
  call.impair(kEveryone, {.loss = {0.2}});
  const Time since = call.now();
  for (const std::string& talker : kEveryone) {
    call.give_floor(talker);
    call.run_for(2s);
  }
  for (const char* camera : {"ada", "cy", "eve"}) {
    EXPECT_GT(frames("fay", camera, since).size(), 12U * 25) << camera;
  }
}

TEST_F(Gallery, ACameraThatWasSwitchedOffResumesAtAKeyframe) {
  gather();
  for (const Duration off : {1000ms, 1033ms, 70ms}) {
    call.tell("cy", [](Peer& peer, Time now) { peer.set_devices(now, {.camera = false}); });
    call.run_for(off);
    call.tell("cy", [](Peer& peer, Time now) { peer.set_devices(now, {}); });
    call.run_for(1500ms);
    EXPECT_GT(frames("fay", "cy", call.now() - 500ms).size(), 10U);
  }
}

TEST_F(Gallery, AListenerThatSleptIsGivenNoFrameAgain) {
  gather();
  call.pause("fay", 5500ms);
  call.run_for(10s);  // a second delivery is a violation
  EXPECT_EQ(showing("fay").size(), 5U);
}

// The share of that talker's frames, captured in that span, that reached this member within 400 ms.
double on_time(const Story& call, const std::string& name, size_t talker, Time from, Time until) {
  std::map<uint32_t, size_t> parts;
  size_t whole = 0;
  for (const auto& [time, stamp] : call.diary(name).arrivals) {
    if (stamp.kind == MediaKind::kVideo && stamp.speaker == talker && stamp.captured >= from &&
        stamp.captured < until && time - stamp.captured <= 400ms) {
      whole += ++parts[stamp.number] == stamp.parts ? 1 : 0;
    }
  }
  return static_cast<double>(whole) / (30 * to_seconds(until - from));
}

TEST(PlainCameras, WhereNotAllFitEveryoneGetsTheTalkers) {
  Story call({.video_kbps = 900, .cameras = 9});
  Names everyone;
  for (const double kbps : {12e3, 3e3, 6e3, 3e3, 18e3, 3e3, 4e3, 3e3, 8e3}) {
    call.join(everyone.emplace_back("m" + std::to_string(everyone.size())),
              {.link = {.name = "home", .up_kbps = kbps, .down_kbps = 5e4, .delay_ms = 8}});
  }
  call.run_for(10s);
  for (size_t talker = 0; talker < everyone.size(); ++talker) {
    call.give_floor(everyone[talker]);
    const Time from = call.now() + 1s;
    call.run_for(4400ms);
    for (const std::string& name : everyone) {
      if (name == everyone[talker]) continue;
      EXPECT_GT(on_time(call, name, talker, from, from + 3s), 0.9) << name << " of " << talker;
    }
  }
}

TEST(PlainCameras, AThinDownlinkGetsTheTalkers) {
  Story call({.video_kbps = 900, .cameras = 5});
  call.join_all({"ada", "bo", "cy", "di", "eve"}, {.link = kFibre});
  call.give_floor("cy");
  call.join("fay", {.link = {.name = "thin", .up_kbps = 1000, .down_kbps = 2500, .delay_ms = 10}});
  const Time from = call.now() + 10s;
  call.run_for(41s);
  EXPECT_GT(on_time(call, "fay", 2, from, from + 30s), 0.95);
}

}  // namespace
}  // namespace lanternhall::story
