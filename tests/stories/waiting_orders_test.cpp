#include "stories/lost_calls.h"

// Orders that wait through an outage: what they must not pass, and who stores them.
namespace lanternhall::story {
namespace {

using enum RequestKind;
using testing::ElementsAre;
using testing::IsEmpty;

size_t count_of(const Story& call, const std::string& at, EventKind kind) {
  return std::ranges::count(call.diary(at).all<Applied>(), kind, &Applied::kind);
}

class WaitingOrders : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo", "cy", "di", "ed"});
    say(call, "bo", "spam");
    call.run_for(3s);
  }
  void lose_server() {
    call.set_rendezvous_up(false);
    call.run_for(7s);
  }
  // They fill several datagrams.
  std::vector<Ticket> paste(const std::string& who) {
    std::vector<Ticket> lines;
    for (char letter = 'a'; letter < 'g'; ++letter)
      lines.push_back(call.chat(who, std::string(600, letter)));
    return lines;
  }
  void expect_acked(const std::vector<Ticket>& requests) {
    for (const Ticket& request : requests)
      EXPECT_EQ(call.await(request, 20s), Answer::kAcked) << request.who << " " << request.id;
  }

  Story call{with_a_lone_server()};
};

class AnOrderThatClosesTheChat : public WaitingOrders,
                                 public testing::WithParamInterface<RequestKind> {
 protected:
  Ticket close_chat() {
    return call.order("ada", GetParam(), GetParam() == kEnd ? "" : "moderators");
  }
};

TEST_P(AnOrderThatClosesTheChat, WaitsForTheLinesThatWereShownBeforeAndAfterIt) {
  lose_server();
  const std::vector<Ticket> before = paste("bo");
  call.run_for(5s);
  const Ticket order = close_chat();
  call.run_for(2s);
  const std::vector<Ticket> after = paste("cy");
  call.run_for(3s);
  call.set_rendezvous_up(true);
  expect_acked(before);
  expect_acked(after);
  expect_acked({order});
}

TEST_P(AnOrderThatClosesTheChat, WaitsForThemThoughItsAuthorHasLeft) {
  lose_server();
  const std::vector<Ticket> lines = paste("bo");
  call.run_for(5s);
  const Ticket order = close_chat();
  leave_in_turn(call, {"ada"});
  EXPECT_EQ(call.answer(order), Answer::kUnknown);
  call.set_rendezvous_up(true);
  expect_acked(lines);
  const EventKind kind = GetParam() == kEnd ? EventKind::kEnd : EventKind::kWhoMayChat;
  EXPECT_TRUE(call.run_until([&] { return count_of(call, "cy", kind) == 1; }));
}

TEST_P(AnOrderThatClosesTheChat, DoesNotWaitForEverForItsAuthorsOwnLaterLine) {
  lose_server();
  const Ticket order = close_chat();
  const Ticket line = call.chat("ada", "one more thing");
  call.run_for(5s);
  call.set_rendezvous_up(true);
  expect_acked({order});
  EXPECT_EQ(call.await(line), GetParam() == kEnd ? Answer::kRefused : Answer::kAcked);
}

INSTANTIATE_TEST_SUITE_P(Kinds, AnOrderThatClosesTheChat, testing::Values(kEnd, kWhoMayChat));

TEST_F(WaitingOrders, ADeletionSparesTheLinesThatItsAuthorHadNotSeen) {
  ASSERT_EQ(call.await(call.order("ada", kPromote, "ed")), Answer::kAcked);
  const uint64_t seen = call.diary("ada").all<Applied>().back().index;
  call.run_for(1s);
  call.partition({"ed"}, 3s);
  const Ticket deletion = call.order("ed", kDeleteChat, "");
  say(call, "cy", "cy votes yes");
  ASSERT_EQ(call.await(deletion), Answer::kAcked);
  EXPECT_EQ(call.diary("ed").all<ChatDeleted>().at(0).through, seen);
  call.join("flo");
  ASSERT_TRUE(call.settle());
  EXPECT_THAT(call.chats("flo"), ElementsAre("cy votes yes"));
}

TEST_F(WaitingOrders, TheServerErasesNoMoreThanTheDeletionsAuthorHadSeen) {
  ASSERT_EQ(call.await(call.order("ada", kPromote, "ed")), Answer::kAcked);
  leave_in_turn(call, {"di"});
  say(call, "bo", "more spam");
  call.run_for(1s);
  call.partition({"ed"}, 3s);
  const Ticket deletion = call.order("ed", kDeleteChat, "");
  say(call, "cy", "cy votes yes");
  ASSERT_EQ(call.await(deletion), Answer::kAcked);
  leave_in_turn(call, {"ada", "bo", "cy", "ed"});
  call.run_for(180s);
  call.restart("di");
  ASSERT_TRUE(call.settle());
  EXPECT_THAT(call.chats("di"), ElementsAre("spam", "cy votes yes"));
}

TEST_F(WaitingOrders, AMuteOfAllIsObeyedBehindLongLinesAndAnEnd) {
  lose_server();
  paste("ada");
  call.order("ada", kEnd, "");
  call.run_for(2s);
  call.order("ada", kMuteAll, "");
  call.run_for(1s);
  EXPECT_EQ(call.diary("cy").all<MicrophoneMuted>().size(), 1U);
}

TEST_F(WaitingOrders, NoTargetReadsALineOfTwoModeratorsWhoEachWriteEndAndKick) {
  ASSERT_EQ(call.await(call.order("ada", kPromote, "bo")), Answer::kAcked);
  lose_server();
  std::vector<Ticket> asked;
  for (const auto& [chair, target] : {std::pair("ada", "di"), {"bo", "ed"}}) {
    for (const Ticket& line : paste(chair)) asked.push_back(line);
    call.order(chair, kEnd, "");
    asked.push_back(call.order(chair, kKick, target));
    call.run_for(2s);
  }
  call.set_rendezvous_up(true);
  expect_acked(asked);
  call.run_for(10s);
  // Bo wrote once Di's kick was known.
  for (const Applied& event : call.diary("di").all<Applied>())
    EXPECT_FALSE(event.from == "bo" && event.text.size() == 600);
  EXPECT_EQ(count_of(call, "cy", EventKind::kKick), 2U);
  EXPECT_EQ(count_of(call, "cy", EventKind::kEnd), 1U);
}

enum class Going : uint8_t { kLeaves, kReloads, kCrashes };

class AnOrderWhoseAuthorHasGone : public WaitingOrders, public testing::WithParamInterface<Going> {
 protected:
  void go_and_bring_the_server_back() {
    call.run_for(2s);
    GetParam() == Going::kLeaves ? leave_in_turn(call, {"ada"}) : call.kill("ada");
    if (GetParam() == Going::kReloads) call.restart("ada");
    call.run_for(8s);
    call.set_rendezvous_up(true);
  }
};

TEST_P(AnOrderWhoseAuthorHasGone, StillKicksBeforeItsTargetCanReadWhatFollowed) {
  lose_server();
  call.order("ada", kKick, "bo");
  call.run_for(1s);
  const Ticket line = call.chat("cy", "about bo");
  go_and_bring_the_server_back();
  expect_acked({line});
  EXPECT_TRUE(call.run_until([&] { return !call.is_up("bo"); }, 20s));
  EXPECT_THAT(call.chats("bo"), ElementsAre("spam"));
  EXPECT_EQ(count_of(call, "cy", EventKind::kKick), 1U);
}

TEST_P(AnOrderWhoseAuthorHasGone, StillMutesAndUnmutesInItsTurn) {
  lose_server();
  for (const char* name : {"bo", "cy"}) call.order("ada", kMute, name);
  call.order("ada", kUnmute, "cy");
  go_and_bring_the_server_back();
  call.run_for(40s);
  Names muted;
  for (const MemberSummary& member : call.stats("di").members) {
    if (member.muted) muted.push_back(member.name);
  }
  EXPECT_THAT(muted, ElementsAre("bo"));
  EXPECT_EQ(count_of(call, "di", EventKind::kMute), 2U);
}

TEST_P(AnOrderWhoseAuthorHasGone, StillEndsTheMeeting) {
  lose_server();
  call.order("ada", kEnd, "");
  go_and_bring_the_server_back();
  EXPECT_TRUE(call.run_until([&] { return !call.is_up("cy"); }, 45s));
  EXPECT_EQ(count_of(call, "cy", EventKind::kEnd), 1U);
}

INSTANTIATE_TEST_SUITE_P(Ways, AnOrderWhoseAuthorHasGone,
                         testing::Values(Going::kLeaves, Going::kReloads, Going::kCrashes));

TEST_F(WaitingOrders, AnOrderAndItsRetryByALaterRunTakeEffectOnce) {
  const Request mute{.kind = kMute, .target = "bo", .token = 7, .may_be_retry = true};
  lose_server();
  call.submit("ada", mute);
  call.run_for(2s);
  call.kill("ada");
  call.restart("ada");
  call.run_for(6s);
  const Ticket retry = call.submit("ada", mute);
  call.run_for(2s);
  call.set_rendezvous_up(true);
  expect_acked({retry});
  ASSERT_TRUE(call.settle());
  EXPECT_EQ(count_of(call, "cy", EventKind::kMute), 1U);
}

TEST_F(WaitingOrders, ANewInviteIsHandedToNoMemberBeforeItIsStored) {
  lose_server();
  const Rule& handed = call.watch(control::MessageType::kSignedOrders);
  const Ticket invite = call.order("ada", kReplaceInvite, "");
  call.run_for(3s);
  EXPECT_EQ(handed.hits(), 0U);
  const Ticket mute = call.order("ada", kMute, "bo");
  call.run_for(1s);
  EXPECT_THAT(call.diary("cy").all<UnsavedMutes>().back().names, ElementsAre("bo"));
  call.kill("ada");
  call.set_rendezvous_up(true);
  EXPECT_TRUE(call.run_until([&] { return count_of(call, "cy", EventKind::kMute) == 1; }));
  EXPECT_THAT(call.diary("cy").all<InviteReplaced>(), IsEmpty());
  EXPECT_EQ(call.answer(invite), call.answer(mute));
}

TEST_F(WaitingOrders, AnEndThatASleeperHoldsEndsNoLaterMeeting) {
  lose_server();
  call.order("ada", kEnd, "");
  call.run_for(2s);
  call.pause("bo");
  for (const char* name : {"ada", "cy", "di", "ed"}) call.kill(name);
  call.set_rendezvous_up(true);
  call.run_for(60s);
  call.join("flo");
  call.wake("bo");
  call.run_for(20s);
  say(call, "bo", "still here");
  EXPECT_EQ(count_of(call, "flo", EventKind::kEnd), 0U);
}

TEST_F(WaitingOrders, OneWhoRestartsIsShownTheLinesOfAMemberWhoseKickWasTakenBack) {
  lose_server();
  call.order("ada", kKick, "bo");
  for (int restarts = 0; restarts < 2; ++restarts) {
    call.run_for(3500ms);
    call.kill("di");
    call.restart("di");
  }
  call.run_for(5s);
  call.order("ada", kUnban, "bo");
  call.run_for(10s);
  call.chat("bo", "thank you");
  call.run_for(3s);
  EXPECT_EQ(call.diary("di").all<UnsavedLine>().size(), 1U);
}

TEST_F(WaitingOrders, OneWhoWasDroppedAndThenKickedIsToldThatItsRequestIsRefused) {
  using enum control::MessageType;
  for (const auto type : {kAppendReply, kSubmit, kErrand, kKnock}) call.lose(type).from("cy");
  call.count_as_cut_off("cy", true);
  const Ticket hand = call.order("cy", kRaiseHand, "");
  ASSERT_TRUE(call.run_until([&] { return count_of(call, "cy", EventKind::kLeave) == 1; }, 45s));
  for (const auto type : {kAppend, kNews}) call.lose(type).to("cy");
  ASSERT_EQ(call.await(call.order("ada", kKick, "cy")), Answer::kAcked);
  EXPECT_EQ(call.await(hand), Answer::kRefused);
}

TEST_F(WaitingOrders, OfTwoModeratorsLimitsOnChatTheLaterStands) {
  ASSERT_EQ(call.await(call.order("ada", kPromote, "bo")), Answer::kAcked);
  lose_server();
  const Ticket limit = call.order("bo", kWhoMayChat, "moderators");
  call.run_for(4s);
  const Ticket lift = call.order("ada", kWhoMayChat, "everyone");
  call.run_for(2s);
  call.set_rendezvous_up(true);
  expect_acked({limit, lift});
  ASSERT_TRUE(call.settle());
  EXPECT_FALSE(call.peer("cy").meeting().only_moderators_chat);
}

TEST_F(WaitingOrders, AReloadedChairsOrdersFollowThoseOfHerEarlierRun) {
  lose_server();
  call.order("ada", kKick, "bo");
  call.order("ada", kWhoMayChat, "moderators");
  call.run_for(2s);
  call.kill("ada");
  call.restart("ada");
  call.run_for(8s);
  const std::vector later{call.order("ada", kMute, "cy"),
                          call.order("ada", kWhoMayChat, "everyone")};
  call.run_for(2s);
  call.set_rendezvous_up(true);
  expect_acked(later);
  call.run_for(5s);
  EXPECT_EQ(count_of(call, "cy", EventKind::kKick), 1U);
  EXPECT_FALSE(call.peer("cy").meeting().only_moderators_chat);
}

TEST_F(WaitingOrders, AHostWhoseKickWaitsStoresNoLaterOrderOfHisOwn) {
  ASSERT_EQ(call.await(call.order("ada", kPromote, "bo")), Answer::kAcked);
  ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.run_for(2s);
  call.set_rendezvous_up(false);
  call.run_for(200ms);
  const Ticket kick = call.order("ada", kKick, "bo");
  call.run_for(1500ms);
  call.order("bo", kDeleteChat, "");
  call.order("bo", kKick, "di");
  call.run_for(2s);
  call.set_rendezvous_up(true);
  expect_acked({kick});
  call.run_for(5s);
  EXPECT_EQ(count_of(call, "cy", EventKind::kKick), 1U);
  EXPECT_THAT(call.diary("cy").all<ChatDeleted>(), IsEmpty());
}

TEST(AnOrderThatASleeperHolds, LapsesOnceItsAuthorHasComeBackAndGoneOnOrItsMeetingIsOver) {
  for (const bool is_next_meeting : {false, true}) {
    Story call(with_a_lone_server());
    call.join_all({"ada", "bo"});
    call.run_for(3s);
    call.set_rendezvous_up(false);
    call.run_for(7s);
    call.order("ada", kDoor, "locked");
    call.order("ada", kEnd, "");
    call.run_for(2s);
    call.pause("bo");
    call.kill("ada");
    call.set_rendezvous_up(true);
    call.run_for(is_next_meeting ? 40s : 4s);
    is_next_meeting ? call.arrive("cy") : call.restart("ada");
    say(call, is_next_meeting ? "cy" : "ada", "we go on", 20s);
    call.wake("bo");
    call.run_for(15s);
    ASSERT_TRUE(call.is_up("bo")) << is_next_meeting;
    EXPECT_EQ(call.peer("bo").meeting().door, DoorState::kOpen) << is_next_meeting;
  }
}

TEST_F(WaitingOrders, OfTwoModeratorsMutesTheOneThatAnswersTheOtherStands) {
  ASSERT_EQ(call.await(call.order("ada", kPromote, "bo")), Answer::kAcked);
  lose_server();
  call.order("bo", kMute, "cy");
  call.run_for(2s);
  const Ticket lift = call.order("ada", kUnmute, "cy");
  call.run_for(2s);
  call.set_rendezvous_up(true);
  expect_acked({lift});
  ASSERT_TRUE(call.settle());
  for (const MemberSummary& member : call.stats("di").members) EXPECT_FALSE(member.muted);
}

// Only Bo holds Ada's orders, or only she does, and sleeps while Cy orders the opposite.
class ASleeper : public WaitingOrders, public testing::WithParamInterface<const char*> {};

TEST_P(ASleeper, BringsNoOrderThatAnotherModeratorHasOverruled) {
  const std::string sleeper = GetParam();
  ASSERT_EQ(call.await(call.order("ada", kPromote, "cy")), Answer::kAcked);
  ASSERT_EQ(call.await(call.order("ada", kMute, "ed")), Answer::kAcked);
  call.partition({"ada", "bo"});
  call.run_for(7s);
  const Ticket door = call.order("ada", kDoor, "open");
  call.order("ada", kMute, "ed");
  call.order("ada", kUnmute, "ed");
  call.order("ada", kMute, "di");
  call.run_for(2s);
  call.kill(sleeper == "ada" ? "bo" : "ada");
  call.pause(sleeper);
  call.heal();
  expect_acked({call.order("cy", kDoor, "locked"), call.order("cy", kMute, "ed")});
  call.wake(sleeper);
  call.run_for(15s);
  EXPECT_EQ(call.peer("cy").meeting().door, DoorState::kLocked);
  Names muted;
  for (const MemberSummary& member : call.stats("cy").members) {
    if (member.muted) muted.push_back(member.name);
  }
  EXPECT_THAT(muted, ElementsAre("di", "ed"));
  if (sleeper == "ada") EXPECT_EQ(call.answer(door), Answer::kRefused);
}

INSTANTIATE_TEST_SUITE_P(Who, ASleeper, testing::Values("ada", "bo"));

TEST(OrdersInAnOutage, ThatAnswerEachOtherAreAllStoredInTheOrderInWhichTheyWereGiven) {
  const Names moderators{"ada", "bo", "cy"};
  const Names doors{"locked", "lobby", "open"};
  for (uint64_t seed = 1; seed <= 18; ++seed) {
    Story call({.seed = seed, .video_kbps = 0, .council = CouncilPolicy::kServers, .servers = 1});
    call.join_all({"ada", "bo", "cy", "di", "ed"});
    for (const char* name : {"bo", "cy"})
      ASSERT_EQ(call.await(call.order("ada", kPromote, name)), Answer::kAcked);
    call.run_for(2s);
    call.set_rendezvous_up(false);
    call.run_for(3s);
    std::vector<Ticket> given;
    for (size_t turn = 0; turn < 4; ++turn) {
      const auto give = [&](size_t shift, RequestKind kind, const std::string& target) {
        const size_t who = seed + shift * (seed / 6) + turn * (1 + seed / 3 % 2);
        given.push_back(call.order(moderators[who % 3], kind, target));
        call.run_for(600ms);
      };
      give(0, kDoor, doors[turn % 3]);
      give(1, turn % 2 == 0 ? kMute : kUnmute, "di");
      give(2, turn % 2 == 0 ? kKick : kUnban, "ed");
    }
    call.set_rendezvous_up(true);
    for (size_t i = 0; i < given.size(); ++i)
      EXPECT_EQ(call.await(given[i], 15s), Answer::kAcked) << "seed " << seed << ", order " << i;
    call.run_for(1s);
    EXPECT_EQ(call.peer("ada").meeting().door, DoorState::kLocked) << seed;
  }
}

TEST_F(WaitingOrders, AnUnbanLiftsAKickThatTwoOtherModeratorsHaveBothGiven) {
  for (const char* name : {"bo", "cy"})
    ASSERT_EQ(call.await(call.order("ada", kPromote, name)), Answer::kAcked);
  lose_server();
  for (const char* name : {"ada", "bo"}) {
    call.order(name, kKick, "di");
    call.run_for(2s);
  }
  const Ticket unban = call.order("cy", kUnban, "di");
  call.run_for(2s);
  call.set_rendezvous_up(true);
  expect_acked({unban});
}

// Flo starts from a snapshot that was taken after Ada had left, and must reach the same verdict.
TEST_F(WaitingOrders, ANewcomerAcceptsTheOrderOfAModeratorWhomItNeverMet) {
  call.partition({"ada", "bo"});
  call.run_for(7s);
  call.order("ada", kMute, "cy");
  call.run_for(2s);
  call.kill("ada");
  call.run_for(10s);
  call.pause("bo");
  call.run_for(20s);
  for (int line = 0; line < 60; ++line) say(call, "di", std::string(800, '.'));
  call.join("flo");
  call.heal();
  call.wake("bo");
  EXPECT_TRUE(call.run_until([&] { return count_of(call, "flo", EventKind::kMute) == 1; }, 20s));
}

// Each later order bears on the earlier one, though their subjects differ.
class OrdersOfTwoModerators : public WaitingOrders, public testing::WithParamInterface<bool> {
 protected:
  void give(RequestKind first, const std::string& its_target, RequestKind second,
            const std::string& target) {
    for (const char* name : {"bo", "cy"})
      ASSERT_EQ(call.await(call.order("ada", kPromote, name)), Answer::kAcked);
    lose_server();
    // The first is slow to be stored, since each kick needs a write of its own.
    for (const RequestKind kind : {kKick, kUnban, kKick}) call.order("bo", kind, "di");
    call.order("bo", first, its_target);
    call.run_for(2s);
    const Ticket later = call.order("cy", second, target);
    call.run_for(2s);
    if (GetParam()) call.kill("bo");
    call.set_rendezvous_up(true);
    expect_acked({later});
    call.run_for(10s);
  }
};

TEST_P(OrdersOfTwoModerators, AKickDoesNotCloseADoorThatWasOpenedAfterIt) {
  give(kKick, "ed", kDoor, "open");
  EXPECT_EQ(count_of(call, "cy", EventKind::kKick), 3U);
  EXPECT_EQ(call.peer("cy").meeting().door, DoorState::kOpen);
}

TEST_P(OrdersOfTwoModerators, ALimitOnSpeechDoesNotTakeAFloorThatWasGivenAfterIt) {
  give(kWhoMaySpeak, "moderators", kGiveFloor, "ed");
  EXPECT_THAT(call.peer("cy").meeting().floor, ElementsAre("ed"));
}

INSTANTIATE_TEST_SUITE_P(WhetherTheFirstHasCrashed, OrdersOfTwoModerators, testing::Bool());

}  // namespace
}  // namespace lanternhall::story
