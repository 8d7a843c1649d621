// A presenter's program is restarted, while its encoder and its viewers go on.

#include "lecture.h"

namespace lanternhall::story {
namespace {

class RestartedPresenter : public testing::Test, public Lecture {
 protected:
  static inline const LinkKind kFar{
      .name = "far", .up_kbps = 1e4, .down_kbps = 1e5, .delay_ms = 30};
  RestartedPresenter() : Lecture(kFibre, kFar) {}

  void restart_presenter() {
    call.kill("bo");
    call.restart("bo");
    ASSERT_TRUE(call.run_until([&] { return call.state("bo") == PeerState::kConnected; }));
  }
  void expect_last_picture_to_be_the_slide(const std::string& viewer) {
    const std::vector<Arrival>& arrivals = call.diary(viewer).arrivals;
    const auto last = std::find_if(arrivals.rbegin(), arrivals.rend(), [](const Arrival& one) {
      return one.stamp.track == VideoTrack::kScreen;
    });
    ASSERT_NE(last, arrivals.rend());
    EXPECT_EQ(last->stamp.number, slide.number);
  }
};

TEST_F(RestartedPresenter, AsksForAKeyframeIfItsFirstFrameIsNone) {
  turn();
  restart_presenter();
  call.run_for(1s);
  const size_t asks = call.diary("bo").all<KeyframeWanted>().size();
  turn(1, /*keyframe=*/false);
  call.run_for(10ms);
  EXPECT_EQ(call.diary("bo").all<KeyframeWanted>().size(), asks + 1);
}

// The parameter is how long a viewer is away before the restart and after it, in ms.
class EarlierRunsSlide : public RestartedPresenter, public testing::WithParamInterface<int> {
 protected:
  void turn_in_both_runs() {
    turn();
    call.run_for(GetParam() * 1ms);
    restart_presenter();
    turn();
    call.run_for(GetParam() * 1ms);
  }
};

TEST_P(EarlierRunsSlide, DoesNotFollowThePresentOneAfterAnOutage) {
  turn();
  call.run_for(2s);
  call.partition({"di"});
  turn_in_both_runs();
  call.heal();
  call.run_for(12s);
  expect_last_picture_to_be_the_slide("di");
}

TEST_P(EarlierRunsSlide, DoesNotFollowThePresentOneAfterAPause) {
  turn();
  call.run_for(2s);
  call.pause("di", kForever);
  turn_in_both_runs();
  call.wake("di");
  call.run_for(12s);
  expect_last_picture_to_be_the_slide("di");
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, EarlierRunsSlide, testing::Range(50, 800, 50));
// A packet's age goes no higher than a second.
INSTANTIATE_TEST_SUITE_P(Seconds, EarlierRunsSlide, testing::Range(800, 2600, 200));

}  // namespace
}  // namespace lanternhall::story
