#include "rtp/codec_detector.h"

#include <opus.h>

#include <algorithm>
#include <array>
#include <utility>

#include "rtp/vp8.h"

namespace lanternhall::rtp {
namespace {

constexpr size_t kDtmfBytes = 4;  // RFC 4733, section 2.3
constexpr uint32_t kOpusClockHz = 48'000;
constexpr uint32_t kTelephoneClockHz = 8000;
constexpr size_t kMostOpusFrames = 48;

// Bytes of another codec pass for one Opus packet at most one time in five, and for an H.264 packet
// one time in four.
constexpr int kOpusProof = 5;
constexpr int kH264Proof = 8;
constexpr int kDisproof = 3;
// At rest (DTX), Opus sends a packet every 400 ms, and far less than any codec needs for sound.
constexpr Duration kShortestRest = 100ms;
constexpr Duration kRestPerByte = 2ms;
constexpr int kWeightOfRest = 3;
// A change of scene makes an IDR picture even in a stream that otherwise has none.
constexpr int kIdrPicturesOfAHabit = 3;

// RFC 3551, table 4.
Codec static_audio_codec(uint8_t payload_type) {
  switch (payload_type) {
    case 0:
      return Codec::kPcmu;
    case 8:
      return Codec::kPcma;
    case 9:
      return Codec::kG722;
    default:
      return Codec::kUnknown;
  }
}

// How long the payload lasts if it is Opus, or 0 if it cannot be.
int opus_ticks(ByteView payload) {
  const auto size = static_cast<opus_int32>(payload.size());
  std::array<opus_int16, kMostOpusFrames> sizes{};
  if (payload.empty() ||
      opus_packet_parse(payload.data(), size, nullptr, nullptr, sizes.data(), nullptr) < 0) {
    return 0;
  }
  const int ticks = std::max(0, opus_packet_get_nb_samples(payload.data(), size, kOpusClockHz));
  // Uncompressed silence is valid Opus, but has a byte or more for every tick.
  return size >= ticks && payload[0] == 0 ? 0 : ticks;
}

}  // namespace

// A sender may bind the unassigned types too (RFC 3551, section 3), and browsers do.
bool is_dynamic(uint8_t payload_type) {
  constexpr uint8_t kFirstAfterAssigned = 35;
  constexpr auto kUnassigned = std::to_array<uint8_t>({20, 21, 22, 23, 24, 27, 29, 30});
  return payload_type >= kFirstAfterAssigned || std::ranges::count(kUnassigned, payload_type) > 0;
}

uint32_t clock_hz(Codec codec, bool video) {
  if (video) return kVideoClockHz;
  const bool telephone = codec == Codec::kPcmu || codec == Codec::kPcma || codec == Codec::kG722;
  return telephone ? kTelephoneClockHz : kOpusClockHz;
}

// Nothing in one Opus packet identifies it. But each says how long it lasts, and the next packet's
// timestamp must agree.
void CodecDetector::hear(Time now, const Packet& packet) {
  if (!is_dynamic(packet.payload_type)) return conclude(static_audio_codec(packet.payload_type));
  if (packet.payload.empty()) return;
  ++packets_heard_;
  if (codec_ != Codec::kOpus) {
    codec_ =
        packet.payload.size() == kDtmfBytes && agreements_ == 0 ? Codec::kDtmf : Codec::kUnknown;
  }
  const int ticks = opus_ticks(packet.payload);
  if (ticks == 0) {
    doubt();
  } else if (follows_previous(packet) && previous_->opus_ticks > 0) {
    weigh_step(now, packet, *previous_);
  }
  previous_ = {packet.sequence, packet.timestamp, packet.marker, ticks, now};
}

// An encoder may stamp by its sound card's clock, so that single steps are off. Their sum is not,
// as it is for AAC, whose 1,024 ticks are close to 960.
void CodecDetector::weigh_step(Time now, const Packet& packet, const Previous& previous) {
  const int64_t step = static_cast<int32_t>(packet.timestamp - previous.timestamp);
  const int tolerance = previous.opus_ticks / 8;
  const int64_t error = step - previous.opus_ticks;
  if (codec_ == Codec::kOpus) {
    if (std::abs(error) <= tolerance) conclude(Codec::kOpus);
    return;
  }
  const Duration skipped = time_from(previous.timestamp, packet.timestamp, kOpusClockHz);
  const bool rests = skipped >= kShortestRest &&
                     skipped / kRestPerByte >= std::ssize(packet.payload) &&
                     (step + tolerance) % previous.opus_ticks <= int64_t{2} * tolerance &&
                     std::chrono::abs(now - previous.heard - skipped) < skipped / 2;
  if (std::abs(drift_ticks_ + error) <= tolerance) {
    drift_ticks_ += static_cast<int>(error);
    ++agreements_;
  } else if (rests) {
    agreements_ += kWeightOfRest;
  } else {
    drift_ticks_ = 0;
    agreements_ = std::max(agreements_ - 2, 0);
  }
  if (agreements_ >= kOpusProof) conclude(Codec::kOpus);
}

CodecDetector::Sign CodecDetector::see(const Packet& packet) {
  const bool after_marker = follows_previous(packet) && previous_->marker;
  const bool same_time = previous_ && previous_->timestamp == packet.timestamp;
  if (!same_time) {
    if (frame_has_undefined_ && !frame_has_slice_ && codec_ == Codec::kH264) doubt();
    frame_is_not_h264_ = frame_has_slice_ = frame_has_undefined_ = false;
  }
  previous_ = {packet.sequence, packet.timestamp, packet.marker};
  if (packet.payload.empty() || !is_dynamic(packet.payload_type)) return Sign::kNone;

  const std::optional<Vp8Descriptor> vp8 = parse_vp8(packet.payload);
  if (vp8 && vp8->opens_keyframe) {
    conclude(Codec::kVp8);
    ruled_out_h264_ = frame_is_not_h264_ = true;
    return Sign::kKeyframe;
  }
  if (codec_ == Codec::kVp8 && after_marker) {
    if (vp8 && vp8->starts_frame) {
      conclude(Codec::kVp8);
    } else if (same_time) {
      markers_end_frames_ = false;
    } else {
      doubt();
    }
  }
  return see_h264(packet, after_marker && same_time);
}

CodecDetector::Sign CodecDetector::see_h264(const Packet& packet, bool past_marker) {
  const std::optional<H264Payload> h264 = parse_h264(packet.payload);
  if (!h264 || (!h264->defined && codec_ == Codec::kVp8)) {
    if (codec_ == Codec::kH264) doubt();
    ruled_out_h264_ = codec_ != Codec::kH264;
    frame_is_not_h264_ = true;
    return Sign::kNone;
  }
  frame_has_undefined_ = frame_has_undefined_ || !h264->defined;
  if (!h264->defined) return Sign::kNone;
  if (codec_ == Codec::kH264 && h264->first_slice && !frame_is_not_h264_) doubts_ = 0;
  // Bytes from the middle of another codec's frame look like a parameter set now and then.
  if (h264->profile_and_level && !frame_is_not_h264_) {
    conclude(Codec::kH264);
    profile_and_level_ = h264->profile_and_level;
    ruled_out_h264_ = false;
  }
  if (ruled_out_h264_) return Sign::kNone;
  frame_has_slice_ = frame_has_slice_ || h264->slice;
  if (past_marker && h264->slice) markers_end_frames_ = false;
  count_entry_points(*h264);
  // An encoder may leave its parameter sets to an SDP file of its own.
  agreements_ = std::min(agreements_ + 1, kH264Proof);
  if (h264->key_unit && agreements_ == kH264Proof) conclude(Codec::kH264);
  return sign_of(*h264);
}

CodecDetector::Sign CodecDetector::sign_of(const H264Payload& h264) const {
  const bool enters = h264.intra || h264.recovery_point || h264.hides_idr;
  if (h264.idr || (h264.key_unit && enters)) return Sign::kKeyframe;
  if (enters) return Sign::kEntry;
  if (h264.slice) return Sign::kPredicted;
  return h264.key_unit && codec_ == Codec::kH264 ? Sign::kParameters : Sign::kNone;
}

void CodecDetector::count_entry_points(const H264Payload& h264) {
  if (h264.recovery_point && std::exchange(had_recovery_point_, true)) {
    refreshes_gradually_ = true;
    idr_pictures_ = 0;
  }
  if (!h264.idr) return;
  had_recovery_point_ = false;
  if (refreshes_gradually_ && h264.first_slice && ++idr_pictures_ == kIdrPicturesOfAHabit) {
    refreshes_gradually_ = false;
  }
}

bool CodecDetector::frame_ended() const {
  return previous_ && previous_->marker && markers_end_frames_ &&
         (codec_ != Codec::kH264 || frame_has_slice_);
}

bool CodecDetector::undecided() const {
  return codec_ == Codec::kUnknown && packets_heard_ > 0 && packets_heard_ <= 2 * kOpusProof;
}

bool CodecDetector::follows_previous(const Packet& packet) const {
  return previous_ && static_cast<uint16_t>(previous_->sequence + 1) == packet.sequence;
}

void CodecDetector::conclude(Codec codec) {
  if (codec != codec_) {
    profile_and_level_.reset();
    had_recovery_point_ = false;
    refreshes_gradually_ = false;
  }
  codec_ = codec;
  doubts_ = 0;
}

void CodecDetector::doubt() {
  agreements_ = 0;
  if (codec_ != Codec::kDtmf && ++doubts_ >= kDisproof) conclude(Codec::kUnknown);
}

}  // namespace lanternhall::rtp
