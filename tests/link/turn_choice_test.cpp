#include "core/link/turn_choice.h"

#include <gtest/gtest.h>

namespace lanternhall::link {
namespace {

class ThreeTurnServers : public testing::Test {
 protected:
  ThreeTurnServers() { choice.set_servers(3); }

  // A server that takes no time gives no answer.
  void hold_round(const std::vector<Duration>& times) {
    now = std::max(now, choice.deadline());
    ASSERT_NE(now, kNever);
    ASSERT_TRUE(choice.begins_round(now));
    for (size_t server = 0; server < times.size(); ++server) {
      if (times[server] > 0ms) choice.on_answer(server, times[server]);
    }
  }

  TurnChoice choice;
  Time now;
};

TEST_F(ThreeTurnServers, NobodyIsAskedUntilThePageMayNeedTurn) {
  EXPECT_FALSE(choice.begins_round(now + 1h));
  EXPECT_EQ(choice.best(), std::nullopt);
}

TEST_F(ThreeTurnServers, TheQuickestIsChosenThoughOneOfItsPacketsWasRepeated) {
  choice.prepare();
  hold_round({200ms, 80ms, 150ms});
  hold_round({200ms, 330ms, 150ms});
  EXPECT_EQ(choice.best(), 1U);
  choice.prepare();
  EXPECT_EQ(choice.deadline(), kNever);
}

TEST_F(ThreeTurnServers, OneThatHasStoppedAnsweringIsLeftUntilItAnswersAgain) {
  choice.prepare();
  hold_round({200ms, 80ms, 150ms});
  hold_round({200ms, 80ms, 150ms});
  choice.doubt();
  hold_round({200ms, 0ms, 150ms});
  EXPECT_EQ(choice.best(), 2U);
  choice.doubt();
  hold_round({200ms, 80ms, 150ms});
  EXPECT_EQ(choice.best(), 1U);
}

TEST(OneTurnServer, IsNeverMeasured) {
  TurnChoice choice;
  choice.set_servers(1);
  choice.prepare();
  choice.doubt();
  EXPECT_EQ(choice.deadline(), kNever);
}

}  // namespace
}  // namespace lanternhall::link
