#include "rtp/capture_clock.h"

#include <algorithm>

namespace lanternhall::rtp {
namespace {

// Nobody sees less than this, and each correction is a small jolt to a player.
constexpr Duration kTolerance = 20ms;
constexpr Duration kWindow = 1s;
// Past these a timestamp is of another run of the encoder.
constexpr Duration kLongestEncoding = 10s;
constexpr Duration kFurthestAhead = 1s;
constexpr double kMostDrift = 1.0005;
constexpr Duration kLongestWait =
    500ms;  // past it, the encoder's clock has been set or stands still
constexpr size_t kMostReports = 8;

}  // namespace

// A report may have waited to be read, which the encoder's clock shows beside its last report.
void CaptureClock::on_report(Time now, const SenderReport& report) {
  Time sent = now;
  if (const auto last = std::ranges::find(reports_, report.ssrc, &Anchor::ssrc);
      last != reports_.end()) {
    const Time latest = last->time + scaled(report.time - last->encoder_time, kMostDrift);
    if (now - latest < kLongestWait) sent = std::min(now, latest);
    reports_.erase(last);
  }
  if (reports_.size() == kMostReports) reports_.erase(reports_.begin());
  reports_.push_back({report.ssrc, report.timestamp, sent, report.time});
}

CaptureClock::Reading CaptureClock::read(Time now, const Packet& packet, uint32_t clock_hz,
                                         bool use_report) {
  const auto by = [&](const std::optional<Anchor>& anchor) -> std::optional<Time> {
    if (!anchor || anchor->ssrc != packet.ssrc) return std::nullopt;
    const Time time = anchor->time + time_from(anchor->timestamp, packet.timestamp, clock_hz);
    if (time < now - kLongestEncoding || time > now + kFurthestAhead) return std::nullopt;
    return time;
  };
  const auto report = std::ranges::find(reports_, packet.ssrc, &Anchor::ssrc);
  const std::optional<Time> reported = report == reports_.end() ? std::nullopt : by(*report);
  const std::optional<Time> before = by(anchor_);
  if (!before && anchor_ && anchor_->ssrc == packet.ssrc) lost_track_ = now;
  Time time = before.value_or(now);
  least_delay_ = std::min(least_delay_, now - time);
  const bool window_over = now - anchored_ >= kWindow;

  Duration error{};
  has_report_ = reported.has_value();
  if (reported && use_report) {
    error = *reported - time;
  } else if (window_over || least_delay_ < Duration{}) {
    error = least_delay_;
  }
  const bool corrected = std::chrono::abs(error) > kTolerance;
  if (corrected) time += error;
  if (corrected || window_over || !before) {
    anchor_ = {packet.ssrc, packet.timestamp, time};
    anchored_ = now;
    least_delay_ = Duration::max();
  }
  // After a long stop, the backlog's first packet passes for new, and the rest only put that right.
  const bool foretold = before && now - lost_track_ >= kWindow;
  return {time, corrected && foretold ? error : Duration{}};
}

}  // namespace lanternhall::rtp
