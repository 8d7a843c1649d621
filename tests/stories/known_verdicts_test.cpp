#include <gtest/gtest-spi.h>

#include "support/story.h"

// A call of the search that fails. The test fails once its call passes.
// journal/bugs/last-failures-of-the-search.md has the cause.
namespace lanternhall::story {
namespace {

// Without an entry of its own term, bo cannot tell that ada did not go on alone.
Answer chat_after_the_old_host_lost_its_folder(Duration successor_lives) {
  Story call(seated_members({.video_kbps = 0, .fsync_ms = 100}));
  call.join_all({"ada", "bo"});
  call.run_for(5s);
  call.transfer_host("ada", "bo");
  EXPECT_TRUE(call.run_until([&] { return call.count("bo", TraceKind::kElected) > 0; }));
  call.run_for(successor_lives);
  call.kill("bo");
  call.kill("ada", DiskFate::kEmpty);
  call.restart("ada");
  call.restart("bo");
  return call.await(call.chat("bo", "anyone?"), 30s);
}

TEST(LostFolder, APairOutlivesItsOldHostsFolderThoughTheNewOneCrashedAsItWasElected) {
  EXPECT_EQ(chat_after_the_old_host_lost_its_folder(250ms), Answer::kAcked);
  const Answer answer = chat_after_the_old_host_lost_its_folder(0ms);

  EXPECT_EQ(answer, Answer::kAcked);
}

}  // namespace
}  // namespace lanternhall::story
