#include "core/link/transport.h"

#include <algorithm>
#include <cmath>

namespace lanternhall {
namespace {

// Chance that independent loss alone swallows the pulses of one whole limit.
constexpr double kFalseAlarm = 1e-4;
constexpr double kFewestPulses = 2;
constexpr Duration kLongestJitter = 60ms;
// Bursts' lengths fall off exponentially, so about one in a thousand is this many times the mean.
constexpr double kOutagesCovered = 7;
constexpr Duration kLongestLimit = 2s;

}  // namespace

Duration Contact::silence_limit(Duration pulse) const {
  const double chance = std::clamp<double>(loss, kFalseAlarm, 0.9);
  const double pulses = std::max(kFewestPulses, std::log(kFalseAlarm) / std::log(chance));
  const Duration by_chance = scaled(pulse, pulses) + std::min(round_trip_spread, kLongestJitter);
  return std::min(std::max(by_chance, pulse + scaled(outage, kOutagesCovered)) + pulse / 2,
                  kLongestLimit);
}

}  // namespace lanternhall
