#include "stories/small_meeting.h"

// Orders that reach a host long after they were given.
namespace lanternhall::story {
namespace {

using enum RequestKind;
using testing::ElementsAre;
using testing::IsEmpty;

class LateOrders : public SmallMeeting {
 protected:
  Ticket name_meeting(const std::string& who, const std::string& title) {
    return call.submit(who, {.kind = kSetTitle, .text = title});
  }
};

TEST_F(LateOrders, AServiceStoresThemBeforeTheLastPersonsGoodbye) {
  meet({"ada", "bo"});
  call.join("bot", {.is_service = true});
  leave_in_turn(call, {"bo"});
  lose_server();
  call.order("ada", kKick, "bo");
  call.order("ada", kDoor, "locked");
  call.run_for(2s);
  leave_in_turn(call, {"ada"});
  call.set_rendezvous_up(true);
  ASSERT_TRUE(call.run_until([&] { return count_of("bot", EventKind::kLeave) >= 2; }, 20s));
  EXPECT_EQ(count_of("bot", EventKind::kKick), 1U);
  EXPECT_EQ(count_of("bot", EventKind::kDoor), 1U);
}

class ALoneHolder : public LateOrders,
                    public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(ALoneHolder, StoresTheLockAfterALongOutage) {
  const auto [is_service, chair_crashes] = GetParam();
  call.join("ada");
  call.join("bo", {.is_service = is_service});
  call.run_for(3s);
  lose_server();
  call.order("ada", kDoor, "locked");
  call.run_for(2s);
  chair_crashes ? call.kill("ada") : leave_in_turn(call, {"ada"});
  call.run_for(70s);
  call.set_rendezvous_up(true);
  EXPECT_TRUE(call.run_until([&] { return count_of("bo", EventKind::kDoor) == 1; }, 20s));
}

INSTANTIATE_TEST_SUITE_P(ServiceAndCrash, ALoneHolder,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(LateOrders, UndoNoLaterOrderOfTheirAuthorHoweverOftenSheHasRestarted) {
  meet({"ada", "bo"});
  ask("ada", kDoor, "locked");
  lose_server();
  call.order("ada", kDoor, "open");
  name_meeting("ada", "older");
  call.run_for(2s);
  call.kill("ada");
  call.pause("bo");
  call.set_rendezvous_up(true);
  come_back("ada");
  expect_acked({call.order("ada", kDoor, "locked"), name_meeting("ada", "newer")});
  call.kill("ada");
  come_back("ada");
  call.wake("bo");
  call.run_for(10s);
  EXPECT_EQ(meeting("bo").door, DoorState::kLocked);
  EXPECT_EQ(meeting("bo").title, "newer");
}

TEST_F(LateOrders, OfThreeRunsInOneOutageAreAllStoredInTurn) {
  meet({"ada", "bo", "cy"});
  lose_server();
  for (const char* door : {"locked", "lobby"}) {
    call.order("ada", kDoor, door);
    name_meeting("ada", door);
    call.run_for(2s);
    call.kill("ada");
    call.restart("ada");
    call.run_for(6s);
  }
  call.set_rendezvous_up(true);
  call.run_for(15s);
  EXPECT_EQ(meeting("bo").door, DoorState::kLobby);
  EXPECT_EQ(meeting("bo").title, "lobby");
}

TEST_F(LateOrders, UndoNoNewerLimitTitleOrKickOfAnotherModerator) {
  meet({"ada", "bo", "cy", "di"});
  ask("ada", kPromote, "bo");
  ask("ada", kWhoMaySpeak, "moderators");
  call.run_for(1s);
  call.partition({"bo"}, 8s);
  const std::vector late{call.order("bo", kGiveFloor, "cy"), call.order("bo", kDoor, "open"),
                         name_meeting("bo", "older")};
  const Ticket line = call.chat("bo", "am I back?");
  call.run_for(2s);
  expect_acked({call.order("ada", kWhoMaySpeak, "moderators"), name_meeting("ada", "newer"),
                call.order("ada", kKick, "di")});
  for (const Ticket& order : late) EXPECT_EQ(call.await(order, 20s), Answer::kRefused);
  expect_acked({line});
  EXPECT_THAT(meeting("cy").floor, IsEmpty());
  EXPECT_EQ(meeting("cy").title, "newer");
  EXPECT_EQ(meeting("cy").door, DoorState::kLobby);
}

TEST_F(LateOrders, AdmitNoVisitorWhomAnotherModeratorHasSinceTurnedAway) {
  meet({"ada", "bo", "cy"});
  ask("ada", kPromote, "bo");
  ask("ada", kDoor, "lobby");
  call.arrive("di");
  ASSERT_TRUE(call.run_until([&] { return meeting("bo").waiting.size() == 1; }));
  call.partition({"bo"}, 8s);
  const Ticket late = call.order("bo", kAdmit, "di");
  call.run_for(2s);
  ask("ada", kTurnAway, "di");
  ASSERT_TRUE(call.run_until([&] { return !call.is_up("di"); }));
  call.restart("di");
  EXPECT_EQ(call.await(late, 20s), Answer::kRefused);
  EXPECT_EQ(call.state("di"), PeerState::kWaiting);
}

class AnUnbanBehindAKick : public LateOrders, public testing::WithParamInterface<bool> {};

TEST_P(AnUnbanBehindAKick, FreesThatMemberAndNoEarlierNamesake) {
  meet({"ada", "bo", "di"});
  ask("ada", kKick, "di");
  ask("ada", kDoor, "open");
  call.join("d\u0456");
  if (GetParam()) lose_server();
  const std::vector orders{call.order("ada", kKick, "d\u0456"), call.order("ada", kUnban, "di")};
  call.set_rendezvous_up(true);
  expect_acked(orders);
  EXPECT_THAT(call.stats("ada").banned, ElementsAre("di"));
}

INSTANTIATE_TEST_SUITE_P(WhetherInAnOutage, AnUnbanBehindAKick, testing::Bool());

TEST(AKickThatWaitsBehindALeave, IsNotPassedByANewcomer) {
  for (const Duration delay : {0ms, 1000ms}) {
    Story call({.video_kbps = 0, .council = CouncilPolicy::kServers, .first_invite = true});
    call.join_all({"ada", "bo", "cy", "di"});
    call.run_for(3s);
    for (const size_t server : {1, 2}) call.set_server_up(server, false);
    call.leave("cy");
    call.run_for(600ms);
    const Ticket kick = call.order("ada", kKick, "di");
    call.run_for(delay);
    call.arrive("ed");
    call.run_for(5s);
    for (const size_t server : {1, 2}) call.set_server_up(server, true);
    ASSERT_EQ(call.await(kick, 20s), Answer::kAcked);
    call.run_for(8s);
    EXPECT_EQ(call.state("ed"), PeerState::kWaiting);
  }
}

TEST(KnownIssue, AKickThatWasLiftedInAnOutageThrowsNobodyOut) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy"});
  call.set_rendezvous_up(false);
  call.run_for(7s);
  call.order("ada", kKick, "cy");
  call.run_for(2s);
  const Ticket unban = call.order("ada", kUnban, "cy");
  call.run_for(2s);
  call.set_rendezvous_up(true);
  ASSERT_EQ(call.await(unban), Answer::kAcked);
  call.run_for(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(call.is_up("cy")), "is_up");
}

TEST_F(LateOrders, ATitleThatAnswersAWaitingOneStands) {
  meet({"ada", "bo", "cy"});
  ask("ada", kPromote, "bo");
  lose_server();
  const Ticket first = name_meeting("ada", "first");
  call.run_for(2s);
  const Ticket second = name_meeting("bo", "second");
  call.run_for(2s);
  call.set_rendezvous_up(true);
  expect_acked({first, second});
  EXPECT_EQ(meeting("bo").title, "second");
}

TEST_F(LateOrders, AMuteThatWasObeyedAsItsMeetingEndedIsNotCalledRefused) {
  meet({"ada", "bo", "cy"});
  ask("ada", kPromote, "bo");
  call.run_for(1s);
  call.pause_servers(300ms);
  call.order("ada", kEnd, "");
  const Ticket mute = call.order("bo", kMute, "ada");
  const Answer answer = call.await(mute);
  ASSERT_FALSE(call.diary("ada").all<UnsavedMutes>().empty());
  EXPECT_EQ(answer, Answer::kUnknown);
}

TEST_F(LateOrders, ALimitOnSpeechAndAFloorAreObeyedWhileTheyWait) {
  meet({"ada", "bo", "cy"});
  const auto audience = [&] {
    call.run_for(1s);
    Names names{"ada", "bo", "cy"};
    std::erase_if(names, [&](auto& name) { return !call.peer(name).gate().is_in_audience(); });
    return names;
  };
  lose_server();
  call.order("ada", kWhoMaySpeak, "moderators");
  call.order("ada", kWhoMayShare, "moderators");
  EXPECT_THAT(audience(), ElementsAre("bo", "cy"));
  EXPECT_TRUE(call.peer("bo").gate().is_screen_barred());
  EXPECT_EQ(call.diary("bo").all<MicrophoneMuted>().at(0).by, "ada");
  call.order("ada", kGiveFloor, "bo");
  EXPECT_THAT(audience(), ElementsAre("cy"));
  call.order("ada", kWhoMaySpeak, "everyone");
  EXPECT_THAT(audience(), IsEmpty());
}

TEST_F(LateOrders, ALimitThatWasObeyedAndLiftedSwitchesNothingOffWhenItIsStored) {
  meet({"ada", "bo", "cy"});
  lose_server();
  call.order("ada", kWhoMaySpeak, "moderators");
  call.run_for(1s);
  call.order("ada", kKick, "cy");  // which makes the two be stored at different times
  const Ticket floor = call.order("ada", kGiveFloor, "bo");
  call.run_for(1s);
  call.set_rendezvous_up(true);
  expect_acked({floor});
  call.run_for(1s);
  EXPECT_EQ(call.diary("bo").all<MicrophoneMuted>().size(), 1U);
}

}  // namespace
}  // namespace lanternhall::story
