#include "tab/meeting.h"

namespace lanternhall::browser {
namespace {

using testing::Contains;
using testing::HasSubstr;
using OneBrowser = Meeting;

TEST_F(OneBrowser, KeepsABanUnderAnotherSpellingAndAsksOfANewName) {
  FakeTab& ada = join("Ada");
  FakeTab& removed = join("\u00c9mile");
  FakeProfile& home = profiles["\u00c9mile"];
  FakeTab& housemate = site.open(home, "Cy", link);
  time.run_for(5s);
  order(ada, {{"do", "kick"}, {"target", "\u00c9mile"}});
  order(ada, {{"do", "door"}, {"to", "open"}});
  removed.crash();
  leave(housemate);

  FakeTab& respelled = site.open(home, "\u00e9MILE", link);
  time.run_for(5s);
  EXPECT_EQ(respelled.view["state"], "kicked");
  EXPECT_THAT(failure_of(site.open(home, "Milo", link)), HasSubstr("removed \u00c9mile"));

  FakeTab& known = site.open(home, "Cy", link);
  FakeTab& newcomer = site.open(home, "", link);
  newcomer.join_as_someone_else("Di", link);
  EXPECT_TRUE(time.run_until([&] { return known.is_connected() && newcomer.is_connected(); }, 5s));
}

TEST_F(OneBrowser, KeepsABanThroughAReloadWhileJoining) {
  FakeTab& ada = join("Ada");
  FakeTab& removed = join("Ed");
  order(ada, {{"do", "kick"}, {"target", "Ed"}});
  order(ada, {{"do", "door"}, {"to", "open"}});
  removed.crash();

  FakeTab& again = open("Ed");
  ASSERT_EQ(failure_of(again), "");
  time.run_for(20ms);
  ASSERT_NE(again.view["state"], "kicked");
  again.crash();
  EXPECT_THAT(failure_of(site.open(profiles["Ed"], "Milo", link)), HasSubstr("removed Ed"));
}

TEST_F(OneBrowser, KeepsAModeratorUnderAnotherSpellingAndWarnsOfANewName) {
  FakeTab& ada = join("ada");
  join("bo");
  leave(ada);
  FakeTab& respelled = site.open(profiles["ada"], "Ada", link);
  FakeTab& renamed = site.open(profiles["ada"], "Ada Lovelace", link);
  time.run_for(5s);
  EXPECT_NE(respelled.view["moderator_link"], "");
  EXPECT_THAT(renamed.warnings, Contains(HasSubstr("ada is this browser's moderator")));
}

TEST_F(OneBrowser, GetsBackInAtOnceUnderAnotherSpelling) {
  join("Ada");
  FakeTab& first = join("Ed");
  time.run_for(1s);
  first.crash();
  FakeTab& reloaded = site.open(profiles["Ed"], "ed", link);
  EXPECT_TRUE(time.run_until([&] { return reloaded.is_connected(); }, 5s));
}

TEST_F(OneBrowser, KeepsAMuteUnderAnotherSpelling) {
  FakeTab& ada = join("Ada");
  FakeTab& first = join("Ed");
  order(ada, {{"do", "mute"}, {"target", "Ed"}});
  first.crash();
  FakeTab& reloaded = site.open(profiles["Ed"], "ed", link);
  time.run_for(5s);
  EXPECT_TRUE(reloaded.is_connected());
  EXPECT_EQ(reloaded.view["muted"], true);
}

TEST_F(OneBrowser, StartsNoMeetingWhoseModeratorItCannotKeep) {
  profiles["ada"].is_full = true;
  EXPECT_THAT(failure_of(open("ada")), HasSubstr("storage is full"));
}

}  // namespace
}  // namespace lanternhall::browser
