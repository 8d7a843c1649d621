#include "stories/kept_calls.h"

// Chat that a member may not have: that of meetings before its first, and what was deleted.
namespace lanternhall::story {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The host has forgotten which snapshot it gave that member, which therefore asks for everything.
TEST(ForgottenChat, AMemberThatAsksForTheWholeLogGetsNoEarlierMeeting) {
  Story call(kept_by_servers());
  call.join("ada");
  say(call, "ada", "last week");
  call.kill("ada");
  call.run_for(40s);
  call.restart("ada");
  say(call, "ada", "this week");
  call.join("bo");
  constexpr size_t kLines = 340;  // until a snapshot is stored
  for (size_t line = 0; line < kLines; ++line) say(call, "ada", std::string(890, '.'));
  call.kill("ada");
  call.kill("bo", DiskFate::kEmpty);
  call.restart("ada");
  say(call, "ada", "back");
  call.restart("bo");
  say(call, "bo", "me too", 20s);
  for (const Applied& event : call.diary("bo").all<Applied>()) EXPECT_NE(event.text, "last week");
  EXPECT_EQ(call.chats("bo").size(), kLines + 3);
}

TEST(ForgottenChat, AMemberThatAsksTheServersForTheWholeLogGetsNoEarlierMeeting) {
  Story call(kept_by_servers());
  call.join("ada");
  say(call, "ada", "last week");
  call.leave("ada");
  call.run_for(4s);
  call.join("bo");
  say(call, "bo", "this week");
  call.run_for(1s);
  call.kill("bo", DiskFate::kEmpty);
  call.restart("bo");
  say(call, "bo", "back");
  for (const Applied& event : call.diary("bo").all<Applied>()) EXPECT_NE(event.text, "last week");
  EXPECT_THAT(call.chats("bo"), ElementsAre("this week", "back"));
}

TEST(ForgottenChat, WhoeverMissedDeletedLinesIsToldWhichTheyWere) {
  Story call(kept_by_servers());
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.kill("cy");
  say(call, "bo", "rude");
  say(call, "bo", "ruder");
  EXPECT_EQ(call.await(call.order("bo", RequestKind::kDeleteChat, {})), Answer::kRefused);
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kDeleteChat, {})), Answer::kAcked);
  say(call, "bo", "sorry");
  call.restart("cy");
  call.join("di");
  ASSERT_TRUE(call.settle());

  EXPECT_THAT(call.diary("bo").all<ChatDeleted>(), ElementsAre(testing::FieldsAre(5, "ada")));
  EXPECT_THAT(call.diary("bo").all<Forgotten>(), IsEmpty());
  EXPECT_THAT(call.diary("cy").all<Forgotten>(),
              ElementsAre(testing::FieldsAre(4, 5, false, false)));
  for (const char* name : {"cy", "di"}) EXPECT_THAT(call.chats(name), ElementsAre("sorry"));
}

}  // namespace
}  // namespace lanternhall::story
