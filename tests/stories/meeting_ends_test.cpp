#include "stories/kept_calls.h"

// A meeting ends although its last member's program runs on, asleep or offline.
namespace lanternhall::story {
namespace {

using testing::ElementsAre;

enum class Away : uint8_t { kAsleep, kOffline };

class MeetingEnds : public testing::TestWithParam<std::tuple<Away, uint32_t>> {
 protected:
  void meet(const Names& names) {
    call.join_all(names);
    say(call, "ada", "earlier");
    call.run_for(1s);
  }
  void go_away(const std::string& name, Duration length) {
    std::get<Away>(GetParam()) == Away::kAsleep ? call.pause(name, length)
                                                : call.partition({name}, length);
  }
  Names shown_to_a_stranger_by(const std::string& name) {
    say_when_back(call, name, "later");
    call.join("stranger");
    say(call, "stranger", "hello");
    EXPECT_THAT(call.chats(name), testing::Contains("earlier"));
    return call.chats("stranger");
  }

  Story call{{.council = CouncilPolicy::kServers, .servers = std::get<uint32_t>(GetParam())}};
};

TEST_P(MeetingEnds, WhileItsLoneHostIsAway) {
  meet({"ada"});
  go_away("ada", 35s);
  call.run_for(35s);
  EXPECT_THAT(shown_to_a_stranger_by("ada"), ElementsAre("later", "hello"));
}

TEST_P(MeetingEnds, WhileItsHostIsAwayAndTheOtherHasVanished) {
  meet({"ada", "bo"});
  go_away("ada", 35s);
  call.kill("bo");
  call.run_for(35s);
  EXPECT_THAT(shown_to_a_stranger_by("ada"), ElementsAre("later", "hello"));
}

TEST_P(MeetingEnds, WhileTheNextHostIsAway) {
  meet({"ada", "bo"});
  go_away("bo", 70s);
  call.run_for(1s);
  call.kill("ada");
  call.run_for(69s);
  EXPECT_THAT(shown_to_a_stranger_by("bo"), ElementsAre("later", "hello"));
}

TEST_P(MeetingEnds, WhileTwoAreAwayWhoComeBackTogether) {
  meet({"ada", "bo"});
  for (const char* name : {"ada", "bo"}) go_away(name, 35s);
  call.run_for(35s);
  EXPECT_THAT(shown_to_a_stranger_by("bo"), ElementsAre("later", "hello"));
}

TEST_P(MeetingEnds, NotInAShortBreak) {
  meet({"ada"});
  go_away("ada", 20s);
  call.run_for(20s);
  EXPECT_THAT(shown_to_a_stranger_by("ada"), ElementsAre("earlier", "later", "hello"));
}

TEST_P(MeetingEnds, NotIfAnotherHostedMeanwhileButOneWhoWasAwayGivesNoBacklog) {
  meet({"ada", "bo"});
  go_away("ada", 45s);
  call.run_for(40s);
  call.kill("bo");
  call.run_for(5s);
  EXPECT_THAT(shown_to_a_stranger_by("ada"), ElementsAre("later", "hello"));
  EXPECT_EQ(std::ranges::count(call.diary("ada").all<Applied>(), true, &Applied::begins_meeting),
            1);
}

INSTANTIATE_TEST_SUITE_P(, MeetingEnds,
                         testing::Combine(testing::Values(Away::kAsleep, Away::kOffline),
                                          testing::Values(1U, 3U)));

TEST(MeetingGoesOn, AmongMembersWhoseServersAreDown) {
  Story call(kept_by_servers());
  call.join_all({"ada", "bo", "cy"});
  say(call, "ada", "earlier");
  call.set_rendezvous_up(false);
  call.run_for(35s);
  call.kill("ada");
  call.set_rendezvous_up(true);
  say(call, "bo", "later", 20s);
  call.join("di");
  EXPECT_THAT(call.chats("di"), ElementsAre("earlier", "later"));
}

TEST(ACrashOfAll, GivesANewcomerNoChatIfNoServerKnowsWhenThereLastWasAHost) {
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers, .servers = 3});
  call.join_all({"ada", "bo", "cy"});
  say(call, "ada", "earlier");
  call.set_server_up(2, false);
  ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.run_for(1s);
  for (const char* name : {"ada", "bo", "cy"}) call.kill(name);
  call.set_server_up(2, true);
  call.run_for(3s);
  for (const size_t server : {0, 1}) {
    call.set_server_up(server, false, DiskFate::kEmpty);
    call.set_server_up(server, true);
    call.run_for(5s);
  }
  for (const char* name : {"ada", "bo", "cy"}) call.restart(name);
  ASSERT_TRUE(call.settle());
  call.join("di");
  EXPECT_THAT(call.chats("di"), ElementsAre());
}

// The returning host logs the newcomer's join, and is outvoted before it can tell the newcomer so.
// That takes the longest head start at which the host still comes first, which is searched for.
TEST(MeetingGoesOn, UnderANewcomerWhoIsElectedJustAsItsHostLetsItIn) {
  Duration host_first = 1s;
  Duration newcomer_first = 4s;
  while (newcomer_first - host_first > 2ms) {
    const Duration head_start = (host_first + newcomer_first) / 2;
    Story call({.seed = 2,
                .video_kbps = 0,
                .rtt_cross_region_ms = 100,
                .council = CouncilPolicy::kServers});
    call.join_all({"ada", "bo", "cy"});
    say(call, "ada", "earlier");
    ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "cy")), Answer::kAcked);
    call.partition({"ada", "bo", "cy"}, 36s);
    call.run_for(36s - head_start);
    const size_t before = call.diary("bo").all<Applied>().size();
    call.arrive("sam");
    call.run_for(8s);
    const auto& applied = call.diary("bo").all<Applied>();
    ASSERT_GT(applied.size(), before);
    // If the newcomer came first, it found 30 s with no host, and rightly dropped the others.
    const bool was_let_in = applied[before].from == "sam";
    (was_let_in ? host_first : newcomer_first) = head_start;
    EXPECT_EQ(std::ranges::count(applied, true, &Applied::begins_meeting), was_let_in ? 1 : 2);
  }
  // The newcomer stands after 2.9 s, and a host calls at least every 1.25 s. Where between those
  // the boundary lies is chance.
  EXPECT_GT(host_first, 1650ms);
}

TEST(SleepingMeeting, IsFollowedInTimeThoughTheyFellAsleepInAnOutage) {
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers});
  call.join_all({"ada", "bo", "cy"});
  call.set_rendezvous_up(false);
  call.run_for(8s);
  for (const char* name : {"ada", "cy"}) call.pause(name);
  call.pause("bo", 40s);
  call.set_rendezvous_up(true);
  call.run_for(40s);
  const Term term = call.stats("bo").term;
  EXPECT_TRUE(call.run_until([&] { return call.stats("bo").term > term; }, 5s));
}

TEST(SleepingMeeting, HearsItsHostWhileItWaitsForServersThatMayHaveSleptToo) {
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers});
  call.join_all({"ada", "bo", "cy"});
  for (const char* name : {"ada", "bo", "cy"}) call.pause(name, 40s);
  call.set_rendezvous_up(false);
  call.run_for(40s);
  call.give_floor("ada");
  const Time woke = call.now();
  const auto& arrivals = call.diary("bo").arrivals;
  EXPECT_TRUE(call.run_until(
      [&] { return !arrivals.empty() && arrivals.back().stamp.captured > woke; }, 5s));
}

bool is_heard_before_the_next_meeting(Story& call, const std::string& talker) {
  const Time woke = call.now();
  const Term term = call.stats("cy").term;
  const auto& arrivals = call.diary("cy").arrivals;
  const auto is_heard = [&] { return !arrivals.empty() && arrivals.back().stamp.captured > woke; };
  EXPECT_TRUE(call.run_until([&] {
    call.give_floor(talker);
    return is_heard() || call.stats(talker).term > term;
  }));
  return is_heard();
}

TEST(SleepingMeeting, HearsNoGuestWhileItWaitsForAHostThatHasDied) {
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers});
  call.join_all({"ada", "bo", "cy"});
  for (const char* name : {"bo", "cy"}) call.pause(name, 40s);
  call.pause_servers(40s);
  call.kill("ada");
  call.run_for(40s);
  EXPECT_FALSE(is_heard_before_the_next_meeting(call, "bo"));
}

// A program obeys MicrophoneMuted, and so sends nothing until its user switches on again.
TEST(SleepingMeeting, SwitchesEveryDeviceOffAsItWakesHoweverLateItsNetworkReturns) {
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers});
  call.join_all({"ada", "bo", "cy"});
  for (const char* name : {"ada", "bo", "cy"}) call.pause(name, 40s);
  call.partition({"ada", "bo", "cy"}, 42500ms);
  call.run_for(40s + 1ms);
  for (const char* name : {"ada", "bo", "cy"})
    EXPECT_EQ(call.diary(name).all<MicrophoneMuted>().size(), 1U) << name;
  // Whatever they said before they knew that they had slept reaches no newcomer.
  const Time woke_at = call.now();
  call.arrive("di");
  call.run_for(15s);
  EXPECT_EQ(call.state("di"), PeerState::kConnected);
  for (const Arrival& arrival : call.diary("di").arrivals)
    EXPECT_GE(arrival.stamp.captured, woke_at);
}

class MeetingInAnOutage : public testing::TestWithParam<uint32_t> {
 protected:
  MeetingInAnOutage() {
    call.join_all({"ada", "bo", "cy"});
    say(call, "ada", "earlier");
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kMute, "cy")), Answer::kAcked);
  }
  void expect_one_meeting() {
    say(call, "bo", "later", 20s);
    call.join("di");
    EXPECT_THAT(call.chats("di"), ElementsAre("earlier", "later"));
    for (const Applied& event : call.diary("bo").all<Applied>())
      EXPECT_NE(event.kind, EventKind::kUnmute);
  }

  Story call{{.video_kbps = 0, .council = CouncilPolicy::kServers, .servers = GetParam()}};
};

TEST_P(MeetingInAnOutage, IsNotEndedByAGuestWhoseFolderLacksItsOwnSigningOff) {
  call.join("ed");
  call.run_for(3s);
  call.kill("ed");
  call.run_for(35s);
  call.partition({"ada", "bo", "cy"}, 36s);
  call.run_for(35s);
  call.restart("ed");
  call.run_for(3s);
  expect_one_meeting();
}

TEST_P(MeetingInAnOutage, IsNotEndedByOneWhoArrivesJustAsTheServersNetworkReturns) {
  call.partition({"ada", "bo", "cy"}, 36s);
  call.run_for(35s);
  call.arrive("early");
  call.run_for(3s);
  expect_one_meeting();
  EXPECT_THAT(call.chats("early"), ElementsAre("earlier", "later"));
}

TEST_P(MeetingInAnOutage, GoesOnThoughANewcomerReachesTheServersFirst) {
  call.partition({"ada", "bo", "cy"}, 38s);
  call.run_for(10s);
  call.arrive("early");
  call.partition({"early"}, 25s);
  call.run_for(28s);
  expect_one_meeting();
  ASSERT_TRUE(call.settle());
  EXPECT_THAT(call.chats("early"), ElementsAre("earlier", "later"));
}

TEST_P(MeetingInAnOutage, GoesOnThoughItsHostNapsAndReachesTheServersFirst) {
  call.partition({"bo", "cy"}, 38s);
  call.pause("ada", 35s);
  call.run_for(38s);
  expect_one_meeting();
}

TEST_P(MeetingInAnOutage, IsNotEndedByItsLastHostWhoRestartsJustAsTheNetworkReturns) {
  call.partition({"bo", "cy"}, 40s);
  call.kill("ada");
  call.impair({"bo", "cy"}, {.delay_ms = 150}, 45s);
  call.run_for(40s);
  call.restart("ada");
  call.run_for(6s);
  expect_one_meeting();
}

INSTANTIATE_TEST_SUITE_P(, MeetingInAnOutage, testing::Values(1U, 3U));

TEST(MeetingGoesOn, ForALatecomerWhoWaitedWithTheOthersForTheVoters) {
  Story call(seated_members({.video_kbps = 0, .servers = 1}));
  call.join_all({"ada", "bo", "cy", "di"});
  call.run_for(4s);
  say(call, "ada", "earlier");
  call.run_for(3s);
  Names gone = call.voters();
  std::erase(gone, "ada");
  for (const std::string& name : gone) call.kill(name);
  call.arrive("late");
  call.run_for(40s);
  for (const std::string& name : gone) call.restart(name);
  say(call, "ada", "later", 30s);
  ASSERT_TRUE(call.settle());
  EXPECT_THAT(call.chats("late"), ElementsAre("earlier", "later"));
}

class MeetingOfVoters : public testing::TestWithParam<size_t> {
 protected:
  MeetingOfVoters() {
    voters.resize(GetParam());
    call.join_all(voters);
    call.run_for(5s);
    say(call, "ada", "earlier");
  }
  Names shown_to_a_stranger() {
    say_when_back(call, "bo", "later");
    call.join("stranger");
    say(call, "stranger", "hello");
    return call.chats("stranger");
  }

  Names voters{"ada", "bo", "cy"};
  Story call{seated_members({.video_kbps = 0})};
};

TEST_P(MeetingOfVoters, EndsWhileAllOfThemSleep) {
  for (const std::string& name : voters) call.pause(name, 35s);
  call.run_for(35s);
  EXPECT_THAT(shown_to_a_stranger(), ElementsAre("later", "hello"));
}

TEST_P(MeetingOfVoters, EndsThoughTheirHostSleepsOn) {
  for (const std::string& name : voters) call.pause(name, name == "ada" ? kForever : 35s);
  call.run_for(35s);
  EXPECT_THAT(shown_to_a_stranger(), ElementsAre("later", "hello"));
}

TEST_P(MeetingOfVoters, EndsWhileEachIsOffline) {
  for (const std::string& name : voters) call.partition({name}, 35s);
  call.run_for(35s);
  EXPECT_THAT(shown_to_a_stranger(), ElementsAre("later", "hello"));
}

TEST_P(MeetingOfVoters, GoesOnThoughOneWhoHasJustWokenIsElected) {
  call.pause("ada", 35s);
  call.run_for(35s);
  say_when_back(call, "ada", "awake", 6s);
  ASSERT_EQ(call.await(call.transfer_host("ada", "ada")), Answer::kAcked);
  EXPECT_THAT(shown_to_a_stranger(), ElementsAre("earlier", "awake", "later", "hello"));
}

INSTANTIATE_TEST_SUITE_P(, MeetingOfVoters, testing::Values(2U, 3U));

// The servers get none of the goodbyes, but Ada has heard all that were said.
class LeavingInAnOutage : public testing::TestWithParam<std::tuple<bool, Duration>> {};

TEST_P(LeavingInAnOutage, EndsTheMutesIfEveryoneSaidGoodbye) {
  const auto [one_crashes, pause] = GetParam();
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers, .servers = 1});
  call.join_all({"ada", "bo", "cy"});
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "cy")), Answer::kAcked);
  call.set_rendezvous_up(false);
  call.run_for(6s);
  for (const std::string name : {"cy", "bo", "ada"}) {
    one_crashes&& name == "bo" ? call.kill(name) : call.leave(name);
    ASSERT_TRUE(call.run_until([&] { return !call.is_up(name); }));
  }
  call.set_rendezvous_up(true);
  call.run_for(pause);
  for (const char* name : {"ada", "cy"}) {
    call.restart(name);
    say(call, name, "again", 15s);
  }
  const auto members = call.stats("ada").members;
  EXPECT_EQ(std::ranges::find(members, "cy", &MemberSummary::name)->muted, one_crashes);
}

INSTANTIATE_TEST_SUITE_P(, LeavingInAnOutage,
                         testing::Combine(testing::Bool(), testing::Values(1s, 10min)));

}  // namespace
}  // namespace lanternhall::story
