#include <gtest/gtest.h>

#include "core/base/random.h"
#include "endpoint/fake_page.h"
#include "rtp/g711.h"

namespace lanternhall::endpoint {
namespace {

// 20 ms of the tone, which holds whole periods of it.
Bytes tone_in_mu_law() {
  Bytes payload;
  for (Samples place = 0; place < 160; ++place) {
    const auto error = [&](int code) {
      return std::abs(static_cast<float>(rtp::mu_law_sample(code)) - 32768 * tone_at(place, 8000));
    };
    int best = 0;
    for (int code = 1; code < 256; ++code) best = error(code) < error(best) ? code : best;
    payload.push_back(best);
  }
  return payload;
}

class Playout : public testing::Test {
 protected:
  Playout() { buffer.set_codec(rtp::Codec::kPcmu); }

  void run(Duration length) {
    for (const Samples end = clock + samples_in(length); clock < end; clock += kBlock) {
      for (; next_send <= static_cast<double>(clock); next_send += 960 / sender_pace, ++sent) {
        if (const std::optional<Duration> wait = transit()) {
          on_the_way.emplace(static_cast<Samples>(next_send) + samples_in(*wait), sent);
        }
      }
      while (!on_the_way.empty() && on_the_way.begin()->first <= clock) {
        const uint32_t number = on_the_way.extract(on_the_way.begin()).mapped();
        waited = length_of(buffer.push(clock, {.sequence = static_cast<uint16_t>(number),
                                               .timestamp = number * 160 - 8000,
                                               .payload = payload}));
      }
      std::array<float, kBlock> block{};
      buffer.pull(clock, block);
      level = std::ranges::max(block);
      for (const float sample : block) {
        sharpest_step = std::max(sharpest_step, std::abs(sample - std::exchange(last, sample)));
      }
    }
  }
  Duration concealed() const { return length_of(totals.concealed); }

  JitterBuffer::Totals totals;
  JitterBuffer buffer{totals};
  Bytes payload = tone_in_mu_law();
  Random random{1};
  std::function<std::optional<Duration>()> transit = [] { return 20ms; };
  double sender_pace = 1;
  double next_send = 0;
  uint32_t sent = 0;
  Samples clock = 0;
  std::multimap<Samples, uint32_t> on_the_way;
  Duration waited{};  // by the latest packet
  float level = 0;    // of the latest block
  float last = 0;
  float sharpest_step = 0;
};

TEST_F(Playout, ACleanCallNeedsAtMost32Ms) {
  transit = [this] { return random.between(20ms, 24ms); };
  run(3s);
  EXPECT_LE(waited, 32ms);
  EXPECT_EQ(concealed(), 0ms);
  EXPECT_NEAR(level, 0.3, 0.02);
}

TEST_F(Playout, ItWaitsForRepairsWhileThereAreAnyAndThenCatchesUpWithoutAClick) {
  transit = [this] { return random.chance(0.1) ? 120ms : 20ms; };
  run(2s);
  const Duration learning = concealed();
  sharpest_step = 0;
  run(5s);
  transit = [] { return 20ms; };
  run(12s);
  EXPECT_LE(learning, 200ms);
  EXPECT_EQ(concealed(), learning);
  EXPECT_LE(waited, 32ms);
  EXPECT_LT(sharpest_step, 0.015);  // the tone's own is 0.01
}

TEST_F(Playout, ALostPacketIsConcealedAndALongerLossFades) {
  run(1s);
  transit = [this] { return sent == 55 || sent > 70 ? std::nullopt : std::optional(20ms); };
  for (int block = 0; block < 40; ++block) {
    run(10ms);
    EXPECT_GT(level, 0.2);
  }
  EXPECT_EQ(concealed(), 20ms);
  run(300ms);
  EXPECT_EQ(level, 0);
}

TEST_F(Playout, ARepairThatComesAfterTheLastWordIsNotPlayed) {
  transit = [this] { return sent > 50 ? std::nullopt : std::optional(sent == 48 ? 400ms : 20ms); };
  run(2s);
  EXPECT_EQ(totals.decoded, 50 * samples_in(20ms));
}

TEST_F(Playout, TheBacklogOfAnOutageIsSkipped) {
  run(1s);
  transit = [this] { return std::max<Duration>(4s - length_of(clock), 20ms); };
  run(3500ms);
  EXPECT_LE(waited, 330ms);
  run(13s);
  EXPECT_LE(waited, 32ms);
}

TEST_F(Playout, ALongerPathCostsOneGap) {
  run(1s);
  transit = [] { return 520ms; };
  run(3s);
  EXPECT_NEAR(to_ms(concealed()), 490, 20);
  EXPECT_LE(waited, 32ms);
}

TEST_F(Playout, ItFollowsASoundCardThatDrifts) {
  for (const double pace : {1.002, 0.998}) {
    sender_pace = pace;
    run(30s);
    EXPECT_LE(waited, 50ms);
    EXPECT_EQ(concealed(), 0ms);
  }
}

}  // namespace
}  // namespace lanternhall::endpoint
