#include "stories/kept_calls.h"

// A member that was no longer listed comes back with its identity and no log.
namespace lanternhall::story {
namespace {

class MendedFolder : public testing::TestWithParam<bool> {
 protected:
  MendedFolder() {
    call.join_all({"ada", "bo", "clerk"});
    if (GetParam()) {
      call.leave("clerk");
      call.run_for(4s);
    }
    call.kill("clerk", DiskFate::kEmpty);
    for (int line = 0; line < kLines; ++line)
      call.chat("ada", std::to_string(line) + std::string(800, '.'));
    call.run_for(40s);
  }

  void meet_again() {
    for (const char* name : {"bo", "ada"}) {
      call.leave(name);
      call.run_for(4s);
    }
    for (const char* name : {"ada", "bo"}) call.restart(name);
    ASSERT_TRUE(call.settle());
  }

  static constexpr int kLines = 100;
  Story call{{.video_kbps = 0}};
};

TEST_P(MendedFolder, GetsAllThatItMissed) {
  call.restart("clerk");
  ASSERT_TRUE(call.settle());

  EXPECT_EQ(call.chats("clerk").size(), kLines);
  EXPECT_THAT(call.diary("clerk").all<Forgotten>(), testing::IsEmpty());
}

TEST_P(MendedFolder, GetsThatTooSomeMeetingsLater) {
  meet_again();
  meet_again();
  call.restart("clerk");
  ASSERT_TRUE(call.settle());

  EXPECT_EQ(call.chats("clerk").size(), kLines);
}

INSTANTIATE_TEST_SUITE_P(DroppedOrLeft, MendedFolder, testing::Bool());

// Its restart is then an event, which ends its notice, but no join.
TEST(ARecorderWhoLosesItsFolderAgainAndAgain, GetsEveryEventSinceItsJoin) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "clerk"});
  for (int loss = 0; loss < 3; ++loss) {
    ASSERT_EQ(call.await(call.order("clerk", RequestKind::kRecording, "on")), Answer::kAcked);
    for (int line = 0; line < 50; ++line) say(call, "ada", std::string(800, '.'));
    const size_t earlier = call.diary("clerk").all<Applied>().size();
    call.kill("clerk", DiskFate::kEmpty);
    call.restart("clerk");
    ASSERT_TRUE(call.settle());
    EXPECT_LE(call.diary("clerk").all<Applied>().at(earlier).index, 3U) << loss;
  }
}

}  // namespace
}  // namespace lanternhall::story
