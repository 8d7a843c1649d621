#include <gtest/gtest-spi.h>

#include "either_council.h"
#include "lecture.h"

namespace lanternhall::story {
namespace {

class StillScreen : public testing::Test, public Lecture {
 protected:
  using Lecture::Lecture;

  void expect_slide_of_outage_to_stay_private(Duration shown_for, Duration then_cut_off_for) {
    call.partition({"bo"});
    ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
    turn();
    call.run_for(shown_for);
    const check::Stamp hidden = slide;
    turn(1, /*keyframe=*/false);
    call.run_for(then_cut_off_for);
    call.heal();
    call.run_for(2s);
    call.order("ada", RequestKind::kUnmute, "bo");
    call.run_for(12s);
    EXPECT_EQ(packets_at("cy", hidden), 0U);
  }
  void expect_slide_of_stall_to_stay_private(Duration stall) {
    turn();
    share(false);
    call.run_for(2s);
    call.stop_for("bo", stall, stall);
    share(true);
    turn(4, /*keyframe=*/true, /*waited=*/200ms);
    const check::Stamp hidden = slide;
    call.run_for(9ms);
    turn(1, /*keyframe=*/false, /*waited=*/100ms);
    call.run_for(12s);
    EXPECT_EQ(packets_at("cy", hidden), 0U);
  }
};

class MovingScreen : public testing::Test, public Lecture {
 protected:
  void move_for(Duration span) {
    for (const Time end = call.now() + span; call.now() < end;) {
      call.run_for(35ms);  // so that each frame has a number of its own
      turn(1, /*keyframe=*/false);
      call.run_for(35ms);
    }
  }
  size_t packets_at_newcomer(const std::string& name, const check::Stamp& frame) {
    move_for(500ms);
    call.arrive(name, {.link = kCable});
    move_for(5s);
    return packets_at(name, frame);
  }
};

TEST_F(StillScreen, ASlideThatAViewerMissedComesAfterItsOutage) {
  for (const Duration outage : {1500ms, 3000ms, 20'000ms}) turn_while_cut_off("di", outage);
}

TEST_F(StillScreen, ASlideThatThePresenterCouldNotSendComesAfterItsOutage) {
  for (const Duration outage : {1500ms, 3000ms, 20'000ms}) turn_while_cut_off("bo", outage);
}

// The change is no keyframe, so the sender's repeat holds the slide before it too.
TEST_F(StillScreen, AfterAnOutageOnlyWhatWasMissedComes) {
  const Names viewers{"ada", "cy", "di"};
  turn(4);
  expect_slide_once_at(viewers);
  const size_t asks = call.diary("bo").all<KeyframeWanted>().size();

  call.partition({"bo"});
  turn(1, /*keyframe=*/false);
  call.run_for(2s);
  for (const std::string& viewer : viewers) ASSERT_EQ(packets_at(viewer), 0U) << viewer;
  call.heal();

  expect_slide_once_at(viewers);
  EXPECT_GT(call.diary("bo").all<KeyframeWanted>().size(), asks);
  for (const std::string& viewer : viewers) {
    const auto is_bos = [this](const Arrival& one) { return one.stamp.speaker == slide.speaker; };
    EXPECT_EQ(std::ranges::count_if(call.diary(viewer).arrivals, is_bos), 4 + 1) << viewer;
  }
}

TEST_F(StillScreen, ChangesThatAViewerMissedComeThoughThereIsNoHost) {
  lose_council(call, {"ada", "cy"});
  call.run_for(8s);
  ASSERT_EQ(call.host(), "");
  turn();
  call.run_for(2s);
  call.partition({"di"}, 2s);
  for (int change = 0; change < 2; ++change) {
    call.run_for(100ms);
    turn(1, /*keyframe=*/false);
  }
  expect_slide_once_at({"di"});
}

TEST_F(StillScreen, OneThatLeavesShowingAndReturnsIsNotDeliveredAgain) {
  const Names viewers{"ada", "cy", "di"};
  turn();
  expect_slide_once_at(viewers);
  for (const Duration longer : {0s, 10s}) {
    call.partition({"bo"});
    ASSERT_TRUE(call.run_until([&] { return !shows("ada"); }));
    call.run_for(longer);
    call.heal();
    expect_slide_once_at(viewers);
  }
}

TEST_F(StillScreen, ASlideIsDeliveredOnlyOnceAfterAMuteOrAfterNoTilesWereWatched) {
  turn();
  expect_slide_once_at({"ada", "cy", "di"});
  call.order("ada", RequestKind::kMute, "bo");
  call.run_for(5s);
  ASSERT_FALSE(shows("cy"));
  call.order("ada", RequestKind::kUnmute, "bo");
  expect_slide_once_at({"ada", "cy", "di"});

  call.tell("cy", [](Peer& peer, Time now) { peer.watch(now, {.tiles = 0}); });
  call.run_for(5s);
  ASSERT_FALSE(shows("cy"));
  call.tell("cy", [](Peer& peer, Time now) { peer.watch(now, {}); });
  expect_slide_once_at({"cy"});
}

TEST_F(StillScreen, ANewcomerThatIsCutOffInTheMidstOfARepeatGetsOnlyTheRest) {
  turn(400);
  call.run_for(8s);
  call.arrive("ed", {.link = kCable});
  ASSERT_TRUE(call.run_until([&] { return packets_at("ed") > 0; }));
  call.partition({"ed"}, 5s);
  call.run_for(4900ms);
  ASSERT_LT(packets_at("ed"), slide.parts);
  expect_slide_once_at({"ada", "cy", "di", "ed"});
}

TEST_F(StillScreen, ItStaysInShowingBetweenSlides) {
  for (int count = 0; count < 12; ++count) {
    turn();
    call.run_for(3070ms);
  }
  for (const char* viewer : {"ada", "cy", "di"}) {
    EXPECT_EQ(call.diary(viewer).all<Showing>().size(), 1U) << viewer;
  }
}

TEST_F(StillScreen, NewcomersGetItOnce) {
  turn(100);
  call.run_for(8s);
  for (const char* name : {"ed", "flo", "gus"}) {
    call.arrive(name, {.link = kCable});
    call.run_for(400ms);
  }
  expect_slide_once_at({"ada", "cy", "di", "ed", "flo", "gus"});
}

TEST_F(StillScreen, OneThatIsSharedDuringAMuteComesWithTheUnmute) {
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
  call.run_for(1s);
  turn();
  call.run_for(3s);
  EXPECT_EQ(packets_at("cy"), 0U);
  call.order("ada", RequestKind::kUnmute, "bo");
  expect_slide_once_at({"ada", "cy", "di"});
}

// A repeat would bring each change in turn, since the last one needs those before it.
TEST_F(StillScreen, ASlideThatCameAndWentDuringAMuteIsNeverSent) {
  for (const bool keyframe : {true, false}) {
    turn();
    expect_slide_once_at({"ada", "cy", "di"});
    ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
    call.run_for(1s);
    turn(4, keyframe);
    expect_slide_to_stay_private();
  }
}

TEST_F(StillScreen, ASlideFromBeforeThePresenterHeardOfAMuteIsNeverSent) {
  call.partition({"bo"});
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
  turn();
  call.run_for(6s);
  call.heal();
  call.run_for(5s);
  expect_slide_to_stay_private();
}

TEST_F(StillScreen, ASlideFromAShortOutageInWhichAMuteCameIsNeverSent) {
  expect_slide_of_outage_to_stay_private(500ms, 1s);
}

TEST_F(StillScreen, ASlideFromAMuteInAnOutageOfUnderHalfASecondIsNeverSent) {
  expect_slide_of_outage_to_stay_private(100ms, 100ms);
}

// Bo gives up its seat, and so hears from the host only now and then.
TEST_F(StillScreen, ChangesFromJustBeforeAMuteAreKeptThroughIt) {
  call.tell("bo", [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
  ASSERT_TRUE(call.run_until([&] { return std::ranges::count(call.voters(), "bo") == 0; }));
  for (Duration before = 3s; before < 6s; before += 170ms) {
    call.run_for(before);
    turn();
    call.run_for(40ms);
    turn(1, /*keyframe=*/false);
    ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
    call.run_for(3s);
    call.order("ada", RequestKind::kUnmute, "bo");
    expect_slide_once_at({"ada", "cy", "di"});
  }
}

TEST_F(StillScreen, ChangesThatWereSeenBetweenAnOutageAndAMuteAreKeptThroughIt) {
  for (int round = 0; round < 3; ++round) {
    call.partition({"bo"}, 700ms);
    call.run_for(800ms);
    for (int frame = 0; frame < 3; ++frame) {
      turn(1, /*keyframe=*/frame == 0);
      call.run_for(50ms);
    }
    ASSERT_TRUE(call.run_until([&] { return packets_at("ada") > 0; }));
    ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
    call.run_for(1500ms);
    call.order("ada", RequestKind::kUnmute, "bo");
    expect_slide_once_at({"ada", "cy", "di"});
  }
}

TEST_F(StillScreen, ASlideStaysPrivateIfThePresenterWasCutOffThroughAWholeMute) {
  call.partition({"bo"});
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
  turn();
  const check::Stamp hidden = slide;
  call.run_for(1s);
  turn(1, /*keyframe=*/false);
  call.run_for(6s);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kUnmute, "bo")), Answer::kAcked);
  call.heal();
  call.run_for(12s);
  slide = hidden;
  EXPECT_EQ(packets_at("cy"), 0U);
}

TEST_F(StillScreen, WhoeverJoinsJustAfterOneOfTwoEncodersHasEndedGetsNothingOfIt) {
  turn(4);
  const check::Stamp withdrawn = slide;
  for (int frame = 0; frame < 10; ++frame) {
    call.run_for(100ms);
    turn(1, /*keyframe=*/false);
  }
  int place = 0;
  call.tell("bo", [&](Peer& peer, Time now) {
    peer.sift_screen(now, [&](ByteView) { return place++ >= withdrawn.parts; });
  });
  call.arrive("ed", {.link = kCable});
  for (int frame = 0; frame < 30; ++frame) {
    call.run_for(100ms);
    turn(1, /*keyframe=*/false);
  }
  ASSERT_TRUE(call.run_until([&] { return packets_at("ed") > 0; }));
  slide = withdrawn;
  EXPECT_EQ(packets_at("ed"), 0U);
}

TEST_F(MovingScreen, ANewcomerGetsTheKeyframeOfAnEncoderThatFollowedOneThatEnded) {
  turn(4);
  move_for(1s);
  turn(4);
  const check::Stamp keyframe = slide;
  move_for(500ms);
  call.tell("bo",
            [](Peer& peer, Time now) { peer.sift_screen(now, [](ByteView) { return true; }); });
  EXPECT_EQ(packets_at_newcomer("ed", keyframe), keyframe.parts);
}

// Relays cannot tell the two encoders' packets apart, so they start nobody on the mixture.
TEST_F(MovingScreen, KnownIssueANewcomerGetsTheKeyframeOfAnEncoderThatOverlappedOneThatEnded) {
  turn(4);
  const check::Stamp keyframe = slide;
  move_for(50ms);
  const check::Stamp withdrawn = slide;
  move_for(500ms);
  int place = 0;
  call.tell("bo", [&](Peer& peer, Time now) {
    peer.sift_screen(now, [&](ByteView) { return place++ != keyframe.parts; });
  });
  const size_t packets = packets_at_newcomer("ed", keyframe);
  EXPECT_EQ(packets_at("ed", withdrawn), 0U);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(packets, keyframe.parts), "packets");
}

TEST_F(MovingScreen, ANewcomerGetsTheFirstKeyframeSinceItWasSwitchedOnAgain) {
  for (int round = 0; round < 4; ++round) {
    share(false);
    call.run_for(1s);
    share(true);
    move_for(700ms);
    // The presenter has just planned, so its next offer leaves after the keyframe.
    call.tell("bo", [](Peer& peer, Time now) { peer.watch(now, {.tiles = 8}); });
    call.run_for(1ms);
    turn(4);
    const check::Stamp keyframe = slide;
    for (uint8_t step = 0; step < 40; ++step) {
      call.run_for(4ms + 1ms * round);
      for (const char* relay : {"ada", "cy", "di"}) {
        call.tell(relay, [](Peer& peer, Time now) { peer.watch(now, {.tiles = 8}); });
      }
      if (step % 10 == 9) turn(1, /*keyframe=*/false);
    }
    EXPECT_EQ(packets_at_newcomer("guest" + std::to_string(round), keyframe), keyframe.parts);
  }
}

TEST_F(StillScreen, TheOneChangeOfAMuteComesWithTheUnmute) {
  turn();
  call.run_for(3s);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
  call.run_for(1s);
  turn(4, /*keyframe=*/false);
  call.run_for(1s);
  call.order("ada", RequestKind::kUnmute, "bo");
  expect_slide_once_at({"ada", "cy", "di"});
}

TEST_F(StillScreen, AMutedHostsIsWithdrawn) {
  ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.run_for(2s);
  turn();
  expect_slide_once_at({"ada", "cy", "di"});
  call.order("ada", RequestKind::kMute, "bo");
  call.run_for(1s);
  for (const char* viewer : {"ada", "cy", "di"}) EXPECT_FALSE(shows(viewer)) << viewer;
}

TEST_F(StillScreen, OneThatIsSwitchedOnAgainIsAskedOfItsEncoderAndNotRepeated) {
  turn();
  call.run_for(500ms);
  share(false);
  call.run_for(500ms);
  EXPECT_FALSE(shows("cy"));
  turn();
  const size_t asks = call.diary("bo").all<KeyframeWanted>().size();
  share(true);
  call.run_for(5s);
  EXPECT_GT(call.diary("bo").all<KeyframeWanted>().size(), asks);
  EXPECT_EQ(packets_at("cy"), 0U);
}

TEST_F(StillScreen, SlidesFromWhileItWasOffStayPrivateIfTheSwitchOvertakesThemAfterAStall) {
  expect_slide_of_stall_to_stay_private(1500ms);
}

TEST_F(StillScreen, SlidesFromWhileItWasOffStayPrivateAfterAShortStallToo) {
  expect_slide_of_stall_to_stay_private(250ms);
}

struct SlowLink {
  double up_kbps = 1e5;    // the presenter's
  double down_kbps = 1e5;  // a viewer's
  double loss = 0;

  friend std::ostream& operator<<(std::ostream& out, const SlowLink& link) {
    return out << "Up" << link.up_kbps << "Down" << link.down_kbps << "Loss" << 100 * link.loss;
  }
};

class SlowScreen : public StillScreen, public testing::WithParamInterface<SlowLink> {
 protected:
  SlowScreen()
      : StillScreen({.name = "up", .up_kbps = GetParam().up_kbps, .down_kbps = 1e5, .delay_ms = 10},
                    {.name = "down",
                     .up_kbps = 1e4,
                     .down_kbps = GetParam().down_kbps,
                     .delay_ms = 10,
                     .loss = {GetParam().loss}}) {}
};

TEST_P(SlowScreen, TheLargestSlideGetsThrough) {
  turn(500);
  call.run_for(18s);
  expect_slide_once_at({"ada", "cy", "di"});
}

INSTANTIATE_TEST_SUITE_P(Links, SlowScreen,
                         testing::Values(SlowLink{.up_kbps = 2000}, SlowLink{.up_kbps = 800},
                                         SlowLink{.down_kbps = 2000}, SlowLink{.down_kbps = 800},
                                         SlowLink{.loss = 0.2}),
                         testing::PrintToStringParamName());

// The tree is made for an idle call, so one parent sends the slide eight times.
size_t viewers_who_lack_a_large_slide_after(Duration time) {
  const LinkKind home{.name = "home", .up_kbps = 5e3, .down_kbps = 5e4, .delay_ms = 10};
  Lecture lecture(home, home, 1, home);
  Names viewers{"ada", "cy", "di"};
  while (viewers.size() < 14)
    lecture.call.join(viewers.emplace_back("v" + std::to_string(viewers.size())), {.link = home});
  lecture.call.run_for(8s);
  lecture.turn(500);
  lecture.call.run_for(time);
  return std::ranges::count_if(
      viewers, [&](const std::string& name) { return lecture.packets_at(name) < 500; });
}

TEST(LargeSlide, ComesWholeOverHomeUplinks) {
  EXPECT_EQ(viewers_who_lack_a_large_slide_after(30s), 0U);
}

TEST(LargeSlide, KnownIssueComesWithinTenSeconds) {
  const size_t lacking = viewers_who_lack_a_large_slide_after(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lacking, 0U), "lacking");
}

}  // namespace
}  // namespace lanternhall::story
