#include "browser/carrier/processor_gauge.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace lanternhall::browser {
namespace {

// journal/cost-of-a-tab.md has the measurements behind these.
constexpr double kKeptEachSecond = 0.9;
// Waking for a turn costs as much as three datagrams, and a relay handles seven in a turn.
constexpr double kWorkOfATurn = 3;
constexpr double kDatagramsInARelaysTurn = 7;
constexpr double kLeastWork = 2000;
constexpr double kLeastChange = 0.25;
// A longer turn did something else too, such as applying a snapshot.
constexpr Duration kMostForADatagram = 2ms;
// A browser's clock may be too coarse to show any time at all.
constexpr Duration kLeastForADatagram = 10us;
constexpr Duration kStall = 50ms;
// So many of the last ten seconds must have had one. It is over when none of the last 32 has.
constexpr int kStalledSeconds = 4;
constexpr uint32_t kLastTen = (1U << 10) - 1;

}  // namespace

bool ProcessorGauge::on_turn(const Turn& turn) {
  const Time waited_from = std::min(std::exchange(due_, turn.next_due), turn.began);
  if (turn.ended - waited_from > kStall) stalled_seconds_ |= 1;
  busy_seconds_ +=
      to_seconds(std::min(turn.ended - turn.began, turn.datagrams * kMostForADatagram));
  if (turn.datagrams > 0) work_ += kWorkOfATurn + turn.datagrams;
  if (turn.ended < next_review_) return false;
  next_review_ = turn.ended + 1s;
  return review();
}

bool ProcessorGauge::review() {
  const std::pair before(datagrams_per_second_, stalls_);
  if (work_ >= kLeastWork) {
    const double each = busy_seconds_ / work_ * (1 + kWorkOfATurn / kDatagramsInARelaysTurn);
    const double rate = 1 / std::max(each, to_seconds(kLeastForADatagram));
    if (std::abs(rate - datagrams_per_second_) > kLeastChange * datagrams_per_second_)
      datagrams_per_second_ = static_cast<uint32_t>(rate);
    busy_seconds_ *= kKeptEachSecond;
    work_ *= kKeptEachSecond;
  }
  stalls_ = stalls_ ? stalled_seconds_ != 0
                    : std::popcount(stalled_seconds_ & kLastTen) >= kStalledSeconds;
  stalled_seconds_ <<= 1;
  return before != std::pair(datagrams_per_second_, stalls_);
}

}  // namespace lanternhall::browser
