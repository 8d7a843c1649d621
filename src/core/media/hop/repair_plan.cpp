#include "core/media/hop/repair_plan.h"

#include <algorithm>

#include "core/media/wire/packet.h"

namespace lanternhall::media {
namespace {

// The share of a hop's audio packets that may be missed. That is one in about seven minutes of
// speech.
constexpr float kAudioMissed = 5e-5F;
// A resend goes several times and so does its report, so a round fails less often than a datagram.
constexpr float kFailedRoundsPerLoss = 0.3F;
constexpr uint32_t kMostAudioTries = 6;

// Prices are in datagrams. A frame's spares are large, and delay those behind them just when time
// is short.
constexpr float kLateFramePrice = 60;
// The price of a picture that has been frozen until its deadline.
constexpr float kFreezePrice = 18;
constexpr int kMostRoundsWeighed = 3;
constexpr uint32_t kMostSpareForOne = 5;

struct Choice {
  uint32_t spare = 0;
  float cost = 0;
};

Choice cheapest(uint32_t needed, float loss, float failure_price) {
  float exactly = 1;  // the chance that the last needed arrival is the last datagram sent
  for (uint32_t count = 0; count < needed; ++count) exactly *= 1 - loss;
  float failure = 1 - exactly;
  Choice best{0, failure * failure_price};
  float wasted = 0;  // a datagram that leaves the group still short would have been resent anyway
  for (uint32_t spare = 1; spare < needed + kMostSpareForOne; ++spare) {
    const auto sent = static_cast<float>(spare);
    if (wasted >= best.cost) break;
    exactly *= loss * static_cast<float>(needed + spare - 1) / sent;
    failure -= exactly;
    wasted += 1 - failure;
    const float cost = wasted + failure * failure_price;
    if (cost < best.cost) best = {spare, cost};
  }
  return best;
}

// A viewer notices the longest wait, and hardly the short ones.
float freeze_price(Duration age) {
  const auto share = static_cast<float>(to_ms(age) / to_ms(kPlayable));
  return kFreezePrice * share * share * share * share;
}

// What the listeners lose if that many rounds have failed, and the next does too.
float lost_round_price(const Odds& odds, int failed) {
  const auto listeners = static_cast<float>(odds.listeners);
  const Duration age = odds.age + failed * odds.round;
  return (1 + listeners) * (freeze_price(age + odds.round) - freeze_price(age));
}

}  // namespace

uint32_t audio_tries(const Odds& odds) {
  float missed = odds.loss * static_cast<float>(1 + odds.listeners);
  for (int round = 0; round < std::min(odds.later_rounds, kMostRoundsWeighed); ++round) {
    missed *= odds.loss * kFailedRoundsPerLoss;
  }
  uint32_t tries = 1;
  for (; tries < kMostAudioTries && missed > kAudioMissed * odds.scarcity; ++tries)
    missed *= odds.loss;
  return tries;
}

uint32_t spare_datagrams(uint32_t needed, const Odds& odds) {
  const auto listeners = static_cast<float>(odds.listeners);
  float price = kLateFramePrice * (1 + listeners) / odds.scarcity;
  for (int round = std::min(odds.later_rounds, kMostRoundsWeighed) - 1; round >= 0; --round) {
    price = 1 + cheapest(1, odds.loss, price).cost + lost_round_price(odds, round) / odds.scarcity;
  }
  return cheapest(needed, odds.loss, price).spare;
}

}  // namespace lanternhall::media
