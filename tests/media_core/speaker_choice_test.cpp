#include "core/media/speaker_choice.h"

#include <gmock/gmock.h>

#include "media_core/fixtures.h"

namespace lanternhall::media {
namespace {

using testing::ElementsAre;

class Choice : public testing::Test {
 protected:
  // Member i + 1 sends at levels[i].
  void talk(const std::vector<uint8_t>& levels, Duration length) {
    for (const Time end = now + length; now < end; now += 20ms) {
      for (size_t index = 0; index < levels.size(); ++index) {
        choice.hear(now, MemberId{index + 1}, levels[index]);
      }
      if ((now - kStart) % 240ms == 0ms) choice.review(now);
    }
  }

  std::vector<uint64_t> admitted(MediaKind kind) const {
    std::vector<uint64_t> members;
    for (uint64_t member = 1; member <= 12; ++member) {
      if (choice.admits({MemberId{member}, 0, kind})) members.push_back(member);
    }
    return members;
  }

  SpeakerChoice choice;
  Time now = kStart;
};

TEST_F(Choice, TheEightLoudestOfTenAreCarried) {
  talk({90, 30, 30, 90, 30, 30, 30, 30, 20, 20}, 1s);
  EXPECT_THAT(admitted(MediaKind::kAudio), ElementsAre(2, 3, 5, 6, 7, 8, 9, 10));
  EXPECT_EQ(admitted(MediaKind::kVideo).size(), 12U) << "who is seen is another matter";
}

TEST_F(Choice, ASlightlyLouderNinthDisplacesNobody) {
  talk({30, 30, 30, 30, 30, 30, 30, 30}, 1s);
  talk({30, 30, 30, 30, 30, 30, 30, 30, 27}, 3s);
  EXPECT_THAT(admitted(MediaKind::kAudio), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8));
}

TEST_F(Choice, ASenderHoldsItsSeatByOnlyFourDecibels) {
  talk({30, 30, 30, 30, 30, 30, 30, 30}, 1s);
  talk({30, 30, 30, 30, 30, 30, 30, 30, 27}, 3s);
  EXPECT_THAT(admitted(MediaKind::kAudio), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8));
  talk({30, 30, 30, 30, 30, 30, 30, 30, 25}, 3s);
  EXPECT_THAT(admitted(MediaKind::kAudio), testing::Contains(9));
}

TEST_F(Choice, ATalkerTakesASilentMembersSeatWithItsFirstPacket) {
  talk({126, 126, 126, 126, 126, 126, 126, 126, 126}, 1s);
  ASSERT_THAT(admitted(MediaKind::kAudio), testing::Not(testing::Contains(9)));
  choice.hear(now, MemberId{9}, 50);
  EXPECT_THAT(admitted(MediaKind::kAudio), testing::Contains(9));
}

TEST_F(Choice, ASenderThatGivesNoLevelRanksBetweenSilenceAndSpeech) {
  talk({126, 126, 126, 126, 126, 126, 126, 126, 127}, 1s);
  EXPECT_THAT(admitted(MediaKind::kAudio), testing::Contains(9));
  talk({30, 30, 30, 30, 30, 30, 30, 30, 127}, 1s);
  EXPECT_THAT(admitted(MediaKind::kAudio), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8));
}

}  // namespace
}  // namespace lanternhall::media
