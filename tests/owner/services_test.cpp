#include <gtest/gtest-spi.h>

#include "owner/owned_call.h"

namespace lanternhall::story {
namespace {

using testing::IsEmpty;
using enum RequestKind;

class Services : public OwnedCall {
 protected:
  Services() {
    call.join("bot", {.is_service = true});
    call.join("bo");
  }
};

TEST_F(Services, AreSeenAsSuchAndNeitherStandInNorVote) {
  EXPECT_TRUE(member("bot", "bo").is_service);
  ASSERT_EQ(ask("ada", {.kind = kOpenVote, .text = "Now?\nYes\nNo"}), "");
  EXPECT_EQ(call.peer("ada").meeting().vote.value_or(VoteState{}).electorate, 2);
  ASSERT_EQ(ask("ada", kMute, "bo"), "");
  ASSERT_EQ(call.await(call.chat("bot", "I can write")), Answer::kAcked);
  leave("ada");
  call.run_for(20s);
  EXPECT_FALSE(member("bot", "bo").moderator);
}

TEST_F(Services, KeepNoMeetingOpenAndAreThereForTheNext) {
  ASSERT_EQ(call.await(call.chat("bo", "in confidence")), Answer::kAcked);
  ASSERT_EQ(ask("ada", kWhoMayChat, "moderators"), "");
  leave("bo");
  leave("ada");
  call.run_for(1min);
  call.join("cy");
  EXPECT_THAT(call.chats("cy"), IsEmpty());
  EXPECT_EQ(call.await(call.chat("cy", "hello")), Answer::kAcked);
  EXPECT_TRUE(member("bot", "cy").is_service);
  const std::vector<Applied> events = call.diary("cy").all<Applied>();
  EXPECT_TRUE(std::ranges::find(events, "cy", &Applied::from)->begins_meeting);
}

TEST_F(Services, OrdersThatOneGivesWithNobodyThereAreForTheNextMeeting) {
  ASSERT_EQ(ask("ada", kPromote, "bot"), "");
  leave("bo");
  leave("ada");
  call.run_for(5s);
  ASSERT_EQ(ask("bot", kWhoMaySpeak, "moderators"), "");
  ASSERT_EQ(ask("bot", kDeleteChat), "");  // the next host then starts from a snapshot
  leave("bot");
  call.run_for(7h);
  for (const bool is_limited : {true, false}) {
    come_back("bo");
    EXPECT_EQ(call.peer("bo").gate().is_in_audience(), is_limited);
    leave("bo");
  }
}

// The people crash, and so owe their goodbyes. The bot is there for a minute of each hour.
class AServiceThatHosts : public Services, public testing::WithParamInterface<Duration> {};

TEST_P(AServiceThatHosts, KeepsNoMuteStandingBeyondSixHours) {
  ASSERT_EQ(ask("ada", kMute, "bo"), "");
  for (const char* name : {"ada", "bo"}) call.kill(name);
  const Time gone = call.now();
  // The bot ends their meeting only when somebody comes.
  call.run_for(40s);
  call.join("cy");
  leave("cy");
  for (int hour = 0; hour < 6; ++hour) {
    call.run_for(1min);
    call.kill("bot");
    call.run_for(gone + hour * 1h + 58min - call.now());
    come_back("bot");
  }
  if (GetParam() > 10min) call.kill("bot");
  call.run_for(GetParam());
  come_back("bo");
  EXPECT_EQ(member("bo", "bo").muted, call.now() - gone < 6h);
}

INSTANTIATE_TEST_SUITE_P(, AServiceThatHosts, testing::Values(30s, 4min, 20min));

// The same, but nobody comes. Each run of the bot counts the six hours afresh.
using KnownIssueOfServices = Services;

TEST_F(KnownIssueOfServices, OneThatKeepsRestartingKeepsNoMuteStandingBeyondSixHours) {
  ASSERT_EQ(ask("ada", kMute, "bo"), "");
  for (const char* name : {"ada", "bo"}) call.kill(name);
  const Time gone = call.now();
  for (int hour = 0; hour < 6; ++hour) {
    call.run_for(1min);
    call.kill("bot");
    call.run_for(gone + hour * 1h + 58min - call.now());
    come_back("bot");
  }
  call.run_for(4min);
  come_back("bo");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(member("bo", "bo").muted), "muted");
}

}  // namespace
}  // namespace lanternhall::story
