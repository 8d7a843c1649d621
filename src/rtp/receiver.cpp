#include "rtp/receiver.h"

#include <utility>

namespace lanternhall::rtp {
namespace {

// Notes come every second, so a timestamp this far from the last one's is of another run.
constexpr Duration kNoteReach = 10s;
constexpr size_t kSsrcsRemembered = 16;

std::optional<WallTime> capture_time(const std::optional<TimingNote>& note, const Packet& packet) {
  if (!note || note->ssrc != packet.ssrc) return std::nullopt;
  const Duration since = time_from(note->timestamp, packet.timestamp, note->clock_hz);
  if (std::chrono::abs(since) > kNoteReach) return std::nullopt;
  return note->time + since;
}

}  // namespace

std::optional<Delivery> Receiver::receive(Time now, const MediaPacket& media) {
  if (media.layer >= kMaxLayers) return std::nullopt;
  const size_t input = Input{media.kind, media.track, media.layer}.index();
  const bool layered = media.layered && media.track == VideoTrack::kCamera;
  const std::optional<TimingNote> news = parse_timing_note(media.payload);
  const std::optional<Packet> packet = news ? std::nullopt : parse(media.payload);
  Delivery delivery{media};
  if (!packet) {
    if (layered && media.ends_frame) in_frame_ = false;
    if (!news) return delivery;
    notes_[input] = news;
    fresh_notes_[input] = true;
    return std::nullopt;
  }
  delivery.captured = capture_time(notes_[input], *packet);
  delivery.retimed = delivery.captured && std::exchange(fresh_notes_[input], false);
  const uint8_t size_before = camera_size_;
  if (layered) delivery.media.payload = join_sizes(now, delivery, *packet);
  // The joined timestamps never go back, so only a report shows that a new size begins in the past.
  delivery.retimed |= delivery.captured && camera_size_ != size_before;
  if (delivery.media.payload.empty()) return std::nullopt;
  if (media.kind == MediaKind::kVideo) {
    remember(layered ? parse(delivery.media.payload).value_or(*packet).ssrc : packet->ssrc);
  }
  return delivery;
}

ByteView Receiver::join_sizes(Time now, const Delivery& delivery, const Packet& packet) {
  const MediaPacket& media = delivery.media;
  const bool opens_keyframe = !std::exchange(in_frame_, !media.ends_frame) && media.keyframe;
  if (opens_keyframe) {
    const bool vp8 = parse_vp8(packet.payload).value_or(Vp8Descriptor{}).opens_keyframe;
    camera_codec_ = vp8 ? Codec::kVp8 : Codec::kH264;
    if (std::exchange(camera_size_, media.layer) != media.layer) camera_.cut();
  }
  return camera_.append(now, media.payload, {.codec = camera_codec_}, opens_keyframe,
                        delivery.captured);
}

void Receiver::remember(uint32_t video_ssrc) {
  if (shows(video_ssrc)) return;
  if (video_ssrcs_.size() == kSsrcsRemembered) video_ssrcs_.erase(video_ssrcs_.begin());
  video_ssrcs_.push_back(video_ssrc);
}

}  // namespace lanternhall::rtp
