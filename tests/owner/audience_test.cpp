#include "owner/owned_call.h"

namespace lanternhall::story {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum RequestKind;

class Audience : public OwnedCall {
 protected:
  Audience() { call.join_all({"bo", "cy"}); }

  // It talks too briefly for the checker to miss it.
  bool is_heard(const std::string& name) {
    call.give_floor(name);
    const Time began = call.now() + 100ms;
    call.run_for(1500ms);
    const bool has_arrived = call.diary("cy").arrivals.back().stamp.captured > began;
    call.give_floor("ada");
    call.run_for(1s);
    return has_arrived;
  }
};

TEST_F(Audience, IsNotHeardNorAreItsNewcomersUntilOneIsGivenTheFloor) {
  ASSERT_TRUE(is_heard("bo"));
  ASSERT_EQ(ask("ada", kWhoMaySpeak, "moderators"), "");
  call.join("di");
  EXPECT_FALSE(is_heard("bo"));
  EXPECT_FALSE(is_heard("di"));
  EXPECT_TRUE(call.diary("di").all<MicrophoneMuted>().at(0).is_whole_mute);
  ASSERT_EQ(ask("di", kRaiseHand), "");
  EXPECT_EQ(ask("bo", kGiveFloor, "bo"), "not a moderator");
  ASSERT_EQ(ask("ada", kGiveFloor, "di"), "");
  EXPECT_THAT(call.peer("ada").meeting().hands, IsEmpty());
  EXPECT_THAT(call.peer("ada").meeting().floor, ElementsAre("di"));
  EXPECT_TRUE(is_heard("di"));
  EXPECT_FALSE(is_heard("bo"));
  ASSERT_EQ(ask("ada", kTakeFloor, "di"), "");
  EXPECT_FALSE(is_heard("di"));
}

class Floor : public Audience, public testing::WithParamInterface<bool> {
 protected:
  Floor() {
    if (GetParam()) call.finalise_servers();
    EXPECT_EQ(ask("ada", kWhoMaySpeak, "moderators"), "");
    call.run_for(3s);
  }

  void let_bo_stand_in() {
    leave("cy");
    leave("ada");
    ASSERT_TRUE(call.run_until([&] { return member("bo", "bo").moderator; }, 15s));
  }
};

TEST_P(Floor, EndsWhenItsHolderIsDropped) {
  ASSERT_EQ(ask("ada", kGiveFloor, "bo"), "");
  call.kill("bo");
  ASSERT_TRUE(call.run_until([&] { return member("bo").name.empty(); }, 40s));
  come_back("bo");
  EXPECT_FALSE(is_heard("bo"));
}

// Members of release 0.6.0 would go on hearing him, so all others must too.
TEST_P(Floor, OutlastsABreakOfTheSameRunOnlyUntilTheRulesAreRaised) {
  ASSERT_EQ(ask("ada", kGiveFloor, "bo"), "");
  call.pause("bo", 40s);
  call.run_for(45s);
  ASSERT_TRUE(call.settle(20s));
  EXPECT_EQ(call.peer("ada").meeting().floor.empty(), GetParam());
}

TEST_P(Floor, IsNotGivenToOneWhoHasLeft) {
  leave("bo");
  ASSERT_TRUE(call.settle());
  EXPECT_EQ(ask("ada", kGiveFloor, "bo"), "no such member");
  come_back("bo");
  EXPECT_FALSE(is_heard("bo"));
}

TEST_P(Floor, IsNotTakenByAStandIn) {
  let_bo_stand_in();
  EXPECT_THAT(ask("bo", kGiveFloor, "bo"), HasSubstr("stand-in"));
  EXPECT_THAT(call.peer("bo").meeting().floor, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Rules, Floor, testing::Bool());

TEST_F(Audience, AGuestWhoHasMissedTheOrderIsDroppedByTheOthers) {
  call.lose(Channel::kLog).to("bo");
  ASSERT_EQ(ask("ada", kWhoMaySpeak, "moderators"), "");
  call.run_for(100ms);
  call.give_floor("bo");
  const Time began = call.now();
  call.run_for(500ms);  // after which he would fetch the log from the server
  EXPECT_FALSE(call.peer("bo").gate().is_in_audience());
  EXPECT_LE(call.diary("cy").arrivals.back().stamp.captured, began);
}

TEST_F(Audience, TheLimitsAndTheFloorOutlastTheHostAndASnapshotButNotTheMeeting) {
  ASSERT_EQ(ask("ada", kWhoMaySpeak, "moderators"), "");
  ASSERT_EQ(ask("ada", kWhoMayRecord, "moderators"), "");
  ASSERT_EQ(ask("ada", kGiveFloor, "bo"), "");
  ASSERT_EQ(ask("ada", {.kind = kSetTitle, .text = "Budget"}), "");
  ASSERT_EQ(ask("ada", kDeleteChat), "");
  make_host_and_kill("cy");
  call.join("di");
  EXPECT_THAT(call.peer("di").meeting().floor, ElementsAre("bo"));
  EXPECT_TRUE(call.peer("di").gate().is_in_audience());
  EXPECT_THAT(ask("di", kRecording, "on"), HasSubstr("only moderators may record"));
  EXPECT_EQ(ask("ada", kRecording, "on"), "");
  ASSERT_EQ(ask("ada", kEnd), "");
  call.run_for(40s);
  come_back("di");
  EXPECT_FALSE(call.peer("di").gate().is_in_audience());
  EXPECT_EQ(call.peer("di").meeting().title, "Budget");
}

TEST_F(Audience, ALimitThatCameAndWentUnseenStillSwitchesDevicesOff) {
  call.partition({"bo"});
  ASSERT_EQ(ask("ada", kWhoMaySpeak, "moderators"), "");
  call.run_for(1s);
  ASSERT_EQ(ask("ada", kWhoMaySpeak, "everyone"), "");
  call.heal();
  ASSERT_TRUE(call.settle());
  call.join("di");
  for (const char* name : {"bo", "cy"}) {
    const std::vector<MicrophoneMuted> mutes = call.diary(name).all<MicrophoneMuted>();
    ASSERT_EQ(mutes.size(), 1U) << name;
    EXPECT_TRUE(mutes[0].is_whole_mute && mutes[0].by == "ada");
  }
  for (const char* name : {"ada", "di"})
    EXPECT_THAT(call.diary(name).all<MicrophoneMuted>(), IsEmpty()) << name;
}

TEST_F(Audience, ALimitThatWasObeyedInAnOutageDoesNotStrikeAgainAsItIsStored) {
  call.set_rendezvous_up(false);
  call.order("ada", kWhoMaySpeak, "moderators");
  call.run_for(3s);
  const Ticket floor = call.order("ada", kGiveFloor, "bo");
  call.run_for(3s);
  ASSERT_EQ(call.diary("bo").all<MicrophoneMuted>().size(), 1U);
  call.set_rendezvous_up(true);
  ASSERT_EQ(call.await(floor, 30s), Answer::kAcked);
  call.run_for(1s);
  EXPECT_EQ(call.diary("bo").all<MicrophoneMuted>().size(), 1U);
}

}  // namespace
}  // namespace lanternhall::story
