#include <gtest/gtest-spi.h>

#include "support/story.h"

// Open bugs. Each test fails once its bug is mended.
namespace lanternhall::story {
namespace {

// Their seats take longer to change hands than a leave may last.
TEST(LeavingTogether, FiveWhoLeaveOnSlowDisksAndLongPathsLeaveTheSixthAHost) {
  Story call(seated_members({.video_kbps = 0, .fsync_ms = 1000}));
  for (const char* name : {"ada", "bo", "cy", "di", "eli", "fay"}) {
    call.arrive(name);
    call.run_for(5s);
  }
  call.run_for(10s);
  call.impair({"ada", "bo", "cy", "di", "eli", "fay"}, {.delay_ms = 350});
  call.run_for(20s);
  Names present{"ada", "bo", "cy", "di", "eli", "fay"};
  while (present.size() > 1) {
    const std::string host = call.stats(present.back()).host.value_or("");
    const std::string leaver = std::ranges::count(present, host) > 0 ? host : present.front();
    std::erase(present, leaver);
    call.leave(leaver);
    call.run_for(900ms);
  }
  call.run_for(21s);
  const Answer answer = call.await(call.chat(present[0], "still here"));

  EXPECT_EQ(answer, Answer::kAcked);
}

void talk_into_a_long_queue() {
  Story call({.audio_kbps = 128, .video_kbps = 900});
  call.join("ada", {.link = kFibre});
  const LinkKind thin{
      .name = "thin", .up_kbps = 150, .down_kbps = 20e3, .queue_ms = 1000, .delay_ms = 10};
  call.arrive("di", {.link = thin, .claimed_kbps = 0});
  call.run_for(8s);
  call.give_floor("di");
  call.run_for(10s);
}

TEST(KnownIssue, AudioThatFillsItsTalkersUplinkIsInTime) {
  EXPECT_NONFATAL_FAILURE(talk_into_a_long_queue(),
                          "no timely audio for 6 s (parent nobody, root ada, says disconnected)");
}

int late_lines_among_choked_voters() {
  Story call(seated_members({.floors = 3, .audio_kbps = 64, .video_kbps = 0}));
  call.join("ada", {.link = kFibre});
  const Names guests = {"bo", "cy", "di"};
  const LinkKind thin{.name = "thin", .up_kbps = 80, .down_kbps = 20e3, .queue_ms = 1500};
  for (const std::string& guest : guests) call.arrive(guest, {.link = thin, .max_children = 0});
  call.run_for(8s);
  for (uint32_t floor = 0; floor < guests.size(); ++floor) call.give_floor(guests[floor], floor);
  call.run_for(12s);
  int late = 0;
  for (int line = 0; line < 8; ++line) {
    late += call.await(call.chat("ada", std::to_string(line)), 6s) == Answer::kAcked ? 0 : 1;
    call.run_for(2s);
  }
  return late;
}

TEST(KnownIssue, VotersWhoseAudioFillsTheirUplinksHoldUpNoLineOfTheHost) {
  int late = 0;
  testing::TestPartResultArray violations;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&violations);
    late = late_lines_among_choked_voters();
  }
  // Late audio is the issue of the long queue.
  for (int at = 0; at < violations.size(); ++at)
    EXPECT_THAT(violations.GetTestPartResult(at).message(), testing::HasSubstr("no timely audio"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "late");
}

Answer chat_after_a_host_with_a_hung_disk_left(bool with_a_voter) {
  Story call(seated_members({.video_kbps = 0}));
  call.join_all({"ada", "bo", "cy", "di"});
  call.run_for(5s);
  Names guests = call.voters();
  std::erase(guests, "ada");
  call.hang_disk("ada");
  call.run_for(1s);
  call.leave("ada");
  call.run_for(10ms);
  if (with_a_voter) call.leave(guests.at(0));
  call.run_for(3s);
  return call.await(call.chat(guests.at(1), "anyone?"), 40s);
}

TEST(LeavingTogether, ACallOfFourOutlivesAHostWithAHungDiskThatLeavesWithAVoter) {
  EXPECT_EQ(chat_after_a_host_with_a_hung_disk_left(false), Answer::kAcked);
  const Answer answer = chat_after_a_host_with_a_hung_disk_left(true);

  EXPECT_EQ(answer, Answer::kAcked);
}

}  // namespace
}  // namespace lanternhall::story
