#include "core/base/random.h"
#include "lecture.h"

// Slides, switches, mutes, outages, stalls, newcomers and changes of encoder, in any order. Nobody
// gets a frame that is not theirs to see, and everyone gets the present picture once.
namespace lanternhall::story {
namespace {

constexpr Duration kFrame = 35ms;  // so that each has a number of its own
// A member without a seat hears from the host every 2 s, and the first word after a fault may be
// lost.
constexpr Duration kInTouchAfter = 5s;

class RandomLecture : public testing::TestWithParam<uint64_t>, public Lecture {
 protected:
  struct Frame {
    check::Stamp stamp;
    bool secret = false;
    bool near_mute = false;             // Bo may have been unable to tell that it was not muted
    size_t withdrawn_among = SIZE_MAX;  // how many viewers had come by then
  };

  RandomLecture() : Lecture(kFibre, kCable, GetParam()), draw_(GetParam()) {}

  void choose_role() {
    if (GetParam() % 3 == 1) {
      call.tell("bo", [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
    } else if (GetParam() % 3 == 2) {
      ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
    }
    call.run_for(kInTouchAfter);
  }

  void take_a_step() {
    const uint64_t choice = draw_.below(14);
    if (choice < 6) {
      show(choice < 2);
    } else if (choice < 8) {
      set_muted(!muted_);
    } else if (choice < 10) {
      set_cut_off(!cut_off_);
    } else if (choice == 10) {
      set_on(!on_);
    } else if (choice == 11) {
      stall();
    } else if (choice == 12) {
      add_viewer();
    } else {
      end_encoder();
    }
    constexpr std::array<Duration, 4> kWaits{0ms, 150ms, 700ms, 5s};
    call.run_for(kFrame + draw_.between(0ms, kWaits[draw_.below(kWaits.size())]));
  }

  void expect_present_picture() {
    set_cut_off(false);
    set_muted(false);
    set_on(true);
    call.run_for(25s);
    if (!is_picture_owed()) {
      if (!all_have_picture() && picture_) {
        EXPECT_GT(call.diary("bo").all<KeyframeWanted>().size(), asks_at_keyframe_);
      }
      show(/*keyframe=*/true);
      call.run_for(12s);
    }
    EXPECT_TRUE(all_have_picture()) << "at " << to_seconds(call.now().time_since_epoch());
    for (const std::string& viewer : viewers_) EXPECT_TRUE(shows(viewer)) << viewer;
  }

  void expect_no_leak() const {
    for (const Frame& frame : frames_) {
      for (size_t index = 0; index < viewers_.size(); ++index) {
        const bool barred = frame.secret || index >= frame.withdrawn_among;
        EXPECT_LE(packets_at(viewers_[index], frame.stamp), barred ? 0U : frame.stamp.parts)
            << viewers_[index] << ", from " << to_seconds(frame.stamp.captured.time_since_epoch());
      }
    }
  }

 private:
  bool bo_has_every_order() const {
    const auto is_order = [](const Applied& one) { return one.target == "bo"; };
    return std::ranges::count_if(call.diary("bo").all<Applied>(), is_order) == orders_;
  }

  void show(bool keyframe, Duration waited = {}) {
    turn(keyframe ? 4 : 1, keyframe, waited);
    // It came and went under one mute.
    if (last_is_muted_) frames_.back().secret = true;
    last_is_muted_ = muted_;
    if (keyframe) {
      picture_ = frames_.size();
      asks_at_keyframe_ = call.diary("bo").all<KeyframeWanted>().size();
    }
    if (!on_) picture_.reset();
    frames_.push_back({slide, !on_, muted_ || !bo_has_every_order()});
  }

  void set_muted(bool muted) {
    if (muted == muted_) return;
    const RequestKind kind = muted ? RequestKind::kMute : RequestKind::kUnmute;
    ASSERT_EQ(call.await(call.order("ada", kind, "bo"), 30s), Answer::kAcked);
    ++orders_;
    muted_ = muted;
    last_is_muted_ = false;
    if (!muted || (!cut_off_ && call.now() > fault_ended_ + kInTouchAfter)) return;
    for (Frame& frame : frames_) {
      frame.near_mute |= frame.stamp.captured > faults_began_ - kInTouchAfter;
    }
  }

  void begin_fault() {
    if (!cut_off_ && call.now() > fault_ended_ + kInTouchAfter) faults_began_ = call.now();
  }

  void set_cut_off(bool cut_off) {
    if (cut_off == cut_off_) return;
    begin_fault();
    cut_off ? call.partition({"bo"}) : call.heal();
    cut_off_ = cut_off;
    fault_ended_ = call.now();
  }

  void set_on(bool on) {
    if (on == on_) return;
    share(on_ = on);
    picture_.reset();
  }

  // Two frames wait in the socket, and a request to switch on overtakes them.
  void stall() {
    begin_fault();
    const Duration length = draw_.chance(0.5) ? 250ms : 1500ms;
    call.stop_for("bo", length, length);
    fault_ended_ = call.now();
    const bool was_off = !on_;
    set_on(true);
    show(draw_.chance(0.5), 200ms);
    frames_.back().secret = was_off;
    show(draw_.chance(0.5), 100ms);
    if (was_off && picture_ != frames_.size() - 1) picture_.reset();
  }

  void add_viewer() {
    if (viewers_.size() == 7) return;
    viewers_.push_back("guest" + std::to_string(viewers_.size()));
    call.arrive(viewers_.back(), {.link = kCable});
  }

  // Another goes on, and has yet to make a keyframe. Relays know only what Bo can tell them.
  void end_encoder() {
    call.tell("bo",
              [](Peer& peer, Time now) { peer.sift_screen(now, [](ByteView) { return false; }); });
    picture_.reset();
    if (cut_off_ || call.now() < fault_ended_ + kInTouchAfter) return;
    for (Frame& frame : frames_) {
      frame.withdrawn_among = std::min(frame.withdrawn_among, viewers_.size());
    }
  }

  // Without another keyframe.
  bool is_picture_owed() const {
    return picture_ && std::none_of(frames_.begin() + static_cast<ptrdiff_t>(*picture_),
                                    frames_.end() - 1, std::mem_fn(&Frame::near_mute));
  }

  bool all_have_picture() const {
    if (!picture_) return false;
    for (const Frame& frame : std::span(frames_).subspan(*picture_)) {
      for (const std::string& viewer : viewers_) {
        if (packets_at(viewer, frame.stamp) != frame.stamp.parts) return false;
      }
    }
    return true;
  }

  Random draw_;
  Names viewers_{"ada", "cy", "di"};
  std::vector<Frame> frames_;
  std::optional<size_t> picture_;  // where it begins among those, unless it has been withdrawn
  size_t asks_at_keyframe_ = 0;
  ptrdiff_t orders_ = 0;
  bool on_ = true;
  bool muted_ = false;
  bool last_is_muted_ = false;
  bool cut_off_ = false;
  Time faults_began_ = kLongAgo;
  Time fault_ended_ = kLongAgo;
};

TEST_P(RandomLecture, ShowsThePresentPictureAndNothingPrivate) {
  choose_role();
  for (int round = 0; round < 4; ++round) {
    for (int step = 0; step < 10; ++step) take_a_step();
    expect_present_picture();
  }
  expect_no_leak();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLecture, testing::Range<uint64_t>(0, 48));
// A packet comes after its own repeat.
INSTANTIATE_TEST_SUITE_P(Overtaken, RandomLecture, testing::Values(416, 524));
// A frame from behind the switch is also from a mute that Bo has not heard of.
INSTANTIATE_TEST_SUITE_P(HiddenTwice, RandomLecture, testing::Values(637, 1080));

}  // namespace
}  // namespace lanternhall::story
