#include "owner/owned_call.h"

// A ban, a demotion and a ballot belong to the person, and nobody gets in without a live grant.
namespace lanternhall::story {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using enum RequestKind;

// The parameter says whether the call has the latest rules, or still those of release 0.6.0.
class People : public OwnedCall, public testing::WithParamInterface<bool> {
 protected:
  People() {
    if (is_raised()) call.finalise_servers();
    EXPECT_EQ(ask("ada", kWhoMayJoin, "granted"), "");
    grants = {{"laptop", {"u2"}}, {"phone", {"u2"}}, {"cy", {"u3"}}, {"mo", {"u9", true}}};
    call.join_all({"laptop", "cy"});
  }

  static bool is_raised() { return GetParam(); }
  std::string order_account(const std::string& who, RequestKind kind, const std::string& account) {
    return ask(who, {.kind = kind, .account = account});
  }
  void say(const std::string& who, const std::string& text) {
    EXPECT_EQ(call.await(call.chat(who, text)), Answer::kAcked) << text;
  }
  void move_promoted_person_to_phone() {
    EXPECT_EQ(order_account("ada", kPromote, "u2"), "");
    leave("laptop");
    call.join("phone");
  }
  // Its later runs come with a moderator's grant that was issued at this moment.
  void keep_grant(const std::string& name) {
    grants[name].moderates = true;
    grants[name].spoil = [issued = date()](Grant& grant, auto&) { grant.issued = issued; };
    call.run_for(3s);
  }
  bool returns_as_moderator(const std::string& name) {
    call.restart(name);
    EXPECT_TRUE(call.run_until(
        [&] { return !call.is_up(name) || call.state(name) == PeerState::kConnected; }));
    return call.is_up(name) && member(name, name).moderator;
  }
  void begin_next_meeting() {
    leave("cy");
    leave("ada");
    call.run_for(1min);
    come_back("ada");
  }
};

TEST_P(People, APromotedDeviceOfAnAccountStillNeedsAGrant) {
  ASSERT_EQ(order_account("ada", kPromote, "u2"), "");
  leave("laptop");
  grants.erase("laptop");
  call.restart("laptop");
  EXPECT_THAT(why_kept_out("laptop"), HasSubstr("needs a grant"));
}

TEST_P(People, ABanShutsOutTheirPromotedDeviceEvenAtAnEmptyCall) {
  move_promoted_person_to_phone();
  ASSERT_EQ(ask("ada", kKick, "phone"), "");
  say("cy", "since then");
  grants.erase("laptop");
  for (const bool is_empty : {false, true}) {
    if (is_empty) {
      leave("cy");
      leave("ada");
    }
    call.restart("laptop");
    EXPECT_THAT(why_kept_out("laptop"), HasSubstr("needs a grant"));
    EXPECT_THAT(call.chats("laptop"), IsEmpty());
  }
}

TEST_P(People, AfterABanTheyAreGuestsOnEveryDevice) {
  move_promoted_person_to_phone();
  ASSERT_EQ(ask("ada", kKick, "phone"), "");
  ASSERT_EQ(order_account("ada", kUnban, "u2"), "");
  come_back("laptop");
  EXPECT_EQ(ask("laptop", kMuteAll), "not a moderator");
}

TEST_P(People, ADemotionFallsOnTheirPromotedDevice) {
  move_promoted_person_to_phone();
  ASSERT_EQ(order_account("ada", kDemote, "u2"), "");
  leave("phone");
  come_back("laptop");
  EXPECT_EQ(ask("laptop", kMuteAll), "not a moderator");
}

TEST_P(People, ADemotionOfTheirPromotedDeviceOutdatesTheGrantOfAnother) {
  move_promoted_person_to_phone();
  keep_grant("phone");
  ASSERT_EQ(order_account("ada", kDemote, "u2"), "");
  leave("phone");
  EXPECT_FALSE(returns_as_moderator("phone"));
}

TEST_P(People, AModeratorByGrantCannotRemoveOneWhoIsPromotedOnAnotherDevice) {
  move_promoted_person_to_phone();
  call.join("mo");
  EXPECT_THAT(ask("mo", kKick, "phone"), HasSubstr("a grant does not give that right"));
}

TEST_P(People, AGrantFromBeforeAKickDoesNotRestoreTheRole) {
  call.join("mo");
  keep_grant("mo");
  ASSERT_EQ(ask("ada", kKick, "mo"), "");
  ASSERT_TRUE(call.run_until([&] { return !call.is_up("mo"); }));
  ASSERT_EQ(ask("ada", kUnban, "mo"), "");
  EXPECT_FALSE(returns_as_moderator("mo"));
  EXPECT_EQ(call.is_up("mo"), is_raised()) << "earlier rules cannot make a guest of him";
  if (call.is_up("mo")) leave("mo");
  call.run_for(3s);
  grants["mo"].spoil = {};
  EXPECT_TRUE(returns_as_moderator("mo"));
}

TEST_P(People, AnExpiredGrantAdmitsNoSleeperToALaterMeeting) {
  call.run_for(5min);
  call.pause("laptop");
  call.run_for(40s);
  begin_next_meeting();
  say("ada", "for the new board");
  call.wake("laptop");
  EXPECT_THAT(why_kept_out("laptop"), HasSubstr("expired"));
  EXPECT_THAT(call.chats("laptop"), IsEmpty());
}

TEST_P(People, AnExpiredGrantAdmitsNoSleeperToAnEmptyCall) {
  call.run_for(5min);
  call.pause("laptop");
  call.run_for(40s);
  begin_next_meeting();
  say("ada", "for the new board");
  leave("ada");
  call.wake("laptop");
  EXPECT_THAT(why_kept_out("laptop"), HasSubstr("expired"));
  EXPECT_THAT(call.chats("laptop"), IsEmpty());
}

TEST_P(People, AnExpiredGrantAdmitsNoLongSleeperToAMeetingThatNeverEnds) {
  call.pause("laptop");
  call.run_for(11min);
  say("ada", "much later");
  call.wake("laptop");
  EXPECT_THAT(why_kept_out("laptop"), HasSubstr("expired"));
  EXPECT_THAT(call.chats("laptop"), IsEmpty());
}

TEST_P(People, AServiceThatStaysInTouchOutlastsItsGrantFromOneMeetingToTheNext) {
  grants["archive"] = {"bot", false, 1min};
  call.join("archive", {.is_service = true});
  call.run_for(2min);
  leave("laptop");
  begin_next_meeting();
  say("ada", "for the record");
  EXPECT_TRUE(call.run_until([&] { return !call.chats("archive").empty(); }));
}

TEST_P(People, OneWhoWaitsAloneThroughAnOutageOutlastsHerGrant) {
  leave("cy");
  leave("ada");
  call.run_for(6min);
  for (const bool is_up : {false, true}) {
    for (const size_t server : {0, 1, 2}) call.set_server_up(server, is_up);
    call.run_for(45s);
  }
  ASSERT_TRUE(call.is_up("laptop"));
  say("laptop", "still here");
}

TEST_P(People, AllWhoShareAnOutageOutlastTheirGrants) {
  leave("ada");
  call.run_for(6min);
  call.pause("laptop", 40s);
  call.pause("cy", 55s);
  call.run_for(70s);
  for (const char* name : {"laptop", "cy"}) {
    ASSERT_TRUE(call.is_up(name)) << name;
    say(name, std::string(name) + " is back");
  }
}

TEST_P(People, AnExpiredGrantAdmitsNoSleeperToAMeetingThatOthersHaveBegun) {
  leave("cy");
  leave("ada");
  call.run_for(6min);
  call.pause("laptop");
  call.run_for(40s);
  come_back("ada");
  say("ada", "for the new board");
  call.wake("laptop");
  EXPECT_THAT(why_kept_out("laptop"), HasSubstr("expired"));
  EXPECT_THAT(call.chats("laptop"), IsEmpty());
}

TEST_P(People, AfterAnUnbanTheirOtherDevicePassesTheLobbyAndGetsWhatItMissed) {
  move_promoted_person_to_phone();
  ASSERT_EQ(ask("ada", kKick, "phone"), "");
  say("cy", "since then");
  begin_next_meeting();
  ASSERT_EQ(ask("ada", kUnban, "phone"), "");
  ASSERT_EQ(ask("ada", kDoor, "lobby"), "");
  leave("ada");
  come_back("laptop");
  EXPECT_THAT(call.chats("laptop"), ElementsAre("since then"));
}

TEST_P(People, AKickOfAGuestOutdatesNoGrantThatLacksADate) {
  ASSERT_EQ(ask("ada", kKick, "cy"), "");
  ASSERT_TRUE(call.run_until([&] { return !call.is_up("cy"); }));
  ASSERT_EQ(ask("ada", kUnban, "cy"), "");
  grants["cy"] = {"u3", true, 5min, [](Grant& grant, auto&) { grant.issued = {}; }};
  EXPECT_TRUE(returns_as_moderator("cy"));
}

TEST_P(People, AGrantThatExpiresInTheLobbyStillAdmits) {
  ASSERT_EQ(ask("ada", kDoor, "lobby"), "");
  grants["di"] = {"u4", false, 20s};
  call.arrive("di");
  call.run_for(1min);
  ASSERT_EQ(ask("ada", kAdmit, "di"), "");
  EXPECT_TRUE(call.run_until([&] { return member("di").account == "u4"; }));
}

TEST_P(People, ALaptopThatWakesAfterAVisitByPhoneIsAnsweredOrToldToJoinAgain) {
  say("laptop", "hello");
  call.pause("laptop");
  call.run_for(40s);
  call.join("phone");
  leave("phone");
  call.wake("laptop");
  if (is_raised()) {
    ASSERT_TRUE(call.run_until([&] { return member("laptop").account == "u2"; }));
    say("laptop", "back again");
  } else {
    EXPECT_THAT(why_kept_out("laptop"), HasSubstr("Join again"));
  }
}

TEST_P(People, TheirSecondDeviceGetsInAlthoughItKeepsTryingWhileTheFirstIsAwaited) {
  leave("cy");
  leave("ada");
  call.kill("laptop");
  call.run_for(12s);
  call.arrive("phone");
  for (int attempt = 0; attempt < 2; ++attempt) {
    const Time began = call.now();
    EXPECT_THAT(why_kept_out("phone"), HasSubstr("another device"));
    call.run_for(began + 12s - call.now());
    call.restart("phone");
  }
  EXPECT_TRUE(call.run_until(
      [&] { return call.is_up("phone") && call.state("phone") == PeerState::kConnected; }));
}

TEST_P(People, ARunThatWillBeRefusedNeverStandsForHost) {
  for (const char* name : {"laptop", "cy", "ada"}) leave(name);
  call.run_for(10s);
  call.mark();
  grants["laptop"].lasts = -1s;
  call.restart("laptop");
  EXPECT_THAT(why_kept_out("laptop"), HasSubstr("expired"));
  call.arrive("eve");
  EXPECT_THAT(why_kept_out("eve"), HasSubstr("needs a grant"));
  EXPECT_EQ(call.count("laptop", TraceKind::kStood) + call.count("eve", TraceKind::kStood), 0);
}

TEST_P(People, OneServersWrongClockDecidesNoGrant) {
  for (const Duration error : {Duration(10min), Duration(-20min)}) {
    call.set_server_up(1, false);
    call.keeper_config(1).wall_clock += error;
    call.set_server_up(1, true);
    call.run_for(15s);
    const std::string name = std::to_string(error / 1min);
    grants["fresh" + name] = {"a" + name};
    grants["stale" + name] = {"b" + name, false, -1min};
    call.join("fresh" + name);
    call.arrive("stale" + name);
    EXPECT_THAT(why_kept_out("stale" + name), HasSubstr("expired"));
  }
}

TEST_P(People, AHostsSlowClockUndoesNoDemotion) {
  grants["di"] = {"u4"};
  call.join("di", {.date_ahead = -45s});
  ASSERT_EQ(call.await(call.transfer_host("ada", "di")), Answer::kAcked);
  call.join("mo");
  keep_grant("mo");
  ASSERT_EQ(call.host(), "di");
  ASSERT_EQ(ask("ada", kDemote, "mo"), "");
  leave("mo");
  EXPECT_FALSE(returns_as_moderator("mo"));
}

TEST_P(People, OneWithoutAGrantIsToldSoAndDoesNotStayInTheLobby) {
  ASSERT_EQ(ask("ada", kDoor, "lobby"), "");
  call.arrive("eve");
  EXPECT_THAT(why_kept_out("eve"), HasSubstr("needs a grant"));
  call.run_for(2s);
  EXPECT_THAT(call.peer("ada").meeting().waiting, IsEmpty());
}

TEST_P(People, AnAdmissionIsUsedUpByARefusal) {
  ASSERT_EQ(ask("ada", kDoor, "lobby"), "");
  call.arrive("phone");
  ASSERT_TRUE(call.run_until([&] { return !call.peer("ada").meeting().waiting.empty(); }));
  ASSERT_EQ(ask("ada", kAdmit, "phone"), "");
  EXPECT_THAT(why_kept_out("phone"), HasSubstr("another device"));
  ASSERT_EQ(ask("ada", kDoor, "locked"), "");
  leave("laptop");
  call.restart("phone");
  EXPECT_THAT(why_kept_out("phone"), HasSubstr("locked"));
}

INSTANTIATE_TEST_SUITE_P(Rules, People, testing::Bool());

using PeopleUnderLatestRules = People;

TEST_P(PeopleUnderLatestRules, ALaptopPassesALockedDoorAndGetsAllThatItMissedAfterAVisitByPhone) {
  leave("laptop");
  say("cy", "the meeting that she missed");
  begin_next_meeting();
  call.join("phone");
  leave("phone");
  ASSERT_EQ(ask("ada", kDoor, "locked"), "");
  leave("ada");
  come_back("laptop");
  EXPECT_THAT(call.chats("laptop"), ElementsAre("the meeting that she missed"));
}

TEST_P(PeopleUnderLatestRules, AMuteThatIsLiftedOnOneDeviceIsLiftedOnAll) {
  ASSERT_EQ(order_account("ada", kPromote, "u2"), "");
  ASSERT_EQ(ask("ada", kMute, "laptop"), "");
  leave("laptop");
  call.join("phone");
  EXPECT_TRUE(member("phone").muted);
  ASSERT_EQ(ask("ada", kUnmute, "phone"), "");
  leave("phone");
  come_back("laptop");
  EXPECT_FALSE(member("laptop").muted);
}

TEST_P(PeopleUnderLatestRules, ABanShutsOutAllOfManyDevices) {
  leave("laptop");
  const Names tabs{"tab1", "tab2", "tab3", "tab4", "tab5"};
  for (const std::string& tab : tabs) {
    grants[tab] = {"u2"};
    call.join(tab);
    leave(tab);
  }
  ASSERT_EQ(ask("ada", kKick, "tab5"), "");
  say("cy", "since then");
  leave("cy");
  leave("ada");
  for (const std::string& tab : {tabs[0], tabs[1], tabs[2], tabs[3]}) {
    call.restart(tab);
    EXPECT_THAT(why_kept_out(tab), HasSubstr("removed this account"));
    EXPECT_THAT(call.chats(tab), Not(Contains("since then")));
  }
}

INSTANTIATE_TEST_SUITE_P(Rules, PeopleUnderLatestRules, testing::Values(true));

}  // namespace
}  // namespace lanternhall::story
