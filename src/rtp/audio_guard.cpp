#include "rtp/audio_guard.h"

#include <algorithm>
#include <utility>

namespace lanternhall::rtp {
namespace {

constexpr size_t kMostSenders = 8;
// A key press repeats its timestamp too, but in a few bytes.
constexpr size_t kLargePayloadBytes = 400;
constexpr int kSplitsOfVideo = 8;
constexpr Duration kSplitsForgottenAfter = 5s;
constexpr Duration kLongestBurst = 1s;  // at the highest rate

}  // namespace

AudioGuard::Verdict AudioGuard::judge(Time now, ByteView datagram) {
  const std::optional<Packet> packet = parse(datagram);
  if (packet && splits_frames(now, *packet)) return Verdict::kVideo;
  const auto ssrc = packet ? std::optional(packet->ssrc) : std::nullopt;
  return is_too_fast(now, datagram.size(), ssrc) ? Verdict::kTooFast : Verdict::kAudio;
}

// Only video spreads one instant over several packets. A microphone beside it is left alone.
bool AudioGuard::splits_frames(Time now, const Packet& packet) {
  auto sender = std::ranges::find(senders_, packet.ssrc, &Sender::ssrc);
  if (sender == senders_.end()) {
    if (senders_.size() == kMostSenders) {
      senders_.erase(std::ranges::min_element(senders_, {}, &Sender::heard));
    }
    sender = senders_.insert(senders_.end(), {packet.ssrc});
  }
  if (now - sender->split_at > kSplitsForgottenAfter) sender->splits = 0;
  if (sender->follows_large && packet.timestamp == sender->timestamp &&
      packet.sequence != sender->sequence) {
    sender->split_at = now;
    sender->splits = std::min(sender->splits + 1, kSplitsOfVideo);
  }
  sender->timestamp = packet.timestamp;
  sender->sequence = packet.sequence;
  sender->heard = now;
  sender->follows_large = packet.payload.size() >= kLargePayloadBytes;
  return sender->splits == kSplitsOfVideo;
}

// A part of such a stream would be of no use, so none passes until the whole has slowed down.
bool AudioGuard::is_too_fast(Time now, size_t bytes, std::optional<uint32_t> ssrc) {
  // What has piled up while this program or its encoder stood still comes all at once.
  const Duration pause = now - std::exchange(last_heard_, now);
  const bool same_sender = std::exchange(last_ssrc_, ssrc) == ssrc && ssrc;
  if (pause > kLongestBurst) {
    pause_unpaid_ = same_sender && !shut_ ? pause : Duration{};
    pause_ended_ = now;
  }
  Duration length{bytes * 8000 / kMostKbps};
  if (now - pause_ended_ < kLongestBurst && length <= pause_unpaid_) {
    pause_unpaid_ -= std::exchange(length, {});
  }
  shut_ = shut_ && paid_until_ > now;
  paid_until_ = std::clamp(paid_until_, now, now + kLongestBurst) + length;
  shut_ = shut_ || paid_until_ > now + kLongestBurst;
  return shut_;
}

}  // namespace lanternhall::rtp
