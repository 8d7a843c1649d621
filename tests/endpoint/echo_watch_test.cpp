#include "endpoint/audio/echo_watch.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "endpoint/fake_page.h"

namespace lanternhall::endpoint {
namespace {

constexpr Samples kReport = samples_in(8ms);

// Syllables and pauses of uneven length and loudness.
Sound speech(uint32_t seed, Duration length) {
  std::minstd_rand random(seed);
  Sound sound;
  while (std::ssize(sound) < samples_in(length)) {
    const float loudness = random() % 3 == 0 ? 0 : static_cast<float>(random() % 100) / 100;
    for (Samples left = samples_in(80ms + random() % 250 * 1ms); left > 0; --left)
      sound.push_back(loudness * tone_at(std::ssize(sound)));
  }
  sound.resize(samples_in(length));
  return sound;
}

Sound echo_of(Sound sound, Duration delay, float gain) {
  sound.insert(sound.begin(), samples_in(delay), 0);
  for (float& sample : sound) sample *= gain;
  return sound;
}

std::optional<Duration> noticed_after(SoundView played, SoundView recorded) {
  EchoWatch watch;
  for (Samples at = 0; at + kReport <= std::ssize(played); at += kReport) {
    // The mixer tells of it in larger steps, once it has been played.
    if (constexpr Samples kNews = 4 * kReport; at > 0 && at % kNews == 0) {
      const SoundView past = played.subspan(at - kNews, kNews);
      watch.on_played(std::inner_product(past.begin(), past.end(), past.begin(), 0.0) / kNews);
    }
    if (watch.on_recorded(recorded.subspan(at, kReport), kSampleHz)) return length_of(at);
  }
  return std::nullopt;
}

TEST(EchoWatch, NoticesAnEchoWithinFiveSecondsAtAnyUsualDelay) {
  const Sound played = speech(1, 10s);
  for (const Duration delay : {20ms, 150ms, 600ms})
    EXPECT_LT(noticed_after(played, echo_of(played, delay, 0.3F)).value_or(1h), 5s);
}

TEST(EchoWatch, TakesNeitherAnotherTalkerNorACancelledEchoForOne) {
  const Sound played = speech(1, 2min);
  EXPECT_EQ(noticed_after(played, speech(2, 2min)), std::nullopt);
  EXPECT_EQ(noticed_after(played, echo_of(played, 150ms, 0.01F)), std::nullopt);
}

}  // namespace
}  // namespace lanternhall::endpoint
