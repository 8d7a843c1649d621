#include "check/base/synthetic.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <tuple>

#include "core/base/random.h"

namespace lanternhall::check {
namespace {

struct Head {
  int64_t captured_us;
  uint32_t number;
  uint16_t since_keyframe;
  uint16_t part;
  uint16_t parts;
  NodeId speaker;
  uint16_t length;
  uint8_t floor;
  MediaKind kind : 1;
  bool layered : 1;
  uint8_t layer : 5;
  VideoTrack track : 1;
  std::array<uint8_t, 3> mark;
  uint8_t seals;  // 0 outside a datagram
  uint32_t check;
};
static_assert(sizeof(Head) == kStampBytes && FixedWidth<Head>);

constexpr std::array<uint8_t, 3> kMark{0xb7, 0x5d, 0xe3};
constexpr size_t kPatternOffsets = 1024;

const auto kPattern = []() noexcept {
  std::array<uint8_t, kPatternOffsets + kMaxPayloadBytes> pattern{};
  Random random(1);
  for (uint8_t& byte : pattern) byte = static_cast<uint8_t>(random.next());
  return pattern;
}();

uint64_t digest_of(const Head& head) {
  const auto words = std::bit_cast<std::array<uint64_t, 4>>(head);
  return Random(Random(Random(words[0]).next() ^ words[1]).next() ^ words[2]).next();
}

bool is_whole(const Head& head) {
  return head.mark == kMark && head.check == static_cast<uint32_t>(digest_of(head));
}

const uint8_t* body_of(const Head& head) { return &kPattern[head.check % kPatternOffsets]; }

Sighting sighting_of(const Head& head) {
  return {digest_of(head), Time{Duration{head.captured_us}}, head.length, head.speaker, head.floor,
          head.kind};
}

}  // namespace

void write_synthetic(const Stamp& stamp, std::span<uint8_t> payload) {
  LANTERNHALL_REQUIRE(payload.size() >= kStampBytes && payload.size() <= kMaxPayloadBytes);
  Head head{.captured_us = stamp.captured.time_since_epoch().count(),
            .number = stamp.number,
            .since_keyframe = stamp.since_keyframe,
            .part = stamp.part,
            .parts = stamp.parts,
            .speaker = stamp.speaker,
            .length = static_cast<uint16_t>(payload.size()),
            .floor = stamp.floor,
            .kind = stamp.kind,
            .layered = stamp.layered,
            .layer = stamp.layer,
            .track = stamp.track,
            .mark = kMark};
  head.check = static_cast<uint32_t>(digest_of(head));
  std::memcpy(payload.data(), &head, kStampBytes);
  std::memcpy(payload.data() + kStampBytes, body_of(head), payload.size() - kStampBytes);
}

MediaPacket packet_of(const Stamp& stamp, ByteView payload) {
  constexpr uint8_t kSpeechLevel = 30;
  constexpr uint8_t kSilentLevel = 126;
  if (stamp.kind == MediaKind::kAudio) {
    return {.audio_level = stamp.floor == kNoFloor ? kSilentLevel : kSpeechLevel,
            .payload = payload};
  }
  return {.kind = MediaKind::kVideo,
          .keyframe = stamp.since_keyframe == 0,
          .ends_frame = stamp.part + 1 == stamp.parts,
          .payload = payload,
          .track = stamp.track,
          .layered = stamp.layered,
          .layer = stamp.layer,
          .droppable = stamp.is_droppable(),
          .sync = stamp.is_droppable()};
}

std::optional<Stamp> read_synthetic(ByteView payload) {
  if (payload.size() < kStampBytes || payload.size() > kMaxPayloadBytes) return std::nullopt;
  Head head{};
  std::memcpy(&head, payload.data(), kStampBytes);
  if (head.length != payload.size() || !is_whole(head) || head.seals != 0 ||
      std::memcmp(payload.data() + kStampBytes, body_of(head), head.length - kStampBytes) != 0) {
    return std::nullopt;
  }
  return Stamp{.captured = Time{Duration{head.captured_us}},
               .number = head.number,
               .since_keyframe = head.since_keyframe,
               .part = head.part,
               .parts = head.parts,
               .speaker = head.speaker,
               .floor = head.floor,
               .kind = head.kind,
               .layered = head.layered,
               .layer = head.layer,
               .track = head.track};
}

size_t find_packets(std::span<uint8_t> text, int seals, std::vector<Sighting>& found,
                    std::vector<Sighting>& nested) {
  constexpr size_t kMarkAt = offsetof(Head, mark);
  size_t explained = 0;
  for (size_t at = 0; at + kStampBytes <= text.size();) {
    const void* mark =
        std::memchr(&text[at + kMarkAt], kMark[0], text.size() - at - kStampBytes + 1);
    if (mark == nullptr) break;
    at = static_cast<const uint8_t*>(mark) - text.data() - kMarkAt;
    Head head{};
    std::memcpy(&head, &text[at], kStampBytes);
    if (!is_whole(head) || head.length < kStampBytes) {
      ++at;
      continue;
    }
    uint8_t& count = text[at + offsetof(Head, seals)];
    count = static_cast<uint8_t>(count + seals);
    (head.seals == 0 || count == 0 ? found : nested).push_back(sighting_of(head));
    explained += std::min<size_t>(head.length, text.size() - at);
    at += head.length;
  }
  return text.size() - explained;
}

// The fields before the mark give the check, and the check follows the mark. One piece has either,
// within a few bytes of its end or its start. A wrong guess names no packet.
void find_cut_heads(ByteView text, std::vector<uint32_t>& checks) {
  constexpr size_t kMarkAt = offsetof(Head, mark);
  constexpr size_t kMostWrapping = 12;
  if (text.size() < 3 * kStampBytes) return;
  const auto head_around = [&](size_t mark) {
    Head head{};
    const ByteView bytes = text.subspan(mark - kMarkAt);
    std::memcpy(&head, bytes.data(), std::min(bytes.size(), kStampBytes));
    return head;
  };
  for (size_t at = 0; at < kMarkAt + kMostWrapping; ++at) {
    if (text[at] != kMark[0] || text[at + 1] != kMark[1] || text[at + 2] != kMark[2]) continue;
    if (at >= kMarkAt && is_whole(head_around(at))) continue;
    checks.push_back(Reader(text.subspan(at + offsetof(Head, check) - kMarkAt)).fixed<uint32_t>());
  }
  for (size_t at = text.size() - (kStampBytes - kMarkAt) - kMostWrapping; at < text.size(); ++at) {
    if (text[at] != kMark[0]) continue;
    const Head head = head_around(at);
    if (!is_whole(head)) checks.push_back(static_cast<uint32_t>(digest_of(head)));
  }
}

Delivery read_delivery(MemberId speaker, const MediaPacket& packet, uint64_t during) {
  Delivery delivery{speaker, read_synthetic(packet.payload),
                    static_cast<uint32_t>(packet.payload.size())};
  delivery.during = during;
  if (!delivery.stamp) return delivery;
  delivery.packet = digest_of(Reader(packet.payload).fixed<Head>());
  const Stamp& stamp = *delivery.stamp;
  const auto flags = [](const MediaPacket& of) {
    return std::tuple(of.keyframe, of.ends_frame, of.track, of.layered, of.layer);
  };
  const bool flags_differ = flags(packet) != flags(packet_of(stamp, packet.payload));
  if (packet.kind != stamp.kind || (stamp.kind == MediaKind::kVideo && flags_differ)) {
    delivery.stamp.reset();
  }
  return delivery;
}

}  // namespace lanternhall::check
