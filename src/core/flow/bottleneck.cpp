#include "core/flow/bottleneck.h"

namespace lanternhall::flow {
namespace {

// Used if the member states no uplink, until the first train has measured it: a rate that nearly
// every link has, and a pace at which a phone's modem fills more slowly than feedback comes.
constexpr uint32_t kUnknownKbps = 2500;
constexpr uint32_t kUnknownPaceKbps = 4000;
constexpr uint32_t kUnknownCeilingKbps = 200'000;
constexpr uint32_t kMostClaimKbps = 10'000'000;
constexpr double kPaceShare = 0.98;
constexpr uint32_t kBurstBeyondRate = 2;  // which the bucket pays for
constexpr Duration kFeedbackShowsWithin = 500ms;
constexpr uint8_t kUplinkPatience = 2;

}  // namespace

void Bottleneck::review(Time now, const Evidence& evidence, Random& random) {
  if (now - padded_at < kFeedbackShowsWithin) return throttle.rest(now);
  footing.on_delivered(now, evidence.outcomes.bytes);
  const uint32_t before_kbps = throttle.rate().kbps;
  if (!throttle.review(now, evidence)) return;
  ascent.on_cut(now, before_kbps, throttle, random);
  footing.on_collapse(throttle.rate().kbps);
}

void Bottleneck::on_train(Time now, const TrainResult& result, Random& random) {
  const bool slowed = ascent.on_result(now, result, throttle, random);
  if (throttle.rate().kbps > footing.ceiling_kbps()) {
    throttle.set_rate(now, {footing.ceiling_kbps(), footing.ceiling_kbps() * kBurstBeyondRate});
  }
  footing.on_train(result, slowed, throttle.rate().kbps);
}

bool Bottleneck::soak_due(Time now, uint32_t enough_kbps) const {
  return !throttle.congested() && !throttle.wary() &&
         footing.wants_soak(now, throttle, enough_kbps);
}

void Bottleneck::on_soak(Time now, const Soak::Finding& finding) {
  footing.on_soak(now, finding);
  const Throttle::Rate& rate = throttle.rate();
  if (finding.emptied) {
    throttle.set_rate(now, {finding.kbps, finding.kbps * kBurstBeyondRate});
  } else if (finding.kbps > rate.kbps) {
    throttle.set_rate(now, {finding.kbps, std::max(finding.kbps, rate.pace_kbps)});
  }
}

Bottleneck make_uplink(uint32_t claimed_kbps) {
  if (claimed_kbps == 0) {
    return {{{kUnknownKbps, kUnknownPaceKbps}, kUplinkPatience},
            {false, kUnknownCeilingKbps},
            Footing(false)};
  }
  const uint32_t kbps = std::min(claimed_kbps, kMostClaimKbps);
  const auto pace_kbps =
      std::max(static_cast<uint32_t>(kbps * kPaceShare), Throttle::kLeastPaceKbps);
  return {{{kbps, pace_kbps}, kUplinkPatience}, {true, kbps}, Footing(true)};
}

}  // namespace lanternhall::flow
