#include <gmock/gmock.h>

#include "rtp/kept_screen.h"
#include "rtp/played_track.h"
#include "rtp/samples.h"

namespace lanternhall::rtp {
namespace {

using ::testing::ElementsAre;

constexpr Input kScreen{MediaKind::kVideo, VideoTrack::kScreen};
constexpr uint8_t kRed = 1;
constexpr uint8_t kBlue = 2;

// What a player holds: the payloads in a row of numbers that began with a keyframe's first packet.
struct Viewer {
  void take(Time now, const Delivery& delivery) {
    if (screen.take(now, delivery) == KeptScreen::Fate::kPlay) play(now, delivery);
  }
  void pass_time(Time now) {
    screen.replay_due(now, [&](const Delivery& again) { play(now, again); });
  }
  void play(Time now, const Delivery& delivery) {
    track.take(now, delivery, [this](ByteView datagram) {
      const Packet packet = parse(datagram).value_or(Packet{});
      const Bytes payload(packet.payload.begin(), packet.payload.end());
      const bool opens = payload == kH264Parameters || (payload[0] == 0x10 && payload[1] == 0x50);
      if (opens || packet.sequence != next) picture.clear();
      if (opens || !picture.empty()) picture.push_back(payload);
      next = packet.sequence + 1;
    });
  }

  KeptScreen screen;
  PlayedTrack track{MediaKind::kVideo};
  std::vector<Bytes> picture;
  uint16_t next = 0;
};

// From a presenter's encoders to a viewer's player.
class ScreenPath : public ::testing::Test {
 protected:
  struct Published {
    bool keyframe = false;
    Bytes datagram;
  };

  void send(uint8_t encoder, const Bytes& payload, bool marker = true) {
    const uint32_t timestamp = ticks_in(now.time_since_epoch(), kVideoClockHz);
    publisher.on_rtp(
        now, kScreen,
        serialise({marker, 96, sequences[encoder]++, timestamp, encoder, {}, payload}));
  }
  void film(uint8_t encoder) {
    Bytes payload = pictures[encoder].empty() ? kVp8Keyframe : Bytes{0x10, 0x51};
    payload.insert(payload.end(), {encoder, static_cast<uint8_t>(pictures[encoder].size())});
    send(encoder, pictures[encoder].emplace_back(payload));
  }
  void run(std::initializer_list<uint8_t> encoders, Duration length) {
    for (const Time end = now + length; now < end; wait(50ms)) {
      for (const uint8_t encoder : encoders) film(encoder);
    }
  }
  void wait(Duration length) {
    for (const Time end = now + length; now < end;) {
      now += 2ms;
      if (now >= publisher.deadline()) publisher.on_timer(now);
      viewer.pass_time(now);
    }
  }
  // It is sent all since the last keyframe at once.
  void let_a_newcomer_view() {
    viewer = {};
    size_t first = published.size() - 1;
    while (first > 0 && (!published[first].keyframe || published[first - 1].keyframe)) --first;
    for (; first < published.size(); ++first) {
      viewer.take(now, {{.payload = published[first].datagram, .repeat = true}});
    }
    wait(2s);
  }
  void expect_everyone_to_see(uint8_t encoder) {
    wait(2s);
    EXPECT_EQ(viewer.picture, pictures[encoder]) << "a running player";
    viewer.picture.clear();
    viewer.screen.want_replay();
    wait(1s);
    EXPECT_EQ(viewer.picture, pictures[encoder]) << "one that opens";
    let_a_newcomer_view();
    EXPECT_EQ(viewer.picture, pictures[encoder]) << "a newcomer's";
  }
  bool ends_with_goodbye_of(uint8_t encoder) {
    const Bytes bye{0x80, 201, 0, 1, 0, 0, 0, encoder, 0x81, 203, 0, 1, 0, 0, 0, encoder};
    return publisher.ends_with(now, kScreen, bye);
  }
  std::vector<bool> labels() {
    std::vector<bool> all;
    for (const Published& one : std::exchange(published, {})) all.push_back(one.keyframe);
    return all;
  }
  // H.264's sets, and then these units, as one frame.
  void send_behind_sets(const std::vector<Bytes>& units) {
    wait(50ms);
    send(kRed, kH264Parameters, false);
    send(kRed, kH264PictureParameters, false);
    for (const Bytes& unit : units) send(kRed, unit, &unit == &units.back());
  }

  const Bytes idr{0x65, 0x88};
  const Bytes predicted{0x41, 0x9a};
  Time now{1h};
  std::map<uint8_t, uint16_t> sequences;
  std::map<uint8_t, std::vector<Bytes>> pictures;  // since each encoder's keyframe
  std::vector<Published> published;
  Viewer viewer;
  Publisher publisher{
      {}, [this](const MediaPacket& packet) {
        published.push_back({packet.keyframe, {packet.payload.begin(), packet.payload.end()}});
        viewer.take(now, {packet});
      }};
};

class NextEncoder : public ScreenPath, public ::testing::WithParamInterface<int> {};

TEST_P(NextEncoder, ThatBeginsBesideTheLastIsSeenHoweverSoonItStandsStill) {
  run({kRed}, 1s);
  run({kRed, kBlue}, 500ms);
  run({kBlue}, 1ms * GetParam());
  expect_everyone_to_see(kBlue);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, NextEncoder, ::testing::Values(50, 900, 1100, 1300, 3000));

TEST_F(ScreenPath, ANextEncoderThatSendsOneFrameAtOnceIsSeen) {
  run({kRed}, 1s);
  film(kBlue);
  expect_everyone_to_see(kBlue);
}

TEST_F(ScreenPath, ANextEncodersOneFrameIsSeenIfTheScreenWasPutAwayInBetween) {
  run({kRed}, 1s);
  viewer.screen.put_away();
  film(kBlue);
  expect_everyone_to_see(kBlue);
}

TEST_F(ScreenPath, AfterAGoodbyeTheNextEncodersKeyframeCountsAtOnce) {
  run({kRed}, 1s);
  ASSERT_TRUE(ends_with_goodbye_of(kRed));
  published.clear();
  film(kBlue);
  EXPECT_TRUE(published.back().keyframe);
  expect_everyone_to_see(kBlue);
}

TEST_F(ScreenPath, ANextEncoderIsSeenUnderAnSsrcThatWasUsedBefore) {
  for (const Duration pause : {3000ms, 0ms}) {
    run({kRed}, 2s);
    wait(3s);
    pictures[kBlue].clear();
    run({kBlue}, 2s);
    wait(pause);
    pictures[kRed].clear();
    film(kRed);
    expect_everyone_to_see(kRed);
  }
}

TEST_F(ScreenPath, FramesThatCameLongBeforeTheirKeyframeAreMendedByItsRepeat) {
  run({kRed}, 3s);
  const auto delivery = [&](size_t index) {
    return Delivery{{.payload = published[index].datagram, .repeat = true}};
  };
  const size_t first_had = published.size() / 2;
  viewer = {};
  for (size_t index = first_had; index < published.size(); ++index)
    viewer.take(now, delivery(index));
  wait(2s);
  for (size_t index = 0; index < published.size(); ++index) {
    index < first_had ? viewer.take(now, delivery(index))
                      : viewer.screen.mend(now, delivery(index));
  }
  expect_everyone_to_see(kRed);
}

TEST_F(ScreenPath, SlidesThatReturnWithALossAreSeenWhicheverWasRepaired) {
  for (int slide = 0; slide < 5; ++slide, wait(2s)) film(kRed);
  for (const Duration repair_takes : {20ms, 350ms, 700ms}) {
    for (size_t lost = 0; lost < published.size(); ++lost) {
      const auto repeat = [&](size_t index) {
        viewer.take(now, {{.payload = published[index].datagram, .repeat = true}});
      };
      viewer.screen = {};
      for (size_t index = 0; index < published.size(); ++index) {
        if (index != lost) repeat(index);
      }
      wait(repair_takes);
      repeat(lost);
      wait(3s);
      EXPECT_EQ(viewer.picture, pictures[kRed]) << lost << " after " << repair_takes / 1ms;
    }
  }
}

TEST_F(ScreenPath, TheLastFrameOfAReplayComesWellAfterTheOthers) {
  run({kRed}, 150ms);
  viewer.screen.want_replay();
  std::vector<std::pair<Time, uint32_t>> frames;
  for (const Time end = now + 2s; now < end; now += 1ms) {
    viewer.screen.replay_due(now, [&](const Delivery& again) {
      frames.emplace_back(now, parse(again.media.payload).value_or(Packet{}).timestamp);
    });
  }
  ASSERT_EQ(frames.size(), 3);
  EXPECT_GE(frames[2].first - frames[1].first, 50ms);
  EXPECT_GE(time_from(frames[1].second, frames[2].second, kVideoClockHz), 50ms);
}

TEST_F(ScreenPath, ANextEncoderThatNeverStandsStillIsSeen) {
  run({kRed}, 1s);
  run({kRed, kBlue}, 500ms);
  run({kBlue}, 3s);
  EXPECT_EQ(viewer.picture, pictures[kBlue]);
}

TEST_F(ScreenPath, AKeyframeOfTheLastEncoderDoesNotCostANewcomerTheNextOnes) {
  run({kRed}, 1s);
  run({kRed, kBlue}, 200ms);
  pictures[kRed].clear();
  run({kRed, kBlue}, 200ms);
  run({kBlue}, 2s);
  expect_everyone_to_see(kBlue);
}

TEST_F(ScreenPath, ASecondEncoderThatStopsFirstChangesNothing) {
  run({kRed}, 1s);
  run({kRed, kBlue}, 500ms);
  run({kRed}, 200ms);
  expect_everyone_to_see(kRed);
}

TEST_F(ScreenPath, ALateRepairOfTheLastEncoderDoesNotBringItsScreenBack) {
  run({kRed}, 1s);
  wait(200ms);
  run({kBlue}, 50ms);
  viewer.take(now, {{.payload = serialise({true, 96, 20, 0, kRed, {}, pictures[kRed].back()})}});
  expect_everyone_to_see(kBlue);
}

TEST_F(ScreenPath, TheLastEncodersGoodbyeLeavesTheShareToTheNext) {
  run({kRed}, 1s);
  run({kRed, kBlue}, 500ms);
  EXPECT_FALSE(ends_with_goodbye_of(kRed));
  EXPECT_TRUE(ends_with_goodbye_of(kBlue));
}

TEST_F(ScreenPath, AnEncoderThatHasSaidGoodbyeKeepsNoShareAlive) {
  run({kRed}, 1s);
  run({kRed, kBlue}, 500ms);
  EXPECT_FALSE(ends_with_goodbye_of(kBlue));
  EXPECT_TRUE(ends_with_goodbye_of(kRed));
}

TEST_F(ScreenPath, PlayersDoNotChangeToASecondEncoderThatHasSaidGoodbye) {
  run({kRed}, 1s);
  run({kRed, kBlue}, 200ms);
  ASSERT_FALSE(ends_with_goodbye_of(kBlue));
  expect_everyone_to_see(kRed);
}

TEST_F(ScreenPath, TheNextEncodersGoodbyeEndsAScreenThatStoodStill) {
  run({kRed}, 1s);
  run({kRed, kBlue}, 500ms);
  wait(5s);
  EXPECT_TRUE(ends_with_goodbye_of(kBlue));
}

TEST_F(ScreenPath, RepeatedParameterSetsAreNoKeyframe) {
  send_behind_sets({idr});
  EXPECT_THAT(labels(), ElementsAre(true, true, true));
  send_behind_sets({predicted});
  EXPECT_THAT(labels(), ElementsAre(false, false, false));
  wait(50ms);
  send(kRed, {0x18, 0, 5, 0x67, 0x42, 0xc0, 0x1e, 0xd9, 0, 2, 0x41, 0x9a});
  EXPECT_THAT(labels(), ElementsAre(false));
  send_behind_sets({});
  wait(Inspector::kLongestSliceWait);
  EXPECT_THAT(labels(), ElementsAre(false, false));
}

TEST_F(ScreenPath, SetsOpenAKeyframeBeforeAnyOtherPlaceToBegin) {
  const Bytes recovery_point{0x06, 6, 1, 0xc4, 0x80};
  const Bytes intra{0x41, 0x88};
  const Bytes hidden_idr{0x06, 5, 1, 0, 0x80, 0, 0, 0, 1, 0x65, 0x88};
  for (const std::vector<Bytes>& units :
       {std::vector{recovery_point, predicted}, {intra}, {hidden_idr}}) {
    send_behind_sets(units);
    EXPECT_EQ(labels(), std::vector(2 + units.size(), true));
    wait(50ms);
    send(kRed, predicted);
    EXPECT_THAT(labels(), ElementsAre(false));
  }
}

TEST_F(ScreenPath, AReplayBeginsAtTheSetsOfTheLastTrueKeyframe) {
  send_behind_sets({idr});
  send_behind_sets({predicted});
  send_behind_sets({idr});
  send_behind_sets({predicted});
  viewer.screen.want_replay();
  std::vector<uint16_t> replayed;
  for (const Duration later : {1s, 2s}) {
    viewer.screen.replay_due(now + later, [&](const Delivery& again) {
      replayed.push_back(parse(again.media.payload).value_or(Packet{}).sequence);
    });
  }
  EXPECT_THAT(replayed, ElementsAre(6, 7, 8, 9, 10, 11));
}

}  // namespace
}  // namespace lanternhall::rtp
