#include "core/media/wire/messages.h"

#include <algorithm>

namespace lanternhall::media {
namespace {

constexpr Duration kShortUnit = 4ms;
constexpr Number kMaxNumber = Number{1} << 56;
constexpr uint8_t kMuteAckTag = 0x80;  // no name begins with it
// Audio has one track and one lane, so those bits of its tag hold its time to the root.
constexpr Duration kTimeToRootUnit = 100ms;
constexpr uint8_t kTimeToRootBits = 0b11110;

// Up to a second, in one byte.
void write_short(Writer& out, Duration duration) {
  const auto units = (duration + kShortUnit / 2) / kShortUnit;
  out.fixed(static_cast<uint8_t>(std::clamp<int64_t>(units, 0, UINT8_MAX)));
}

Duration read_short(Reader& in) { return in.fixed<uint8_t>() * kShortUnit; }

// The kind, track and lane share a byte with what the name introduces.
void write_tagged_name(Writer& out, EntryType type, const StreamName& stream,
                       Duration time_to_root = {}) {
  const int64_t units = (time_to_root + kTimeToRootUnit / 2) / kTimeToRootUnit;
  const int64_t tag = stream.kind == MediaKind::kAudio
                          ? std::clamp<int64_t>(2 * units, 0, kTimeToRootBits)
                          : stream_tag(stream);
  out.fixed(static_cast<uint8_t>(static_cast<int>(type) << kStreamTagBits | tag));
  out.fixed(stream.speaker);
  out.fixed(stream.run);
}

EntryType read_tagged_name(uint8_t tag, Reader& in, StreamName& stream) {
  if (!apply_stream_tag(tag, stream)) in.fail();
  stream.speaker = in.fixed<MemberId>();
  stream.run = in.fixed<uint32_t>();
  return static_cast<EntryType>(tag >> kStreamTagBits);
}

void write_details(Writer& out, MediaKind kind, const Packet& packet, Time as_of) {
  write_short(out, as_of - packet.born);
  if (kind == MediaKind::kAudio) {
    out.fixed(packet.audio_level);
  } else {
    out.fixed(packet.mark);
  }
}

Packet read_details(Reader& in, MediaKind kind, Number number, Time as_of) {
  Packet packet{.number = number, .born = as_of - read_short(in), .mark = kAudioMark};
  if (kind == MediaKind::kAudio) {
    packet.audio_level = in.fixed<uint8_t>();
  } else {
    packet.mark = in.fixed<Mark>();
  }
  if (packet.mark.index() > number) in.fail();
  return packet;
}

void read_earlier(Reader& in, Entry& entry, Number number, Time as_of) {
  for (uint64_t left = in.varint_up_to(kMostEarlier); left > 0; --left) {
    const auto back = in.fixed<uint8_t>();
    Packet packet = read_details(in, entry.stream.kind, number - back, as_of);
    packet.payload = in.blob();
    if (back > number || packet.payload.size() > kMaxPayloadBytes) in.fail();
    entry.earlier.push_back(packet);
  }
}

Parity read_parity(Reader& in, Number base, Time as_of) {
  const Parity parity{.base = base,
                      .born = as_of - read_short(in),
                      .group_size = in.fixed<uint8_t>(),
                      .row = in.fixed<uint8_t>(),
                      .symbol = in.rest()};
  if (parity.group_size == 0 || parity.group_size > kMaxGroupSize ||
      parity.symbol.size() < kSymbolHeaderBytes || parity.symbol.size() > kMaxSymbolBytes) {
    in.fail();
  }
  return parity;
}

}  // namespace

void write_stream_name(Writer& out, const StreamName& stream) {
  write_tagged_name(out, EntryType::kPacket, stream);
}

StreamName read_stream_name(Reader& in) {
  StreamName stream;
  read_tagged_name(in.fixed<uint8_t>(), in, stream);
  return stream;
}

Duration stated_trip(Duration least_round_trip) {
  return std::min(least_round_trip / 2, kLongestTrip) / kShortUnit * kShortUnit;
}

Number read_number(Reader& in) { return in.varint_up_to(kMaxNumber); }

void write_packet(Writer& out, const StreamName& stream, const Packet& packet,
                  const EarlierPackets& earlier, Time as_of, Duration time_to_root) {
  write_tagged_name(out, earlier.empty() ? EntryType::kPacket : EntryType::kPacketWithEarlier,
                    stream, time_to_root);
  out.varint(packet.number);
  if (!earlier.empty()) out.varint(earlier.size());
  for (const Packet& repeated : earlier) {
    out.fixed(static_cast<uint8_t>(packet.number - repeated.number));
    write_details(out, stream.kind, repeated, as_of);
    out.blob(repeated.payload);
  }
  write_details(out, stream.kind, packet, as_of);
  out.blob(packet.payload);
}

void write_mute_ack(Writer& out, const MuteAck& mute_ack) {
  out.fixed(kMuteAckTag);
  out.varint(mute_ack.mutes_obeyed);
  out.varint(mute_ack.first);
}

void write_parity_header(Writer& out, const StreamName& stream, const Parity& parity, Time as_of) {
  write_tagged_name(out, EntryType::kParity, stream);
  out.varint(parity.base);
  write_short(out, as_of - parity.born);
  out.fixed(parity.group_size);
  out.fixed(parity.row);
}

void write_echo(Writer& out, const StreamName& stream, Number number) {
  write_tagged_name(out, EntryType::kEcho, stream);
  out.varint(number);
}

Entry read_entry(Reader& in, Time as_of) {
  Entry entry;
  if (Reader(in).fixed<uint8_t>() == kMuteAckTag) {
    in.fixed<uint8_t>();
    entry.mute_ack = {in.varint(), read_number(in)};
  }
  const auto tag = in.fixed<uint8_t>();
  const bool is_audio = static_cast<MediaKind>(tag & 1) == MediaKind::kAudio;
  const uint8_t time_bits = is_audio ? tag & kTimeToRootBits : 0;
  entry.time_to_root = time_bits / 2 * kTimeToRootUnit;
  entry.type = read_tagged_name(tag - time_bits, in, entry.stream);
  const Number number = read_number(in);
  switch (entry.type) {
    case EntryType::kPacketWithEarlier:
      read_earlier(in, entry, number, as_of);
      [[fallthrough]];
    case EntryType::kPacket:
      entry.packet = read_details(in, entry.stream.kind, number, as_of);
      entry.packet.payload = in.blob();
      if (entry.packet.payload.size() > kMaxPayloadBytes) in.fail();
      break;
    case EntryType::kParity:
      entry.parity = read_parity(in, number, as_of);
      if (entry.stream.kind != MediaKind::kVideo) in.fail();
      break;
    case EntryType::kEcho:
      entry.packet.number = number;
      break;
    default:
      in.fail();
  }
  return entry;
}

void write_report(Writer& out, const Report& report) {
  out.fixed(report.session);
  out.flag(report.wants_video);
  out.fixed(report.settled);
  out.flag(report.starved);
  write_short(out, report.reordering);
  out.fixed(report.audience.listeners);
  write_short(out, report.audience.reach);
  out.blob(report.losses);
}

Report read_report(Reader& in) {
  return {.session = in.fixed<uint8_t>(),
          .wants_video = in.flag(),
          .settled = in.fixed<uint16_t>(),
          .starved = in.flag(),
          .reordering = read_short(in),
          .audience = {.listeners = in.fixed<uint8_t>(), .reach = read_short(in)},
          .losses = in.blob()};
}

}  // namespace lanternhall::media
