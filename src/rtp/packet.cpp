#include "rtp/packet.h"

#include "rtp/network_order.h"

namespace lanternhall::rtp {
namespace {

constexpr uint8_t kHasPadding = 0x20;
constexpr uint8_t kHasExtension = 0x10;
constexpr uint8_t kContributorCount = 0x0f;

// RFC 8285's two forms of header extension.
constexpr uint16_t kOneByteProfile = 0xbede;
constexpr uint16_t kTwoByteProfile = 0x1000;
constexpr uint16_t kTwoByteProfileMask = 0xfff0;
constexpr uint8_t kOneByteStopId = 15;

constexpr uint8_t kUsualAudioLevelId = 1;
constexpr uint8_t kLevelBits = 0x7f;

// No signalling tells us the level's extension id. Take the usual id, or else the first element of
// the level's size.
std::optional<uint8_t> find_audio_level(uint16_t profile, ByteView elements) {
  const bool one_byte = profile == kOneByteProfile;
  if (!one_byte && (profile & kTwoByteProfileMask) != kTwoByteProfile) return std::nullopt;
  std::optional<uint8_t> level;
  for (Reader in(elements); in.remaining() > 0;) {
    const auto first = in.fixed<uint8_t>();
    if (first == 0) continue;  // padding
    const uint8_t id = one_byte ? first >> 4 : first;
    if (one_byte && (id == kOneByteStopId || id == 0)) break;
    const ByteView value = in.raw(one_byte ? (first & 0x0f) + 1 : in.fixed<uint8_t>());
    // In the two-byte form GStreamer counts the padding byte as part of the value.
    const bool fits = value.size() == 1 || (!one_byte && value.size() == 2 && value[1] == 0);
    if (fits && (!level || id == kUsualAudioLevelId)) level = value[0] & kLevelBits;
  }
  return level;
}

}  // namespace

std::optional<Packet> parse(ByteView datagram) {
  Reader in(datagram);
  const auto flags = in.fixed<uint8_t>();
  const auto type = in.fixed<uint8_t>();
  Packet packet{.marker = (type & kMarker) != 0,
                .payload_type = static_cast<uint8_t>(type & ~kMarker),
                .sequence = read_big_endian<uint16_t>(in),
                .timestamp = read_big_endian<uint32_t>(in),
                .ssrc = read_big_endian<uint32_t>(in)};
  in.raw((flags & kContributorCount) * kWordBytes);
  if (flags & kHasExtension) {
    const auto profile = read_big_endian<uint16_t>(in);
    const auto words = read_big_endian<uint16_t>(in);
    packet.audio_level = find_audio_level(profile, in.raw(words * kWordBytes));
  }
  packet.payload = in.rest();
  if (!in.ok() || flags >> 6 != kVersion) return std::nullopt;
  if (flags & kHasPadding) {
    const size_t padding = datagram.back();
    if (padding == 0 || padding > packet.payload.size()) return std::nullopt;
    packet.payload = packet.payload.first(packet.payload.size() - padding);
  }
  return packet;
}

void rewrite_header(std::span<uint8_t> datagram, const Packet& header) {
  datagram[1] = (datagram[1] & kMarker) | header.payload_type;
  store_big_endian(datagram.subspan(2), header.sequence);
  store_big_endian(datagram.subspan(4), header.timestamp);
  store_big_endian(datagram.subspan(8), header.ssrc);
}

Bytes serialise(const Packet& packet) {
  Bytes out;
  append_big_endian<uint8_t>(out, kVersion << 6 | (packet.audio_level ? kHasExtension : 0));
  append_big_endian<uint8_t>(out, packet.payload_type | (packet.marker ? kMarker : 0));
  append_big_endian(out, packet.sequence);
  append_big_endian(out, packet.timestamp);
  append_big_endian(out, packet.ssrc);
  if (packet.audio_level) {
    append_big_endian(out, kOneByteProfile);
    append_big_endian<uint16_t>(out, 1);
    out.insert(out.end(), {kUsualAudioLevelId << 4, *packet.audio_level, 0, 0});
  }
  out.insert(out.end(), packet.payload.begin(), packet.payload.end());
  return out;
}

}  // namespace lanternhall::rtp
