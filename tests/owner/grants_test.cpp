#include "owner/owned_call.h"

namespace lanternhall::story {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using enum RequestKind;

class Grants : public OwnedCall {
 protected:
  Grants() {
    EXPECT_EQ(ask("ada", kWhoMayJoin, "granted"), "");
    grants = {{"bo", {"u2"}}, {"cy", {"u3"}}, {"bo's phone", {"u2"}}, {"mo", {"u9", true}}};
    call.join_all({"bo", "cy"});
  }
};

TEST_F(Grants, EventsCarryTheAccountAtEveryMemberAndThroughASnapshot) {
  ASSERT_EQ(call.await(call.chat("bo", "hello")), Answer::kAcked);
  ASSERT_TRUE(call.settle());
  const Applied line = call.diary("cy").all<Applied>().back();
  EXPECT_EQ(line.account, "u2");
  EXPECT_EQ(line.author, call.peer("bo").id());
  ASSERT_EQ(ask("ada", kDeleteChat), "");  // newcomers then start from a snapshot
  call.join("mo");
  EXPECT_EQ(member("bo", "mo").account, "u2");
  EXPECT_TRUE(call.peer("mo").meeting().demands_grants);
}

TEST_F(Grants, WhoeverHasNoneGetsNoEventAndNoMedia) {
  ASSERT_EQ(call.await(call.chat("bo", "in confidence")), Answer::kAcked);
  call.arrive("eve");
  EXPECT_THAT(why_kept_out("eve"), HasSubstr("needs a grant"));
  EXPECT_THAT(call.diary("eve").all<Applied>(), IsEmpty());
  EXPECT_THAT(call.diary("eve").all<ParentChanged>(), IsEmpty());
}

TEST_F(Grants, OneForAnotherCallDeviceOrNameOrFromAnotherKeyIsRefused) {
  grants["e1"] = {"u5", false, 5min, [](Grant& grant, auto&) { ++grant.call[0]; }};
  grants["e2"] = {"u5", false, 5min, [](Grant& grant, auto&) { ++grant.device[0]; }};
  grants["e3"] = {"u5", false, 5min, [](Grant& grant, auto&) { grant.name = "another"; }};
  grants["e4"] = {"u5", false, 5min, [](Grant&, SigningKey& key) { ++key.key[0]; }};
  for (const char* name : {"e1", "e2", "e3", "e4"}) {
    call.arrive(name);
    EXPECT_THAT(why_kept_out(name), HasSubstr("not signed by this call's owner")) << name;
  }
}

TEST_F(Grants, OneThatHasExpiredAdmitsNoNewRunButEndsNone) {
  call.run_for(6min);
  call.pause("cy", 40s);
  call.run_for(45s);
  ASSERT_TRUE(call.settle(20s));
  EXPECT_EQ(member("cy").account, "u3");
  grants["di"] = {"u4", false, -1s};
  call.arrive("di");
  EXPECT_THAT(why_kept_out("di"), HasSubstr("expired"));
}

TEST_F(Grants, AHostWhoseClockIsHoursAheadAdmitsThemAllTheSame) {
  grants["di"] = {"u4"};
  grants["ed"] = {"u5"};
  call.join("di", {.date_ahead = 4h});
  ASSERT_EQ(call.await(call.transfer_host("ada", "di")), Answer::kAcked);
  call.join("ed");
  EXPECT_EQ(member("ed", "di").account, "u5");
}

TEST_F(Grants, AFormerMemberWithoutOneIsShownNothingNewEvenInAnEmptyCall) {
  leave("bo");
  grants.erase("bo");
  ASSERT_EQ(call.await(call.chat("cy", "since then")), Answer::kAcked);
  for (const bool is_empty : {false, true}) {
    if (is_empty) {
      leave("cy");
      leave("ada");
    }
    call.restart("bo");
    EXPECT_THAT(why_kept_out("bo"), HasSubstr("needs a grant"));
    EXPECT_THAT(call.chats("bo"), IsEmpty());
  }
}

TEST_F(Grants, ABanFollowsTheAccountAndLeavesTheDoorOpenEvenOnceAllHaveGone) {
  ASSERT_EQ(ask("ada", kKick, "bo"), "");
  EXPECT_EQ(call.peer("ada").meeting().door, DoorState::kOpen);
  call.arrive("bo's phone");
  EXPECT_THAT(why_kept_out("bo's phone"), HasSubstr("removed this account"));
  leave("cy");
  leave("ada");
  call.run_for(1min);
  call.join("mo");
  come_back("ada");
  ASSERT_EQ(ask("ada", kUnban, "bo"), "");
  come_back("bo's phone");
}

TEST_F(Grants, AnAccountHasOneDeviceWhichInheritsItsMuteAndWhoseBanShutsOutTheLast) {
  call.arrive("bo's phone");
  EXPECT_THAT(why_kept_out("bo's phone"), HasSubstr("another device"));
  ASSERT_EQ(ask("ada", kMute, "bo"), "");
  leave("bo");
  come_back("bo's phone");
  EXPECT_TRUE(member("bo's phone").muted);
  ASSERT_EQ(ask("ada", kKick, "bo's phone"), "");
  ASSERT_EQ(call.await(call.chat("cy", "since then")), Answer::kAcked);
  call.restart("bo");
  EXPECT_THAT(why_kept_out("bo"), HasSubstr("removed this account"));
  EXPECT_THAT(call.chats("bo"), IsEmpty());
}

// With nobody present, only the keeper's list can let them in.
TEST_F(Grants, TheirModeratorLiftsABanAndOpensTheDoorAtTheKeeperToo) {
  call.join("mo");
  ASSERT_EQ(ask("mo", kKick, "cy"), "");
  ASSERT_EQ(ask("mo", kDoor, "locked"), "");
  grants["di"] = grants["ed"] = {"u5"};
  call.arrive("di");
  EXPECT_THAT(why_kept_out("di"), HasSubstr("locked"));
  for (const auto& [kind, target] : {std::pair(kPromote, "bo"), {kDeleteChat, ""}, {kKick, "ada"}})
    EXPECT_THAT(ask("mo", kind, target), HasSubstr("a grant does not give that right")) << target;
  ASSERT_EQ(ask("mo", kUnban, "cy"), "");
  ASSERT_EQ(ask("mo", kDoor, "open"), "");
  for (const char* name : {"bo", "ada", "mo"}) leave(name);
  call.run_for(1min);
  come_back("cy");
  leave("cy");
  call.run_for(1min);
  call.join("ed");
}

TEST_F(Grants, TheirModeratorKeepsOrderButCannotAppointOrErase) {
  call.join("mo");
  EXPECT_EQ(ask("mo", kMute, "bo"), "");
  EXPECT_EQ(ask("mo", kKick, "cy"), "");
  ASSERT_EQ(ask("ada", kWhoMayJoin, "everyone"), "");
  for (const auto& [kind, target] : {std::pair(kPromote, "bo"),
                                     {kUnban, "cy"},
                                     {kDoor, "locked"},
                                     {kDeleteChat, ""},
                                     {kReplaceInvite, ""},
                                     {kKick, "ada"}})
    EXPECT_THAT(ask("mo", kind, target), HasSubstr("a grant does not give that right")) << target;
  leave("mo");
  grants["mo"].moderates = false;
  come_back("mo");
  EXPECT_EQ(ask("mo", kMuteAll), "not a moderator");
}

TEST_F(Grants, ADemotionOutlastsEveryGrantThatWasIssuedBeforeIt) {
  call.join("mo");
  const Duration before = date();
  call.run_for(2s);
  ASSERT_EQ(ask("ada", kDemote, "mo"), "");
  leave("mo");
  grants["mo"].spoil = [before](Grant& grant, auto&) { grant.issued = before; };
  come_back("mo");
  EXPECT_FALSE(member("mo").moderator);
  leave("mo");
  call.run_for(2s);
  grants["mo"].spoil = {};
  come_back("mo");
  EXPECT_TRUE(member("mo").moderator);
}

TEST_F(Grants, OnlyTheOwnerStopsDemandingThem) {
  ASSERT_EQ(ask("ada", kPromote, "bo"), "");
  EXPECT_THAT(ask("bo", kWhoMayJoin, "everyone"), HasSubstr("only the call's owner"));
  EXPECT_EQ(ask("ada", kWhoMayJoin, "everyone"), "");
  call.join("eve");
}

using Demotion = OwnedCall;

TEST_F(Demotion, TakesTheRightsBackAndLeavesTheDoorOpenButNeverFallsOnTheOwner) {
  call.join_all({"bo", "cy"});
  EXPECT_EQ(ask("ada", kDemote, "bo"), "that member is no moderator");
  ASSERT_EQ(ask("ada", kPromote, "bo"), "");
  EXPECT_THAT(ask("bo", kDemote, "ada"), HasSubstr("owner"));
  EXPECT_EQ(ask("cy", kDemote, "bo"), "not a moderator");
  ASSERT_EQ(ask("ada", kDemote, "bo"), "");
  EXPECT_EQ(ask("bo", kKick, "cy"), "not a moderator");  // signed before he knew
  EXPECT_EQ(ask("bo", kKick, "cy"), "not a moderator");
  EXPECT_EQ(call.peer("ada").meeting().door, DoorState::kOpen);
}

}  // namespace
}  // namespace lanternhall::story
