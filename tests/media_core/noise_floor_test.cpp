#include "core/media/noise_floor.h"

#include <gmock/gmock.h>

#include "core/base/random.h"
#include "core/media/gallery/ranking.h"
#include "core/media/speaker_choice.h"
#include "media_core/fixtures.h"

namespace lanternhall::media {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
// The level of each of a microphone's packets, by its number.
using Sound = std::function<uint8_t(int packet)>;

Sound steady(uint8_t level) {
  return [level](int) { return level; };
}

// Syllables of 160 ms, with 80 ms of the room between them.
Sound talk(uint8_t level, const Sound& room) {
  return [=](int packet) { return packet % 12 < 8 ? level : room(packet); };
}

// Each member's own peer judges its levels, and the root chooses by them.
class Rooms : public testing::Test {
 protected:
  Sound noise(uint8_t level, int spread) {
    return [=, this](int) { return level - spread + random.next() % (2 * spread + 1); };
  }
  // Member i + 1 picks up sounds[i].
  void play(const std::vector<Sound>& sounds, Duration length) {
    floors.resize(sounds.size());
    for (const Time end = now + length; now < end; now += packet_length, ++packet) {
      for (size_t index = 0; index < sounds.size(); ++index) {
        const MemberId member{index + 1};
        const uint8_t level = floors[index].judge(sounds[index](packet), packet_length);
        ranking.on_offer(now, member, std::array{Source{.id = {member}}});
        ranking.hear(now, member, level);
        choice.hear(now, member, level);
      }
      if (packet % 12 == 0) choice.review(now);
      ranking.write(
          now, [](MemberId) { return true; }, lineup);
    }
  }
  std::vector<MemberId> talkers() const {
    std::vector<MemberId> found;
    for (const Source& source : lineup.sources) {
      if (source.is(Source::kTalking)) found.push_back(source.id.member);
    }
    return found;
  }
  bool heard(MemberId member) const { return choice.admits({member, 0, MediaKind::kAudio}); }

  static constexpr MemberId kFirst{1}, kSecond{2}, kNinth{9};
  Random random{1};
  std::vector<NoiseFloor> floors;
  Ranking ranking;
  SpeakerChoice choice;
  Lineup lineup;
  Time now = kStart;
  int packet = 0;
  Duration packet_length = 20ms;
};

TEST_F(Rooms, NoiseNeverTakesTheStage) {
  play({steady(50), steady(37), noise(45, 4), noise(50, 5)}, 60s);
  EXPECT_THAT(talkers(), IsEmpty());
  EXPECT_TRUE(heard(kFirst));
}

TEST_F(Rooms, TheSilenceOfAStartOrADropoutIsNoFloor) {
  play({[](int number) { return number % 300 < 6 ? 126 : 45; }}, 20s);
  EXPECT_THAT(talkers(), IsEmpty());
}

TEST_F(Rooms, AFanThatIsSwitchedOnIsNoiseAfterFiveSeconds) {
  const Sound talker = talk(20, steady(70));
  play({steady(70), talker}, 10s);
  play({noise(45, 2), talker}, 6500ms);
  EXPECT_THAT(talkers(), ElementsAre(kSecond));
}

TEST_F(Rooms, AFanIsNoiseAfterFiveSecondsInPacketsOfAnyLength) {
  for (const Duration length : {10ms, 60ms, 120ms, 400ms}) {
    packet_length = length;
    play({steady(70)}, 20s);
    play({steady(45)}, 4s);
    EXPECT_TRUE(is_voice(floors[0].judge(45, length))) << to_ms(length);
    play({steady(45)}, 1100ms);
    EXPECT_FALSE(is_voice(floors[0].judge(45, length))) << to_ms(length);
  }
}

TEST_F(Rooms, ATalkerMaySendLongPackets) {
  packet_length = 256ms;
  play({steady(70), talk(20, steady(70))}, 10s);
  EXPECT_THAT(talkers(), ElementsAre(kSecond));
}

TEST_F(Rooms, ClicksAreNoTurn) {
  play({[](int number) { return number % 10 < 2 ? 20 : 70; }}, 10s);
  EXPECT_THAT(talkers(), IsEmpty());
}

TEST_F(Rooms, SoftSpeechCountsInAQuietRoomAndLoudSpeechOverAFan) {
  play({talk(50, steady(70)), talk(25, noise(40, 2))}, 30s);
  EXPECT_THAT(talkers(), testing::UnorderedElementsAre(kFirst, kSecond));
}

TEST_F(Rooms, ALoudSteadySoundHasTheStageUntilSomebodySpeaks) {
  play({steady(30), steady(70)}, 30s);
  EXPECT_THAT(talkers(), ElementsAre(kFirst));
  play({steady(30), steady(32)}, 60ms);
  EXPECT_THAT(talkers(), ElementsAre(kSecond, kFirst));
  play({steady(30), steady(70)}, 1s);
  EXPECT_THAT(talkers(), ElementsAre(kSecond, kFirst)) << "a pause is no end";
}

TEST_F(Rooms, ASoftTalkerIsHeardFromItsFirstPacketOverEightLouderFans) {
  std::vector<Sound> sounds(8, noise(40, 1));
  sounds.push_back(steady(70));
  play(sounds, 10s);
  ASSERT_FALSE(heard(kNinth));
  sounds.back() = steady(45);
  play(sounds, 20ms);
  EXPECT_TRUE(heard(kNinth));
  sounds.back() = talk(45, steady(70));
  for (int count = 0; count < 500; ++count) {
    play(sounds, 20ms);
    ASSERT_TRUE(heard(kNinth));
  }
}

TEST_F(Rooms, AFaintToneIsHeardAmongSilentMembers) {
  std::vector<Sound> sounds(8, steady(126));
  sounds.push_back(steady(48));
  play(sounds, 30s);
  EXPECT_TRUE(heard(kNinth));
}

}  // namespace
}  // namespace lanternhall::media
