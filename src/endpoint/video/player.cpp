#include "endpoint/video/player.h"

#include <array>
#include <cstdio>

namespace lanternhall::endpoint {
namespace {

constexpr DelayEstimator::Options kDelay{
    .window = 90, .late_share = 0.05, .most = Duration{250ms}.count()};
// A frame that is shown this much late looks no worse, so only greater jitter is evened out.
constexpr Duration kUnnoticedJitter = 25ms;
constexpr Duration kLongestWait = 600ms;
// A longer step back is one of the sender's clock.
constexpr Duration kLongestRepeat = 500ms;
constexpr size_t kMostWaiting = 120;
constexpr size_t kMostInDecoder = 90;
constexpr Duration kAskEvery = 1s;
constexpr uint32_t kFailuresOfTheUnable = 3;

std::string codec_name(const rtp::Stream& stream) {
  constexpr uint32_t kBaseline = 0x42e01f;
  if (stream.codec == rtp::Codec::kVp8) return "vp8";
  std::array<char, sizeof "avc1.12345678"> name{};
  std::snprintf(name.data(), name.size(), "avc1.%06x",
                stream.profile_and_level.value_or(kBaseline));
  return name.data();
}

}  // namespace

VideoPlayer::VideoPlayer(Time now, Decoders& decoders, PictureId id)
    : decoders_(decoders), id_(id), estimator_(kDelay), lacking_since_(now) {}

void VideoPlayer::take(Time now, ByteView datagram, std::optional<rtp::WallTime> captured,
                       std::optional<Time> heard) {
  arrived_ = now;
  uint32_t timestamp = 0;  // that `captured` and `heard` speak of
  track_.take(now, {{.kind = MediaKind::kVideo, .payload = datagram}}, [&](ByteView spliced) {
    const rtp::Packet packet = rtp::parse(spliced).value_or(rtp::Packet{});
    stream_ = track_.stream().value_or(stream_);
    assembler_.push(now, packet, track_.stream().value_or(rtp::Stream{}).codec);
    timestamp = packet.timestamp;
  });
  while (std::optional<rtp::CodedFrame> frame = assembler_.pop()) {
    Time due = now;
    bool is_shown = true;
    if (id_.track == Track::kVideo) {
      const Duration later = rtp::time_from(timestamp, frame->timestamp, rtp::kVideoClockHz);
      due =
          std::max(smoothed(now, frame->timestamp), heard ? *heard + later - kUnnoticedLead : now);
      is_shown = !captured || moves_on(*captured + later, frame->keyframe);
    }
    waiting_.push_back({std::min(due, now + kLongestWait), stream_, std::move(*frame), is_shown});
    lacking_since_ = kNever;
  }
  blocked_since_ = assembler_.blocked_since();
}

// The call changes a camera's size by its estimate of each frame's age, which a stalled forwarder
// upsets. The new size may then begin before the old one ended, and is shown once it has caught up.
bool VideoPlayer::moves_on(rtp::WallTime captured, bool is_keyframe) {
  const bool is_past = captured < newest_ && newest_ - captured < kLongestRepeat;
  is_catching_up_ = is_past && (is_catching_up_ || is_keyframe);
  if (!is_catching_up_) newest_ = captured;
  return !is_catching_up_;
}

Time VideoPlayer::smoothed(Time now, uint32_t timestamp) {
  const Duration filmed{timeline_.place(timestamp) * 1000 / (rtp::kVideoClockHz / 1000)};
  estimator_.add((now - filmed).time_since_epoch().count());
  return Time{Duration{estimator_.target()}} + filmed - kUnnoticedJitter;
}

bool VideoPlayer::on_timer(Time now) {
  while (!waiting_.empty() && (now >= waiting_.front().due || waiting_.size() > kMostWaiting)) {
    const Waiting next = std::move(waiting_.front());
    waiting_.pop_front();
    decode(now, next);
  }
  if (now < ask_at()) return false;
  asked_ = now;
  return true;
}

void VideoPlayer::decode(Time now, const Waiting& next) {
  if (next.frame.keyframe && codec_name(next.stream) != codec_) {
    codec_ = codec_name(next.stream);
    decoders_.open_decoder(id_, codec_);
  }
  // A screen's replay comes all at once, and every frame of it is needed.
  const size_t most = id_.track == Track::kScreen ? kMaxSlidePackets : kMostInDecoder;
  if (decoders_.decode(id_, next.frame, next.is_shown) > most) start_over(now);
}

void VideoPlayer::start_over(Time now) {
  codec_.clear();
  while (!waiting_.empty() && !waiting_.front().frame.keyframe) waiting_.pop_front();
  if (!waiting_.empty()) return;
  assembler_.await_keyframe();
  lacking_since_ = now - rtp::Splicer::kLongestRepair;
}

void VideoPlayer::on_decoded() { failures_ = 0; }

bool VideoPlayer::on_failed(Time now) {
  start_over(now);
  return ++failures_ == kFailuresOfTheUnable;
}

// Keyframes cost every listener, so a decoder that keeps failing asks ever less often. A camera
// that has gone silent is not asked again, but a screen may be standing still.
Time VideoPlayer::ask_at() const {
  const Time since = std::min(lacking_since_, blocked_since_);
  if (since == kNever || (id_.track == Track::kVideo && arrived_ <= asked_)) return kNever;
  const Duration interval = kAskEvery * (1 << std::min(failures_, 6U));
  return std::max(since + rtp::Splicer::kLongestRepair, asked_ + interval);
}

Time VideoPlayer::deadline() const {
  return std::min(ask_at(), waiting_.empty() ? kNever : waiting_.front().due);
}

}  // namespace lanternhall::endpoint
