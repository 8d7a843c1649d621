#include <gtest/gtest-spi.h>

#include "stories/kept_calls.h"

// Open bugs. Each test fails once its bug is mended.
namespace lanternhall::story {
namespace {

constexpr uint32_t kOneServer = 1;

// The office is offline for 45 s, in which an outsider comes and its chair mutes a guest.
Diary chairs_diary_of_an_outage() {
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers, .servers = kOneServer});
  const Names office{"ada", "bo", "pest"};
  call.join_all(office);
  call.partition(office, 45s);
  call.run_for(8s);
  const Ticket mute = call.order("ada", RequestKind::kMute, "pest");
  call.run_for(26s);
  call.arrive("outsider");
  call.await(mute, 30s);
  return call.diary("ada");
}

TEST(KnownIssue, AnOutsiderDoesNotSplitAMeetingWhoseMembersAreAllOffline) {
  const std::vector<Applied> events = chairs_diary_of_an_outage().all<Applied>();
  const auto meetings = std::ranges::count(events, true, &Applied::begins_meeting);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(meetings, 1), "meetings");
}

TEST(KnownIssue, AnUnsavedMuteHoldsThroughASplitMeeting) {
  bool was_lifted = false;
  for (const Event& event : chairs_diary_of_an_outage().events) {
    const auto* applied = std::get_if<Applied>(&event);
    if (applied && applied->kind == EventKind::kMute) break;
    if (const auto* mutes = std::get_if<UnsavedMutes>(&event)) was_lifted |= mutes->names.empty();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(was_lifted), "was_lifted");
}

TEST(KnownIssue, ARestartWithdrawsANoticeOfRecordingOnlyWithAnEvent) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo"});
  ASSERT_EQ(call.await(call.order("bo", RequestKind::kRecording, "on")), Answer::kAcked);
  call.kill("bo");
  call.restart("bo");
  ASSERT_TRUE(call.settle());
  const bool follows_log = call.diary("ada").all<Applied>().back().text == "off" ||
                           !call.peer("ada").meeting().recording.empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(follows_log), "follows_log");
}

}  // namespace
}  // namespace lanternhall::story
