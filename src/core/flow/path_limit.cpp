#include "core/flow/path_limit.h"

#include <cmath>
#include <utility>

namespace lanternhall::flow {
namespace {

// A queue on the uplink shows on every path too, so the uplink is tried first.
constexpr uint8_t kPatience = 4;
constexpr Duration kLongestWait = 1s;
constexpr Duration kOverdrawn = 100ms;
constexpr Duration kAnswerOverdue = 250ms;
// Video waits only once so many feedback reports in a row are missing that random loss would
// explain it less often than this.
constexpr double kChanceOfSilence = 1e-4;
constexpr int kAnswersAveraged = 8;
constexpr Duration kLookAgainAfter = 25ms;

constexpr double kLeastLoadKbps = 200;
constexpr Duration kLoadShowsAfter = 400ms;
constexpr Duration kFirstRest = 300ms;
constexpr Duration kLongestRest = 8s;
constexpr Duration kRelapseWithin = 10s;
constexpr double kRise = 1.06;  // at each review
constexpr double kLeastNeedKbps = 1000;
constexpr double kHeadroom = 2;

// The longest gap between feedback reports that is tolerated, as a multiple of the usual gap.
int spacings_borne(double loss) {
  int count = PathLimit::kFewestMissed;
  while (count < 2 * PathLimit::kFewestMissed && std::pow(loss, count - 1) > kChanceOfSilence)
    ++count;
  return count;
}

}  // namespace

PathLimit::PathLimit(Time now, const Statement& stated)
    : throttle({kNoLimit, kNoLimit}, kPatience), newest_slot_(now.time_since_epoch() / kSlot) {
  follow(now, stated);
}

// All that was sent after the datagram which the feedback report answers has yet to pass the queue.
void PathLimit::follow(Time now, const Statement& stated, Duration round_trip) {
  stated_ = stated;
  unanswered_since_ = kNever;
  const Duration spacing = std::min(now - std::exchange(answered_at_, now), kSlowestAnswers);
  answer_spacing_ += (spacing - answer_spacing_) / kAnswersAveraged;
  downlink_.set_rate(now, stated.pace_kbps);
  if (stated.queue == Duration{}) return downlink_.hold_until(kLongAgo);
  advance(now);
  // A link that is too fast to state its rate is taken to have been kept just full.
  const Duration underway = stated.pace_kbps == kNoLimit
                                ? round_trip
                                : Duration{bytes_sent_within(round_trip) * 8000 / stated.pace_kbps};
  downlink_.hold_until(now + std::min(stated.queue + underway - round_trip, kLongestWait));
}

Time PathLimit::clear_at(Time now, Priority priority) const {
  const Time way = throttle.clear_at(now, priority);
  if (priority <= Priority::kAudio) return way;
  // A link that has dropped to nothing, at either end, cannot say so, and audio would wait behind
  // all the video that it was sent. So video stops when feedback reports stop. A member with a
  // limited downlink sends them as often as it can.
  const Duration overdue = stated_.kbps != kNoLimit
                               ? kAnswerOverdue
                               : std::max(kAnswerOverdue, spacings_borne_ * answer_spacing_);
  const bool silent = unanswered_since_ < now - overdue;
  const Time downlink = silent ? kNever : downlink_.clear_at(now, priority);
  // The next feedback report may end the wait.
  return std::max(way, std::min(downlink, now + kLookAgainAfter));
}

void PathLimit::charge(Time now, size_t wire_bytes, Priority priority) {
  throttle.charge(now, wire_bytes, priority);
  if (downlink_.backlog(now) < kLongestWait) downlink_.charge(now, wire_bytes, priority);
  if (priority > Priority::kAudio) unanswered_since_ = std::min(unanswered_since_, now);
  overdrawn_ = downlink_.backlog(now) > kOverdrawn;
  advance(now);
  sent_[newest_slot_ % kSlots] += wire_bytes;
}

void PathLimit::advance(Time now) {
  const int64_t slot = now.time_since_epoch() / kSlot;
  newest_slot_ = std::max(newest_slot_, slot - kSlots);
  while (newest_slot_ < slot) sent_[++newest_slot_ % kSlots] = 0;
}

size_t PathLimit::bytes_sent_within(Duration span) const {
  const int64_t slots = std::min({span / kSlot + 1, kSlots, newest_slot_ + 1});
  size_t bytes = 0;
  for (int64_t back = 0; back < slots; ++back) bytes += sent_[(newest_slot_ - back) % kSlots];
  return bytes;
}

// Just after a feed has opened, the delivered rate still reflects the time before it, and says
// nothing about the path.
void PathLimit::review(Time now, const Evidence& evidence) {
  spacings_borne_ = spacings_borne(evidence.return_loss);
  const bool loaded = throttle.sent_kbps() >= kLeastLoadKbps || throttle.on_trial();
  loaded_since_ = loaded ? std::min(loaded_since_, now) : kNever;
  const bool young = loaded && now - loaded_since_ < evidence.round_trip + kLoadShowsAfter;
  if (stated_.queue > Duration{} || young) return throttle.rest(now);
  if (throttle.review(now, evidence)) {
    relapsed_ = now - cut_at_ < rest_ + kRelapseWithin;
    rest_ = relapsed_ ? std::min(2 * rest_, kLongestRest) : kFirstRest;
    cut_at_ = now;
  } else if (throttle.rate().kbps != kNoLimit && !throttle.congested() && now - cut_at_ > rest_) {
    raise(now);
  }
}

// One cut may have been caused by a burst of loss or a stall, so the limit is then lifted at once.
// Only a limit that comes back is raised slowly.
void PathLimit::raise(Time now) {
  const double kbps = std::max(throttle.rate().kbps, Throttle::kLeastPaceKbps) * kRise;
  const double ample_kbps =
      kHeadroom * std::max({kLeastNeedKbps, throttle.sent_kbps(), throttle.sent_at_cut_kbps()});
  const uint32_t raised_kbps =
      relapsed_ && kbps < ample_kbps ? static_cast<uint32_t>(kbps) : kNoLimit;
  throttle.set_rate(now, {raised_kbps, std::max(raised_kbps, throttle.rate().pace_kbps)});
}

}  // namespace lanternhall::flow
