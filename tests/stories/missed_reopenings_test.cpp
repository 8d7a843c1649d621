#include "stories/lost_calls.h"

// A reopening needs someone who has missed an earlier step.
namespace lanternhall::story {
namespace {

// The loss, and whether the reopener is still there when Bo returns.
class TheLastToLeave : public testing::TestWithParam<std::tuple<Loss, bool>> {};

TEST_P(TheLastToLeave, GetsInThoughAReopeningLostOnlyLeaves) {
  const auto [loss, ada_stays] = GetParam();
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy"});
  call.run_for(12s);
  say(call, "bo", "good night");
  leave_in_turn(call, {"ada", "cy", "bo"});
  suffer(call, loss);
  call.restart("ada");
  reopen_without(call, "ada", {"bo", "cy"});
  say(call, "ada", "good morning");
  if (!ada_stays) leave_in_turn(call, {"ada"});
  for (int run = 0; run < 2; ++run) {
    call.restart("bo");
    say(call, "bo", "hello", 15s);
    EXPECT_THAT(call.chats("bo"), testing::Contains("good morning"));
    call.kill("bo");
  }
}

TEST_P(TheLastToLeave, IsToldOfNoForkIfItRanOnOutOfReach) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    const auto [loss, ada_stays] = GetParam();
    call.join_all({"ada", "bo", "cy"});
    call.run_for(12s);
    say(call, "bo", "good night");
    leave_in_turn(call, {"ada", "cy"});
    call.partition({"bo"});
    suffer(call, loss);
    call.restart("ada");
    reopen_without(call, "ada", {"bo", "cy"});
    say(call, "ada", "good morning");
    // Only a member could tell him of a new key.
    if (!ada_stays && loss != Loss::kLogsAndKey) leave_in_turn(call, {"ada"});
    call.heal();
    ASSERT_TRUE(call.run_until([&] { return !call.is_up("bo"); }, 20s));
    EXPECT_THAT(call.diary("bo").all<JoinRefused>().at(0).why,
                testing::HasSubstr("No chat or order"));
    call.restart("bo");
    say(call, "bo", "hello", 15s);
    EXPECT_THAT(call.chats("bo"), testing::Contains("good morning"));
  });
}

INSTANTIATE_TEST_SUITE_P(Losses, TheLastToLeave,
                         testing::Combine(testing::Values(Loss::kLogs, Loss::kLogsAndKey,
                                                          Loss::kRestored),
                                          testing::Bool()));

TEST(ANewHistory, UsesNoIndexOfAMeetingThatItLacks) {
  for (const Loss loss : {Loss::kLogs, Loss::kLogsAndKey, Loss::kRestored}) {
    Story call(with_a_lone_server());
    call.join_all({"ada", "bo"});
    leave_in_turn(call, {"bo", "ada"});
    call.run_for(12s);
    call.restart("bo");
    say(call, "bo", "lost");
    leave_in_turn(call, {"bo"});
    const uint64_t last_used = call.diary("bo").all<Applied>().back().index;
    suffer(call, loss);
    call.restart("ada");
    reopen_without(call, "ada", {"bo"});
    say(call, "ada", "hello");

    const std::vector<Forgotten> skips = call.diary("ada").all<Forgotten>();
    ASSERT_EQ(skips.size(), 1);
    EXPECT_TRUE(skips[0].by_reopening);
    EXPECT_GT(skips[0].last, last_used);
    EXPECT_GT(call.diary("ada").all<Applied>().back().index, skips[0].last);
  }
}

TEST(TheOwner, CannotBeKickedEvenInAnOutage) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy"});
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
  EXPECT_EQ(call.await(call.order("bo", RequestKind::kKick, "ada")), Answer::kRefused);
  EXPECT_THAT(call.diary("bo").all<Refused>().back().why, testing::HasSubstr("owner"));
  call.set_server_up(0, false);
  const Ticket kick = call.order("bo", RequestKind::kKick, "ada");
  call.run_for(10s);
  for (const UnsavedMutes& mutes : call.diary("cy").all<UnsavedMutes>())
    EXPECT_THAT(mutes.names, testing::IsEmpty());
  call.set_server_up(0, true);
  EXPECT_EQ(call.await(kick, 15s), Answer::kRefused);
  say(call, "ada", "still here");
}

Answer chat_in_the_meeting_after_a_reopening(const std::string& who_might) {
  Answer answer = Answer::kNone;
  play_unchecked(with_a_lone_server(), [&](Story& call) {
    call.join_all({"ada", "bo", "cy"});
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kWhoMayChat, who_might)), Answer::kAcked);
    call.run_for(3s);
    call.set_server_up(0, false, DiskFate::kEmpty);
    call.leave("bo");
    call.run_for(400ms);
    call.leave("ada");
    call.run_for(1500ms);
    call.leave("cy");
    for (const char* name : {"bo", "ada"}) {
      EXPECT_TRUE(call.run_until([&] { return !call.is_up(name); }));
      call.restart(name);
    }
    call.run_for(4s);
    call.set_server_up(0, true);
    reopen_without(call, "ada", {"cy"});
    call.run_for(10s);
    EXPECT_TRUE(std::ranges::any_of(call.diary("ada").all<Applied>(), [](const Applied& event) {
      return event.begins_meeting && event.index > 1;
    }));
    answer = call.await(call.submit("bo", {.kind = RequestKind::kChat, .text = "hello"}));
  });
  return answer;
}

TEST(ALimit, EndsWithAMeetingThatAllLeftBeforeItsReopening) {
  EXPECT_EQ(chat_in_the_meeting_after_a_reopening("everyone"), Answer::kAcked);
  EXPECT_EQ(chat_in_the_meeting_after_a_reopening("moderators"), Answer::kAcked);
}

// Bo reopens after the loss that Ada misses. Then the server gets a new key, and Ada reopens.
std::string refusals_of_a_second_reopening(Loss missed) {
  std::string refusals;
  play_unchecked(with_a_lone_server(), [&](Story& call) {
    call.join_all({"ada", "bo", "cy"});
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
    leave_in_turn(call, {"ada", "cy", "bo"});
    suffer(call, missed);
    call.restart("bo");
    reopen_without(call, "bo", {"ada", "cy"});
    call.restart("cy");
    say(call, "cy", "carried", 20s);
    leave_in_turn(call, {"bo", "cy"});
    suffer(call, Loss::kLogsAndKey);
    for (const char* name : {"cy", "ada"}) call.restart(name);
    call.run_for(6s);
    EXPECT_TRUE(call.run_until([&] { return is_told_to_reopen(call, "ada"); }, 20s));
    EXPECT_NE(call.await(call.submit("ada", forced_reopening()), 1min), Answer::kNone);
    for (const Refused& refused : call.diary("ada").all<Refused>()) refusals += refused.why;
  });
  return refusals;
}

TEST(AModeratorWhoMissedAChangeOfKey, ReopensAtTheFirstTry) {
  EXPECT_EQ(refusals_of_a_second_reopening(Loss::kLogs), "");
  EXPECT_EQ(refusals_of_a_second_reopening(Loss::kLogsAndKey), "");
}

// Cy leaves before Bo is promoted, and Bo later approves the server's new key.
bool cy_follows_a_new_key(bool saw_bo_kicked) {
  bool follows = false;
  play_unchecked(with_a_lone_server(CouncilPolicy::kMembers), [&](Story& call) {
    const auto order_for_bo = [&](RequestKind kind) {
      EXPECT_EQ(call.await(call.order("ada", kind, "bo")), Answer::kAcked);
    };
    call.join_all({"ada", "bo", "cy", "di"});
    call.run_for(3s);
    leave_in_turn(call, {"bo"});
    if (saw_bo_kicked) order_for_bo(RequestKind::kKick);
    call.run_for(2s);
    leave_in_turn(call, {"cy"});
    if (saw_bo_kicked) order_for_bo(RequestKind::kUnban);
    call.restart("bo");
    EXPECT_EQ(ask_though_kicked(call, "bo", {.text = "back"}), Answer::kAcked);
    call.run_for(3s);
    order_for_bo(RequestKind::kPromote);
    leave_in_turn(call, {"ada", "di", "bo"});
    suffer(call, Loss::kLogsAndKey);
    call.restart("bo");
    reopen_without(call, "bo", {"ada", "cy", "di"});
    call.restart("cy");
    follows = call.run_until([&] { return call.state("cy") == PeerState::kConnected; }, 1min);
  });
  return follows;
}

TEST(AServersNewKey, IsFollowedByAGuestWhoMissedItsSignersUnban) {
  EXPECT_TRUE(cy_follows_a_new_key(false));
  EXPECT_TRUE(cy_follows_a_new_key(true));
}

// Ada leaves first, and later reopens at a new key. Her signature lies before the end of Bo's log.
void reopen_short_of_bos_log(Story& call) {
  call.join_all({"ada", "bo"});
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
  leave_in_turn(call, {"ada"});
  for (int line = 0; line < 10; ++line) say(call, "bo", "lost");
  leave_in_turn(call, {"bo"});
  suffer(call, Loss::kLogsAndKey);
  call.restart("ada");
  reopen_without(call, "ada", {"bo"});
  leave_in_turn(call, {"ada"});
  call.restart("bo");
}

class AFolderThatIsLonger : public testing::TestWithParam<CouncilPolicy> {};

TEST_P(AFolderThatIsLonger, FollowsTheNewKeyAndIsToldOfTheFork) {
  play_unchecked(with_a_lone_server(GetParam()), [](Story& call) {
    reopen_short_of_bos_log(call);
    call.run_for(10s);
    EXPECT_THAT(
        call.diary("bo").all<JoinRefused>(),
        testing::ElementsAre(testing::FieldsAre(testing::HasSubstr("forked"), Cause::kForked)));
  });
}

TEST_P(AFolderThatIsLonger, StopsNoHealthyCallByAskingToReopenIt) {
  play_unchecked(with_a_lone_server(GetParam()), [](Story& call) {
    reopen_short_of_bos_log(call);
    EXPECT_EQ(call.await(call.submit("bo", {.kind = RequestKind::kReopen})), Answer::kRefused);
    call.restart("ada");
    say(call, "ada", "hello", 10s);
  });
}

Answer founders_reopening_after_a_kicked_ones(CouncilPolicy council, bool he_stays) {
  Answer answer = Answer::kNone;
  play_unchecked(with_a_lone_server(council), [&](Story& call) {
    call.join_all({"ada", "bo"});
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
    leave_in_turn(call, {"bo"});
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kKick, "bo")), Answer::kAcked);
    for (int line = 0; line < 10; ++line) say(call, "ada", "kept");
    leave_in_turn(call, {"ada"});
    suffer(call, Loss::kLogsAndKey);
    call.restart("bo");
    reopen_without(call, "bo", {"ada"});
    if (!he_stays) call.kill("bo");
    call.restart("ada");
    call.run_for(10s);
    answer = call.await(call.submit("ada", {.kind = RequestKind::kReopen}), 15s);
    if (answer == Answer::kAcked) {
      EXPECT_EQ(call.chats("ada").size(), 10);
    }
  });
  return answer;
}

TEST(AKickedModeratorWhoIsFirstAtANewKey, DoesNotKeepTheCall) {
  for (const CouncilPolicy council : {CouncilPolicy::kServers, CouncilPolicy::kMembers})
    EXPECT_EQ(founders_reopening_after_a_kicked_ones(council, false), Answer::kAcked);
}

TEST(AKickedModeratorWhoIsFirstAtANewKey, DoesNotKeepTheCallThoughHeHostsIt) {
  for (const CouncilPolicy council : {CouncilPolicy::kServers, CouncilPolicy::kMembers})
    EXPECT_EQ(founders_reopening_after_a_kicked_ones(council, true), Answer::kAcked);
}

TEST(AKickedModeratorWhoIsFirstAtANewKey, DoesNotKeepTheCallThoughAGuestHasJoinedHim) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    call.join_all({"ada", "bo", "cy"});
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
    leave_in_turn(call, {"cy", "bo"});
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kKick, "bo")), Answer::kAcked);
    leave_in_turn(call, {"ada"});
    suffer(call, Loss::kLogsAndKey);
    for (const char* name : {"bo", "cy"}) call.restart(name);
    call.run_for(5s);
    reopen_without(call, "bo", {"ada"});
    say(call, "cy", "hello", 20s);
    call.restart("ada");
    call.run_for(40s);
    ASSERT_TRUE(call.is_up("ada"));
    reopen_without(call, "ada", {"cy"});
    say(call, "ada", "mine again");
  });
}

// Bo was appointed before Cy. The first to reopen kicks the other, and stays.
bool wins_the_call_back(const std::string& kicker, const std::string& kicked) {
  bool wins = false;
  play_unchecked(with_a_lone_server(), [&](Story& call) {
    call.join_all({"ada", "bo", "cy"});
    for (const char* name : {"bo", "cy"})
      EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, name)), Answer::kAcked);
    leave_in_turn(call, {"ada", kicked});
    EXPECT_EQ(call.await(call.order(kicker, RequestKind::kKick, kicked)), Answer::kAcked);
    leave_in_turn(call, {kicker});
    suffer(call, Loss::kLogsAndKey);
    call.restart(kicked);
    call.run_for(5s);
    reopen_without(call, kicked, {"ada", kicker});
    EXPECT_EQ(ask_though_kicked(call, kicked, {.kind = RequestKind::kKick, .target = kicker}),
              Answer::kAcked);
    call.restart(kicker);
    call.run_for(5s);
    wins =
        call.is_up(kicker) && ask_though_kicked(call, kicker, forced_reopening()) == Answer::kAcked;
  });
  return wins;
}

TEST(OfTwoModeratorsWhoKickedEachOther, TheEarlierAppointedWinsAtANewKey) {
  EXPECT_TRUE(wins_the_call_back("bo", "cy"));
  EXPECT_FALSE(wins_the_call_back("cy", "bo"));
}

INSTANTIATE_TEST_SUITE_P(Councils, AFolderThatIsLonger,
                         testing::Values(CouncilPolicy::kServers, CouncilPolicy::kMembers));

// Cy, a guest, hosts and so has the newest receipt. He waits for Di, who has crashed.
TEST(AModeratorWhoWasPromotedAfterTheBackup, ReopensThoughAGuestHostedLast) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy", "di"});
  call.run_for(12s);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
  ASSERT_EQ(call.await(call.transfer_host("ada", "cy")), Answer::kAcked);
  leave_in_turn(call, {"ada"});
  say(call, "cy", "before");
  call.kill("di");
  suffer(call, Loss::kRestored);
  call.run_for(8s);
  reopen_without(call, "bo", {"ada", "di"});
  say(call, "cy", "after");
  EXPECT_THAT(call.chats("bo"), testing::ElementsAre("before", "after"));
}

// Bo is far away, so his ballot can come after all of her reopening.
TEST(TwoModeratorsWhoReopenAtOnce, BeginOneHistory) {
  for (const Loss loss : {Loss::kLogs, Loss::kLogsAndKey, Loss::kRestored}) {
    for (Duration lead = 0ms; lead < 5s; lead += 150ms) {
      Story call(with_a_lone_server());
      call.join_all({"ada", "bo"});
      ASSERT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
      call.run_for(12s);
      for (const char* name : {"ada", "bo"}) call.kill(name);
      suffer(call, loss);
      for (const char* name : {"ada", "bo"}) call.restart(name);
      call.run_for(8s);
      call.impair({"bo"}, {.delay_ms = 200});
      const Ticket first = call.submit("bo", {.kind = RequestKind::kReopen});
      call.run_for(lead);
      const Ticket second = call.submit("ada", {.kind = RequestKind::kReopen});
      EXPECT_THAT((std::array{call.await(first, 20s), call.await(second, 20s)}),
                  testing::UnorderedElementsAre(Answer::kAcked, Answer::kRefused))
          << lead / 1ms;
      call.heal();
      for (const char* name : {"ada", "bo"}) say(call, name, "hello", 10s);
    }
  }
}

// The upload takes longer than they wait between their tries.
void keep_trying_to_reopen(Story& call, size_t servers) {
  const Names both{"ada", "bo"};
  call.join_all(both);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
  for (int line = 0; line < 200; ++line) say(call, "ada", std::string(890, '.'));
  leave_in_turn(call, both);
  for (size_t server = 0; server < servers; ++server)
    call.set_server_up(server, false, DiskFate::kEmpty);
  for (size_t server = 0; server < servers; ++server) call.set_server_up(server, true);
  for (const std::string& name : both) call.restart(name);
  call.run_for(8s);
  call.impair(both, {.delay_ms = 100});
  const Ticket line = call.chat("ada", "hello");
  for (size_t turn = 0; turn < 12; ++turn) {
    call.submit(both[turn % 2], {.kind = RequestKind::kReopen});
    call.run_for(1500ms);
  }
  EXPECT_EQ(call.answer(line), Answer::kAcked);
  EXPECT_THAT(call.diary("bo").all<Refused>(),
              testing::Contains(testing::Field(&Refused::why, testing::EndsWith("reopening it"))));
}

TEST(TwoModeratorsWhoKeepTrying, LetOneOfThemFinish) {
  Story call(with_a_lone_server());
  keep_trying_to_reopen(call, 1);
}

// The checker does not know that three servers can lose a call.
TEST(TwoModeratorsWhoKeepTrying, LetOneOfThemFinishAtThreeServers) {
  play_unchecked({.video_kbps = 0, .council = CouncilPolicy::kServers},
                 [](Story& call) { keep_trying_to_reopen(call, 3); });
}

}  // namespace
}  // namespace lanternhall::story
