#include "stories/small_meeting.h"

// What an order may pass on its way into the log, and what may pass an order.
namespace lanternhall::story {
namespace {

using enum RequestKind;
using testing::ElementsAre;

class Precedence : public SmallMeeting {
 protected:
  void SetUp() override { meet({"ada", "bo", "cy", "di"}); }

  // The kinds of the last events, without chat.
  std::vector<EventKind> last_kinds(size_t count) const {
    std::vector<EventKind> kinds;
    for (const Applied& event : call.diary("cy").all<Applied>()) {
      if (event.kind != EventKind::kChat) kinds.push_back(event.kind);
    }
    return {kinds.end() - static_cast<std::ptrdiff_t>(count), kinds.end()};
  }
};

TEST_F(Precedence, AClosingWaitsForItsAuthorsBallotBehindHerChat) {
  hold_vote();
  expect_acked({call.transfer_host("ada", "bo")});
  paste("ada");
  expect_acked({cast("ada"), call.order("ada", kCloseVote, "")});
}

TEST_F(Precedence, AClosingWaitsForTheBallotsThatWereCastAsTheHostDied) {
  hold_vote();
  expect_acked({call.transfer_host("ada", "bo")});
  call.run_for(2s);
  call.kill("bo");
  paste("cy");
  const std::vector ballots{cast("ada"), cast("cy"), cast("di")};
  call.run_for(400ms);
  expect_acked({call.order("ada", kCloseVote, "")});
  expect_acked(ballots);
}

TEST_F(Precedence, AClosingWaitsForGuestsBallotsAfterAnOutageThoughItsAuthorHasGone) {
  hold_vote();
  lose_server();
  paste("cy");
  const std::vector ballots{cast("bo"), cast("cy")};
  call.run_for(1s);
  call.order("ada", kCloseVote, "");
  call.order("ada", kKick, "di");
  call.run_for(2s);
  call.kill("ada");
  call.set_rendezvous_up(true);
  expect_acked(ballots);
  EXPECT_TRUE(call.run_until([&] { return count_of("cy", EventKind::kKick) == 1; }));
  EXPECT_FALSE(vote("cy").is_open);
  EXPECT_THAT(vote("cy").totals, ElementsAre(2, 0));
}

TEST_F(Precedence, AClosingDoesNotWaitLongForAVoterWhoHasCrashed) {
  hold_vote();
  call.kill("di");
  EXPECT_EQ(call.await(call.order("ada", kCloseVote, ""), 3s), Answer::kAcked);
}

TEST_F(Precedence, AClosingClosesTheVoteThatItsAuthorHasJustOpened) {
  expect_acked({open_vote("ada"), call.order("ada", kCloseVote, "")});
}

TEST_F(Precedence, AMuteIsObeyedBehindAClosingThatCannotBeSignedYet) {
  lose_server();
  open_vote("ada");
  const Ticket closing = call.order("ada", kCloseVote, "");
  call.order("ada", kMuteMicrophone, "bo");
  call.run_for(1s);
  EXPECT_EQ(call.diary("bo").all<MicrophoneMuted>().size(), 1U);
  EXPECT_EQ(call.answer(closing), Answer::kRefused);
}

TEST_F(Precedence, AKickWaitsForItsAuthorsHandAndNoticeButIsObeyedAtOnce) {
  lose_server();
  paste("ada");
  const std::vector asked{call.order("ada", kRaiseHand, ""), call.order("ada", kRecording, "on"),
                          call.order("ada", kKick, "di")};
  call.run_for(1s);
  EXPECT_THAT(call.diary("cy").all<UnsavedMutes>().back().names, ElementsAre("di"));
  call.set_rendezvous_up(true);
  expect_acked(asked);
  call.run_for(1s);
  EXPECT_THAT(last_kinds(3),
              ElementsAre(EventKind::kHandRaised, EventKind::kRecording, EventKind::kKick));
}

TEST_F(Precedence, TwoModeratorsKicksThatWaitForTheirHandsDoNotWaitForEachOther) {
  ask("ada", kPromote, "bo");
  call.join("ed");
  lose_server();
  std::vector<Ticket> asked;
  for (const auto& [chair, target] : {std::pair("ada", "di"), {"bo", "ed"}}) {
    paste(chair);
    asked.push_back(call.order(chair, kWhoMayChat, "moderators"));
    asked.push_back(call.order(chair, kRaiseHand, ""));
    asked.push_back(call.order(chair, kKick, target));
    call.run_for(2s);
  }
  paste("cy");
  call.run_for(2s);
  call.set_rendezvous_up(true);
  expect_acked(asked);
  for (const Applied& event : call.diary("di").all<Applied>())
    EXPECT_FALSE(event.from != "ada" && event.kind == EventKind::kChat);
}

TEST_F(Precedence, ALineIsShownAtOnceButIsStoredAfterItsAuthorsLimitOnChat) {
  lose_server();
  paste("bo");
  const std::vector asked{call.order("ada", kWhoMayChat, "moderators"), call.chat("ada", "order!")};
  call.run_for(5s);
  EXPECT_EQ(std::ranges::count(call.diary("cy").all<UnsavedLine>(), "order!", &UnsavedLine::text),
            1);
  call.set_rendezvous_up(true);
  expect_acked(asked);
  EXPECT_EQ(call.diary("ada").all<Applied>().back().text, "order!");
}

TEST_F(Precedence, AnEndWaitsForTheLineBehindAnotherModeratorsLimit) {
  ask("ada", kPromote, "bo");
  lose_server();
  const Ticket end = call.order("bo", kEnd, "");
  call.run_for(1s);
  const std::vector asked{call.order("ada", kWhoMayChat, "moderators"), call.chat("ada", "wait")};
  call.run_for(5s);
  call.set_rendezvous_up(true);
  expect_acked(asked);
  expect_acked({end});
}

TEST_F(Precedence, AGuestsLineDoesNotWaitForEverBehindALimitThatHeMayNotSet) {
  lose_server();
  const Ticket limit = call.order("bo", kWhoMayChat, "moderators");
  const Ticket line = call.chat("bo", "worth a try");
  call.run_for(5s);
  call.set_rendezvous_up(true);
  expect_acked({line});
  EXPECT_EQ(call.answer(limit), Answer::kRefused);
}

TEST_F(Precedence, AKickDoesNotWaitForItsTargetsOrderBehindHisChatAndHand) {
  ask("ada", kPromote, "bo");
  for (int pastes = 0; pastes < 100; ++pastes) paste("bo");
  call.order("bo", kRaiseHand, "");
  call.order("bo", kMute, "cy");
  call.run_for(1s);
  EXPECT_EQ(call.await(call.order("ada", kKick, "bo"), 3s), Answer::kAcked);
}

TEST_F(Precedence, ANewInviteDoesNotWaitForAnotherModeratorsLaterOrder) {
  ask("ada", kPromote, "bo");
  lose_server();
  std::vector asked{call.order("ada", kRecording, "on"), call.order("ada", kReplaceInvite, ""),
                    call.order("ada", kKick, "di")};
  call.run_for(2s);
  asked.push_back(call.order("bo", kDoor, "locked"));
  call.run_for(2s);
  call.set_rendezvous_up(true);
  expect_acked(asked);
}

TEST_F(Precedence, AClosingWaitsForBallotsBehindAnEarlierKickOrLimit) {
  ask("ada", kPromote, "bo");
  hold_vote();
  lose_server();
  call.order("ada", kKick, "di");
  call.order("bo", kWhoMayChat, "moderators");
  call.run_for(1s);
  call.chat("cy", "good riddance");
  const std::vector ballots{cast("bo"), cast("cy")};
  call.run_for(3s);
  const Ticket closing = call.order("ada", kCloseVote, "");
  call.run_for(1s);
  call.set_rendezvous_up(true);
  expect_acked(ballots);
  expect_acked({closing});
}

TEST_F(Precedence, AKickBehindAClosingDoesNotWaitForItsTargetsFloodAndBallot) {
  hold_vote();
  for (int pastes = 0; pastes < 100; ++pastes) paste("di");
  cast("di");
  call.order("ada", kCloseVote, "");
  EXPECT_EQ(call.await(call.order("ada", kKick, "di"), 3s), Answer::kAcked);
}

TEST_F(Precedence, AHandDoesNotWaitForAnEarlierRunsOrderThatIsBehindItsOwnKick) {
  ask("ada", kPromote, "bo");
  call.join("ed");
  call.place("bo", "cy");
  lose_server();
  call.partition({"bo", "cy"});
  call.submit("bo", {.kind = kSetTitle, .text = "old"});
  call.run_for(300ms);
  call.kill("bo");
  call.heal();
  call.partition({"cy"});
  call.restart("bo");
  call.run_for(6s);
  const std::vector asked{call.order("bo", kRaiseHand, ""), call.order("bo", kKick, "di")};
  call.run_for(2s);
  call.heal();
  call.run_for(5s);
  call.set_rendezvous_up(true);
  expect_acked(asked);
}

// The host cannot wait for an author who does not answer, since every later order would wait too.
using KnownIssueOfPrecedence = Precedence;

TEST_F(KnownIssueOfPrecedence, AnOrderWaitsForTheHandOfAnAuthorWhoCannotHearTheHost) {
  ask("ada", kPromote, "di");
  call.run_for(1s);
  call.lose(Channel::kLog).to("di");
  call.run_for(4s);
  const std::vector asked{call.order("di", kWhoMayRecord, "moderators"),
                          call.order("di", kRaiseHand, ""), call.order("di", kDoor, "locked")};
  call.run_for(3s);
  call.heal();
  expect_acked(asked);
  call.run_for(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(last_kinds(1)[0], EventKind::kDoor), "last_kinds");
}

TEST(AMuteBehindAClosing, IsObeyedAtOnceUnderACouncilOfMembers) {
  Story call(seated_members({.video_kbps = 0}));
  call.join_all({"ada", "bo", "cy", "di"});
  ASSERT_EQ(call.await(call.submit("ada", {.kind = kOpenVote, .text = "Now?\nYes\nNo"})),
            Answer::kAcked);
  call.run_for(3s);
  for (int line = 0; line < 500; ++line)
    call.chat("di", std::to_string(line) + std::string(800, '.'));
  const uint64_t vote = call.peer("di").meeting().vote.value_or(VoteState{}).index;
  const Ticket ballot = call.submit("di", {.kind = kVote, .target = "No", .vote = vote});
  call.order("ada", kCloseVote, "");
  const Ticket mute = call.order("ada", kMute, "di");
  call.run_for(1s);
  EXPECT_EQ(call.diary("di").all<UnsavedMutes>().size(), 1U);
  EXPECT_EQ(call.await(mute, 30s), Answer::kAcked);
  EXPECT_EQ(call.await(ballot), Answer::kAcked);
}

}  // namespace
}  // namespace lanternhall::story
