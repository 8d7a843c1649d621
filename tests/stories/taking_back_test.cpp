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

// An old disk is from before the kick. Bo hosts last, and Cy never does.
void lose_a_kick(Story& call, Loss loss, bool of_a_moderator, bool has_absentee = false) {
  call.join_all({"ada", "pest", "bo", "cy"});
  if (has_absentee) {
    call.join("di");
    leave_in_turn(call, {"di"});
  }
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
  if (loss != Loss::kRolledBack) {
    reopen_without(call, "pest",
                   has_absentee ? Names{"ada", "bo", "cy", "di"} : Names{"ada", "bo", "cy"});
  }
  pest_says(call, "mine now");
}

void expect_ada_to_win(Story& call, const std::string& guest) {
  call.restart(guest);
  call.run_for(10s);
  ASSERT_TRUE(call.is_up(guest));
  call.restart("ada");
  reopen_without(call, "ada", {guest == "bo" ? "cy" : "bo"});
  say(call, guest, "ours again", 15s);
  EXPECT_THAT(call.chats("ada"), ElementsAre("hello", "carried", "ours again"));
  call.run_for(5s);
  if (call.is_up("pest")) call.kill("pest");
  call.restart("pest");
  call.run_for(5s);
  if (call.is_up("pest")) pest_asks(call, forced_reopening());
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
    play_unchecked(with_an_absent_owner(with_a_lone_server()), [&](Story& call) {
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
        reopen_without(call, "pest", {"bo", "cy"});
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
    reopen_without(call, "ada", {"bo"});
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

// Bo and the disk miss the kick, which Ada and Cy hold. Bo then hosts, and lets the pest in.
void let_a_kicked_guest_back_in(Story& call, int lost_lines, int later_lines) {
  call.join_all({"ada", "pest", "bo", "cy"});
  leave_in_turn(call, {"pest", "bo"});
  call.run_for(12s);
  order(call, "ada", RequestKind::kKick, "pest");
  for (int line = 0; line < lost_lines; ++line) say(call, "ada", "lost " + std::to_string(line));
  leave_in_turn(call, {"ada"});
  say(call, "cy", "carried");
  leave_in_turn(call, {"cy"});
  suffer(call, Loss::kRolledBack);
  call.restart("bo");
  say(call, "bo", "hello", 20s);
  call.restart("pest");
  pest_says(call, "back");
  for (int line = 0; line < later_lines; ++line) say(call, "bo", std::to_string(line));
}

// How many lines each branch has, and who leaves the second.
class AHostWhoMissedAKick : public testing::TestWithParam<std::tuple<int, int, Names>> {};

TEST_P(AHostWhoMissedAKick, LosesTheCallToItsHolder) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    const auto& [lost_lines, later_lines, gone] = GetParam();
    let_a_kicked_guest_back_in(call, lost_lines, later_lines);
    leave_in_turn(call, gone);
    for (const char* name : {"cy", "ada"}) {
      call.restart(name);
      call.run_for(40s);
      ASSERT_TRUE(call.is_up(name)) << name;
    }
    reopen_without(call, "ada", {"bo"});
    say(call, "cy", "ours again", 15s);
    EXPECT_THAT(call.chats("ada"), Contains("carried"));
    EXPECT_TRUE(call.run_until([&] { return !call.is_up("pest"); }, 20s));
  });
}

INSTANTIATE_TEST_SUITE_P(Branches, AHostWhoMissedAKick,
                         testing::Combine(testing::Values(0, 20), testing::Values(0, 40),
                                          testing::Values(Names{}, Names{"pest"},
                                                          Names{"pest", "bo"})));

// The loss, and whether an absentee has joined the usurper, and so passes his bans on.
class AGuestWhomTheUsurperKicked : public testing::TestWithParam<std::tuple<Loss, bool>> {};

TEST_P(AGuestWhomTheUsurperKicked, GivesItsLineToWhoeverWinsTheCallBack) {
  play_unchecked(with_an_absent_owner(with_a_lone_server()), [](Story& call) {
    const auto [loss, has_company] = GetParam();
    lose_a_kick(call, loss, true, has_company);
    if (has_company) {
      call.restart("di");
      say(call, "di", "what is new?", 15s);
    }
    for (const char* name : {"cy", "ada"})
      EXPECT_EQ(pest_asks(call, {.kind = RequestKind::kKick, .target = name}), Answer::kAcked);
    call.restart("cy");
    call.run_for(10s);
    ASSERT_TRUE(call.is_up("cy"));
    call.restart("ada");
    reopen_without(call, "ada", has_company ? Names{"bo", "di"} : Names{"bo"});
    EXPECT_EQ(ask_though_kicked(call, "cy", {.text = "ours again"}), Answer::kAcked);
    EXPECT_THAT(call.chats("ada"), ElementsAre("hello", "carried", "ours again"));
  });
}

INSTANTIATE_TEST_SUITE_P(Losses, AGuestWhomTheUsurperKicked,
                         testing::Combine(testing::Values(Loss::kLogs, Loss::kRestored,
                                                          Loss::kRolledBack),
                                          testing::Bool()));

// Bo and Cy stay on in an office that is offline, while Ada holds another meeting. The office
// is back this long after the server has lost that.
class AnOfflineOffice : public testing::TestWithParam<std::tuple<Loss, Duration>> {};

TEST_P(AnOfflineOffice, CostsTheModeratorNoMeeting) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    const auto [loss, back_after] = GetParam();
    call.join_all({"ada", "bo", "cy", "pest"});
    leave_in_turn(call, {"pest", "ada"});
    say(call, "bo", "hello");
    call.partition({"bo", "cy"});
    call.run_for(35s);
    call.restart("ada");
    say(call, "ada", "carried");
    order(call, "ada", RequestKind::kKick, "pest");
    leave_in_turn(call, {"ada"});
    suffer(call, loss);
    call.run_for(back_after);
    call.heal();
    call.run_for(20s);
    EXPECT_EQ(call.host(), "");
    call.restart("ada");
    reopen_when_told(call, "ada");
    call.run_for(10s);
    say(call, "bo", "we were away");
    EXPECT_THAT(call.chats("bo"), Contains("carried"));
  });
}

INSTANTIATE_TEST_SUITE_P(Losses, AnOfflineOffice,
                         testing::Combine(testing::Values(Loss::kLogs, Loss::kRestored),
                                          testing::Values(0s, 40s)));

// To the office, its own outage looks like the server's, since both end together.
TEST(AModeratorWhoWasOffline, DoesNotReopenUnaskedOverALaterMeeting) {
  for (const Loss loss : {Loss::kLogs, Loss::kRestored}) {
    play_unchecked(with_a_lone_server(), [&](Story& call) {
      call.join_all({"ada", "bo", "cy"});
      leave_in_turn(call, {"cy"});
      call.partition({"ada", "bo"});
      call.run_for(35s);
      call.restart("cy");
      say(call, "cy", "carried");
      leave_in_turn(call, {"cy"});
      suffer(call, loss);
      call.heal();
      call.run_for(30s);
      EXPECT_EQ(call.host(), "");
      call.restart("cy");
      call.run_for(5s);
      reopen_when_told(call, "ada");
      EXPECT_THAT(call.chats("ada"), Contains("carried"));
    });
  }
}

// Who kicks Cy, and whether the unbanned person reopens the call before that, and after.
class AGuestWhoMissedAnUnban : public testing::TestWithParam<std::tuple<const char*, bool, bool>> {
};

TEST_P(AGuestWhoMissedAnUnban, BelievesARightfulKick) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    const auto [kicker, reopens_before, reopens_after] = GetParam();
    call.join_all({"ada", "pest", "cy"});
    leave_in_turn(call, {"pest"});
    order(call, "ada", RequestKind::kKick, "pest");
    leave_in_turn(call, {"cy"});
    order(call, "ada", RequestKind::kUnban, "pest");
    call.restart("pest");
    pest_says(call, "back");
    order(call, "ada", RequestKind::kPromote, "pest");
    leave_in_turn(call, {"ada"});
    pest_says(call, "I host");
    call.restart("ada");
    say(call, "ada", "so be it");
    if (reopens_before) suffer(call, Loss::kLogs);
    pest_says(call, "before");
    EXPECT_EQ(ask_though_kicked(call, kicker, {.kind = RequestKind::kKick, .target = "cy"}),
              Answer::kAcked);
    if (reopens_after) suffer(call, Loss::kLogs);
    pest_says(call, "after");
    call.restart("cy");
    EXPECT_TRUE(call.run_until([&] { return !call.is_up("cy"); }, 2s));
  });
}

INSTANTIATE_TEST_SUITE_P(Kicks, AGuestWhoMissedAnUnban,
                         testing::Combine(testing::Values("ada", "pest"), testing::Bool(),
                                          testing::Bool()));

TEST(AModeratorWhoWasPromotedAfterTheBackup, ReopensItUnaskedWithTheOrdersThatItLost) {
  for (const CouncilPolicy council : {CouncilPolicy::kServers, CouncilPolicy::kMembers}) {
    Story call(with_an_absent_owner(with_a_lone_server(council)));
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
    order(call, "cy", RequestKind::kPromote, "bo");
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

TEST(AModeratorWhoWasPromotedAfterTheBackup, ReopensItThoughManyOrdersFollowed) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy"});
  EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.run_for(12s);
  order(call, "ada", RequestKind::kPromote, "cy");
  Ticket last;
  for (int round = 0; round < 130; ++round) last = call.order("ada", RequestKind::kPromote, "ada");
  ASSERT_EQ(call.await(last), Answer::kAcked);
  leave_in_turn(call, {"ada"});
  suffer(call, Loss::kRestored);
  reopen_without(call, "cy", {"ada"});
  say(call, "bo", "we go on", 15s);
}

}  // namespace
}  // namespace lanternhall::story
