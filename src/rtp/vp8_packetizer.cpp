#include "rtp/vp8_packetizer.h"

namespace lanternhall::rtp {
namespace {

constexpr uint8_t kPayloadType = 96;
constexpr size_t kHeaderBytes = 12;
constexpr size_t kLongestDescriptor = 6;

}  // namespace

Vp8Descriptor Vp8Packetizer::next_descriptor(const Frame& frame) {
  Vp8Descriptor descriptor{.picture_id = ++picture_id_, .long_picture_id = true};
  if (!frame.temporal_layer) return descriptor;
  if (frame.keyframe) droppable_since_keyframe_ = 0;
  const bool droppable = *frame.temporal_layer > 0 && !frame.keyframe;
  descriptor.temporal_layer = droppable ? 1 : 0;
  descriptor.base_layer_index = droppable ? base_layer_index_ : ++base_layer_index_;
  // In Safari, every second droppable frame builds on the one before it.
  descriptor.depends_on_base_only = droppable && droppable_since_keyframe_++ % 2 == 0;
  return descriptor;
}

std::vector<Bytes> Vp8Packetizer::packetize(const Frame& frame) {
  constexpr size_t kRoom = kLargestPacket - kHeaderBytes - kLongestDescriptor;
  if (frame.bytes.empty()) return {};
  Vp8Descriptor descriptor = next_descriptor(frame);
  std::vector<Bytes> packets;
  // Parity is as long as the longest packet that it covers, so equal ones cost least.
  ByteView rest = frame.bytes;
  for (size_t left = (rest.size() + kRoom - 1) / kRoom; left > 0; --left) {
    const ByteView part = rest.first(rest.size() / left);
    rest = rest.subspan(part.size());
    descriptor.starts_frame = packets.empty();
    Bytes payload = serialise_vp8(descriptor);
    payload.insert(payload.end(), part.begin(), part.end());
    packets.push_back(serialise({.marker = left == 1,
                                 .payload_type = kPayloadType,
                                 .sequence = sequence_++,
                                 .timestamp = frame.timestamp,
                                 .ssrc = ssrc_,
                                 .payload = payload}));
  }
  return packets;
}

}  // namespace lanternhall::rtp
