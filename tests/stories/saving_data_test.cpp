#include "stories/open_microphones.h"

// Members who ask for less: small tiles, the data saver, and sound alone.
namespace lanternhall::story {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const Person kLaptop{.link = kFibre, .nat = NatKind::kCone, .client = Client::kTab};
const Person kHandset{.link = kCable, .nat = NatKind::kCone, .client = Client::kPhone};

// Ada talks, and she and three more have cameras. Eve has none.
class SavingData : public testing::Test {
 protected:
  SavingData() {
    call.join("ada", kLaptop);
    call.join_all({"bo", "cy", "di", "eve"}, kHandset);
    call.run_for(3s);
  }
  void watch(const std::string& name, const Watching& watching) {
    call.tell(name, [&](Peer& peer, Time now) { peer.watch(now, watching); });
    call.run_for(4s);
  }
  // Both ways, with IP, UDP, RTP and SRTP, but without the browser's checks of consent.
  uint64_t megabytes_an_hour(const std::string& name) {
    constexpr uint64_t kHeaderBytes = 56;
    const auto spent = [&] {
      const Counters all = call.stats(name).counters;
      return all.bytes_sent + all.bytes_received +
             kHeaderBytes * (all.datagrams_sent + all.datagrams_received);
    };
    const uint64_t before = spent();
    call.run_for(10s);
    return (spent() - before) * (1h / 10s) / 1'000'000;
  }
  // Of each camera that it is shown.
  std::vector<int> sizes_shown(const std::string& name) const {
    std::vector<int> sizes;
    const std::vector<Showing> events = call.diary(name).all<Showing>();
    for (const Showing::Tile& tile : events.back().tiles) sizes.push_back(tile.layer);
    return sizes;
  }
  size_t frames_in_a_second(const std::string& name, check::NodeId camera) const {
    return std::ranges::count_if(call.diary(name).arrivals, [&](const Arrival& one) {
      return one.time > call.now() - 1s && one.stamp.kind == MediaKind::kVideo &&
             one.stamp.speaker == camera && one.stamp.part == 0;
    });
  }

  Story call{{.layers_kbps = {140, 450, 1400}, .cameras = 4, .has_pages = true}};
};

TEST_F(SavingData, ASaverSeesTheTalkerWithin200MegabytesAnHour) {
  ASSERT_GT(megabytes_an_hour("eve"), 800U);
  watch("eve", {.data = DataUse::kSaver});
  EXPECT_LT(megabytes_an_hour("eve"), 150U);
  EXPECT_THAT(sizes_shown("eve"), ElementsAre(0));
  EXPECT_GE(frames_in_a_second("eve", 0), 28U);
}

TEST_F(SavingData, SoundAloneLosesNothingWithin45MegabytesAnHour) {
  watch("eve", {.data = DataUse::kSoundOnly});
  call.mark();
  EXPECT_LT(megabytes_an_hour("eve"), 40U);
  EXPECT_THAT(sizes_shown("eve"), IsEmpty());
  EXPECT_LT(call.gap("eve"), 80ms);
  EXPECT_EQ(call.count("eve", kRepairAttempt), 0U);
  watch("eve", {});
  EXPECT_THAT(sizes_shown("eve"), ElementsAre(2, 0, 0, 0));
}

TEST(SoundAloneInACallWithFewLinks, HasAStandbyAndNeedsNoNewConnection) {
  Story call({.video_kbps = 0, .has_pages = true});
  call.join("ada", kLaptop);
  call.join_all(numbered(20), kHandset);
  call.join("eve", kHandset);
  call.tell("eve", [](Peer& peer, Time now) { peer.watch(now, {.data = DataUse::kSoundOnly}); });
  call.run_for(8s);
  if (call.parent("eve") == "ada") call.place("eve", "m19");
  call.run_for(4s);
  const std::optional<std::string> standby = call.stats("eve").standby;
  ASSERT_TRUE(standby);
  const uint64_t before = call.stats("eve").counters.datagrams_received;
  call.run_for(2s);
  EXPECT_LT((call.stats("eve").counters.datagrams_received - before) / 2, 35U);
  call.mark();
  call.kill(call.parent("eve"));
  call.run_for(2s);
  EXPECT_EQ(call.parent("eve"), standby);
  EXPECT_LT(call.gap("eve"), 350ms);
}

TEST_F(SavingData, SoundAloneComesBackAfterItsParentDies) {
  watch("eve", {.data = DataUse::kSoundOnly});
  call.place("eve", "bo");
  call.mark();
  call.kill("bo");
  call.run_for(2s);
  EXPECT_LT(call.gap("eve"), 600ms);
}

TEST_F(SavingData, AMemberCanDeclineSoundTooAndStillReadsTheChat) {
  const auto audio_received = [&](const std::string& name) {
    return std::ranges::count_if(call.diary(name).arrivals, [&](const Arrival& one) {
      return one.time > call.now() - 1s && one.stamp.kind == MediaKind::kAudio;
    });
  };
  const auto bytes_in_a_second = [&] {
    const uint64_t before = call.stats("eve").counters.bytes_received;
    call.run_for(1s);
    return call.stats("eve").counters.bytes_received - before;
  };
  watch("eve", {.data = DataUse::kSoundOnly});
  const uint64_t with_sound = bytes_in_a_second();
  call.tell("eve", [](Peer& peer, Time now) { peer.watch(now, {.data = DataUse::kNoMedia}); });
  EXPECT_EQ(call.await(call.chat("ada", "hello")), Answer::kAcked);
  call.run_for(1s);
  EXPECT_LT(bytes_in_a_second() + 32'000 / 8, with_sound);
  EXPECT_EQ(audio_received("eve"), 0);
  EXPECT_THAT(call.chats("eve"), ElementsAre("hello"));
  EXPECT_EQ(call.state("eve"), PeerState::kConnected);

  // It passes sound on if it must.
  call.place("di", "eve");
  call.run_for(1s);
  EXPECT_GE(audio_received("di"), 49);
  EXPECT_EQ(audio_received("eve"), 0);
  watch("eve", {});
  EXPECT_GE(audio_received("eve"), 49);
}

TEST_F(SavingData, ASaverThatMustRelayPassesOnAllThatItsChildWants) {
  watch("eve", {.data = DataUse::kSaver});
  call.place("di", "eve");
  call.run_for(5s);
  ASSERT_EQ(call.parent("di"), "eve");
  EXPECT_THAT(sizes_shown("di"), ElementsAre(2, 0, 0));
  EXPECT_THAT(sizes_shown("eve"), ElementsAre(0));
}

TEST_F(SavingData, ASaverIsTheLastToTakeOver) {
  for (const char* name : {"bo", "cy", "eve"}) watch(name, {.data = DataUse::kSaver});
  call.mark();
  call.kill("ada");
  call.run_for(1s);
  EXPECT_EQ(call.count("di", TraceKind::kRootBegan), 1U);
}

TEST_F(SavingData, ASaversCameraGoesOnlyAtItsSmallest) {
  call.give_floor("bo");
  watch("bo", {});
  ASSERT_THAT(sizes_shown("eve"), ElementsAre(0, 2, 0, 0));
  watch("bo", {.data = DataUse::kSaver});
  EXPECT_THAT(sizes_shown("eve"), ElementsAre(0, 0, 0, 0));
}

TEST_F(SavingData, ASizeThatNoTileNeedsIsNotEncoded) {
  for (const char* name : {"bo", "cy", "di", "eve"}) watch(name, {.stage_height = 400});
  EXPECT_THAT(sizes_shown("eve"), ElementsAre(1, 0, 0, 0));
  EXPECT_EQ(call.diary("ada").all<SendAdvice>().back().layers_kbps.at(2), 0U);
}

TEST_F(SavingData, ThumbnailsComeAtHalfTheirFrameRate) {
  ASSERT_GE(frames_in_a_second("eve", 1), 28U);
  watch("eve", {.tile_height = 120});
  EXPECT_NEAR(frames_in_a_second("eve", 1), 15, 2);
  EXPECT_GE(frames_in_a_second("eve", 0), 28U);
}

}  // namespace
}  // namespace lanternhall::story
