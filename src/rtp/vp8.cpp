#include "rtp/vp8.h"

#include <algorithm>
#include <array>

namespace lanternhall::rtp {
namespace {

constexpr uint8_t kExtended = 0x80;
constexpr uint8_t kStart = 0x10;
constexpr uint8_t kPartition = 0x07;
constexpr uint8_t kHasPictureId = 0x80;
constexpr uint8_t kHasBaseLayerIndex = 0x40;
constexpr uint8_t kHasTemporalLayer = 0x20;
constexpr uint8_t kHasKeyIndex = 0x10;
constexpr uint8_t kLongPictureId = 0x80;
constexpr uint8_t kPictureIdBits = 0x7f;
constexpr uint8_t kLayerSync = 0x20;
constexpr uint8_t kKeyIndexBits = 0x1f;
constexpr uint16_t kLongPictureIdBits = 0x7fff;
constexpr size_t kPictureIdOffset = 2;
// RFC 6386, section 9.1.
constexpr uint8_t kInterframe = 0x01;
constexpr std::array<uint8_t, 3> kStartCode{0x9d, 0x01, 0x2a};

}  // namespace

std::optional<Vp8Descriptor> parse_vp8(ByteView payload) {
  Reader in(payload);
  const auto first = in.fixed<uint8_t>();
  const uint8_t present = first & kExtended ? in.fixed<uint8_t>() : 0;
  Vp8Descriptor found{.starts_frame = (first & (kStart | kPartition)) == kStart};
  if (present & kHasPictureId) {
    const auto high = in.fixed<uint8_t>();
    found.long_picture_id = (high & kLongPictureId) != 0;
    found.picture_id =
        found.long_picture_id ? (high & kPictureIdBits) << 8 | in.fixed<uint8_t>() : high;
  }
  if (present & kHasBaseLayerIndex) found.base_layer_index = in.fixed<uint8_t>();
  const uint8_t layer = present & (kHasTemporalLayer | kHasKeyIndex) ? in.fixed<uint8_t>() : 0;
  if (present & kHasTemporalLayer) {
    found.temporal_layer = layer >> 6;
    found.depends_on_base_only = (layer & kLayerSync) != 0;
  }
  if (present & kHasKeyIndex) found.keyframe_index = layer & kKeyIndexBits;
  if (!in.ok()) return std::nullopt;
  found.size = payload.size() - in.remaining();
  const auto frame_tag = in.fixed<std::array<uint8_t, 3>>();
  found.opens_keyframe = found.starts_frame && !(frame_tag[0] & kInterframe) &&
                         std::ranges::equal(in.raw(kStartCode.size()), kStartCode);
  return found;
}

Bytes serialise_vp8(const Vp8Descriptor& descriptor) {
  Bytes out{static_cast<uint8_t>(kExtended | (descriptor.starts_frame ? kStart : 0)), 0};
  if (descriptor.picture_id) {
    out[1] |= kHasPictureId;
    out.push_back(kLongPictureId | *descriptor.picture_id >> 8);
    out.push_back(*descriptor.picture_id);
  }
  if (descriptor.base_layer_index) {
    out[1] |= kHasBaseLayerIndex;
    out.push_back(*descriptor.base_layer_index);
  }
  if (descriptor.temporal_layer) {
    out[1] |= kHasTemporalLayer;
    out.push_back(*descriptor.temporal_layer << 6 |
                  (descriptor.depends_on_base_only ? kLayerSync : 0));
  }
  return out;
}

bool follows_picture(const Vp8Descriptor& earlier, const Vp8Descriptor& later) {
  const uint16_t bits = later.long_picture_id ? kLongPictureIdBits : kPictureIdBits;
  return earlier.picture_id && later.picture_id == ((*earlier.picture_id + 1) & bits);
}

void shift_vp8(std::span<uint8_t> payload, const Vp8Counts& by) {
  const std::optional<Vp8Descriptor> found = parse_vp8(payload);
  if (!found) return;
  size_t at = kPictureIdOffset;
  if (found->picture_id) {
    const uint16_t id = *found->picture_id + by.pictures;
    if (found->long_picture_id) payload[at++] = kLongPictureId | id >> 8;
    payload[at++] = found->long_picture_id ? id : id & kPictureIdBits;
  }
  if (found->base_layer_index) payload[at++] += by.base_layers;
  if (found->keyframe_index) {
    payload[at] = (payload[at] & ~kKeyIndexBits) | ((payload[at] + by.keyframes) & kKeyIndexBits);
  }
}

}  // namespace lanternhall::rtp
