#include "tab/meeting.h"

namespace lanternhall::browser {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using enum gateway::Statistic::Kind;

class TabsStatistics : public Meeting {
 protected:
  TabsStatistics() : Meeting(3) {}
};

TEST_F(TabsStatistics, CountEachJoinOnceThoughThereAreThreeServers) {
  gather(3);
  EXPECT_THAT(site.statistics, ElementsAre(kJoined, kJoined, kJoined));
  EXPECT_THAT(site.transcript, HasSubstr("sends_statistics"));
}

TEST_F(TabsStatistics, AreNeitherSentNorAnnouncedUnlessTheServerAsks) {
  site.wants_statistics = false;
  gather(3);
  EXPECT_THAT(site.statistics, IsEmpty());
  EXPECT_THAT(site.transcript, Not(HasSubstr("sends_statistics")));
}

TEST_F(TabsStatistics, TellARefusalFromAFailure) {
  gather(1);
  FakeProfile another_browser;
  site.open(another_browser, "guest0", link);
  time.run_for(30s);
  EXPECT_THAT(site.statistics, ElementsAre(kJoined, kJoinRefused));
}

TEST_F(TabsStatistics, TellOfAJoinThatFindsNoWayInAndOfALongGap) {
  const Tabs tabs = gather(2);
  site.statistics.clear();
  for (const size_t place : {0, 1, 2}) site.afflict(place, FakeSite::Ailment::kFailingDisk);
  open("late");
  tabs[0]->chat("this waits for a disk");
  time.run_for(20s);
  EXPECT_THAT(site.statistics, ElementsAre(kJoinFailed));
  for (const size_t place : {0, 1, 2}) site.afflict(place, FakeSite::Ailment::kNone);
  time.run_for(20s);
  EXPECT_THAT(site.statistics, Contains(kGapOver5s));
  EXPECT_THAT(site.statistics, Contains(kJoined).Times(1));
}

}  // namespace
}  // namespace lanternhall::browser
