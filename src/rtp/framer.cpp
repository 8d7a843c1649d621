#include "rtp/framer.h"

#include <algorithm>

namespace lanternhall::rtp {
namespace {

constexpr Duration kLongestPauseInFrame = 100ms;
constexpr size_t kMostPackets = 4096;

void restamp(std::vector<Bytes>& packets, uint32_t timestamp) {
  for (Bytes& datagram : packets) {
    Packet header = parse(datagram).value_or(Packet{});
    header.timestamp = timestamp;
    header.marker = &datagram == &packets.back();
    rewrite_header(datagram, header);
  }
}

}  // namespace

bool Framer::reads(const Stream& stream) const {
  return stream.payload_type == stream_.payload_type && stream.codec == stream_.codec;
}

Framer::Part Framer::read(ByteView payload) const {
  if (stream_.codec == Codec::kVp8) {
    const Vp8Descriptor vp8 = parse_vp8(payload).value_or(Vp8Descriptor{});
    return {.picture = true, .first = vp8.starts_frame, .key = vp8.opens_keyframe, .vp8 = vp8};
  }
  const H264Payload h264 = parse_h264(payload).value_or(H264Payload{.ends_unit = true});
  return {h264.slice, h264.first_slice, h264.idr, h264.ends_unit};
}

std::vector<Frame> Framer::take(Resequencer::Item item, bool markers_end_frames) {
  std::vector<Frame> done;
  if (item.follows == Resequencer::Follows::kGap || frame_.packets.size() >= kMostPackets) {
    lose_frame();
  }
  const Packet packet = parse(item.datagram).value_or(Packet{});
  if (packet.payload_type != stream_.payload_type || packet.payload.empty()) return done;

  // Units that come between pictures go with the next one, whatever their timestamps.
  const Part part = read(packet.payload);
  if (has_picture_ && (packet.timestamp != timestamp_ || part.vp8.starts_frame)) end_frame(done);
  if (stream_.codec == Codec::kH264) sets_.read(packet.payload);
  if (part.picture && !has_picture_) begin_picture(packet, part, item.arrived);
  frame_.taken = std::min(frame_.taken, item.taken);
  frame_.packets.push_back(std::move(item.datagram));

  uses_markers_ = uses_markers_ || packet.marker;
  const bool may_end = has_picture_ && part.ends_unit && packet.marker == uses_markers_;
  may_end_since_ = may_end ? item.arrived : kNever;
  if (may_end && packet.marker && markers_end_frames) end_frame(done);
  return done;
}

// It may also be the rest of a picture that was ended too soon, which is then a frame of its own.
void Framer::begin_picture(const Packet& packet, const Part& part, Time arrived) {
  const bool rest = packet.timestamp == timestamp_ && !part.first;
  timestamp_ = packet.timestamp;
  has_picture_ = true;
  has_beginning_ = part.first || !after_loss_;
  frame_.arrived = arrived;
  frame_.vp8 = part.vp8;
  frame_.vp8.depends_on_base_only &= !rest;
  frame_.keyframe = part.key && !rest && (stream_.codec == Codec::kVp8 || sets_.suffice());
  if (!frame_.keyframe) return;
  for (const ByteView set : sets_.to_add()) {
    frame_.packets.push_back(serialise({.payload_type = packet.payload_type,
                                        .sequence = packet.sequence,
                                        .ssrc = packet.ssrc,
                                        .payload = set}));
  }
}

void Framer::end_frame(std::vector<Frame>& done) {
  if (!has_beginning_) return lose_frame();
  damage_ = !decodes(frame_);
  Frame frame = std::exchange(frame_, {});
  has_picture_ = false;
  sets_.end_frame();
  if (damage_) return;
  restamp(frame.packets, timestamp_.value_or(0));
  done.push_back(std::move(frame));
}

void Framer::lose_frame() {
  if (has_picture_) damage_ = frame_.vp8.temporal_layer.value_or(0) == 0;
  frame_ = {};
  has_picture_ = false;
  sets_.end_frame();
  after_loss_ = true;
}

// VP8's labels can show that what was lost was no picture, or none of the base layer.
uint8_t Framer::lowest_layer_lost(const Vp8Descriptor& next) const {
  if (follows_picture(last_whole_, next)) return kNoLayer;
  if (!next.temporal_layer || !next.base_layer_index || !last_whole_.base_layer_index) return 0;
  const uint8_t step = *next.base_layer_index - *last_whole_.base_layer_index;
  return step == (next.temporal_layer == 0 ? 1 : 0) ? 1 : 0;
}

bool Framer::decodes(const Frame& frame) {
  if (std::exchange(after_loss_, false)) {
    broken_layer_ = std::min(broken_layer_, lowest_layer_lost(frame.vp8));
  }
  last_whole_ = frame.vp8;
  if (frame.keyframe) broken_layer_ = kNoLayer;
  const uint8_t layer = frame.vp8.temporal_layer.value_or(0);
  const bool syncs = frame.vp8.depends_on_base_only && broken_layer_ > 0;
  if (syncs && layer == broken_layer_) ++broken_layer_;
  return layer < broken_layer_ || syncs;
}

std::vector<Frame> Framer::on_timer(Time now) {
  std::vector<Frame> done;
  if (now >= deadline()) end_frame(done);
  return done;
}

Time Framer::deadline() const {
  return has_picture_ && may_end_since_ != kNever ? may_end_since_ + kLongestPauseInFrame : kNever;
}

}  // namespace lanternhall::rtp
