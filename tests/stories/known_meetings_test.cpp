#include "stories/lost_calls.h"

// Open bugs of a meeting's boundary. Each test fails once its bug is mended.
namespace lanternhall::story {
namespace {

TEST(KnownIssue, AMeetingOutlastsAFreezeOfAllFromWhichAGuestWakesFirst) {
  const auto newcomers_chat = [](Duration head_start) {
    Story call(with_a_lone_server());
    call.join_all({"ada", "bo", "cy"});
    EXPECT_EQ(call.await(call.chat("ada", "hello")), Answer::kAcked);
    call.pause_servers(10min);
    call.pause("bo", 10min);
    for (const char* name : {"ada", "cy"}) call.pause(name, 10min + head_start);
    call.run_for(10min + 10s);
    call.join("di");
    return call.chats("di");
  };
  EXPECT_EQ(newcomers_chat(0s), Names{"hello"});
  const Names shown = newcomers_chat(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shown, Names{"hello"}), "shown");
}

TEST(KnownIssue, AnHoursSleepOfTheServerAndAllMembersEndsTheirMeeting) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo"});
  ASSERT_EQ(call.await(call.chat("ada", "in confidence")), Answer::kAcked);
  for (const char* name : {"ada", "bo"}) call.pause(name, 1h);
  call.pause_servers(1h);
  call.run_for(1h + 10s);
  call.join("sam");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(call.chats("sam"), Names{}), "in confidence");
}

}  // namespace
}  // namespace lanternhall::story
