#include "core/flow/size_limit.h"

#include <array>

namespace lanternhall::flow {
namespace {

// IPv6's least, the usual tunnels, PPPoE and Ethernet.
constexpr std::array<size_t, 5> kUsualMtus{1280, 1400, 1420, 1492, 1500};
constexpr Duration kFirstPause = 500ms;
constexpr uint8_t kMostDoublings = 6;
constexpr Duration kFeedbackTime = 500ms;

}  // namespace

std::optional<size_t> SizeLimit::take_probe(Time now) {
  if (now < next_probe_ || proven_ >= kUsualMtus.back()) return std::nullopt;
  probed_ = static_cast<uint16_t>(*std::ranges::upper_bound(kUsualMtus, proven_));
  next_probe_ = now + kFirstPause * (1 << failed_probes_);
  failed_probes_ = std::min<uint8_t>(failed_probes_ + 1, kMostDoublings);
  return probed_;
}

void SizeLimit::on_feedback(Time now, size_t largest, Duration round_trip) {
  if (probed_ > proven_ && largest >= probed_) {
    proven_ = probed_;
    failed_probes_ = 0;
    next_probe_ = now;
  }
  if (largest < awaited_) {
    if (now - awaited_since_ < round_trip + kFeedbackTime) return;
    proven_ = static_cast<uint16_t>(std::max(largest, kLeastMtu));
    probed_ = 0;
  }
  awaited_ = 0;
  awaited_since_ = kNever;
}

}  // namespace lanternhall::flow
