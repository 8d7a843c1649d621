#include "tab/meeting.h"

namespace lanternhall::browser {
namespace {

using ::testing::SizeIs;

class TabsSockets : public Meeting {
 protected:
  TabsSockets() : Meeting(3) {}

  Tabs gather_and_settle(size_t count) {
    Tabs tabs = gather(count);
    time.run_for(1min);
    return tabs;
  }
  static Tabs with_one_socket(Tabs tabs) {
    std::erase_if(tabs, [](const FakeTab* tab) { return tab->servers().size() != 1; });
    return tabs;
  }
  // Where all of them can be signalled.
  static std::set<size_t> common_servers(const Tabs& tabs) {
    std::set<size_t> common{0, 1, 2};
    for (const FakeTab* tab : tabs)
      std::erase_if(common, [&](size_t place) { return !tab->servers().contains(place); });
    return common;
  }
  std::vector<Time> attempts_at(size_t place) const {
    std::vector<Time> times;
    for (const auto& [at, dialled] : site.dialled) {
      if (dialled == place) times.push_back(at);
    }
    return times;
  }
};

TEST_F(TabsSockets, AreOneForEachOrdinaryMemberAtTheSameServerAndStaySo) {
  Tabs tabs;
  for (size_t number = 0; number < 12; ++number) {
    site.serves_page = number % 3;
    tabs.push_back(&join("guest" + std::to_string(number)));
  }
  time.run_for(90s);
  // The others are the host, up to four deputies, and two further anchors.
  EXPECT_GE(with_one_socket(tabs).size(), tabs.size() - 7);
  EXPECT_THAT(common_servers(tabs), SizeIs(1));
  site.dialled.clear();
  time.run_for(3min);
  EXPECT_TRUE(all_chat(tabs, 1s));
  EXPECT_THAT(site.dialled, SizeIs(0));
  EXPECT_THAT(take_host(tabs)->servers(), SizeIs(3));
}

TEST_F(TabsSockets, OfAnIdleCallBringAServerAMessageEveryOtherSecondAtMost) {
  constexpr Duration kWatched = 5min;
  gather_and_settle(15);
  site.messages = {};
  time.run_for(kWatched);
  EXPECT_LE(site.messages[0] + site.messages[1] + site.messages[2], 3 * (kWatched / 2s));
  RecordProperty("messages", site.messages[0] + site.messages[1] + site.messages[2]);
}

TEST_F(TabsSockets, CarryEachSignalOfAJoinThroughOneServer) {
  gather(15);
  RecordProperty("signals", site.signals);
  EXPECT_LT(site.signals, 15 * 40);
}

TEST_F(TabsSockets, LetANewcomerInWhileTheUsualServerIsCutOffUnnoticed) {
  Tabs tabs = gather_and_settle(8);
  const size_t usual = *common_servers(tabs).begin();
  site.set_up(false, usual);
  site.serves_page = (usual + 1) % 3;
  tabs.push_back(&join("late"));
  EXPECT_TRUE(all_chat(tabs, 2s));
}

// As when the page's server has lost its list of groups.
TEST_F(TabsSockets, AreNotTakenForThoseOfAnotherGroup) {
  Invite invite = *read_invite(join("ada").link());
  invite.rendezvous = *read_host_ports("d:7100,e:7100,f:7100");
  link = link_fragment(invite);
  EXPECT_THAT(failure_of(open("bo")), testing::HasSubstr("does not know that meeting's servers"));
  invite.rendezvous.resize(1);  // from when the first was alone
  link = link_fragment(invite);
  join("cy");
}

TEST_F(TabsSockets, TakeAReleasedLinkWhateverItCallsThreeServers) {
  Invite invite = *read_invite(join("ada").link());
  invite.rendezvous = *read_host_ports("d:7100,e:7100,f:7100");
  invite.deed = DeedId::kNone;
  link = link_fragment(invite);
  EXPECT_EQ(failure_of(open("bo")), "");
}

// Its moderator comes back to a page whose server does not hold the meeting.
class ALinkWithAnotherName : public Meeting {
 protected:
  void SetUp() override {
    FakeTab& first = join("ada");
    say(first, "stored");
    leave(first);
    Invite invite = *read_invite(link);
    invite.rendezvous = *read_host_ports("d:7100");
    link = link_fragment(invite);
  }
  FakeTab& come_back_and_reopen() {
    FakeTab& ada = open("ada");
    time.run_for(30s);
    ada.ask({{"do", "reopen"}, {"force", true}});
    time.run_for(30s);
    return ada;
  }
};

TEST_F(ALinkWithAnotherName, ReopensNothingAtAnotherGroup) {
  site.replace_server();
  FakeTab& ada = come_back_and_reopen();
  EXPECT_FALSE(ada.is_connected());
  EXPECT_THAT(ada.all_lines, testing::HasSubstr("its link names other servers"));
  FakeTab& newcomer = open("bo");
  time.run_for(30s);
  EXPECT_THAT(newcomer.warnings, testing::Contains(testing::HasSubstr("may not know that meet")));
}

TEST_F(ALinkWithAnotherName, ReopensTheMeetingAtItsOwnServer) {
  site.kill(0);
  site.empty_disk();
  site.set_up(true);
  EXPECT_TRUE(come_back_and_reopen().is_connected());
}

// They are too slow to let the newcomers in, who keep asking. Without back-off that is 3,500.
TEST_F(TabsSockets, OfStarvedTabsBringTheServersTwoMessagesASecondEachAtMost) {
  Tabs tabs = gather_and_settle(4);
  while (tabs.size() < 10) tabs.push_back(&open("late" + std::to_string(tabs.size())));
  for (FakeTab* tab : tabs) tab->runs_every = 1s;
  time.run_for(1min);
  site.messages = {};
  time.run_for(1min);
  EXPECT_LE(site.messages[0] + site.messages[1] + site.messages[2], 2 * 60 * tabs.size());

  for (FakeTab* tab : tabs) tab->runs_every = {};
  EXPECT_TRUE(
      time.run_until([&] { return std::ranges::all_of(tabs, &FakeTab::is_connected); }, 6s));
  EXPECT_TRUE(all_chat(tabs, 6s));
}

TEST_F(TabsSockets, OpenInTimeWhenEveryoneWhoHadThreeDies) {
  const Tabs all = gather_and_settle(9);
  const Tabs ordinary = with_one_socket(all);
  ASSERT_GE(ordinary.size(), 3U);
  for (FakeTab* tab : all) {
    if (std::ranges::count(ordinary, tab) == 0) tab->crash();
  }
  EXPECT_TRUE(all_chat(ordinary, 6s));
}

TEST_F(TabsSockets, LetATabWhoseAddressChangedBackInThoughItsOneServerDiedUnnoticed) {
  const Tabs tabs = gather_and_settle(8);
  FakeTab& ordinary = *with_one_socket(tabs).at(0);
  site.set_up(false, *ordinary.servers().begin());
  ordinary.web_rtc.sever();
  EXPECT_TRUE(all_chat(tabs, 6s));
}

TEST_F(TabsSockets, GatherAtAnotherServerWhileTheirsIsDeadAndThenReturn) {
  const Tabs tabs = gather_and_settle(8);
  const std::set<size_t> usual = common_servers(tabs);
  site.set_up(false, *usual.begin());
  time.run_for(70s);
  EXPECT_THAT(common_servers(tabs), SizeIs(1));
  site.set_up(true, *usual.begin());
  time.run_for(1min);
  EXPECT_EQ(common_servers(tabs), usual);
}

TEST_F(TabsSockets, ComeBackToARestartedServerSpreadOverManySeconds) {
  const Tabs tabs = gather_and_settle(12);
  const size_t place = *common_servers(tabs).begin();
  site.dialled.clear();
  const Time killed_at = time.now();
  site.kill(place);
  site.set_up(true, place);
  EXPECT_TRUE(all_chat(tabs, 1s));
  time.run_for(30s);
  const std::vector<Time> attempts = attempts_at(place);
  ASSERT_THAT(attempts, SizeIs(tabs.size()));
  EXPECT_GT(attempts.front(), killed_at + 1s);
  EXPECT_GT(attempts.back() - attempts.front(), 10s);
}

TEST_F(TabsSockets, SeldomTryAServerThatStaysDead) {
  const Tabs tabs = gather_and_settle(6);
  const size_t place = *common_servers(tabs).begin();
  site.kill(place);
  time.run_for(1min);
  site.dialled.clear();
  time.run_for(2min);
  EXPECT_LE(attempts_at(place).size(), 6 * tabs.size());
}

TEST(APagesServers, AreAskedForANewTurnPasswordBeforeTheLastRunsOut) {
  struct Sockets final : WebSocket {
    void open(size_t server, std::string_view /*url*/) override { opening.push_back(server); }
    void send(size_t /*server*/, ByteView /*message*/) override {}
    void close(size_t /*server*/) override {}
    std::vector<size_t> opening;
  } sockets;
  const Time began{1h};
  Servers servers(sockets, "example.org", Secret{1}, 1, began);
  std::array<std::vector<Time>, 3> welcomed;
  for (Time now = began; now < began + gateway::kTurnPasswordLasts; now += 1s) {
    servers.on_timer(now);
    for (const size_t server : std::exchange(sockets.opening, {})) {
      gateway::Welcome welcome{.place = static_cast<uint8_t>(server)};
      for (const std::string_view name : {"a:7100", "b:7100", "c:7100"})
        welcome.servers.push_back({name, "https://example.org"});
      if (server == 2) welcome.turn.emplace().urls.push_back("turn:c");
      servers.on_message(now, server, gateway::encode(welcome));
      welcomed.at(server).push_back(now);
    }
    for (size_t server = 0; server < servers.size(); ++server)
      servers.on_message(now, server, gateway::encode(gateway::Ping{}));
  }
  EXPECT_THAT(welcomed[1], SizeIs(1));
  EXPECT_THAT(welcomed[2], SizeIs(2));
}

}  // namespace
}  // namespace lanternhall::browser
