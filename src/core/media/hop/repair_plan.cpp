#include "core/media/hop/repair_plan.h"

#include <algorithm>

namespace lanternhall::media {
namespace {

// Prices are in datagrams.
constexpr float kLateFramePrice = 200;
// A round spent on this hop is one that each listener's own hop no longer has.
constexpr float kLostRoundPrice = 0.7F;
// A failed round usually leaves one datagram missing, and sometimes more.
constexpr float kTypicalShortfall = 1.3F;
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
  for (uint32_t spare = 1; spare < needed + kMostSpareForOne; ++spare) {
    const auto sent = static_cast<float>(spare);
    if (sent >= best.cost) break;
    exactly *= loss * static_cast<float>(needed + spare - 1) / sent;
    failure -= exactly;
    const float cost = sent + failure * failure_price;
    if (cost < best.cost) best = {spare, cost};
  }
  return best;
}

}  // namespace

uint32_t spare_datagrams(uint32_t needed, const Odds& odds) {
  const auto listeners = static_cast<float>(odds.listeners);
  float price = kLateFramePrice * (1 + listeners) / odds.scarcity;
  for (int round = 0; round < std::min(odds.later_rounds, kMostRoundsWeighed); ++round) {
    price = kTypicalShortfall * (1 + cheapest(1, odds.loss, price).cost) +
            kLostRoundPrice * listeners / odds.scarcity;
  }
  return cheapest(needed, odds.loss, price).spare;
}

}  // namespace lanternhall::media
