#include "room/media_port.h"

#include <gmock/gmock.h>

#include "room/recording_participant.h"
#include "rtp/packet.h"

namespace lanternhall::room {
namespace {

using testing::ElementsAre;
using testing::Pair;
using Kind = MediaRecord::Kind;

class Port : public testing::Test {
 protected:
  // As the page does. Returns the keyframes that it was asked for.
  std::vector<std::pair<Track, int>> read() {
    std::vector<std::pair<Track, int>> wanted;
    for_each_record(port.take_message(now), [&](const MediaRecord& record) {
      if (record.kind == Kind::kStatus) stamp = record.number;
      if (record.kind == Kind::kKeyframe) wanted.emplace_back(record.track, record.number);
    });
    return wanted;
  }
  void send(Track track, uint64_t size, size_t bytes = 100) {
    Bytes message;
    append_record(message, {.kind = Kind::kStatus, .number = stamp});
    append_record(message, {Kind::kRtp, track, size, {}, Bytes(bytes)});
    port.receive(now, message);
  }

  Time now{1h};
  uint64_t stamp = 0;
  RecordingParticipant ada;
  MediaPort port{ada};
};

TEST_F(Port, WhatWaitedThroughAStopIsDroppedAndItsPictureBeginsAgain) {
  read();
  now += 3s;
  send(Track::kAudio, 0);
  send(Track::kVideo, 2);
  EXPECT_THAT(ada.sent, ElementsAre());
  EXPECT_THAT(read(), ElementsAre(Pair(Track::kVideo, 2)));
  now += 1s;
  send(Track::kVideo, 2);
  EXPECT_THAT(ada.sent, ElementsAre(Pair(Track::kVideo, 2)));
}

TEST_F(Port, PassesOnNothingThatTheLibraryWouldThrowAt) {
  read();
  send(Track::kVideo, 3);
  send(Track::kScreen, 1);
  send(Track::kAudio, 0, 1501);
  EXPECT_THAT(ada.sent, ElementsAre());
}

TEST_F(Port, SoundAndALoneCamerasFramesAreDueAtOnceAndAGalleryGoesTogether) {
  const auto wait_after = [&](CallEvent::Type type, bool marker) {
    CallEvent event;
    event.type = type;
    event.packet = rtp::serialise({.marker = marker, .payload_type = 96});
    port.on_event(now, event);
    return std::max(port.deadline(), now) - now;
  };
  read();
  EXPECT_EQ(wait_after(CallEvent::Type::kVideo, false), 16ms);
  EXPECT_EQ(wait_after(CallEvent::Type::kVideo, true), 0ms);
  read();
  now += 4ms;
  EXPECT_EQ(wait_after(CallEvent::Type::kVideo, true), 12ms);
  EXPECT_EQ(wait_after(CallEvent::Type::kAudio, false), 0ms);
  read();
  now += 33ms;
  EXPECT_EQ(wait_after(CallEvent::Type::kVideo, true), 0ms);
}

}  // namespace
}  // namespace lanternhall::room
