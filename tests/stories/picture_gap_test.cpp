#include "check/meters/reception.h"
#include "support/story.h"

// How long the picture stands still when the root changes.
namespace lanternhall::story {
namespace {

// Between two frames that could be decoded in time, of which the later came after `since`.
Duration picture_gap(const Story& call, const std::string& of, Time since) {
  check::Reception reception;
  std::vector<check::Picture> pictures;
  Time last = since;
  Duration longest{};
  for (const auto& [at, stamp] : call.diary(of).arrivals) {
    if (stamp.kind != MediaKind::kVideo) continue;
    pictures.clear();
    reception.add_video(at, stamp, 0, pictures);
    if (pictures.empty()) continue;
    if (at > since) longest = std::max(longest, at - last);
    last = at;
  }
  return std::max(longest, call.now() - last);
}

size_t keyframes_wanted(const Story& call, const std::string& of) {
  return call.diary(of).all<KeyframeWanted>().size();
}

TEST(PictureGap, AThinSpeakerIsSeenThroughATransferThatItCannotUploadTwiceFor) {
  LinkKind thin = kPhone;
  thin.up_kbps = 2000;
  Story call({.video_kbps = 1200});
  call.join_all({"ada", "bo", "cy", "di"}, {.link = kFibre});
  call.join("eli", {.link = thin, .max_children = 0});
  call.give_floor("eli");
  call.run_for(5s);
  call.mark();
  const Time since = call.now();
  const size_t wanted = keyframes_wanted(call, "eli");
  call.delay(tree::Release{}, 500ms);

  ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.run_for(2s);

  for (const char* name : {"ada", "bo", "cy", "di"}) {
    EXPECT_LT(picture_gap(call, name, since), 183ms) << name;
    EXPECT_EQ(call.missed(name), 0U) << name;
  }
  EXPECT_EQ(keyframes_wanted(call, "eli"), wanted);
}

TEST(PictureGap, WhoeverTakesADeadRootsFloorIsSeenAboutAsSoonAsHeard) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Story call({.seed = seed, .video_kbps = 900, .rtt_same_region_ms = 80});
    call.join_all({"ada", "bo", "cy", "di", "eli"}, {.link = kFibre});
    call.run_for(5s);
    call.mark();
    const Time since = call.now();

    call.kill("ada");
    call.give_floor("eli");
    call.run_for(2s);

    // The backup sends sound ahead by one trip, and pictures only once it has taken over.
    constexpr Duration kTrip = 44ms;
    for (const char* name : {"bo", "cy", "di"}) {
      const Duration ahead = call.stats(name).depth == 0 ? 0ms : kTrip;
      EXPECT_LT(picture_gap(call, name, since), call.gap(name) + ahead + 40ms)
          << name << ", seed " << seed;
    }
  }
}

TEST(PictureGap, TheTalkerDoesNotWaitForTheKeyframesOfTiles) {
  const Names guests = {"bo", "cy", "di", "eli", "flo"};
  Story call({.keyframe_ratio = 16, .layers_kbps = {140}, .cameras = 6});
  call.join("ada", {.link = {.name = "dsl", .up_kbps = 6000, .down_kbps = 30e3, .delay_ms = 5}});
  call.join_all(guests, {.link = kPhone, .max_children = 0});
  call.give_floor("bo");
  call.run_for(8s);
  const Time since = call.now();

  for (const char* camera : {"ada", "cy", "di", "eli", "flo"})
    call.tell("bo", [&](Peer& peer, Time now) { peer.request_keyframe(now, peer.id_of(camera)); });
  call.run_for(1s);

  for (const char* name : {"cy", "di", "eli", "flo"}) {
    Duration oldest_tile{};
    Duration oldest_talker{};
    for (const auto& [at, stamp] : call.diary(name).arrivals) {
      if (at < since || stamp.kind != MediaKind::kVideo) continue;
      Duration& oldest = stamp.floor == 0 ? oldest_talker : oldest_tile;
      oldest = std::max(oldest, at - stamp.captured);
    }
    EXPECT_GT(oldest_tile, 200ms) << name << ": the keyframes should have filled the uplink";
    EXPECT_LT(oldest_talker, 160ms) << name;
  }
}

TEST(PictureGap, ATalkerWhoseUplinkHasFadedIsSeenAtTheSmallestSize) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    Story call({.seed = seed, .layers_kbps = {140, 450, 1400}, .has_pages = true});
    call.join_all({"ada", "bo", "cy"}, {.link = kFibre, .client = Client::kTab});
    call.join("di", {.max_children = 0, .client = Client::kTab});
    call.give_floor("di");
    call.run_for(6s);

    call.impair({"di"}, {.up_kbps = 400});
    call.run_for(3s);
    const Time since = call.now();
    call.run_for(4s);

    const auto frames = std::ranges::count_if(call.diary("bo").arrivals, [&](const Arrival& one) {
      return one.stamp.kind == MediaKind::kVideo && one.stamp.part == 0 && one.time > since &&
             one.time - one.stamp.captured < media::kPlayable;
    });
    EXPECT_GT(frames, 40) << "seed " << seed;
  }
}

TEST(PictureGap, AThinSpeakerSendsANewRootAKeyframeInPlaceOfALongReplay) {
  LinkKind thin = kPhone;
  thin.up_kbps = 1800;
  Story call({.video_kbps = 1200, .keyframe_ratio = 2, .rtt_same_region_ms = 80});
  call.join_all({"ada", "bo", "cy"}, {.link = kFibre});
  call.join("di", {.link = thin, .max_children = 0});
  call.give_floor("di");
  call.run_for(4s);
  const Time since = call.now();
  const size_t wanted = keyframes_wanted(call, "di");

  call.kill("ada");
  call.run_for(2s);

  EXPECT_EQ(keyframes_wanted(call, "di"), wanted + 1);
  for (const char* name : {"bo", "cy"}) EXPECT_LT(picture_gap(call, name, since), 450ms) << name;
}

// The root is back before anyone has followed the backup, which reigns alone for half a second.
TEST(PictureGap, ALayeredCameraAnswersABurstOfAsksQuicklyAndALongRunSlowly) {
  Story call({.layers_kbps = {300}});
  call.join_all({"ada", "bo"});
  call.run_for(10s);
  const auto keyframes_in = [&](Duration span) {
    const size_t before = call.diary("ada").all<KeyframeWanted>().size();
    for (const Time end = call.now() + span; call.now() < end; call.run_for(50ms)) {
      call.tell("ada", [](Peer& peer, Time now) { peer.request_keyframe(now, peer.id_of("ada")); });
      call.tell("bo", [](Peer& peer, Time now) { peer.request_keyframe(now, peer.id_of("ada")); });
    }
    return call.diary("ada").all<KeyframeWanted>().size() - before;
  };
  EXPECT_GE(keyframes_in(2s), 4U);
  keyframes_in(10s);
  EXPECT_LE(keyframes_in(5s), 11U);
}

TEST(PictureGap, ATalkerIsSeenThoughItTakesOverFromALivingRoot) {
  for (const std::vector<double>& layers : {std::vector<double>{}, {100, 300, 900}}) {
    int takeovers = 0;
    for (int story = 0; story < 14; ++story) {
      const Duration stall = 100ms + story / 2 * 10ms;
      Story call({.video_kbps = 900, .layers_kbps = layers, .rtt_same_region_ms = 40});
      call.join_all({"ada", "bo", "cy", "di", "eli"});
      call.give_floor("bo");
      call.run_for(6s);
      call.mark();
      const Time since = call.now();

      // Without the audio that it sends ahead, nobody follows it, and so it must yield again.
      if (story % 2 == 1) call.lose(tree::Pulse{});
      call.pause("ada", stall);
      call.run_for(3s);

      takeovers += call.count("bo", TraceKind::kRootEnded) > 0 ? 1 : 0;
      for (const char* name : {"ada", "cy", "di", "eli"})
        EXPECT_LT(picture_gap(call, name, since), 350ms) << name << ", " << to_ms(stall);
    }
    EXPECT_GT(takeovers, 0);
  }
}

class AThinSpeaker : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo", "cy"}, {.link = kFibre});
    call.join("di", {.link = kPhone, .max_children = 0});
    call.give_floor("di");
    call.run_for(4s);
    call.mark();
    since = call.now();
  }

  Story call{{.video_kbps = 900, .rtt_same_region_ms = 40}};
  Time since;
};

TEST_F(AThinSpeaker, TurnsItsVideoToTheBackupBeforeThatTakesOver) {
  call.kill("ada");
  call.run_for(2s);

  for (const char* name : {"bo", "cy"}) {
    EXPECT_LT(picture_gap(call, name, since), call.gap(name) + 40ms) << name;
  }
}

TEST_F(AThinSpeaker, LosesNoFrameByDoubtingALivingRoot) {
  call.pause("ada", 90ms);
  call.run_for(2s);

  for (const char* name : {"ada", "bo", "cy"}) {
    EXPECT_EQ(call.missed(name), 0U) << name;
    EXPECT_LT(picture_gap(call, name, since), 183ms) << name;
  }
}

}  // namespace
}  // namespace lanternhall::story
