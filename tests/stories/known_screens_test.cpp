#include "either_council.h"
#include "lecture.h"

// Still screens whose presenter has to rule out a mute.
namespace lanternhall::story {
namespace {

// Its encoder refines it once, so that a repeat has a frame before the last.
check::Stamp show_slide_of_two_frames(Lecture& lecture) {
  lecture.turn();
  const check::Stamp keyframe = lecture.slide;
  lecture.call.run_for(40ms);
  lecture.turn(1, /*keyframe=*/false);
  return keyframe;
}

TEST(PastMute, ASlideFromAnOutageComesWhileOnlyTheServersAreDown) {
  Lecture lecture;
  Story& call = lecture.call;
  call.set_rendezvous_up(false);
  call.run_for(8s);
  show_slide_of_two_frames(lecture);
  call.run_for(3s);
  call.partition({"bo"}, 2s);
  call.run_for(100ms);
  const check::Stamp slide = show_slide_of_two_frames(lecture);

  EXPECT_TRUE(call.run_until([&] { return lecture.packets_at("di", slide) == slide.parts; }, 30s));
}

// Bo and Di get the same datagrams as in the last story here, where the others have muted Bo.
TEST(PastMute, ASlideFromAnOutageStaysPrivateWhileOthersMayHaveAHost) {
  Lecture lecture;
  Story& call = lecture.call;
  call.join("ed");
  ASSERT_EQ(call.await(call.transfer_host("ada", "di")), Answer::kAcked);
  call.run_for(4s);
  lose_council(call, {"ada", "cy", "ed"});
  call.run_for(8s);
  const check::Stamp before = show_slide_of_two_frames(lecture);
  call.run_for(3s);
  ASSERT_EQ(lecture.packets_at("di", before), before.parts);
  call.partition({"bo"}, 2s);
  call.run_for(100ms);
  const check::Stamp slide = show_slide_of_two_frames(lecture);
  call.run_for(20s);

  EXPECT_EQ(lecture.packets_at("di", slide), 0U);
}

TEST(PastMute, AMuteThatEndedWhileItWasAwayHidesNoSlideOfAReturningPresenter) {
  Lecture lecture;
  Story& call = lecture.call;
  call.leave("bo");
  call.run_for(3s);
  for (const RequestKind order : {RequestKind::kMute, RequestKind::kUnmute})
    ASSERT_EQ(call.await(call.order("ada", order, "bo")), Answer::kAcked);
  call.run_for(2s);
  call.restart("bo");
  const check::Stamp slide = show_slide_of_two_frames(lecture);
  call.run_for(20s);

  EXPECT_EQ(lecture.packets_at("di", slide), slide.parts);
}

TEST(PastMute, AMuteFromBeforeTheOthersRestartedHidesNoSlide) {
  Lecture lecture;
  Story& call = lecture.call;
  call.leave("bo");
  call.run_for(3s);
  for (const RequestKind order : {RequestKind::kMute, RequestKind::kUnmute})
    ASSERT_EQ(call.await(call.order("ada", order, "bo")), Answer::kAcked);
  call.run_for(2s);
  for (const char* other : {"ada", "cy", "di"}) call.kill(other);
  for (const char* other : {"ada", "cy", "di"}) call.restart(other);
  call.run_for(10s);
  call.restart("bo");
  const check::Stamp slide = show_slide_of_two_frames(lecture);
  call.run_for(20s);

  EXPECT_EQ(lecture.packets_at("di", slide), slide.parts);
}

TEST(PastMute, OneThatEndedAfterItHadStartedStillHidesItsSlides) {
  Lecture lecture;
  Story& call = lecture.call;
  call.leave("bo");
  call.run_for(3s);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
  call.lose(Channel::kLog).from("bo");
  call.restart("bo");
  const check::Stamp slide = show_slide_of_two_frames(lecture);
  call.run_for(100ms);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kUnmute, "bo")), Answer::kAcked);
  call.run_for(2s);
  call.heal();
  call.run_for(20s);

  ASSERT_EQ(call.state("bo"), PeerState::kConnected);
  EXPECT_EQ(lecture.packets_at("di", slide), 0U);
}

// The presenter and its viewer see the same as in the call with no host above.
TEST(PastMute, ASlideFromAnOutageStaysPrivateWhileTheHostIsOnlyOutOfReach) {
  Lecture lecture;
  Story& call = lecture.call;
  call.join("ed");
  ASSERT_EQ(call.await(call.transfer_host("ada", "di")), Answer::kAcked);
  call.run_for(4s);
  call.partition({"bo", "di"}, kForever);
  call.run_for(8s);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
  call.partition({"bo"}, 2s);
  call.run_for(100ms);
  const check::Stamp slide = show_slide_of_two_frames(lecture);
  call.run_for(20s);

  EXPECT_EQ(lecture.packets_at("di", slide), 0U);
}

}  // namespace
}  // namespace lanternhall::story
