#include "stories/small_meeting.h"

// Who can tell whether a meeting has gone on: no service, and no person who was not there.
namespace lanternhall::story {
namespace {

using enum RequestKind;
using testing::ElementsAre;
using testing::IsEmpty;

class AnArchiver : public SmallMeeting {
 protected:
  void SetUp() override {
    call.join("ada");
    call.join("bot", {.is_service = true});
    meet({"bo", "cy"});
    say(call, "bo", "in confidence");
  }
  Applied last_join_of(const std::string& name) const {
    Applied last;
    for (const Applied& event : call.diary("bot").all<Applied>()) {
      if (event.kind == EventKind::kJoin && event.from == name) last = event;
    }
    return last;
  }
  // The people still hear each other.
  void cut_off_its_site() { call.partition({"ada", "bo", "cy"}); }
  void expect_that_the_vote_goes_on() {
    const Ticket waiting = cast("cy");
    call.heal();
    expect_acked({waiting});
    call.run_for(10s);
    ask("ada", kCloseVote);
    EXPECT_THAT(vote("ada").totals, ElementsAre(1, 0));
    EXPECT_EQ(meetings_at("ada"), 1U);
    for (const Applied& event : call.diary("ada").all<Applied>())
      EXPECT_FALSE(event.kind == EventKind::kLeave && event.from != "bot") << event.from;
  }
};

TEST_F(AnArchiver, EndsNoMeetingThatItCannotHear) {
  hold_vote();
  cut_off_its_site();
  call.run_for(90s);
  ASSERT_EQ(call.stats("bot").host, "bot");
  expect_that_the_vote_goes_on();
}

TEST_F(AnArchiver, EndsNoSuchMeetingWhenItRestartsOrGivesAnOrder) {
  ask("ada", kPromote, "bot");
  hold_vote();
  call.kill("bot");
  cut_off_its_site();
  call.run_for(45s);
  come_back("bot");
  call.run_for(5s);
  ask("bot", kDoor, "locked");
  expect_that_the_vote_goes_on();
}

TEST_F(AnArchiver, EndsTheMeetingOfThoseWhoCrashedWhenTheNextPersonComes) {
  for (const char* name : {"ada", "bo", "cy"}) call.kill(name);
  call.run_for(10min);
  call.join("di");
  EXPECT_EQ(call.stats("di").members.size(), 2U);
  EXPECT_THAT(call.chats("di"), IsEmpty());
  EXPECT_TRUE(last_join_of("di").begins_meeting);
}

TEST_F(AnArchiver, LetsInTheVisitorWhomItAdmitsAfterThePeopleHaveCrashed) {
  ask("ada", kPromote, "bot");
  ask("ada", kDoor, "lobby");
  for (const char* name : {"ada", "bo", "cy"}) call.kill(name);
  call.run_for(1min);
  call.arrive("di");
  ASSERT_TRUE(call.run_until([&] { return meeting("bot").waiting.size() == 1; }, 20s));
  ask("bot", kAdmit, "di");
  EXPECT_TRUE(call.run_until([&] { return call.state("di") == PeerState::kConnected; }));
}

// The archiver's short time as the host must not make the dead meeting seem to go on.
class AnArchiverThatComesToADeadMeeting : public AnArchiver,
                                          public testing::WithParamInterface<bool> {};

TEST_P(AnArchiverThatComesToADeadMeeting, BringsNoSleepersLineToTheNextPerson) {
  for (const char* name : {"ada", "cy", "bot"}) call.kill(name);
  const Ticket line = call.chat("bo", "for the old meeting");
  call.pause("bo");
  call.run_for(45s);
  come_back("bot");
  leave_in_turn(call, {"bot"});
  const bool returns = GetParam();
  if (returns) come_back("bot");
  call.run_for(2s);
  call.join("di");
  EXPECT_EQ(call.stats("di").members.size(), returns ? 2U : 1U);
  call.wake("bo");
  EXPECT_EQ(call.await(line, 20s), Answer::kRefused);
  call.run_for(2s);
  EXPECT_THAT(call.chats("di"), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(WhetherItReturns, AnArchiverThatComesToADeadMeeting, testing::Bool());

using KnownIssueOfArchivers = AnArchiver;

TEST_F(KnownIssueOfArchivers, WhatOneWritesAfterThePeopleHaveCrashedIsShownToTheNextPerson) {
  for (const char* name : {"ada", "bo", "cy"}) call.kill(name);
  call.run_for(1min);
  say(call, "bot", "agenda");
  call.join("di");
  call.run_for(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(call.chats("di"), ElementsAre("agenda")), "agenda");
}

TEST_F(KnownIssueOfArchivers, ALimitAfterThePeopleHaveCrashedGetsNoLaterRequestRefused) {
  ask("ada", kPromote, "bot");
  for (const char* name : {"ada", "bo", "cy"}) call.kill(name);
  call.run_for(1min);
  call.order("bot", kWhoMaySpeak, "moderators");
  const Answer answer = call.await(call.chat("bot", "welcome"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer, Answer::kAcked), "answer");
}

TEST_F(AnArchiver, TakesNoSleeperForTheMeeting) {
  for (const char* name : {"ada", "cy"}) call.kill(name);
  call.pause("bo");
  call.run_for(10min);
  call.wake("bo");
  call.run_for(10s);
  call.join("di");
  EXPECT_EQ(call.stats("di").members.size(), 3U);
  EXPECT_THAT(call.chats("di"), IsEmpty());
  EXPECT_TRUE(last_join_of("bo").begins_meeting);
}

TEST_F(AnArchiver, KeepsItsLimitForTheNextMeetingThoughThoseOfTheLastHaveOnlyCrashed) {
  ask("ada", kPromote, "bot");
  for (const char* name : {"ada", "bo", "cy"}) call.kill(name);
  call.run_for(1min);
  ask("bot", kWhoMaySpeak, "moderators");
  leave_in_turn(call, {"bot"});
  call.run_for(7h);
  come_back("bo");
  EXPECT_TRUE(call.peer("bo").gate().is_in_audience());
}

TEST_F(AnArchiver, EndsTheMeetingAndItsMutesAfterSixHours) {
  ask("ada", kMute, "bo");
  for (const char* name : {"ada", "bo", "cy"}) call.kill(name);
  call.run_for(5h + 55min);
  EXPECT_EQ(count_of("bot", EventKind::kUnmute), 0U);
  call.run_for(10min);
  EXPECT_EQ(count_of("bot", EventKind::kUnmute), 1U);
  EXPECT_EQ(call.stats("bot").members.size(), 1U);
}

class AfterAllHaveGoneInAnOutage : public AnArchiver,
                                   public testing::WithParamInterface<std::tuple<bool, Duration>> {
};

TEST_P(AfterAllHaveGoneInAnOutage, TheArchiversWordKeepsNoChatOpen) {
  const auto [crash, pause] = GetParam();
  call.set_rendezvous_up(false);
  call.run_for(1s);
  for (const char* name : {"ada", "bo", "cy"}) crash ? call.kill(name) : call.leave(name);
  call.run_for(pause);
  for (const char* name : {"ada", "bo"}) call.restart(name);
  call.run_for(8s);
  call.set_rendezvous_up(true);
  ASSERT_TRUE(call.settle(20s));
  call.join("di");
  call.run_for(2s);
  EXPECT_THAT(call.chats("di"), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(CrashAndPause, AfterAllHaveGoneInAnOutage,
                         testing::Combine(testing::Bool(), testing::Values(8s, 40s)));

TEST_F(AnArchiver, TakesNoRestartedPersonForTheMeeting) {
  for (const char* name : {"ada", "bo", "cy"}) call.kill(name);
  call.run_for(15s);
  come_back("bo");
  call.join("di");
  call.run_for(2s);
  EXPECT_THAT(call.chats("di"), IsEmpty());
}

class TabsThatAllClosed : public SmallMeeting, public testing::WithParamInterface<const char*> {};

TEST_P(TabsThatAllClosed, LeaveNoChatToAStrangerThroughOneThatComesBack) {
  meet({"ada", "bo", "cy"});
  say(call, "cy", "in confidence");
  for (const char* name : {"cy", "bo", "ada"}) call.close_tab(name);
  call.run_for(10s);
  come_back(GetParam());
  call.join("di");
  call.run_for(2s);
  EXPECT_THAT(call.chats("di"), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Who, TabsThatAllClosed, testing::Values("ada", "bo"));

using OneWhoIsAlone = SmallMeeting;

TEST_F(OneWhoIsAlone, PassesOnNoChatOfThoseWhoLeftWhileSheWasCutOff) {
  meet({"ada", "bo", "cy"});
  call.partition({"cy"}, 15s);
  call.run_for(2s);
  say(call, "bo", "in confidence");
  leave_in_turn(call, {"bo", "ada"});
  call.run_for(20s);
  call.join("di");
  call.run_for(2s);
  EXPECT_THAT(call.chats("cy"), ElementsAre("in confidence"));
  EXPECT_THAT(call.chats("di"), IsEmpty());
}

TEST_F(OneWhoIsAlone, KeepsHerMeetingLineAndDevicesThroughALongStopOfTheServer) {
  meet({"ada"});
  say(call, "ada", "the agenda");
  lose_server();
  const Ticket early = call.chat("ada", "back in a minute");
  call.run_for(70s);
  const Ticket late = call.chat("ada", "back");
  call.set_rendezvous_up(true);
  expect_acked({early, late});
  call.join("bo");
  call.run_for(2s);
  EXPECT_EQ(meetings_at("ada"), 1U);
  EXPECT_THAT(call.diary("ada").all<MicrophoneMuted>(), IsEmpty());
  EXPECT_THAT(call.chats("bo"), testing::Not(testing::Contains("the agenda")));
}

// The checker takes each member for a person or a service throughout.
TEST(TheLastPerson, WhoComesBackAsAServiceKeepsNoChatOpen) {
  play_unchecked(with_a_lone_server(), [](Story& changed) {
    changed.join("ada");
    say(changed, "ada", "in confidence");
    changed.kill("ada");
    changed.outfit([](PeerConfig& config) { config.is_service = config.name == "ada"; });
    changed.restart("ada");
    changed.run_for(40s);
    changed.join("bo");
    changed.run_for(2s);
    EXPECT_THAT(changed.chats("bo"), IsEmpty());
  });
}

class OneWhoWasAloneAndOffline : public SmallMeeting, public testing::WithParamInterface<bool> {};

TEST_P(OneWhoWasAloneAndOffline, BringsNeitherLineNorDevicesToSomeoneWhoCameMeanwhile) {
  meet({"ada", "bo"});
  leave_in_turn(call, {"bo"});
  call.partition({"ada"});
  const Ticket line = call.chat("ada", "a note to myself");
  call.run_for(50s);
  come_back("bo");
  say(call, "bo", "in confidence");
  if (GetParam()) call.kill("bo");
  call.run_for(50s);
  call.heal();
  EXPECT_EQ(call.await(line, 20s), Answer::kRefused);
  EXPECT_FALSE(call.diary("ada").all<MicrophoneMuted>().empty());
  call.run_for(10s);
  call.join("cy");
  call.run_for(2s);
  EXPECT_EQ(call.chats("cy").empty(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(WhetherHeHasCrashed, OneWhoWasAloneAndOffline, testing::Bool());

}  // namespace
}  // namespace lanternhall::story
