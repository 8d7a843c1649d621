#include "core/flow/inflow.h"

#include <utility>

namespace lanternhall::flow {
namespace {

// A queue builds up step by step. Delay that jumps between two close datagrams is a stall.
constexpr Duration kStall = 75ms;
constexpr Duration kCloseTogether = 300ms;
constexpr Duration kStallAftermath = 500ms;
// A gap in the numbers after this silence is an outage, not loss.
constexpr Duration kOutage = 500ms;
// Four times what the sender's pacer lets its video queue.
constexpr Duration kSurge = 80ms;
constexpr float kGapWeight = 1.F / 8;

constexpr Duration kFeedbackSpacing = 90ms;
constexpr Duration kLongestWithoutFeedback = 260ms;
constexpr uint32_t kBytesWorthFeedback = 1200;
constexpr Duration kOldestEcho = 2s;
constexpr Duration kSizePeriod = 400ms;

}  // namespace

Duration Inflow::on_datagram(Time now, const Arrival& arrival, Downlink& downlink) {
  ++arrived_;
  bytes_ += arrival.wire_bytes;
  if (now >= size_period_ends_) {
    earlier_largest_ = now - size_period_ends_ < kSizePeriod ? largest_ : 0;
    largest_ = 0;
    size_period_ends_ = now + kSizePeriod;
  }
  largest_ = std::max(largest_, static_cast<uint16_t>(arrival.wire_bytes));
  if (arrival.gaps_are_loss) {
    after_gap_ = arrival.advance > 1;
    gap_share_ += ((after_gap_ ? 1.F : 0.F) - gap_share_) * kGapWeight;
  }
  size_t lost = 0;
  if (arrival.gaps_are_loss && now - last_arrival_ < kOutage) {
    lost = std::max<uint64_t>(arrival.advance, 1) - 1;
    lost_ += static_cast<int16_t>(arrival.advance - 1);
    loss_.on_arrival(arrival.advance);
    downlink.loss.on_arrival(arrival.advance);
  }
  if (arrival.advance > 0) note_stall(now, arrival.sent);
  last_sent_ = arrival.sent;
  last_arrival_ = now;
  const Duration lateness = delay_.add(now, arrival.sent);
  if (arrival.through_downlink_from != kNobody) {
    if (arrival.advance > 0) note_lateness(now, lateness, downlink);
    downlink.gauge.on_datagram(now, arrival.through_downlink_from, arrival.wire_bytes, lost,
                               delay_.latest());
  }
  if (arrival.beside_feed) {
    beside_feed_.add(arrival.wire_bytes);
    downlink.beside_feed.add(arrival.wire_bytes);
  }
  return lateness;
}

// One direction cannot take longer than the whole round trip. If it seems to, the least delay that
// it is compared with is wrong. Stamps wrap, so a datagram that has waited for over 8 s, as in a
// stopped peer's socket, can look early.
void Inflow::on_round_trip(Duration round_trip) {
  if (round_trip < Duration{}) return;
  if (delay_.latest() > round_trip + kStandingQueue) forget_delay();
  delay_.limit_rise(round_trip);
}

// A link that stalls again before its backlog has gone is a slow one.
void Inflow::note_stall(Time now, Stamp sent) {
  const Duration spacing = stamp_difference(sent, last_sent_);
  if (now - last_arrival_ - spacing <= kStall || abs(spacing) >= kCloseTogether) return;
  stall_ended_ = delay_.standing_queue() < 2 * kStandingQueue ? now : kLongAgo;
}

// An uplink that fades fills its modem's queue in a tenth of a second, long before that could be
// seen as a standing queue. So the sender is told at once of a queue that grows and is not at this
// end.
void Inflow::note_lateness(Time now, Duration lateness, Downlink& downlink) {
  lag_.note(now, lateness);
  if (lateness < Lag::kLate) downlink.punctual_at = now;
  const bool surges = lateness >= kSurge && downlink.punctual_at > lag_.since();
  if (!std::exchange(surges_, surges) && surges) hurry_feedback();
}

std::optional<Duration> Inflow::queue(Time now) const {
  if (surges_) return delay_.latest();
  const Duration standing = delay_.standing_queue();
  if (standing >= kStandingQueue / 2 && now - stall_ended_ < kStallAftermath) return std::nullopt;
  return standing;
}

bool Inflow::has_news(Time now, const Downlink& downlink) const {
  const bool restated = told_edition_ != downlink.gauge.edition();
  return (restated || now - last_feedback_ >= kFeedbackSpacing) && bytes_ != bytes_at_feedback_ &&
         now - last_arrival_ < kOldestEcho;
}

bool Inflow::owes_feedback(Time now, const Downlink& downlink) const {
  if (!has_news(now, downlink)) return false;
  const bool restated = told_edition_ != downlink.gauge.edition();
  if (surges_) return true;
  // A sender that is holding its video back sends little, and must still be told when it may go on.
  if (bytes_ - bytes_at_feedback_ < kBytesWorthFeedback) return restated && told_to_yield_;
  return restated || downlink.gauge.limited() || told_of_queue_ || queue(now) >= kStandingQueue ||
         now - last_feedback_ >= kLongestWithoutFeedback;
}

Feedback Inflow::write_feedback(Time now, const Downlink& downlink) {
  const std::optional<Duration> standing = queue(now);
  const bool streams = bytes_ - bytes_at_feedback_ >= kBytesWorthFeedback;
  if (now > last_feedback_) beside_feed_.sample(now - last_feedback_, Downlink::kMemory);
  last_feedback_ = now;
  bytes_at_feedback_ = bytes_;
  told_of_queue_ = standing >= kStandingQueue;
  told_edition_ = downlink.gauge.edition();
  const Statement statement =
      downlink.gauge.statement(std::max(downlink.beside_feed.kbps() - beside_feed_.kbps(), 0.));
  told_to_yield_ = statement.yielding() && (told_to_yield_ || streams);
  Feedback feedback{.echo = static_cast<Stamp>(last_sent_ + (now - last_arrival_) / kStampUnit),
                    .arrived = static_cast<uint16_t>(arrived_),
                    .lost = lost(),
                    .bytes = static_cast<uint16_t>(bytes_ / Feedback::kBytesUnit),
                    .queue = standing ? Feedback::units(*standing) : Feedback::kUnknown,
                    .downlink = Feedback::units(downlink.queue),
                    .largest = std::max(largest_, earlier_largest_),
                    .surge = surges_,
                    .crowded = downlink.crowded};
  feedback.state(statement);
  return feedback;
}

}  // namespace lanternhall::flow
