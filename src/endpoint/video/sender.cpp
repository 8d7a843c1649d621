#include "endpoint/video/sender.h"

#include <array>
#include <cmath>
#include <utility>

#include "room/media_message.h"

namespace lanternhall::endpoint {
namespace {

struct Shape {
  uint32_t lines = 0;  // the most, along the shorter side
  uint32_t kbps = 0;
};
constexpr std::array<Shape, room::kCameraSizes> kCamera{{{180, 140}, {360, 450}, {720, 1400}}};
constexpr std::array<Shape, 1> kScreen{{{1440, 1500}}};
// Twice the lines take about three times the rate, as in that table.
constexpr double kRateExponent = 1.6;
constexpr uint32_t kCameraFrames = 30;
constexpr uint32_t kScreenFrames = 10;
// Below this share of its rate, a size would only be a worse picture than the next smaller.
constexpr uint32_t kLeastPercent = 30;
// A screen's first frame after a change is coarse, and each further pass sharpens it.
constexpr uint32_t kScreenPasses = 8;
// Some browsers make a keyframe at each change of settings.
constexpr Duration kBetweenChanges = 2s;
// An encoder that lags is given fewer frames. But one may drop a frame and say nothing.
constexpr size_t kMostInEncoder = 2;
constexpr Duration kLongestEncoding = 300ms;
constexpr Duration kRetryAfter = 500ms;
constexpr uint32_t kFailuresWithLayers = 2;
constexpr uint32_t kFailuresOfTheUnable = 4;

}  // namespace

VideoSender::VideoSender(Encoders& encoders, Track track, uint32_t first_ssrc)
    : encoders_(encoders) {
  using Shapes = std::span<const Shape>;
  for (const Shape& shape : track == Track::kScreen ? Shapes(kScreen) : Shapes(kCamera)) {
    const auto index = static_cast<uint8_t>(sizes_.size());
    sizes_.push_back(
        {{track, index}, shape.lines, shape.kbps, rtp::Vp8Packetizer(first_ssrc + index)});
  }
}

void VideoSender::follow(Time now, std::span<const uint32_t> advice) {
  for (Size& size : sizes_) {
    const uint32_t most = size.id.size < advice.size() ? advice[size.id.size] : size.full_kbps;
    const uint32_t least = size.full_kbps * kLeastPercent / 100;
    size.kbps = std::clamp(most, size.id.size == 0 || most == 0 ? 0 : least, size.full_kbps);
  }
  on_timer(now);
}

void VideoSender::on_picture(Time now, uint32_t width, uint32_t height) {
  if (width == 0 || height == 0) return;
  width_ = width;
  height_ = height;
  for (Size& size : sizes_) size.passes_left = is_screen() ? kScreenPasses : 1;
  on_timer(now);
  if (is_screen()) return;
  for (Size& size : sizes_) size.passes_left = 0;
}

void VideoSender::stop() {
  width_ = height_ = 0;
  for (Size& size : sizes_) {
    if (size.settings) encoders_.close_encoder(size.id);
    size.settings.reset();
    size.in_encoder.clear();
  }
}

// A screen that stands still gives no next picture to wait for.
void VideoSender::want_keyframe(Time now, size_t size) {
  if (size >= sizes_.size()) return;
  sizes_[size].wants_keyframe = true;
  if (is_screen()) sizes_[size].passes_left = kScreenPasses;
  on_timer(now);
}

// A camera with few lines needs fewer bits. A size that would show no more than the next smaller is
// not made at all.
uint32_t VideoSender::kbps(size_t index) const {
  const Size& size = sizes_[index];
  const uint32_t lines = std::min(width_, height_);
  if (lines == 0 || (index > 0 && 4 * lines < 5 * sizes_[index - 1].lines)) return 0;
  if (index == 0 || lines >= size.lines) return size.kbps;
  const double share = std::pow(static_cast<double>(lines) / size.lines, kRateExponent);
  return std::min(size.kbps, static_cast<uint32_t>(size.full_kbps * share));
}

Time VideoSender::due(const Size& size) const {
  if (kbps(size.id.size) == 0 || size.passes_left == 0) return kNever;
  if (size.in_encoder.size() < kMostInEncoder) return size.next_frame;
  return std::max(size.next_frame, size.in_encoder.front() + kLongestEncoding);
}

Time VideoSender::deadline() const {
  Time earliest = kNever;
  for (const Size& size : sizes_) earliest = std::min(earliest, due(size));
  return earliest;
}

void VideoSender::on_timer(Time now) {
  for (Size& size : sizes_) {
    if (now >= due(size)) encode(now, size);
  }
}

void VideoSender::configure(Time now, Size& size) {
  const double scale = std::min(static_cast<double>(size.lines) / std::min(width_, height_), 1.0);
  const auto even = [scale](uint32_t pixels) {
    return std::max(static_cast<uint32_t>(std::lround(pixels * scale)) & ~1U, 2U);
  };
  EncoderSettings wanted{even(width_), even(height_), kbps(size.id.size),
                         is_screen() ? kScreenFrames : kCameraFrames,
                         has_temporal_layers_ && !is_screen()};
  const EncoderSettings old = size.settings.value_or(EncoderSettings{});
  if (wanted.width != old.width || wanted.height != old.height) {
    size.wants_keyframe = true;
  } else {
    const bool is_urgent = wanted.kbps < old.kbps - old.kbps / 8;
    const bool matters = wanted.kbps < old.kbps - old.kbps / 20 ||
                         wanted.kbps > std::min(old.kbps + old.kbps / 10, size.full_kbps - 1);
    const bool is_due = is_urgent || (matters && now >= size.configured + kBetweenChanges);
    if (wanted == old || !is_due) return;
  }
  size.settings = wanted;
  size.configured = now;
  encoders_.configure_encoder(size.id, wanted);
}

void VideoSender::encode(Time now, Size& size) {
  configure(now, size);
  const Duration interval = Duration{1s} / (is_screen() ? kScreenFrames : kCameraFrames);
  // A camera's frames come unevenly, so one may come early if those before it did not.
  size.next_frame =
      is_screen() ? now + interval : std::max(size.next_frame + interval * 9 / 10, now + 1ms);
  if (!encoders_.encode(size.id, now, size.wants_keyframe)) return;
  size.wants_keyframe = false;
  --size.passes_left;
  if (size.in_encoder.size() == kMostInEncoder) size.in_encoder.pop_front();
  size.in_encoder.push_back(now);
}

std::vector<Bytes> VideoSender::on_encoded(size_t size, const Encoded& frame) {
  if (size >= sizes_.size()) return {};
  Size& own = sizes_[size];
  if (!own.settings) return {};
  std::erase_if(own.in_encoder, [&](Time captured) { return captured <= frame.captured; });
  own.failures = 0;
  std::vector<Bytes> packets = own.packetizer.packetize(
      {frame.bytes, rtp::ticks_in(frame.captured.time_since_epoch(), rtp::kVideoClockHz),
       frame.keyframe,
       own.settings->temporal_layers ? std::optional(frame.temporal_layer) : std::nullopt});
  ++own.totals.frames;
  own.totals.keyframes += frame.keyframe ? 1 : 0;
  own.totals.packets += packets.size();
  own.totals.bytes += frame.bytes.size();
  return packets;
}

// A browser also takes back an encoder that has rested for a while.
bool VideoSender::on_failed(Time now, size_t size) {
  if (size >= sizes_.size()) return false;
  Size& own = sizes_[size];
  encoders_.close_encoder(own.id);
  own.settings.reset();
  if (!std::exchange(own.in_encoder, {}).empty() && is_screen()) own.passes_left = kScreenPasses;
  own.next_frame = now + std::min(own.failures, kFailuresOfTheUnable) * kRetryAfter;
  if (++own.failures == kFailuresWithLayers) has_temporal_layers_ = false;
  return own.failures == kFailuresOfTheUnable;
}

}  // namespace lanternhall::endpoint
