#include "core/media/hop/hop_receiver.h"

namespace lanternhall::media {
namespace {

constexpr Duration kLeastReordering = 1ms;
constexpr Duration kMostReordering = 60ms;
constexpr int kReorderingDecay = 512;  // datagrams
constexpr Duration kLossReportedFor = 500ms;
constexpr Duration kLeastReportSpacing = 5ms;
constexpr Duration kSparingReportSpacing = 60ms;
// A loss is reported again after each of these waits, last first, to outlast a burst on the way
// back.
constexpr std::array<Duration, 3> kRepeatWaits{35ms, 20ms, 8ms};
// If the first datagram of a session has a higher number than this, the earlier ones were not lost.
// This end has only forgotten the session.
constexpr Sequence kMostLostAtStart = 256;
constexpr Sequence kBurstLength = 4;
constexpr Duration kStarvedAfter = 40ms;
constexpr Duration kStarvationReportSpacing = 20ms;
constexpr Duration kBurstsRemembered = 3s;

}  // namespace

void HopReceiver::on_datagram(Time now, const HopHeader& header) {
  if (header.session != session_) {
    if (header.session == replaced_session_ && now - began_ < kKept) return;
    begin_session(now, header);
  }
  note_arrival(now, nearest_sequence(header.sequence, end_));
  last_arrival_ = now;
}

void HopReceiver::begin_session(Time now, const HopHeader& header) {
  const std::optional<uint8_t> replaced = session_;
  *this = HopReceiver(pace_);
  replaced_session_ = replaced;
  session_ = header.session;
  began_ = now;
  settled_ = end_ = header.sequence > kMostLostAtStart ? header.sequence : 0;
  hurry();
}

void HopReceiver::hurry() { repeats_owed_ = kRepeatWaits.size(); }

void HopReceiver::note_arrival(Time now, Sequence sequence) {
  reordering_ = std::max(reordering_ - reordering_ / kReorderingDecay, kLeastReordering);
  if (static_cast<int32_t>(sequence - end_) < 0) {
    note_straggler(now, sequence);
    return;
  }
  if (sequence - end_ >= kBurstLength && now - last_arrival_ >= kStarvedAfter) burst_at_ = now;
  if (sequence != end_) gaps_.push({sequence, now});
  for (; end_ != sequence; ++end_) arrived_[end_ % kWindow] = false;
  arrived_[end_++ % kWindow] = true;
  if (end_ - settled_ > kWindow) settled_ = end_ - kWindow;
}

void HopReceiver::note_straggler(Time now, Sequence sequence) {
  if (end_ - sequence > kWindow) return;
  arrived_[sequence % kWindow] = true;
  Time noticed = now;
  if (static_cast<int32_t>(sequence - settled_) < 0) {
    noticed = now - reordering_ - kLeastReordering;  // it was given up too soon
  } else {
    for (auto at = gaps_.first(); at != gaps_.end(); ++at) {
      noticed = gaps_[at].noticed;
      if (static_cast<int32_t>(sequence - gaps_[at].end) < 0) break;
    }
  }
  reordering_ = std::clamp(now - noticed + kLeastReordering, reordering_, kMostReordering);
}

void HopReceiver::settle(Time now) {
  for (; settled_ != end_; ++settled_) {
    if (arrived_[settled_ % kWindow]) continue;
    while (static_cast<int32_t>(gaps_.front().end - settled_) <= 0) gaps_.pop();
    if (now < gaps_.front().noticed + reordering_) return;
    if (!unreported_loss_) losses_.push({settled_, now});
    unreported_loss_ = true;
  }
  gaps_.clear();
}

Duration HopReceiver::least_spacing() const {
  return sparing_ ? kSparingReportSpacing : kLeastReportSpacing;
}

Time HopReceiver::deadline() const {
  const Time soonest = last_report_ + least_spacing();
  if (unreported_loss_) return soonest;
  if (losses_.empty()) return starvation_report_due();
  const Time repeat =
      repeats_owed_ == kRepeatWaits.size() ? last_report_ + kRepeatWaits.back() : kNever;
  if (gaps_.empty()) return std::min(repeat, starvation_report_due());
  return std::min(repeat, std::max(gaps_.front().noticed + reordering_, soonest));
}

// A burst shows as loss only once it is over. Where bursts keep coming, silence is reported at
// once, so that the resends are already on their way by then.
Time HopReceiver::starvation_report_due() const {
  const bool expected = last_arrival_ - burst_at_ < kBurstsRemembered && settled_ == end_;
  if (!expected || sparing_ || last_report_ - last_arrival_ > kPlayable) return kNever;
  return std::max(last_arrival_ + kStarvedAfter, last_report_ + kStarvationReportSpacing);
}

bool HopReceiver::report_due(Time now) {
  settle(now);
  const Duration since = now - last_report_;
  if (unreported_loss_) return since >= least_spacing();
  if (now >= starvation_report_due()) return true;
  if (repeats_owed_ > 0) return since >= kRepeatWaits[repeats_owed_ - 1];
  return since >= (losses_.empty() ? pace_.calm : pace_.troubled) && last_arrival_ > last_report_;
}

void HopReceiver::write_report(Time now, Writer& out, const Audience& audience, bool wants_video) {
  while (!losses_.empty() && now - losses_.front().noticed > kLossReportedFor) losses_.pop();
  const uint32_t known = kWindow - (end_ - settled_);
  const uint32_t span = losses_.empty() ? 0 : std::min(settled_ - losses_.front().end, known);
  std::array<uint8_t, kWindow / 8> bits{};
  for (uint32_t back = 0; back < span; ++back) {
    bits[back / 8] |= static_cast<int>(!arrived_[(settled_ - 1 - back) % kWindow]) << (back % 8);
  }
  media::write_report(out, {.session = session_.value_or(0),
                            .wants_video = wants_video,
                            .settled = static_cast<uint16_t>(settled_),
                            .starved = now >= starvation_report_due(),
                            .reordering = reordering_,
                            .audience = audience,
                            .losses = std::span(bits).first((span + 7) / 8)});
  if (unreported_loss_) {
    repeats_owed_ = sparing_ ? 0 : kRepeatWaits.size();
  } else if (repeats_owed_ > 0) {
    --repeats_owed_;
  }
  unreported_loss_ = false;
  last_report_ = now;
}

}  // namespace lanternhall::media
