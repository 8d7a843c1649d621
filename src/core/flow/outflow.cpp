#include "core/flow/outflow.h"

#include "core/flow/rate_meter.h"

namespace lanternhall::flow {
namespace {

constexpr Duration kShortestWindow = 170ms;
constexpr Duration kLongestSpacing = 700ms;  // any longer, and the flow or the path had stopped

}  // namespace

Duration Outflow::on_feedback(Time now, const Feedback& feedback, Stamp written) {
  const Mark mark{written, feedback.bytes};
  if (now - last_feedback_ > kLongestSpacing) {
    older_ = newer_ = mark;
    delivered_kbps_ = 0;
    outcomes_ = {};
  } else {
    outcomes_.arrived += static_cast<uint16_t>(feedback.arrived - newest_.arrived);
    outcomes_.lost += static_cast<int16_t>(feedback.lost - newest_.lost);
    outcomes_.bytes += static_cast<uint16_t>(feedback.bytes - newest_.bytes) * Feedback::kBytesUnit;
    if (stamp_difference(written, newer_.written) >= kShortestWindow) {
      older_ = std::exchange(newer_, mark);
    }
    const Duration window =
        std::max(stamp_difference(written, older_.written), kShortestWindow / 2);
    const size_t bytes = static_cast<uint16_t>(mark.bytes - older_.bytes) * Feedback::kBytesUnit;
    delivered_kbps_ = static_cast<float>(kbps_of(bytes, window));
  }
  totals_.arrived += static_cast<uint16_t>(feedback.arrived - newest_.arrived);
  totals_.lost += static_cast<int16_t>(feedback.lost - newest_.lost);
  newest_ = feedback;
  newest_written_ = written;
  last_feedback_ = now;
  const Duration round_trip = stamp_difference(stamp_of(now), feedback.echo);
  echoed_at_ = now - round_trip;
  return round_trip;
}

// Stamps wrap, so one that seems far ahead may be far behind.
bool Outflow::is_newest(Stamp written) const {
  const Duration later = stamp_difference(written, newest_written_);
  return later > Duration{} && later <= kLongestSpacing;
}

std::optional<Duration> Outflow::queue() const {
  if (newest_.queue == Feedback::kUnknown) return std::nullopt;
  return newest_.queue * Feedback::kQueueUnit;
}

}  // namespace lanternhall::flow
