#include "tab/meeting.h"

namespace lanternhall::browser {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(Meeting, OfSixteenHasOnlyThreeTabsWithOverTwelveConnections) {
  Tabs tabs = gather(16);
  const auto has_many = [](const FakeTab* tab) { return tab->web_rtc.open_now() > 12; };
  EXPECT_EQ(std::ranges::count_if(tabs, has_many), 3);
  take_host(tabs)->crash();
  EXPECT_TRUE(all_chat(tabs, 5s));
}

TEST_F(Meeting, ASlowPageSkipsViewsButNoLine) {
  FakeTab& ada = join("ada");
  FakeTab& slow = join("slow");
  slow.draws_in = 500ms;
  slow.views = 0;
  for (int line = 0; line < 40; ++line) {
    ada.chat(std::to_string(line));
    time.run_for(100ms);
  }
  time.run_for(2s);
  EXPECT_LE(slow.views, 13);
  EXPECT_EQ(slow.chat_lines.size(), 40);
  EXPECT_EQ(slow.chat_lines, ada.chat_lines);
}

TEST_F(Meeting, LosesAHostThatStaysHiddenButNotOneThatLooksAway) {
  Tabs tabs = gather(3);
  FakeTab& host = *take_host(tabs);
  host.set_hidden(true);
  time.run_for(10s);
  host.set_hidden(false);
  time.run_for(20s);
  EXPECT_EQ(tabs[0]->view["host"], host.view["name"]);
  host.set_hidden(true);
  time.run_for(30s);
  EXPECT_NE(tabs[0]->view["host"], host.view["name"]);
  EXPECT_TRUE(all_chat(tabs, 1s));
}

TEST_F(Meeting, LosesAHostThatKeepsStallingButNotOneThatStallsOnce) {
  Tabs tabs = gather(3);
  FakeTab& host = *take_host(tabs);
  const auto stall_for = [&](Duration length) {
    host.turn_takes = [this, next = time.now(), end = time.now() + length]() mutable {
      if (time.now() < next || time.now() > end) return 0ms;
      next = time.now() + 700ms;
      return 80ms;
    };
    time.run_for(20s);
  };
  stall_for(1s);
  EXPECT_EQ(tabs[0]->view["host"], host.view["name"]);
  stall_for(20s);
  EXPECT_NE(tabs[0]->view["host"], host.view["name"]);
  EXPECT_TRUE(all_chat(tabs, 1s));
}

TEST_F(Meeting, LosesAHostWhoseProcessorIsFarSlowerThanTheOthers) {
  Tabs tabs;
  for (const char* name : {"ada", "bo", "cy"}) {
    FakeTab& tab = *tabs.emplace_back(&open(name));
    tab.web_rtc.copies = true;
    tab.turn_takes = [] { return 170us; };
    ASSERT_TRUE(time.run_until([&] { return tab.is_connected(); }, 10s));
    link = tab.link();
  }
  time.run_for(1min);
  FakeTab& host = *take_host(tabs);
  host.turn_takes = [] { return 250us; };
  time.run_for(2min);
  EXPECT_EQ(tabs[0]->view["host"], host.view["name"]);
  host.turn_takes = [] { return 2ms; };
  time.run_for(2min);
  EXPECT_NE(tabs[0]->view["host"], host.view["name"]);
}

TEST_F(Meeting, OfTabsThatSendBlanksStopsMeasuringItsUplinks) {
  const FakeTab& guest = *gather(3).back();
  time.run_for(1min);
  const size_t before = guest.web_rtc.bytes_sent;
  time.run_for(5min);
  EXPECT_LT(guest.web_rtc.bytes_sent - before, 500'000U);
}

TEST_F(Meeting, OfTabsIsJoinedWithinASecondAndThenOpensNoMoreConnections) {
  const Tabs tabs = gather(4);
  const Time began = time.now();
  FakeTab& last = join("last");
  EXPECT_LT(time.now() - began, 1s);
  time.run_for(3min);
  EXPECT_EQ(last.web_rtc.opened, 4);
  EXPECT_TRUE(all_chat(tabs, 500ms));
}

TEST_F(Meeting, OutlivesItsHostAtAFifthLost) {
  site.internet.loss = 0.2;
  Tabs tabs = gather(6);
  ASSERT_TRUE(all_chat(tabs, 3s));
  take_host(tabs)->crash();
  EXPECT_TRUE(all_chat(tabs, 6s));
}

TEST_F(Meeting, DropsAHostThatHasGoneAndClosesItsConnections) {
  Tabs tabs = gather(4);
  take_host(tabs)->crash();
  EXPECT_TRUE(time.run_until([&] { return tabs[0]->view["members"].size() == 3; }, 45s));
  time.run_for(2min);
  for (const FakeTab* tab : tabs) EXPECT_EQ(tab->web_rtc.open_now(), 2);
}

TEST_F(Meeting, ThatNothingDisturbsKeepsItsHost) {
  const Tabs tabs = gather(6);
  time.run_for(2min);
  EXPECT_EQ(tabs[5]->view["host"], "guest0");
  EXPECT_THAT(site.transcript, testing::Not(HasSubstr("recovering")));
}

TEST_F(Meeting, IsHandedOverByAHostThatLeaves) {
  Tabs tabs = gather(3);
  FakeTab* host = take_host(tabs);
  host->ask({{"do", "leave"}});
  ASSERT_TRUE(time.run_until([&] { return host->view["ended"] == true; }, 3s));
  host->crash();
  EXPECT_TRUE(all_chat(tabs, 500ms));
}

TEST_F(Meeting, KnowsAReloadedTabAsTheSameModerator) {
  Tabs tabs = gather(3);
  ASSERT_TRUE(all_chat(tabs, 1s));
  const std::vector<std::string> before = tabs[0]->chat_lines;
  tabs[0]->crash();
  tabs[0] = &join("guest0");
  EXPECT_EQ(tabs[0]->chat_lines, before);
  tabs[0]->ask({{"do", "kick"}, {"target", "guest2"}});
  EXPECT_TRUE(time.run_until([&] { return tabs[2]->view["state"] == "kicked"; }, 3s));
  EXPECT_EQ(tabs[1]->view["members"].size(), 2);
}

TEST_F(Meeting, OfOneSurvivesAReload) {
  FakeTab& first = join("ada");
  ASSERT_TRUE(all_chat({&first}, 1s));
  first.crash();
  EXPECT_THAT(join("ada").chat_lines, ElementsAre("1"));
}

TEST_F(Meeting, ConnectsThroughAMemberWhileItsServerIsDown) {
  Tabs tabs = {&join("ada"), &join("bo")};
  FakeTab& cy = open("cy");
  site.internet.blocked.emplace(&cy.web_rtc, &tabs[1]->web_rtc);
  tabs.push_back(&cy);
  time.run_for(20s);
  ASSERT_TRUE(all_chat(tabs, 1s));
  ASSERT_FALSE(cy.web_rtc.reaches(tabs[1]->web_rtc));

  site.set_up(false);
  site.internet.blocked.clear();
  EXPECT_TRUE(time.run_until([&] { return cy.web_rtc.reaches(tabs[1]->web_rtc); }, 1min));
}

TEST_F(Meeting, TakesBackATabWhoseAddressChanged) {
  const Tabs tabs = gather(4);
  tabs[2]->web_rtc.sever();
  EXPECT_TRUE(all_chat(tabs, 6s));
}

TEST_F(Meeting, IsFoundAgainAfterItsServerRestarts) {
  Tabs tabs = gather(2);
  site.set_up(false);
  time.run_for(30s);
  site.set_up(true);
  tabs.push_back(&join("late"));
  EXPECT_TRUE(all_chat(tabs, 2s));
}

TEST_F(Meeting, TellsATabThatCanReachNobodyWhy) {
  FakeTab& ada = join("ada");
  FakeTab& bo = open("bo");
  site.internet.blocked.emplace(&ada.web_rtc, &bo.web_rtc);
  time.run_for(20s);
  for (int look = 0; look < 60; ++look) {
    time.run_for(1s);
    ASSERT_THAT(bo.view.value("why", ""), HasSubstr("no direct connection")) << look;
  }
}

TEST_F(Meeting, TakesASecondTabOfOneBrowserOnlyUnderAnotherName) {
  FakeTab& ada = join("ada");
  EXPECT_EQ(failure_of(open("ada")), "This meeting is open under that name in another tab.");
  FakeTab& other = site.open(profiles["ada"], "bo", link);
  EXPECT_TRUE(all_chat({&ada}, 1s));
  EXPECT_TRUE(time.run_until([&] { return other.is_connected(); }, 2s));
}

// Both need ICU's tables, of which a page has only a few.
TEST_F(Meeting, TakesALinkInWideLettersAndRefusesANameThatLooksLikeAnother) {
  join("copy");
  link.replace(link.find("#l"), 2, "#\uff4c");
  join("Zo\u00eb");
  FakeTab& impostor = open("\u0441\u043e\u0440\u0443");
  ASSERT_TRUE(time.run_until([&] { return impostor.view["ended"] == true; }, 5s));
  EXPECT_THAT(impostor.view.value("why", ""), HasSubstr("name"));
}

TEST_F(Meeting, TellsEachTabOnceToReloadAfterAnUpgradeThatItCannotFollow) {
  const Tabs tabs = gather(2);
  ++site.version;
  site.set_up(true);
  time.run_for(1min);
  for (const FakeTab* tab : tabs)
    EXPECT_THAT(tab->warnings, Contains(HasSubstr("reload")).Times(1));
}

TEST_F(Meeting, WarnsATabThatCannotStore) {
  join("ada");
  profiles["bo"].has_storage = false;
  EXPECT_THAT(join("bo").warnings, Contains(HasSubstr("a reload makes you a new member")));
}

TEST_F(Meeting, SaysInOneSentenceWhyATabCannotStart) {
  join("ada").crash();
  profiles["ada"].entries.begin()->second[0].resize(50);
  EXPECT_THAT(failure_of(open("ada")), HasSubstr("damaged, so join under another name."));
  EXPECT_THAT(failure_of(open(std::string(100, 'x'))), HasSubstr("name"));
  site.set_up(false);
  EXPECT_THAT(failure_of(open("bo")), HasSubstr("server does not answer"));
  link.pop_back();
  EXPECT_THAT(failure_of(open("bo")), HasSubstr("cut short"));
}

TEST_F(Meeting, OfTwoOutlivesItsHost) {
  Tabs tabs = gather(2);
  take_host(tabs)->crash();
  EXPECT_TRUE(all_chat(tabs, 6s));
}

using KeptMeeting = Meeting;

TEST_F(KeptMeeting, TakesItsModeratorBackByHerLinkInABrowserThatHasForgottenHer) {
  FakeTab& ada = join("ada");
  FakeTab& bo = join("bo");
  EXPECT_EQ(bo.view["moderator_link"], "");
  const std::string for_guests =
      std::exchange(link, "https://example.org/#" + ada.view.value("moderator_link", ""));
  ada.crash();
  profiles["ada"].entries.clear();
  FakeTab& again = join("ada");
  EXPECT_EQ(again.link(), for_guests);
  again.ask({{"do", "mute"}, {"target", "bo"}});
  EXPECT_TRUE(time.run_until([&] { return bo.view["muted"] == true; }, 5s));
}

TEST_F(KeptMeeting, TakesAModeratorsLinkWhereSheWasRefusedButNotWhereAGuestWasLetIn) {
  FakeTab& ada = join("ada");
  FakeTab& bo = join("bo");
  const std::string own = "https://example.org/#" + ada.view.value("moderator_link", "");
  ada.crash();
  profiles["ada"].entries.clear();
  FakeTab& refused = open("ada");
  ASSERT_TRUE(time.run_until([&] { return refused.view["ended"] == true; }, 15s));
  refused.crash();
  link = own;
  EXPECT_NE(join("ada").view["moderator_link"], "");
  bo.crash();
  link = own;
  EXPECT_THAT(failure_of(open("bo")), HasSubstr("was a guest"));
}

TEST_F(KeptMeeting, ShowsUnsavedLinesUntilItsModeratorReopensIt) {
  const Tabs tabs = gather(3);
  site.set_up(false);
  tabs[2]->crash();
  site.empty_disk();
  site.set_up(true);
  tabs[1]->chat("meanwhile");
  ASSERT_TRUE(time.run_until([&] { return tabs[0]->view["needs_reopening"] == true; }, 30s));
  EXPECT_EQ(tabs[0]->view["unsaved"].dump(), R"([{"from":"guest1","text":"meanwhile"}])");
  tabs[0]->ask({{"do", "reopen"}});
  time.run_for(15s);
  EXPECT_EQ(tabs[0]->view["reopening_waits_for"].dump(), R"(["guest2"])");
  EXPECT_TRUE(tabs[0]->chat_lines.empty());
  tabs[0]->ask({{"do", "reopen"}, {"force", true}});
  EXPECT_TRUE(time.run_until([&] { return !tabs[0]->chat_lines.empty(); }, 15s));
  EXPECT_TRUE(tabs[0]->view["unsaved"].empty());
}

TEST_F(KeptMeeting, LetsATabWithLaterLinesJoinAgainAfterAReopening) {
  const Tabs tabs = gather(2);
  const std::string chair = tabs[0]->view["name"];
  leave(*tabs[0]);
  tabs[1]->chat("good night");
  time.run_for(2s);
  leave(*tabs[1]);
  site.set_up(false);
  site.empty_disk();
  site.set_up(true);
  FakeTab& ada = open(chair);
  ASSERT_TRUE(time.run_until([&] { return ada.view["needs_reopening"] == true; }, 30s));
  ada.ask({{"do", "reopen"}, {"force", true}});
  time.run_for(5s);
  FakeTab& refused = open("guest1");
  time.run_for(10s);
  EXPECT_NE(refused.view["state"], "connected");
  refused.crash();
  FakeTab& again = open("guest1");
  EXPECT_TRUE(time.run_until([&] { return again.view["state"] == "connected"; }, 10s));
  EXPECT_TRUE(all_chat({&ada, &again}, 3s));
}

TEST_F(KeptMeeting, InAnOutageMarksOrdersAsWaitingAndBlamesNoConnection) {
  const Tabs tabs = gather(3);
  site.set_up(false);
  time.run_for(10s);
  order(*tabs[0], {{"do", "kick"}, {"target", "guest2"}});
  order(*tabs[0], {{"do", "door"}, {"to", "locked"}});
  EXPECT_EQ(tabs[0]->view["orders"].dump(), R"(["Remove guest2","The door: locked"])");
  EXPECT_EQ(tabs[1]->view["poor"], false);
  site.set_up(true);
  time.run_for(20s);
  EXPECT_TRUE(tabs[0]->view["orders"].empty());
  EXPECT_EQ(tabs[2]->view["state"], "kicked");
  EXPECT_THAT(tabs[2]->all_lines, testing::Not(HasSubstr("unmuted")));
}

TEST_F(KeptMeeting, TellsAChairWhoLeavesInAnOutageOfTheOrdersThatWaited) {
  const Tabs tabs = gather(3);
  site.set_up(false);
  time.run_for(10s);
  order(*tabs[0], {{"do", "kick"}, {"target", "guest2"}});
  order(*tabs[0], {{"do", "door"}, {"to", "locked"}});
  leave(*tabs[0]);
  for (const char* words : {"saved: Remove guest2", "saved: The door: locked"})
    EXPECT_THAT(tabs[0]->all_lines, HasSubstr(words));
}

TEST_F(Meeting, TakesATabWithoutUdpByTurnAndOffersThatToNobodyElse) {
  site.has_turn = true;
  Tabs tabs = gather(3);
  FakeTab& walled = open("walled");
  walled.web_rtc.has_udp = false;
  ASSERT_TRUE(time.run_until([&] { return walled.is_connected(); }, 3s));
  time.run_for(1min);
  for (const FakeTab* tab : tabs) EXPECT_EQ(tab->web_rtc.opened_with_turn, 0);
  take_host(tabs)->crash();
  tabs.push_back(&walled);
  EXPECT_TRUE(all_chat(tabs, 3s));
}

TEST_F(Meeting, UsesTheQuickestTurnServerAndTheNextOnceThatHasDied) {
  site.has_turn = true;
  site.turn_urls = {"turn:a.example", "turn:b.example:3478", "turns:b.example:443",
                    "turn:c.example"};
  Tabs tabs = gather(2);
  FakeTab& walled = open("walled");
  walled.web_rtc.has_udp = false;
  walled.web_rtc.turn_times = {{"a.example", 200ms}, {"b.example", 20ms}, {"c.example", 90ms}};
  ASSERT_TRUE(time.run_until([&] { return walled.is_connected(); }, 3s));
  time.run_for(10s);
  EXPECT_THAT(walled.web_rtc.turns_in_use, testing::ElementsAre("b.example"));
  EXPECT_EQ(walled.web_rtc.open_now(), 2U);
  for (const FakeTab* tab : tabs) EXPECT_EQ(tab->web_rtc.opened_with_turn, 0);

  walled.web_rtc.turn_times["b.example"] = 1h;
  walled.web_rtc.sever();
  time.run_for(5s);
  EXPECT_THAT(walled.web_rtc.turns_in_use, testing::ElementsAre("c.example"));
  tabs.push_back(&walled);
  EXPECT_TRUE(all_chat(tabs, 3s));
}

TEST_F(Meeting, TellsATabWithoutUdpThatThereIsNoTurn) {
  join("ada");
  FakeTab& walled = open("walled");
  walled.web_rtc.has_udp = false;
  time.run_for(10s);
  EXPECT_THAT(walled.view.value("why", ""),
              HasSubstr("blocks UDP, and the meeting's server has no TURN"));
}

class MeetingAtThreeServers : public Meeting {
 protected:
  MeetingAtThreeServers() : Meeting(3) {}
};

TEST_F(MeetingAtThreeServers, GoesOnAndTakesNewcomersWithoutAnyOneOfThem) {
  Tabs tabs = gather(4);
  for (size_t lost = 0; lost < 3; ++lost) {
    SCOPED_TRACE(lost);
    site.set_up(false, lost);
    EXPECT_TRUE(all_chat(tabs, 1s));
    take_host(tabs)->crash();
    EXPECT_TRUE(all_chat(tabs, 4s));
    site.serves_page = (lost + 1) % 3;
    tabs.push_back(&join("late" + std::to_string(lost)));
    site.set_up(true, lost);
    time.run_for(1min);
  }
}

TEST_F(MeetingAtThreeServers, FindsItsFirstServerAgainThoughThePagesNameLedElsewhereMeanwhile) {
  const Tabs tabs = gather(2);
  site.set_up(false, 0);
  time.run_for(1min);
  site.set_up(true, 0);
  time.run_for(1min);
  site.set_up(false, 2);
  EXPECT_TRUE(all_chat(tabs, 4s));
}

}  // namespace
}  // namespace lanternhall::browser
