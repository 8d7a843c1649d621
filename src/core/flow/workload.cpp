#include "core/flow/workload.h"

#include <algorithm>
#include <utility>

namespace lanternhall::flow {
namespace {

// As long as video may queue in the modem.
constexpr Duration kVideoBacklog = 20ms;
constexpr Duration kLongestBacklog = 200ms;
// The rest is for keyframes and repair, and for the error of the page's gauge.
constexpr double kUsableShare = 0.85;
// A datagram that has arrived counts only once it is handled. If video filled the processor, a
// burst of those would never drain, and audio would wait behind it.
constexpr double kBusiestShare = 0.85;
constexpr Duration kMemory = 1s;
// Of video, with its share of the reports that come back.
constexpr double kKbitInADatagram = 6;
// Audio and the talker's smallest picture, for a few children.
constexpr double kLeastKbps = 1500;

}  // namespace

void Workload::charge(Time now) {
  if (capacity_ == 0) return;
  ++count_;
  const Duration work = scaled(Duration{1s} / capacity_, 1 / kBusiestShare);
  busy_until_ = std::clamp(busy_until_, now, now + kLongestBacklog) + work;
}

void Workload::charge_connection(Time now) {
  constexpr int kDatagramsOfWork = 150;  // see journal/sixty-browsers.md
  for (int datagram = 0; datagram < kDatagramsOfWork; ++datagram) charge(now);
}

Time Workload::clear_at(Priority priority) const {
  return priority <= Priority::kAudio || capacity_ == 0 ? kLongAgo : busy_until_ - kVideoBacklog;
}

void Workload::review(Duration span, double sent_kbps) {
  if (capacity_ == 0 || span <= Duration{}) return;
  const double idle = kUsableShare * capacity_ - std::exchange(count_, 0) / to_seconds(span);
  const double kbps = sent_kbps + idle * kKbitInADatagram;
  const double weight = kbps_ == kNoLimit ? 1 : std::min(to_ms(span) / to_ms(kMemory), 1.);
  spare_kbps_ += (kbps - spare_kbps_) * weight;
  kbps_ = static_cast<uint32_t>(std::clamp<double>(spare_kbps_, kLeastKbps, kNoLimit - 1));
}

}  // namespace lanternhall::flow
