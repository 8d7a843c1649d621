#include <gmock/gmock.h>

#include "endpoint/fake_page.h"

namespace lanternhall::endpoint {
namespace {

using room::MediaRecord;
using testing::ElementsAre;
using Kind = MediaRecord::Kind;

// Ada's page sends to Bo's, with a stand-in for the call between them.
class TwoEndpoints : public testing::Test {
 protected:
  TwoEndpoints() {
    connect(*ada);
    bo.to_member = [this](ByteView message) {
      room::for_each_record(message, [this](const MediaRecord& record) {
        replays_asked += record.kind == Kind::kReplayScreen ? 1 : 0;
        if (record.kind != Kind::kKeyframe) return;
        ++keyframes_asked;
        tell(*ada, {Kind::kKeyframe, Track::kVideo, 0});
      });
    };
  }

  void connect(FakePage& sender) {
    sender.to_member = [this](ByteView message) {
      room::for_each_record(message, [this](MediaRecord record) {
        if (record.kind != Kind::kRtp || record.number != 0) return;
        const rtp::Packet packet = rtp::parse(record.bytes).value_or(rtp::Packet{});
        if (record.track == Track::kAudio) sound_stamps.push_back(packet.timestamp);
        const Duration age = record.track == Track::kAudio ? 24ms : ada->encoding_takes;
        const rtp::WallTime captured{(now - age - further_age).time_since_epoch()};
        Bytes passed;
        room::append_record(
            passed, {Kind::kSenderReport,
                     {},
                     0,
                     "ada",
                     rtp::build_sender_report({packet.ssrc, captured, packet.timestamp}, "ada")});
        record.name = "ada";
        room::append_record(passed, record);
        if (const auto wait = delay(record.track)) on_the_way.emplace(now + *wait, passed);
      });
    };
  }
  void tell(FakePage& page, const MediaRecord& record) const {
    Bytes message;
    room::append_record(message, record);
    page.endpoint.on_member_message(now, message);
  }
  void run(Duration length) {
    for (const Time end = now + length; now < end; now += 1ms) {
      for (FakePage* page : {ada.get(), &bo}) {
        if (member_runs && now.time_since_epoch() % 250ms == 0ms) {
          tell(*page, {.kind = Kind::kStatus, .bytes = room::serialise(status)});
        }
        page->step(now);
      }
      while (!on_the_way.empty() && on_the_way.begin()->first <= now) {
        bo.endpoint.on_member_message(now, on_the_way.extract(on_the_way.begin()).mapped());
      }
    }
  }
  Duration picture_delay() { return bo.shown("ada").back().at - bo.shown("ada").back().captured; }
  double sent(std::string_view track, std::string_view key = "framesSent") const {
    return ada->figure("", track, key);
  }

  Time now{1h};
  std::unique_ptr<FakePage> ada = std::make_unique<FakePage>(100);
  FakePage bo{200};
  room::MediaStatus status;
  bool member_runs = true;
  Duration further_age{};  // of what Ada's page sends
  std::function<std::optional<Duration>(Track)> delay = [](Track /*track*/) { return 20ms; };
  std::multimap<Time, Bytes> on_the_way;
  std::vector<uint32_t> sound_stamps;
  int keyframes_asked = 0;
  int replays_asked = 0;
};

TEST_F(TwoEndpoints, APictureThatBeginsAgainInThePastIsShownOnceItHasCaughtUp) {
  ada->endpoint.set_sending(Track::kVideo, true);
  run(2s);
  tell(*ada, {Kind::kKeyframe, Track::kVideo, 0});
  further_age = 110ms;
  run(1s);
  EXPECT_EQ(bo.figure("ada", "camera", "framesDecoded") - bo.shown("ada").size(), 3);
  EXPECT_EQ(bo.damaged_frames, 0);
}

TEST_F(TwoEndpoints, ACleanPictureIsShownAsSoonAsItIsWhole) {
  for (const Track track : {Track::kAudio, Track::kVideo}) ada->endpoint.set_sending(track, true);
  run(3s);
  EXPECT_LE(picture_delay(), 30ms);  // of which the encoder and the network take 25
  EXPECT_GE(bo.shown("ada").size(), 89U);
  EXPECT_EQ(keyframes_asked, 0);
  EXPECT_LT(now - bo.heard, 20ms);
  EXPECT_EQ(bo.figure("ada", "audio", "concealedSamples"), 0);
}

TEST_F(TwoEndpoints, ThePictureWaitsForSoundThatComesLater) {
  for (const Track track : {Track::kAudio, Track::kVideo}) ada->endpoint.set_sending(track, true);
  delay = [](Track track) { return track == Track::kAudio ? 220ms : 20ms; };
  bo.endpoint.set_output_latency(100ms);
  run(3s);
  const Duration sound_delay = 24ms + 220ms + 25ms + 100ms;
  EXPECT_NEAR(to_ms(picture_delay()), to_ms(sound_delay - VideoPlayer::kUnnoticedLead), 20);
  ada->endpoint.set_sending(Track::kAudio, false);
  run(3s);
  EXPECT_LE(picture_delay(), 30ms);
}

TEST_F(TwoEndpoints, FramesThatComeUnevenlyAreShownEvenly) {
  ada->endpoint.set_sending(Track::kVideo, true);
  delay = [packets = 0](Track /*track*/) mutable { return ++packets % 7 == 0 ? 140ms : 20ms; };
  run(4s);
  const auto& shown = bo.shown("ada");
  ASSERT_GT(shown.size(), 110U);
  for (size_t i = 30; i < shown.size(); ++i) EXPECT_LE(shown[i].at - shown[i - 1].at, 60ms);
  EXPECT_EQ(keyframes_asked + bo.damaged_frames, 0U);
}

TEST_F(TwoEndpoints, ALostPacketCostsOneKeyframeAndNoDamage) {
  ada->endpoint.set_sending(Track::kVideo, true);
  delay = [packets = 0](Track /*track*/) mutable {
    return ++packets == 21 ? std::nullopt : std::optional<Duration>(20ms);
  };
  run(3s);
  EXPECT_EQ(keyframes_asked, 1);
  EXPECT_EQ(bo.damaged_frames, 0U);
  EXPECT_LT(now - bo.shown("ada").back().at, 40ms);
}

TEST_F(TwoEndpoints, EachNewcomerUnderALeaversNamePlaysFromItsFirstFrame) {
  for (const uint32_t random : {300, 50, 7000}) {
    ada = std::make_unique<FakePage>(random);
    connect(*ada);
    const size_t before = bo.shown("ada").size();
    ada->endpoint.set_sending(Track::kVideo, true);
    run(1s);
    ada->endpoint.set_sending(Track::kVideo, false);
    run(250ms);
    EXPECT_EQ(bo.shown("ada").size() - before, sent("small"));
  }
  EXPECT_EQ(keyframes_asked + bo.damaged_frames, 0U);
}

TEST_F(TwoEndpoints, NothingIsSentWhileOffAndTheClockRunsOn) {
  ada->encoding_takes = 50ms;
  for (const Track track : {Track::kAudio, Track::kVideo}) ada->endpoint.set_sending(track, true);
  run(500ms);
  for (const Track track : {Track::kAudio, Track::kVideo}) ada->endpoint.set_sending(track, false);
  const double before = sent("audio", "packetsSent") + sent("small");
  run(2s);
  EXPECT_EQ(sent("audio", "packetsSent") + sent("small"), before);
  const size_t last = sound_stamps.size() - 1;
  ada->endpoint.set_sending(Track::kAudio, true);
  run(150ms);
  EXPECT_NEAR(sound_stamps.at(last + 1) - sound_stamps[last], samples_in(2030ms), samples_in(20ms));
  EXPECT_LT(now - bo.heard, 20ms);
}

TEST_F(TwoEndpoints, NothingPilesUpForAMemberThatHasStopped) {
  ada->endpoint.set_sending(Track::kAudio, true);
  run(250ms);
  member_runs = false;
  run(4s);
  EXPECT_LE(sound_stamps.size(), 100U);
}

TEST_F(TwoEndpoints, EncodersFollowTheAdvice) {
  const auto size = [this](uint8_t index) { return ada->settings.at({Track::kVideo, index}); };
  ada->endpoint.set_sending(Track::kVideo, true);
  run(250ms);
  EXPECT_EQ(size(0), (EncoderSettings{320, 180, 140, 30, true}));
  EXPECT_EQ(size(2), (EncoderSettings{1280, 720, 1400, 30, true}));
  status.camera_kbps = {60, 0, 9000};
  run(250ms);
  const double medium = sent("medium");
  const size_t configured = ada->configurations;
  EXPECT_EQ(size(0).kbps, 60U);
  for (; status.camera_kbps[0] < 200; status.camera_kbps[0] += 5) run(250ms);
  EXPECT_EQ(sent("medium"), medium);
  EXPECT_EQ(size(0).kbps, 140U);
  EXPECT_LE(ada->configurations - configured, 3U);
}

TEST_F(TwoEndpoints, NoSizeHasMoreLinesOrBitsThanTheCameraNeeds) {
  ada->camera_lines = 360;
  ada->endpoint.set_sending(Track::kVideo, true);
  run(1s);
  EXPECT_GT(sent("medium"), 0);
  EXPECT_FALSE(ada->settings.contains({Track::kVideo, 2}));
  ada->camera_lines = 540;
  run(1s);
  EXPECT_EQ(ada->settings.at({Track::kVideo, 2}), (EncoderSettings{960, 540, 883, 30, true}));
}

TEST_F(TwoEndpoints, AnEncoderThatLagsIsGivenFewerFrames) {
  ada->encoding_takes = 200ms;
  ada->endpoint.set_sending(Track::kVideo, true);
  run(2s);
  EXPECT_NEAR(sent("small"), 18, 2);
}

TEST_F(TwoEndpoints, ABrowserWithoutTemporalLayersSendsWithout) {
  ada->has_temporal_layers = false;
  ada->endpoint.set_sending(Track::kVideo, true);
  run(2s);
  EXPECT_GT(bo.shown("ada").size(), 30U);
  EXPECT_THAT(ada->inabilities, ElementsAre());
}

TEST_F(TwoEndpoints, ABrowserThatCannotDecodeSaysSoOnceAndAsksEverLessOften) {
  bo.can_decode = false;
  ada->endpoint.set_sending(Track::kVideo, true);
  run(20s);
  EXPECT_THAT(bo.inabilities, ElementsAre("ada"));
  EXPECT_LE(keyframes_asked, 4);
  bo.can_decode = true;
  run(20s);
  EXPECT_FALSE(bo.shown("ada").empty());
}

TEST_F(TwoEndpoints, AScreensLastChangeIsSentAndThenItStandsStill) {
  ada->endpoint.set_sending(Track::kScreen, true);
  for (const uint32_t lines : {600, 700, 800}) {
    run(10ms);
    ada->endpoint.on_picture(now, Track::kScreen, 1000, lines);
  }
  run(2s);
  EXPECT_EQ(bo.shown("ada", Track::kScreen).back().height, 800U);
  EXPECT_GT(now - bo.shown("ada", Track::kScreen).back().at, 1s);
  const double keyframes = sent("screen", "keyFramesEncoded");
  tell(*ada, {Kind::kKeyframe, Track::kScreen});
  run(10ms);
  EXPECT_EQ(sent("screen", "keyFramesEncoded"), keyframes + 1);
}

TEST_F(TwoEndpoints, AScreenThatIsListedIsAskedForUntilItComesAndAgainAfterALostSocket) {
  status.screens = {"ada"};
  run(3s);
  EXPECT_EQ(replays_asked, 3);
  ada->endpoint.set_sending(Track::kScreen, true);
  ada->endpoint.on_picture(now, Track::kScreen, 1000, 600);
  run(40s);
  EXPECT_EQ(replays_asked, 3);
  bo.endpoint.on_reconnected(now);
  run(1s);
  EXPECT_EQ(replays_asked, 4);
}

}  // namespace
}  // namespace lanternhall::endpoint
