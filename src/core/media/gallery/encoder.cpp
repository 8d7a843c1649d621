#include "core/media/gallery/encoder.h"

#include <cmath>

#include "core/media/uplink/room.h"

namespace lanternhall::media {
namespace {

constexpr Duration kPause = 100ms;
constexpr Duration kStillAfter = 1500ms;
constexpr Duration kFirstMeasure = 400ms;
constexpr Duration kRateSpan = 1500ms;
constexpr Duration kKeyframeSpan = 4s;
constexpr int kStepsWorthTelling = 3;
constexpr double kUsualStepsPerSecond = 1;
constexpr Duration kPeakHalvesIn = 8s;
// A size that was stopped is tried again after this long, since the scene may have become cheaper
// to encode.
constexpr Duration kRetryAfter = 20s;
// A size that did not fit is offered again only once it fits with this much to spare, or has fitted
// for this long.
constexpr double kRefitMargin = 1.1;
constexpr Duration kRefitAfter = 2s;
// Restarting costs an encoder time and a keyframe.
constexpr Duration kStopAfter = 2s;
constexpr Duration kTimeToShrink = 400ms;
constexpr double kAdviceHeadroom = 1.3;  // encoders undershoot
constexpr double kSizeRatio = 3;
constexpr double kAdviceShareOfRoom = 0.8;
constexpr double kAdviceWorthTelling = 0.12;
constexpr uint32_t kLeastAdviceKbps = 30;

}  // namespace

void Encoder::count(Time now, Lane index, const MediaPacket& packet) {
  Encoding& lane = lanes_[index];
  size_count_ = std::max(size_count_, size_of(index) + 1);
  (packet.keyframe ? lane.keyframes : lane.frames)
      .add(packet.payload.size() + kPacketOverheadBytes);
  lane.payload_bytes += packet.payload.size();
  lane.published = now;
}

void Encoder::stop() {
  lanes_ = {};
  sizes_ = {};
}

Lanes Encoder::made(Time now) const {
  Lanes lanes = 0;
  for (Lane index = 0; index < base_lane(size_count_); ++index) {
    const Size& size = sizes_[size_of(index)];
    const Encoding& lane = lanes_[index];
    const bool expected = size.stopped || now - size.resumed < kStillAfter;
    if (now - lane.published < kStillAfter || (expected && lane.rate > 0)) lanes |= bit_of(index);
  }
  return lanes & ((lanes & kBaseLanes) * 0b11);
}

Lanes Encoder::running(Time now) const {
  Lanes lanes = 0;
  for (Lane index = 0; index < base_lane(size_count_); ++index) {
    const Encoding& lane = lanes_[index];
    if (now - lane.published < 3 * kPause && lane.rate > 0) lanes |= bit_of(index);
  }
  return lanes;
}

uint32_t Encoder::kbps(Lanes lanes) const {
  uint32_t sum = 0;
  for (; lanes != 0; lanes &= lanes - 1) sum += rate_of_step(lanes_[std::countr_zero(lanes)].rate);
  return sum;
}

void Encoder::measure(Time now, Duration span) {
  const Lanes lanes = made(now);
  for (Lane index = 0; index < base_lane(size_count_); ++index) {
    Encoding& lane = lanes_[index];
    const Size& size = sizes_[size_of(index)];
    if ((lanes & bit_of(index)) == 0) {
      lane = {lane.published};
    } else if (size.stopped ? now - lane.published < kPause : now > size.measured_from) {
      measure(lane, span);
    }
    lane.frames.discard_sample();
    lane.keyframes.discard_sample();
    lane.payload_bytes = 0;
  }
  for (size_t index = 0; index < size_count_; ++index) follow_peak(index, span);
}

void Encoder::measure(Encoding& lane, Duration span) {
  // The first span is only partly filled, and a long one is a pause of this process.
  const bool first = lane.measured_for == Duration{};
  if (first) {
    lane.measured_for = 1us;
    lane.keyframes = {};
  }
  if (first || span > kStillAfter) return;
  lane.measured_for = std::min(lane.measured_for + span, kRateSpan);
  if (const size_t bytes = lane.frames.bytes() + lane.keyframes.bytes(); bytes > 0) {
    lane.payload_share = static_cast<double>(lane.payload_bytes) / static_cast<double>(bytes);
  }
  lane.frames.sample(span, lane.measured_for);
  lane.keyframes.sample(span, kKeyframeSpan);
  const RateStep rate = step_of_rate(lane.frames.kbps() + lane.keyframes.kbps());
  const bool settling = lane.measured_for < kRateSpan && lane.measured_for >= kFirstMeasure;
  if (std::abs(rate - lane.rate) >= kStepsWorthTelling - (settling ? 1 : 0)) lane.rate = rate;

  const double most = kUsualStepsPerSecond * to_seconds(span);
  lane.usual += lane.usual == 0 ? lane.rate : std::clamp(lane.rate - lane.usual, -most, most);
}

void Encoder::measure_afresh(size_t index) {
  for (Encoding& lane : lanes_of(index)) lane.measured_for = {};
}

// A size that is stopped cannot show that it has become cheaper. So it is taken to approach the
// usual multiple of the size below, and is tried again if that would fit.
void Encoder::follow_peak(size_t index, Duration span) {
  Size& size = sizes_[index];
  if (size.viable) {
    if (lanes_[base_lane(index)].measured_for < kPause) return;
    const auto usual = [&](Lane lane) {
      const auto step = static_cast<RateStep>(std::lround(lanes_[lane].usual));
      return rate_of_step(std::min(step, lanes_[lane].rate));
    };
    size.peak_kbps =
        std::max<double>(size.peak_kbps, usual(base_lane(index)) + usual(base_lane(index) + 1));
  } else if (index > 0) {
    const double least = std::min(size.peak_kbps, kSizeRatio * sizes_[index - 1].peak_kbps);
    size.peak_kbps =
        std::max(least, size.peak_kbps / std::exp2(to_ms(span) / to_ms(kPeakHalvesIn)));
  }
}

// Stopping the only picture until the meter shows that it has shrunk would cost seconds and a
// keyframe. So it is listed at its next ceiling, and measured afresh. If it did not shrink, it is
// not trusted again until it has fitted.
void Encoder::expect_to_shrink(Time now, size_t index) {
  Size& size = sizes_[index];
  const Lanes lanes = lanes_of_size(index) & running(now);
  if (kbps(lanes & kBaseLanes) <= size.room_kbps) {
    size.trusted = size.trusted || lanes_[base_lane(index)].measured_for >= kRateSpan / 2;
    return;
  }
  if (!size.fits || size.room_kbps * kAdviceShareOfRoom < kLeastAdviceKbps) return;
  if (std::exchange(size.trusted, false)) size.measured_from = now + kTimeToShrink / 2;
  if (now > size.measured_from + kTimeToShrink / 2) return;
  const double share = size.room_kbps * kAdviceShareOfRoom / kbps(lanes);
  for (Encoding& lane : lanes_of(index)) {
    if (lane.rate > 0) lane.rate = step_of_rate(rate_of_step(lane.rate) * share);
  }
  measure_afresh(index);
}

// The smallest size goes beside any other.
void Encoder::offer(Time now, uint32_t upload_kbps, Source& source) {
  const Lanes smallest = fit(lanes_at(kSmallest), kBest, source.offered);
  for (size_t index = 0; index < size_count_; ++index) {
    Size& size = sizes_[index];
    const Lanes lanes = lanes_of_size(index);
    const bool larger = (lanes & smallest) == 0;
    size.room_kbps = upload_kbps - std::min(upload_kbps, larger ? kbps(smallest) : 0);
    size.steady_kbps = larger ? size.room_kbps : steady_.update(now, size.room_kbps, kbps(lanes));
    if (!larger) expect_to_shrink(now, index);
    // At less than half its rate, a size looks no better than the one below.
    size.viable = !larger || 2 * kAdviceShareOfRoom * size.room_kbps >= size.peak_kbps;
    const uint32_t base_kbps = kbps(lanes & kBaseLanes);
    if (base_kbps > size.room_kbps) size.too_large_at = now;
    const bool needs_margin = !size.fits && now - size.too_large_at < kRefitAfter;
    size.fits = size.viable && base_kbps * (needs_margin ? kRefitMargin : 1) <= size.room_kbps;
    if (!size.fits || (larger && base_kbps == 0)) source.offered &= ~lanes;
  }
  std::ranges::transform(lanes_, source.rates.begin(), &Encoding::rate);
}

double Encoder::highest_kbps(size_t index) const {
  return std::max<double>(sizes_[index].peak_kbps, kbps(lanes_of_size(index)));
}

// The largest size is told the rate that fits on the way to every viewer. If the thinnest path
// would spoil it for all, that viewer takes a smaller size, or else goes without.
uint32_t Encoder::ceiling(size_t index, const Use& use) const {
  const double least = highest_kbps(index) * (size_count_ == 1 ? 0.5 : kAdviceHeadroom);
  double most = use.listeners_kbps;
  if (index + 1 < size_count_) most = std::min(most, highest_kbps(index + 1) / kSizeRatio);
  uint32_t room_kbps = sizes_[index].steady_kbps;
  if (index == 0 && !use.on_stage) room_kbps = std::min(room_kbps, use.tile_kbps);
  const double kbps = std::min(std::max(least, most), room_kbps * kAdviceShareOfRoom);
  const double share = lanes_[base_lane(index)].payload_share;
  return std::max(static_cast<uint32_t>(kbps * share), kLeastAdviceKbps);
}

std::optional<std::vector<uint32_t>> Encoder::advise(Time now, const Use& use) {
  const Lanes lanes = made(now) & kBaseLanes;
  for (size_t index = 0; index < size_count_; ++index) {
    const Lane base = base_lane(index);
    if ((lanes & bit_of(base)) != 0 && lanes_[base].rate == 0) return std::nullopt;
  }
  if (lanes == 0) return restart_stopped_sizes();

  // The smallest picture is told to shrink, and never to stop, while anyone wants any size.
  const Lanes used = use.carried | (use.wanted != 0 ? lanes_at(kLowest) : 0);
  std::vector<uint32_t> advice(size_count_);
  bool news = advice_.size() != advice.size();
  for (size_t index = 0; index < size_count_; ++index) {
    Size& size = sizes_[index];
    const bool shrinks = size.viable && !size.fits;
    const Lanes own = lanes_of_size(index);
    const bool missed =
        used != 0 && (own & lanes_above(used)) == own && (use.on_stage || (own & use.wanted) != 0);
    const bool retried = now - size.used >= kRetryAfter && (running(now) & own) == 0;
    // Only a new low counts, or a rate that wavers would keep a size that nobody wants on trial.
    const bool falling = kbps(own) < size.listed_kbps;
    if (falling || retried || (used & own) != 0) size.listed_kbps = kbps(own);
    const bool on_trial = shrinks || (missed && size.viable && (retried || falling));
    if ((used & own) != 0 || on_trial || size.used == kLongAgo) size.used = now;
    const bool stopped = now - size.used >= kStopAfter || (!size.viable && size.used < now);
    if (size.stopped && !stopped) {
      size.resumed = now;
      size.measured_from = now + kStillAfter / 2;
      if (on_trial && (running(now) & own) == 0) measure_afresh(index);
    }
    size.stopped = stopped;
    if (!stopped) advice[index] = running_advice_[index] = ceiling(index, use);
    news = news ||
           std::abs(1. * advice[index] - advice_[index]) > kAdviceWorthTelling * advice_[index];
  }
  if (!news) return std::nullopt;
  return advice_ = std::move(advice);
}

std::optional<std::vector<uint32_t>> Encoder::restart_stopped_sizes() {
  if (std::ranges::count(advice_, 0U) == 0) return std::nullopt;
  for (size_t index = 0; index < advice_.size(); ++index) {
    advice_[index] = std::max(running_advice_[index], kLeastAdviceKbps);
    sizes_[index] = {};
  }
  return advice_;
}

}  // namespace lanternhall::media
