#include "check/meters/playout.h"

#include "check/scripted_call.h"

namespace lanternhall::check {
namespace {

constexpr double kFps = 25;
constexpr Duration kFreeze = 183ms;

// Two seconds of one speaker, whose sound and picture take 100 ms but for the given exceptions.
using Exceptions = std::map<uint32_t, std::optional<Duration>>;
const Playout::Window kWindow{0, std::vector<NodeId>(100, 1)};

Playout played(Exceptions audio, Exceptions pictures = {}) {
  Playout playout;
  for (uint32_t number = 0; number < 100; ++number) {
    if (const auto delay = audio.emplace(number, 100ms).first->second)
      playout.add_audio(number, *delay);
    if (const auto delay = pictures.emplace(number, 100ms).first->second)
      playout.add_picture(number, *delay);
  }
  return playout;
}

TEST(Playout, SoundIsMissedOnlyPastTheBuffer) {
  EXPECT_FALSE(played({{50, 300ms}}).misses_sound(kWindow));
  EXPECT_TRUE(played({{50, 301ms}}).misses_sound(kWindow));
  EXPECT_FALSE(played({{50, 301ms}}).loses_sound(kWindow));
  EXPECT_TRUE(played({{50, std::nullopt}}).misses_sound(kWindow));
  EXPECT_TRUE(played({{50, std::nullopt}}).loses_sound(kWindow));
}

TEST(Playout, APageConcealsWhatIsLaterThanRecentPacketsWere) {
  EXPECT_EQ(played({}).concealed(kWindow), 0ms);
  EXPECT_EQ(played({{50, std::nullopt}}).concealed(kWindow), kAudioInterval);
  // The next packet is played in its place.
  EXPECT_EQ(played({{50, 200ms}}).concealed(kWindow), kAudioInterval);
  // A gap of 100 ms, of which the buffer covers 15.
  const Exceptions held{{50, 200ms}, {51, 180ms}, {52, 160ms}, {53, 140ms}, {54, 120ms}};
  EXPECT_EQ(played(held).concealed(kWindow), 85ms);
  EXPECT_FALSE(played(held).misses_sound(kWindow));
}

TEST(Playout, EachSpeakerHasItsOwnDelay) {
  Playout::Window window = kWindow;
  window.speakers[97] = kNoNode;
  window.speakers[98] = window.speakers[99] = 2;
  EXPECT_FALSE(played({{97, std::nullopt}, {98, 500ms}, {99, 500ms}}).misses_sound(window));
}

TEST(Playout, ThePictureFreezesWhenFramesAreMissingOrLate) {
  Exceptions missing{{20, std::nullopt}, {21, std::nullopt}, {22, std::nullopt}};
  EXPECT_FALSE(played({}, missing).freezes(kWindow, kFps, kFreeze));
  missing[23] = std::nullopt;
  EXPECT_TRUE(played({}, missing).freezes(kWindow, kFps, kFreeze));
  EXPECT_FALSE(played({}, {{20, 440ms}}).freezes(kWindow, kFps, kFreeze));
  EXPECT_TRUE(played({}, {{20, 450ms}}).freezes(kWindow, kFps, kFreeze));
}

class Noticed : public ScriptedCall {};

TEST_F(Noticed, OnlyThoseWhoWentWithoutAreCounted) {
  observer.struck(now, 0, 0, Blow::kDisturbs);
  play(1020ms);  // between two frames
  starve({3}, 20ms);
  starve({4}, 400ms);
  finish();
  const EventResults& event = results.events.at(0);
  EXPECT_EQ(event.listeners, kNodes);
  EXPECT_EQ(event.missed_sound, 2);
  EXPECT_EQ(event.lost_sound, 2);
  EXPECT_EQ(event.froze, 1);
}

}  // namespace
}  // namespace lanternhall::check
