#include "tab/meeting.h"

namespace lanternhall::browser {
namespace {

using Ailment = FakeSite::Ailment;

// One of three servers that fails in any way does no more harm than a dead one.
class TabsBesideASickServer : public Meeting,
                              public testing::WithParamInterface<std::tuple<int, size_t>> {
 protected:
  TabsBesideASickServer() : Meeting(3) {}
};

INSTANTIATE_TEST_SUITE_P(EachAilmentAndPlace, TabsBesideASickServer,
                         testing::Combine(testing::Range(0, static_cast<int>(Ailment::kNone)),
                                          testing::Range<size_t>(0, 3)));

TEST_P(TabsBesideASickServer, OutliveTheirHostAndAnotherServersRestartAndTakeANewcomer) {
  const auto [ailment, sick] = GetParam();
  const size_t next = (sick + 1) % 3;
  Tabs tabs = gather(3);
  site.afflict(sick, static_cast<Ailment>(ailment));
  EXPECT_TRUE(all_chat(tabs, 1s));
  take_host(tabs)->crash();
  EXPECT_TRUE(all_chat(tabs, 4s));
  site.set_up(false, next);
  site.set_up(true, next);
  EXPECT_TRUE(all_chat(tabs, 6s));
  site.serves_page = next;
  tabs.push_back(&join("late"));
  EXPECT_TRUE(all_chat(tabs, 1s));
}

using TabsOfALoneServer = Meeting;

TEST_F(TabsOfALoneServer, FollowItsGrowthToThreeAndOutliveIt) {
  Tabs tabs = gather(3);
  site.grow();
  EXPECT_TRUE(all_chat(tabs, 6s));
  tabs.push_back(&join("late"));
  site.set_up(false, 0);
  take_host(tabs)->crash();
  EXPECT_TRUE(all_chat(tabs, 6s));
  time.run_for(30s);
  tabs.push_back(&join("later"));
  EXPECT_TRUE(all_chat(tabs, 1s));
}

}  // namespace
}  // namespace lanternhall::browser
