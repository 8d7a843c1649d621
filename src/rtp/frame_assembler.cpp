#include "rtp/frame_assembler.h"

#include "rtp/extensions.h"

namespace lanternhall::rtp {
namespace {

constexpr uint8_t kRotationBits = 0x03;

bool may_open_keyframe(ByteView payload, Codec codec) {
  if (codec == Codec::kVp8) return parse_vp8(payload).value_or(Vp8Descriptor{}).opens_keyframe;
  const H264Payload h264 = parse_h264(payload).value_or(H264Payload{});
  return codec == Codec::kH264 &&
         (h264.profile_and_level || h264.recovery_point || (h264.idr && h264.first_slice));
}

void append(Bytes& to, ByteView bytes) { to.insert(to.end(), bytes.begin(), bytes.end()); }

void append_units(Bytes& to, ByteView payload) {
  for_each_h264_unit(payload, [&](const H264Unit& unit) {
    if (unit.begins) to.insert(to.end(), {0, 0, 0, 1, unit.header});
    append(to, unit.body);
  });
}

}  // namespace

void FrameAssembler::push(Time now, const Packet& packet, Codec codec) {
  if (codec != Codec::kUnknown && codec != codec_) {
    codec_ = codec;
    keyframes_.clear();
    await_keyframe();
  }
  const int64_t last = latest_.value_or(packet.sequence);
  const int64_t number = last + steps_from(static_cast<uint16_t>(last), packet.sequence);
  latest_ = number;
  if (next_ && number < *next_) return;

  Part part{now, packet.timestamp, packet.marker};
  if (const auto h264 = codec == Codec::kVp8 ? std::nullopt : parse_h264(packet.payload)) {
    part.has_slice = h264->slice || h264->hides_idr;
  }
  part.payload.assign(packet.payload.begin(), packet.payload.end());
  for_each_extension(packet, [&](uint8_t id, ByteView value) {
    if (id == kRotationId && !value.empty()) part.quarter_turns = value[0] & kRotationBits;
  });
  parts_.emplace(number, std::move(part));
  if (may_open_keyframe(packet.payload, codec_)) keyframes_.insert(number);
  if (parts_.size() > kMostPackets) keyframes_.erase(parts_.extract(parts_.begin()).key());
}

std::optional<CodedFrame> FrameAssembler::pop() {
  while (next_ && !parts_.empty() && parts_.begin()->first == *next_ &&
         parts_.begin()->second.payload.empty()) {
    parts_.erase((*next_)++);
  }
  if (const std::optional<int64_t> end = next_ ? end_of_frame(*next_) : std::nullopt) {
    if (auto frame = take_frame(*next_, *end, false)) return frame;
    await_keyframe();
  }
  for (auto first = keyframes_.begin(); first != keyframes_.end();) {
    const std::optional<int64_t> end = end_of_frame(*first);
    if (auto frame = end ? take_frame(*first, *end, true) : std::nullopt) return frame;
    first = end ? keyframes_.erase(first) : std::next(first);
  }
  return std::nullopt;
}

// Parameter sets belong to the picture that follows them, whatever their marker and timestamp.
std::optional<int64_t> FrameAssembler::end_of_frame(int64_t first) const {
  std::optional<uint32_t> timestamp;
  int64_t number = first;
  for (auto entry = parts_.find(first); entry != parts_.end() && entry->first == number;
       ++entry, ++number) {
    const Part& part = entry->second;
    if (timestamp && part.timestamp != *timestamp) return number;
    if (codec_ == Codec::kH264 ? part.has_slice : !part.payload.empty()) timestamp = part.timestamp;
    if (timestamp && part.marker) return number + 1;
  }
  return std::nullopt;
}

std::optional<CodedFrame> FrameAssembler::take_frame(int64_t first, int64_t end,
                                                     bool must_be_keyframe) {
  const auto after = parts_.lower_bound(end);
  std::vector<ByteView> payloads;
  for (auto entry = parts_.find(first); entry != after; ++entry) {
    if (!entry->second.payload.empty()) payloads.emplace_back(entry->second.payload);
    quarter_turns_ = entry->second.quarter_turns.value_or(quarter_turns_);
  }
  std::optional<CodedFrame> frame = codec_ == Codec::kVp8 ? join_vp8(payloads, must_be_keyframe)
                                                          : join_h264(payloads, must_be_keyframe);
  if (!frame) return std::nullopt;
  frame->timestamp = std::prev(after)->second.timestamp;
  frame->quarter_turns = quarter_turns_;
  parts_.erase(parts_.begin(), after);
  keyframes_.erase(keyframes_.begin(), keyframes_.lower_bound(end));
  next_ = end;
  return frame;
}

std::optional<CodedFrame> FrameAssembler::join_vp8(std::span<const ByteView> payloads,
                                                   bool must_be_keyframe) {
  const Vp8Descriptor first = parse_vp8(payloads.front()).value_or(Vp8Descriptor{});
  // A Splicer skips a picture ID where a run begins between keyframes.
  const bool follows =
      !must_be_keyframe && (!last_vp8_.picture_id || follows_picture(last_vp8_, first));
  if (!first.starts_frame || !(first.opens_keyframe || follows)) return std::nullopt;
  CodedFrame frame{.keyframe = first.opens_keyframe};
  for (const ByteView payload : payloads) {
    const std::optional<Vp8Descriptor> descriptor = parse_vp8(payload);
    if (!descriptor) return std::nullopt;
    append(frame.bytes, payload.subspan(descriptor->size));
  }
  last_vp8_ = first;
  return frame;
}

std::optional<CodedFrame> FrameAssembler::join_h264(std::span<const ByteView> payloads,
                                                    bool must_be_keyframe) {
  CodedFrame frame;
  parameter_sets_.end_frame();
  for (const ByteView payload : payloads) {
    parameter_sets_.read(payload);
    const H264Payload h264 = parse_h264(payload).value_or(H264Payload{});
    frame.keyframe |= h264.idr || h264.hides_idr || (h264.recovery_point && must_be_keyframe);
  }
  if (must_be_keyframe && !(frame.keyframe && parameter_sets_.suffice())) return std::nullopt;
  if (frame.keyframe) {
    for (const ByteView set : parameter_sets_.to_add()) append_units(frame.bytes, set);
  }
  for (const ByteView payload : payloads) append_units(frame.bytes, payload);
  return frame;
}

Time FrameAssembler::blocked_since() const {
  if (parts_.empty()) return kNever;
  auto entry = keyframes_.empty() ? parts_.begin() : parts_.find(*keyframes_.rbegin());
  if (keyframes_.empty() && entry->first != next_) return entry->second.arrived;
  Time latest = kLongAgo;
  for (int64_t number = entry->first; entry != parts_.end() && entry->first == number; ++number) {
    latest = std::max(latest, (entry++)->second.arrived);
  }
  return entry == parts_.end() ? latest : std::max(latest, entry->second.arrived);
}

}  // namespace lanternhall::rtp
