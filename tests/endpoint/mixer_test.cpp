#include "endpoint/audio/mixer.h"

#include <gtest/gtest.h>

#include "endpoint/fake_page.h"

namespace lanternhall::endpoint {
namespace {

constexpr Samples kFrame = samples_in(20ms);

// A talker's packets come on time, to a card that takes a whole buffer at once.
class MixerAtACard {
 public:
  MixerAtACard(uint32_t hz, Samples buffer)
      : hz_(hz), buffer_(buffer), mixer_(hz, length_of(buffer, hz)) {}

  void run(Duration length) {
    for (const Samples end = played_ + samples_in(length, hz_); played_ < end;) {
      while (length_of(said_ + kFrame) <= length_of(played_, hz_)) say();
      for (Samples done = 0; done < buffer_; done += kQuantum) play();
    }
  }

  // The card's thread is held up, and the packets of that time then come together.
  void stall(Duration length) { played_ += samples_in(length, hz_); }

  bool is_loud = true;
  Duration loud_until{};
  JitterBuffer::Totals totals;

 private:
  static constexpr Samples kQuantum = 128;

  void say() {
    Sound frame(kFrame);
    for (float& sample : frame) sample = static_cast<float>(is_loud) * tone_at(said_++);
    Bytes message;
    append_struct(message, ToMixer{.voice = 1, .codec = rtp::Codec::kOpus});
    const Bytes packet = microphone_.take(Time{length_of(said_)}, frame).at(0);
    message.insert(message.end(), packet.begin(), packet.end());
    mixer_.on_message(message);
  }

  void play() {
    std::array<float, kQuantum> sound{};
    mixer_.render(sound);
    played_ += kQuantum;
    if (std::ranges::max(sound) > 0.1F) loud_until = length_of(played_, hz_);
    const Bytes report = mixer_.take_report();
    if (report.size() <= sizeof(MixReport)) return;
    ByteView voices = ByteView(report).subspan(sizeof(MixReport));
    totals += take_struct<VoiceReport>(voices).totals;
  }

  uint32_t hz_;
  Samples buffer_;
  Mixer mixer_;
  Microphone microphone_{1};
  Samples said_ = 0;
  Samples played_ = 0;
};

TEST(Mixer, SoonFeedsACardWithLargeBuffersWithoutGaps) {
  for (const Samples buffer : {8'064, 16'128}) {
    MixerAtACard card(48'000, buffer);
    card.run(5s);
    card.totals = {};
    card.run(25s);
    EXPECT_LT(length_of(card.totals.concealed), 100ms) << buffer;
    EXPECT_NEAR(to_seconds(length_of(card.totals.decoded)), 25, 0.5) << buffer;
  }
}

TEST(Mixer, PlaysWithoutGapsAfterAStallAndGivesTheDelayBack) {
  MixerAtACard card(44'100, 128);
  card.run(5s);
  card.stall(100ms);
  card.totals = {};
  card.run(20s);
  EXPECT_EQ(card.totals.concealed, 0);
  card.is_loud = false;
  card.run(1s);
  EXPECT_GT(card.loud_until, 25100ms);
  EXPECT_LT(card.loud_until, 25100ms + 55ms);
}

// Of that, 20 ms fill a packet and Opus takes 6.5.
TEST(Mixer, PlaysASteadyVoiceWithin55MsAtAnyRate) {
  for (const uint32_t hz : {16'000, 44'100, 48'000, 96'000}) {
    MixerAtACard card(hz, 128);
    card.run(10s);
    card.is_loud = false;
    card.run(1s);
    EXPECT_GT(card.loud_until, 10s) << hz;
    EXPECT_LT(card.loud_until, 10s + 55ms) << hz;
    EXPECT_EQ(card.totals.concealed, 0) << hz;
  }
}

TEST(Mixer, AHiddenPageMakesNoiseThatCountsButIsFaint) {
  Mixer mixer(kSampleHz);
  Bytes message;
  append_struct(message, ToMixer{.keeps_audible = true});
  mixer.on_message(message);
  Sound sound(kBlock);
  mixer.render(sound);
  EXPECT_NEAR(20 * std::log10(std::ranges::max(sound)), -66, 3);
}

}  // namespace
}  // namespace lanternhall::endpoint
