#include "stories/kept_calls.h"

// What may pass from one meeting into the next, and what may not.
namespace lanternhall::story {
namespace {

using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using enum RequestKind;

class BetweenMeetings : public testing::TestWithParam<std::tuple<CouncilPolicy, uint32_t>> {
 protected:
  void meet(const Names& names, const Person& person = {}) {
    call.join_all(names, person);
    call.run_for(3s);
    say(call, names[0], "in confidence");
  }
  void ask(const std::string& who, RequestKind kind, const std::string& target = {}) {
    EXPECT_EQ(call.await(call.order(who, kind, target)), Answer::kAcked) << who << " " << target;
  }
  void await_exits(const Names& names) {
    for (const std::string& name : names)
      EXPECT_TRUE(call.run_until([&] { return !call.is_up(name); }, 25s)) << name;
  }
  void leave_in_turn(const Names& names) {
    for (const std::string& name : names) {
      call.leave(name);
      await_exits({name});
    }
  }
  void come_back(const std::string& name) {
    call.restart(name);
    EXPECT_TRUE(call.run_until([&] { return call.state(name) == PeerState::kConnected; })) << name;
  }
  std::vector<Applied> applied(const std::string& at) const {
    return call.diary(at).all<Applied>();
  }
  Names authors_seen_by(const std::string& name) const {
    Names authors;
    for (const Applied& event : applied(name)) authors.push_back(event.from);
    return authors;
  }
  bool is_muted(const std::string& name, const std::string& at) const {
    return std::ranges::any_of(call.stats(at).members, [&](const MemberSummary& member) {
      return member.name == name && member.muted;
    });
  }
  // Seats are numbered in the order of arrival.
  bool has_heard(const std::string& listener, sim::NodeId speaker) const {
    return std::ranges::any_of(call.diary(listener).arrivals,
                               [&](const Arrival& one) { return one.stamp.speaker == speaker; });
  }
  void expect_a_stranger_to_learn_nothing() {
    call.join("stranger");
    say(call, "stranger", "hello");
    call.run_for(35s);
    EXPECT_THAT(call.chats("stranger"), ElementsAre("hello"));
    EXPECT_THAT(authors_seen_by("stranger"), Each("stranger"));
    EXPECT_TRUE(applied("stranger").front().begins_meeting);
    for (const MeetingState& state : call.diary("stranger").all<MeetingState>())
      EXPECT_THAT(state.hands, IsEmpty());
  }

  Story call{
      {.video_kbps = 0, .council = std::get<0>(GetParam()), .servers = std::get<1>(GetParam())}};
};

TEST_P(BetweenMeetings, AnEndHidesTheChatThoughSomeoneSleptThroughIt) {
  meet({"ada", "bo", "cy"});
  call.pause("cy");
  ask("ada", kEnd);
  await_exits({"ada", "bo"});
  expect_a_stranger_to_learn_nothing();
}

TEST_P(BetweenMeetings, SomeoneWhoRestartsAtTheEndIsInTheNextMeeting) {
  meet({"ada", "bo", "cy"});
  call.kill("cy");
  ask("ada", kEnd);
  await_exits({"ada", "bo"});
  come_back("cy");
  say(call, "cy", "anyone here?");
  call.join("stranger");
  EXPECT_THAT(call.chats("stranger"), ElementsAre("anyone here?"));
}

TEST_P(BetweenMeetings, AStrangerWhoComesAsItEndsBeginsTheNext) {
  meet({"ada", "bo", "cy"}, {.link = kPhone});
  ask("ada", kEnd);
  expect_a_stranger_to_learn_nothing();
}

TEST_P(BetweenMeetings, ALineThatComesAfterTheEndIsRefused) {
  meet({"ada", "bo", "cy"}, {.link = kPhone});
  call.order("ada", kEnd, "");
  EXPECT_EQ(call.await(call.chat("bo", "one more thing")), Answer::kRefused);
}

TEST_P(BetweenMeetings, AllWhoSayGoodbyeAtOnceAreSignedOff) {
  const Names all{"ada", "bo", "cy", "di"};
  meet(all, {.link = kPhone});
  for (const std::string& name : all) {
    call.chat(name, "goodbye");
    call.leave(name);
  }
  await_exits(all);
  expect_a_stranger_to_learn_nothing();
}

TEST_P(BetweenMeetings, AStrangerIsNotShownWhoVanishedFromTheLast) {
  meet({"ada", "bo"});
  ask("ada", kMute, "bo");
  ask("bo", kRaiseHand);
  leave_in_turn({"ada"});
  call.run_for(3s);
  call.kill("bo");
  call.run_for(60s);
  expect_a_stranger_to_learn_nothing();
}

TEST_P(BetweenMeetings, TheLastToVanishLeavesAndJoinsAndHasNoHandUp) {
  meet({"ada"});
  ask("ada", kRaiseHand);
  call.kill("ada");
  call.run_for(45s);
  come_back("ada");
  const std::vector<Applied> events = applied("ada");
  EXPECT_EQ(events.end()[-2].kind, EventKind::kLeave);
  EXPECT_EQ(events.back().kind, EventKind::kJoin);
  EXPECT_TRUE(events.back().begins_meeting);
  EXPECT_THAT(call.peer("ada").meeting().hands, IsEmpty());
}

TEST_P(BetweenMeetings, AModeratorsOwnMuteEndsToo) {
  meet({"ada"});
  ask("ada", kMute, "ada");
  ask("ada", kEnd);
  await_exits({"ada"});
  come_back("ada");
  call.run_for(1s);
  EXPECT_FALSE(is_muted("ada", "ada"));
}

TEST_P(BetweenMeetings, RequestsThatWaitedUnderAShutLidAreRefused) {
  meet({"ada", "bo", "cy"});
  call.partition({"ada"}, 4s);
  const std::array stale{call.order("ada", kDeleteChat, ""), call.order("ada", kEnd, ""),
                         call.chat("ada", "between ourselves")};
  call.run_for(3s);
  call.pause("ada");
  call.run_for(35s);
  leave_in_turn({"bo", "cy"});
  come_back("bo");
  say(call, "bo", "this week's decision");
  call.wake("ada");
  for (const Ticket& request : stale) EXPECT_EQ(call.await(request), Answer::kRefused);
  say(call, "ada", "I am back");
  ASSERT_TRUE(call.is_active("bo"));
  call.join("stranger");
  EXPECT_THAT(call.chats("stranger"), ElementsAre("this week's decision", "I am back"));
  EXPECT_EQ(call.diary("ada").all<MicrophoneMuted>().size(), 2U) << "as it woke, and at the end";
}

TEST_P(BetweenMeetings, ALoneHostsUnsentLineStaysOutOfTheMeetingThatItBegins) {
  meet({"ada"});
  call.partition({"ada"}, 4s);
  const Ticket stale = call.chat("ada", "between ourselves");
  call.run_for(3s);
  call.pause("ada", 60s);
  EXPECT_EQ(call.await(stale, 75s), Answer::kRefused);
  call.join("stranger");
  EXPECT_THAT(call.chats("stranger"), IsEmpty());
}

TEST_P(BetweenMeetings, SomeoneWhoSleptThroughTheEndIsNeitherSeenNorHeardInTheNext) {
  meet({"ada", "bo", "ed"});
  call.give_floor("ed");
  call.run_for(1s);
  call.pause("ed");
  call.run_for(5s);
  ask("ada", kEnd);
  await_exits({"ada", "bo"});
  call.run_for(35s);
  come_back("ada");
  call.join("stranger");
  call.wake("ed");
  call.give_floor("ed");
  await_exits({"ed"});
  EXPECT_THAT(authors_seen_by("stranger"), Not(Contains("ed")));
  EXPECT_FALSE(has_heard("stranger", 2));
}

TEST_P(BetweenMeetings, OrdersStandAmongThoseWhoStayedTogetherWhoeverCameMeanwhile) {
  const Names office{"ada", "bo", "cy", "pest"};
  meet(office);
  ask("ada", kMute, "pest");
  ask("ada", kWhoMayChat, "moderators");
  call.partition(office, 60s);
  call.run_for(34s);
  call.arrive("outsider");
  call.run_for(25s);
  const Ticket spam = call.chat("pest", "me again");
  for (int packet = 0; packet < 500; ++packet) {
    call.give_floor("pest");
    call.run_for(20ms);
  }
  EXPECT_FALSE(has_heard("ada", 3));
  say(call, "ada", "we are back", 20s);
  EXPECT_EQ(call.await(spam), Answer::kRefused);
  ASSERT_TRUE(call.settle(20s));
  for (const char* name : {"ada", "pest", "outsider"}) EXPECT_TRUE(is_muted("pest", name)) << name;
  EXPECT_THAT(call.diary("bo").all<MicrophoneMuted>(), IsEmpty());
}

TEST_P(BetweenMeetings, TwoWhoWereDroppedTogetherUndoNoOrderOfTheNext) {
  meet({"ada", "bo", "cy", "di", "ed"});
  for (const char* name : {"bo", "ed"}) ask("ada", kMute, name);
  ask("ada", kWhoMayChat, "moderators");
  call.partition({"di", "ed"});
  call.run_for(40s);
  leave_in_turn({"cy", "bo", "ada"});
  for (const char* name : {"ada", "bo"}) come_back(name);
  ask("ada", kUnmute, "ed");
  ask("ada", kWhoMayChat, "everyone");
  call.heal();
  call.run_for(10s);
  say(call, "di", "we are back");
  EXPECT_FALSE(is_muted("ed", "ada"));
  EXPECT_TRUE(is_muted("bo", "ada")) << "di and ed said no goodbye";
  EXPECT_THAT(call.diary("di").all<MicrophoneMuted>(), Not(IsEmpty()));
}

TEST_P(BetweenMeetings, ServersThatRestartWithTheHostEndNoMeeting) {
  meet({"ada"});
  call.run_for(2min);
  for (int cuts = 0; cuts < 2; ++cuts) {
    if (cuts == 0) call.kill("ada");
    call.set_rendezvous_up(false);
    call.run_for(3s);
    call.set_rendezvous_up(true);
    call.run_for(1s);
  }
  come_back("ada");
  call.join("bo");
  EXPECT_THAT(call.chats("bo"), ElementsAre("in confidence"));
}

TEST_P(BetweenMeetings, AMemberWhoRestartsHandsOnNoChatOfAMeetingThatOthersEndedInAnOutage) {
  if (std::get<CouncilPolicy>(GetParam()) == CouncilPolicy::kMembers)
    GTEST_SKIP() << "members store the end without the servers";
  meet({"ada", "bo", "cy"});
  call.kill("bo");
  call.set_rendezvous_up(false);
  call.order("ada", kEnd, {});
  call.run_for(1s);
  for (const char* name : {"ada", "cy"}) call.kill(name);
  call.set_rendezvous_up(true);
  come_back("bo");
  call.join("stranger");
  say(call, "stranger", "hello");
  EXPECT_THAT(call.chats("stranger"), ElementsAre("hello"));
}

TEST_P(BetweenMeetings, AStrangerWhoFindsNobodyGetsNoChatHoweverSoonHeComes) {
  meet({"ada"});
  call.run_for(1s);
  call.kill("ada");
  const Time crashed = call.now();
  call.join("stranger");
  say(call, "stranger", "hello", crashed + kVisitorsWait - call.now());
  call.join("second");
  for (const char* name : {"stranger", "second"})
    EXPECT_THAT(call.chats(name), ElementsAre("hello")) << name;
}

TEST_P(BetweenMeetings, OneWhoSaidGoodbyeInAnOutageGivesAStrangerNoChatAsSheReturns) {
  meet({"ada"});
  call.set_rendezvous_up(false);
  leave_in_turn({"ada"});
  call.set_rendezvous_up(true);
  come_back("ada");
  call.join("stranger");
  EXPECT_THAT(call.chats("stranger"), IsEmpty());
}

TEST_P(BetweenMeetings, AMemberWhoHearsNobodyForThirtySecondsSwitchesOffAndRefusesRequests) {
  meet({"ada", "bo", "cy"});
  call.partition({"cy"});
  call.run_for(28s);
  EXPECT_THAT(call.diary("cy").all<MicrophoneMuted>(), IsEmpty());
  call.run_for(4s);
  EXPECT_EQ(call.diary("cy").all<MicrophoneMuted>().size(), 1U);
  EXPECT_EQ(call.await(call.chat("cy", "anyone?"), 100ms), Answer::kRefused);
  call.run_for(70s);
  call.heal();
  ASSERT_TRUE(call.run_until([&] { return call.state("cy") == PeerState::kConnected; }));
  say(call, "cy", "I am back");
  EXPECT_EQ(call.diary("cy").all<MicrophoneMuted>().size(), 1U);
}

TEST_P(BetweenMeetings, ALineThatIsWrittenOnWakingIsSavedOnlyIfItsMeetingGoesOn) {
  meet({"ada", "bo", "cy"});
  call.pause("cy", 40s);
  call.run_for(40s + 1ms);
  say(call, "cy", "I am back");
  call.pause("cy");
  call.run_for(35s);
  leave_in_turn({"bo", "ada"});
  call.join("stranger");
  call.wake("cy");
  EXPECT_EQ(call.await(call.chat("cy", "for the chair"), 20s), Answer::kRefused);
}

TEST_P(BetweenMeetings, LinesOfTwoWhoWereCutOffTogetherStayOutOfTheNextMeeting) {
  meet({"ada", "bo", "cy", "di", "ed"});
  call.partition({"di", "ed"});
  call.run_for(35s);
  leave_in_turn({"cy", "bo", "ada"});
  const Ticket line = call.chat("di", "for the chair");
  call.join("stranger");
  call.heal();
  EXPECT_EQ(call.await(line, 20s), Answer::kRefused);
  EXPECT_THAT(call.chats("stranger"), IsEmpty());
}

// Ada mutes Bo and limits the chat. Bo says goodbye, and Ada is the last one there.
class OrdersOfTheLastMeeting : public BetweenMeetings {
 protected:
  OrdersOfTheLastMeeting() {
    meet({"ada", "bo"});
    ask("ada", kMute, "bo");
    ask("ada", kWhoMayChat, "moderators");
    leave_in_turn({"bo"});
    call.run_for(3s);
  }
  bool stand_as_bo_returns() {
    come_back("bo");
    call.run_for(1s);
    EXPECT_EQ(call.peer("bo").meeting().only_moderators_chat, is_muted("bo", "bo"));
    return is_muted("bo", "bo");
  }
  void restart_servers() {
    call.set_rendezvous_up(false);
    call.set_rendezvous_up(true);
  }
};

TEST_P(OrdersOfTheLastMeeting, EndWhenEveryoneHasSaidGoodbye) {
  leave_in_turn({"ada"});
  EXPECT_FALSE(stand_as_bo_returns());
}

TEST_P(OrdersOfTheLastMeeting, StandThroughAlmostSixHoursWithNoHost) {
  call.kill("ada");
  call.run_for(6h - 1min);
  EXPECT_TRUE(stand_as_bo_returns());
  EXPECT_TRUE(applied("bo").back().begins_meeting);
}

TEST_P(OrdersOfTheLastMeeting, EndAfterSixHoursThoughTheServersRestartMeanwhile) {
  call.kill("ada");
  call.run_for(3h);
  restart_servers();
  call.run_for(3h + 1min);
  EXPECT_FALSE(stand_as_bo_returns());
}

TEST_P(OrdersOfTheLastMeeting, StandThoughAnOutsiderComesAndSaysGoodbye) {
  call.kill("ada");
  call.run_for(1min);
  call.join("outsider");
  leave_in_turn({"outsider"});
  EXPECT_TRUE(stand_as_bo_returns());
}

TEST_P(OrdersOfTheLastMeeting, EndOnceTheOneWhoVanishedHasComeBackAndSaidGoodbye) {
  call.kill("ada");
  call.run_for(1min);
  come_back("ada");
  leave_in_turn({"ada"});
  EXPECT_FALSE(stand_as_bo_returns());
}

TEST_P(BetweenMeetings, ASleepOfEveryMachineLiftsNoMuteAndKeepsTheChatFromNewcomers) {
  const Names all{"ada", "bo", "cy"};
  meet(all);
  ask("ada", kMute, "cy");
  // The host wakes with all the rest, then before them, and then after a guest.
  for (const std::string first : {"", "ada", "bo"}) {
    for (const std::string& name : all) call.pause(name, name == first ? 10min : 10min + 2s);
    call.set_rendezvous_up(false);
    call.run_for(10min + 2s);
    call.set_rendezvous_up(true);
    call.run_for(10s);
    const std::string stranger = "stranger after " + first;
    call.join(stranger);
    EXPECT_THAT(call.chats(stranger), IsEmpty());
    EXPECT_TRUE(is_muted("cy", stranger));
    leave_in_turn({stranger});
    say(call, "ada", "in confidence again");
  }
}

TEST_P(BetweenMeetings, AnHoursSleepOfTheServersAndAllMembersEndsTheirMeeting) {
  meet({"ada", "bo"});
  for (const char* name : {"ada", "bo"}) call.pause(name, 1h);
  call.pause_servers(1h);
  call.run_for(1h + 10s);
  call.join("stranger");
  EXPECT_THAT(call.chats("stranger"), IsEmpty());
}

TEST_P(BetweenMeetings, AMeetingEndsWhileItsHostAndServersSleepThoughAGuestSleptLess) {
  meet({"ada", "bo"});
  call.pause("ada", 2min);
  call.pause_servers(2min);
  call.pause("bo", 1min);
  call.run_for(61s);
  call.pause("bo", 59s);
  call.run_for(67s);
  call.join("stranger");
  EXPECT_THAT(call.chats("stranger"), IsEmpty());
}

TEST_P(BetweenMeetings, AMeetingEndsWhileItsHostABotAndItsServersSleepThoughAGuestStayedAwake) {
  meet({"ada", "bot", "cy"});
  for (const char* name : {"ada", "bot"}) call.pause(name, 1min);
  call.pause_servers(1min);
  call.run_for(3s);
  call.kill("cy");
  call.run_for(65s);
  call.join("stranger");
  EXPECT_THAT(call.chats("stranger"), IsEmpty());
}

TEST_P(BetweenMeetings, AMeetingEndsWhileAllItsMembersAndServersSleepForANight) {
  meet({"ada", "bot"});
  for (const char* name : {"ada", "bot"}) call.pause(name, 8h);
  call.pause_servers(8h);
  call.run_for(8h + 8s);
  call.join("stranger");
  EXPECT_THAT(call.chats("stranger"), IsEmpty());
}

auto every_council() {
  return testing::Combine(testing::Values(CouncilPolicy::kServers, CouncilPolicy::kMembers),
                          testing::Values(1U, 3U));
}

INSTANTIATE_TEST_SUITE_P(, BetweenMeetings, every_council());
INSTANTIATE_TEST_SUITE_P(, OrdersOfTheLastMeeting, every_council());

}  // namespace
}  // namespace lanternhall::story
