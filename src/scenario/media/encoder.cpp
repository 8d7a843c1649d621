#include "scenario/media/encoder.h"

#include <array>

namespace lanternhall::scenario {

void publish_synthetic(const check::Stamp& stamp, size_t bytes, Stage& stage) {
  std::array<uint8_t, kMaxPayloadBytes> buffer;
  const std::span payload(buffer.data(), bytes);
  check::write_synthetic(stamp, payload);
  stage.publish(stamp.speaker, check::packet_of(stamp, payload));
}

Encoder::Encoder(const CallGroup& group, double phase)
    : fps_(group.fps),
      phase_(phase),
      packet_bytes_(group.packet_bytes),
      layered_(!group.layers_kbps.empty()) {
  for (const double kbps : group.encodings_kbps())
    layers_.push_back({kbps, FrameSizes(group, kbps)});
  next_ = layers_.empty() ? kNever : frame_time(0);
}

Time Encoder::frame_time(uint32_t number) const {
  return Time{from_seconds((number + phase_) / fps_)};
}

void Encoder::want_keyframe(size_t layer) {
  if (layer < layers_.size()) layers_[layer].follows_on.reset();
}

void Encoder::capture(Time now, NodeId speaker, uint8_t floor, const Ceilings& ceilings,
                      Stage& stage) {
  constexpr double kLeastShare = 0.5;
  while (next_ <= now) {
    const uint32_t number = check::frame_number_at(next_, fps_);
    for (size_t layer = 0; speaker != kNoNode && layer < layers_.size(); ++layer) {
      const double share =
          layered_ && layer < ceilings.size() ? ceilings[layer] / layers_[layer].kbps : 1;
      if (share == 0) continue;
      encode(layers_[layer],
             {.captured = next_,
              .number = number,
              .speaker = speaker,
              .floor = floor,
              .kind = MediaKind::kVideo,
              .layered = layered_,
              .layer = static_cast<uint8_t>(layer)},
             std::clamp(share, kLeastShare, 1.0), stage);
    }
    next_ = frame_time(number + 1);
  }
}

void Encoder::encode(Layer& layer, check::Stamp stamp, double share, Stage& stage) const {
  if (layer.follows_on != std::pair{stamp.speaker, stamp.number} ||
      stamp.number - layer.last_keyframe >= layer.sizes.period) {
    layer.last_keyframe = stamp.number;
  }
  layer.follows_on = {stamp.speaker, stamp.number + 1};
  stamp.since_keyframe = static_cast<uint16_t>(stamp.number - layer.last_keyframe);
  const size_t bytes = std::max<size_t>(check::kStampBytes,
                                        std::lround(layer.sizes.of(stamp.since_keyframe) * share));
  stamp.parts = static_cast<uint16_t>((bytes + packet_bytes_ - 1) / packet_bytes_);
  if (stamp.floor != check::kNoFloor) stage.captured(stamp);
  if (!stage.is_local(stamp.speaker)) return;
  for (; stamp.part < stamp.parts; ++stamp.part) {
    publish_synthetic(stamp, (bytes + stamp.part) / stamp.parts, stage);
  }
}

}  // namespace lanternhall::scenario
