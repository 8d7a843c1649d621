#include "stories/lost_calls.h"

// A server loses a kick, and the kicked person comes back before anyone who knows of it.
namespace lanternhall::story {
namespace {

using testing::Contains;
using testing::ElementsAre;

void order(Story& call, const std::string& who, RequestKind kind, const std::string& target) {
  EXPECT_EQ(call.await(call.order(who, kind, target)), Answer::kAcked) << target;
}

Answer pest_asks(Story& call, const Request& request) {
  return ask_though_kicked(call, "pest", request);
}

void pest_says(Story& call, const std::string& text) {
  EXPECT_EQ(pest_asks(call, {.text = text}), Answer::kAcked) << text;
}

void pest_reopens(Story& call) {
  EXPECT_TRUE(call.run_until([&] { return is_told_to_reopen(call, "pest"); }, 20s));
  EXPECT_EQ(pest_asks(call, {.kind = RequestKind::kReopen}), Answer::kAcked);
}

// An old disk is from before the kick. Bo hosts last, and Cy never does.
void lose_a_kick(Story& call, Loss loss, bool of_a_moderator) {
  call.join_all({"ada", "pest", "bo", "cy"});
  if (of_a_moderator) order(call, "ada", RequestKind::kPromote, "pest");
  pest_says(call, "hello");
  leave_in_turn(call, {"pest"});
  call.run_for(12s);
  order(call, "ada", RequestKind::kKick, "pest");
  EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  leave_in_turn(call, {"ada"});
  say(call, "cy", "carried");
  leave_in_turn(call, {"cy", "bo"});
  suffer(call, loss);
  call.restart("pest");
  if (loss != Loss::kRolledBack) pest_reopens(call);
  pest_says(call, "mine now");
}

void expect_ada_to_win(Story& call, const std::string& guest) {
  call.restart(guest);
  call.run_for(10s);
  ASSERT_TRUE(call.is_up(guest));
  call.restart("ada");
  reopen_when_told(call, "ada");
  say(call, guest, "ours again", 15s);
  EXPECT_THAT(call.chats("ada"), ElementsAre("hello", "carried", "ours again"));
  call.run_for(5s);
  if (call.is_up("pest")) call.kill("pest");
  call.restart("pest");
  call.run_for(5s);
  if (call.is_up("pest")) pest_asks(call, {.kind = RequestKind::kReopen});
  EXPECT_TRUE(call.run_until([&] { return !call.is_up("pest"); }, 20s));
  say(call, "ada", "and it stays so");
}

class AKicksHolder : public testing::TestWithParam<std::tuple<Loss, const char*, bool>> {};

TEST_P(AKicksHolder, WinsTheCallBackWithAGuestsLaterLine) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    const auto [loss, guest, pest_stays] = GetParam();
    lose_a_kick(call, loss, true);
    if (!pest_stays) leave_in_turn(call, {"pest"});
    expect_ada_to_win(call, guest);
  });
}

INSTANTIATE_TEST_SUITE_P(Losses, AKicksHolder,
                         testing::Combine(testing::Values(Loss::kLogs, Loss::kRestored,
                                                          Loss::kRolledBack),
                                          testing::Values("bo", "cy"), testing::Bool()));

TEST(ARolledBackDisk, IsWonBackFromAKickedGuest) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    lose_a_kick(call, Loss::kRolledBack, false);
    for (int line = 0; line < 30; ++line) pest_says(call, std::to_string(line));
    expect_ada_to_win(call, "cy");
  });
}

TEST(ARolledBackDisk, IsWonBackFromAKickedModeratorWhoKickedTheChair) {
  for (const bool reopens_too : {false, true}) {
    play_unchecked(with_a_lone_server(), [&](Story& call) {
      lose_a_kick(call, Loss::kRolledBack, true);
      EXPECT_EQ(pest_asks(call, {.kind = RequestKind::kKick, .target = "ada"}), Answer::kAcked);
      // Each run earns it a later receipt.
      for (int run = 0; run < 4; ++run) {
        leave_in_turn(call, {"pest"});
        call.restart("pest");
        pest_says(call, std::to_string(run));
      }
      if (reopens_too) {
        leave_in_turn(call, {"pest"});
        call.restart("bo");
        call.run_for(5s);
        if (call.is_up("bo")) call.kill("bo");
        call.restart("pest");
        pest_reopens(call);
      }
      expect_ada_to_win(call, "cy");
    });
  }
}

TEST(AGuestWhoHoldsALostKick, StopsWaitingOnceAModeratorHasJoinedTheOtherBranch) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    lose_a_kick(call, Loss::kLogs, true);
    leave_in_turn(call, {"pest"});
    call.restart("cy");
    call.run_for(10s);
    ASSERT_TRUE(call.is_up("cy"));
    call.restart("ada");
    call.kill("ada", DiskFate::kEmpty);
    call.restart("ada");
    say(call, "ada", "so be it", 20s);
    EXPECT_TRUE(call.run_until([&] { return !call.is_up("cy"); }, 40s));
  });
}

TEST(ARightfulReopening, IsNotCalledInQuestionOnceAnUnbannedGuestHasHosted) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    call.join_all({"ada", "pest", "bo"});
    leave_in_turn(call, {"pest"});
    order(call, "ada", RequestKind::kKick, "pest");
    leave_in_turn(call, {"ada"});
    for (int line = 0; line < 25; ++line) say(call, "bo", std::to_string(line));
    leave_in_turn(call, {"bo"});
    suffer(call, Loss::kLogs);
    call.restart("ada");
    reopen_when_told(call, "ada");
    order(call, "ada", RequestKind::kUnban, "pest");
    call.restart("pest");
    pest_says(call, "back");
    leave_in_turn(call, {"ada"});
    pest_says(call, "last");
    call.kill("pest");
    call.restart("bo");
    EXPECT_TRUE(call.run_until([&] { return !call.is_up("bo"); }, 10s));
  });
}

TEST(KnownIssue, AKicksHolderWinsTheCallBackFromAHostWhoMissedTheKick) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    call.join_all({"ada", "pest", "bo"});
    leave_in_turn(call, {"pest", "bo"});
    call.run_for(12s);
    order(call, "ada", RequestKind::kKick, "pest");
    leave_in_turn(call, {"ada"});
    suffer(call, Loss::kRolledBack);
    call.restart("bo");
    say(call, "bo", "hello", 20s);
    call.restart("pest");
    for (int line = 0; line < 10; ++line) pest_says(call, std::to_string(line));
    call.restart("ada");
    call.run_for(10s);

    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(call.is_up("ada")), "is_up");
  });
}

Names chat_that_ada_wins_back(bool pest_kicks_cy) {
  Names chat;
  play_unchecked(with_a_lone_server(), [&](Story& call) {
    lose_a_kick(call, Loss::kLogs, true);
    if (pest_kicks_cy) {
      EXPECT_EQ(pest_asks(call, {.kind = RequestKind::kKick, .target = "cy"}), Answer::kAcked);
    }
    call.restart("cy");
    call.run_for(4s);
    call.restart("ada");
    reopen_when_told(call, "ada");
    say(call, "ada", "ours again", 15s);
    chat = call.chats("ada");
  });
  return chat;
}

TEST(KnownIssue, ACallIsWonBackWithTheLineOfAGuestWhomTheUsurperKicked) {
  EXPECT_THAT(chat_that_ada_wins_back(false), Contains("carried"));
  const Names chat = chat_that_ada_wins_back(true);

  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(chat, Contains("carried")), R"({ "hello", "ours again" })");
}

TEST(AGuestWhoHosts, ReopensABackupWithTheOrdersThatItLost) {
  for (const CouncilPolicy council : {CouncilPolicy::kServers, CouncilPolicy::kMembers}) {
    Story call(with_a_lone_server(council));
    call.join_all({"ada", "bo", "cy", "di", "ed"});
    order(call, "ada", RequestKind::kKick, "ed");
    EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
    call.run_for(12s);
    order(call, "ada", RequestKind::kPromote, "cy");
    order(call, "cy", RequestKind::kUnban, "ed");
    order(call, "cy", RequestKind::kKick, "ada");
    EXPECT_EQ(call.await(call.submit("cy", {.kind = RequestKind::kReplaceInvite})), Answer::kAcked);
    if (council == CouncilPolicy::kServers) {
      EXPECT_EQ(call.await(call.submit("cy", {.kind = RequestKind::kDeleteChat})), Answer::kAcked);
    }
    ASSERT_EQ(call.host(), "bo");
    suffer(call, Loss::kRestored);
    call.run_for(10s);
    say(call, "di", "we go on", 15s);
    leave_in_turn(call, {"cy", "di", "bo"});
    call.restart("cy");
    say(call, "cy", "next week", 15s);
    EXPECT_THAT(call.chats("cy"), Contains("we go on"));
  }
}

}  // namespace
}  // namespace lanternhall::story
