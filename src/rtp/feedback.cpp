#include "rtp/feedback.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "rtp/codec_detector.h"

namespace lanternhall::rtp {
namespace {

constexpr size_t kMostSources = 16;
constexpr Duration kReportedFor = 5s;
constexpr int kFurthestMisorder = 100;
constexpr double kJitterGain = 1.0 / 16;
constexpr Duration kAnswerTime = 400ms;
// Past this an encoder may have answered with a keyframe that could not be recognised.
constexpr Duration kFirRepeatedFor = 2s;

// G.711 and G.722 have static types. A dynamic one is taken for Opus.
double ticks_per_second(const Packet& packet, bool video) {
  return clock_hz(is_dynamic(packet.payload_type) ? Codec::kOpus : Codec::kPcmu, video);
}

}  // namespace

Feedback::Source Feedback::first_of(Time now, const Packet& packet) {
  return {.ssrc = packet.ssrc,
          .first = packet.sequence,
          .highest = packet.sequence,
          .received = 1,
          .heard = now,
          .timestamp = packet.timestamp};
}

void Feedback::on_rtp(Time now, const Packet& packet, bool video) {
  const auto source = std::ranges::find(sources_, packet.ssrc, &Source::ssrc);
  if (source == sources_.end()) {
    if (sources_.size() == kMostSources) {
      sources_.erase(std::ranges::min_element(sources_, {}, &Source::heard));
    }
    return sources_.push_back(first_of(now, packet));
  }
  const int step = steps_from(static_cast<uint16_t>(source->highest), packet.sequence);
  if (step > kLongestDropout || step < -kFurthestMisorder) {
    // Two in a row are a new run of the encoder.
    if (std::exchange(source->after_jump, packet.sequence + 1) == packet.sequence) {
      *source = first_of(now, packet);
    }
    return;
  }
  source->highest += std::max(step, 0);
  ++source->received;
  const double waited = to_seconds(now - std::exchange(source->heard, now));
  const auto ticks =
      static_cast<int32_t>(packet.timestamp - std::exchange(source->timestamp, packet.timestamp));
  const double astray = std::abs(waited * ticks_per_second(packet, video) - ticks);
  source->jitter = std::lerp(source->jitter, std::min<double>(astray, INT32_MAX), kJitterGain);
}

void Feedback::on_rtcp(Time now, ByteView datagram) {
  for (const SenderReport& report : sender_reports(datagram)) {
    const auto source = std::ranges::find(sources_, report.ssrc, &Source::ssrc);
    if (source == sources_.end()) continue;
    source->last_report = report.echo;
    source->reported = now;
  }
}

ReportBlock Feedback::Source::next_block(Time now) {
  const int64_t expected = highest - first + 1;
  const int64_t newly_expected = expected - std::exchange(expected_before, expected);
  const int64_t newly_lost = newly_expected - (received - std::exchange(received_before, received));
  return {
      .ssrc = ssrc,
      .lost_in_256 = static_cast<uint8_t>(newly_lost > 0 ? newly_lost * 256 / newly_expected : 0),
      .lost = expected - received,
      .highest_sequence = static_cast<uint32_t>(highest),
      .jitter = static_cast<uint32_t>(jitter),
      .last_report = last_report,
      .since_last_report = last_report != 0 ? now - reported : Duration{}};
}

Bytes Feedback::open(Time now, uint32_t media_ssrc) {
  if (!own_ssrc_ || own_ssrc_ == media_ssrc) own_ssrc_ = ~media_ssrc;
  std::vector<ReportBlock> blocks;
  for (Source& source : sources_) {
    if (now - source.heard < kReportedFor) blocks.push_back(source.next_block(now));
  }
  return build_receiver_report(*own_ssrc_, "lanternhall", blocks);
}

Bytes Feedback::report(Time now) {
  const auto latest = std::ranges::max_element(sources_, {}, &Source::heard);
  if (latest == sources_.end() || now - latest->heard >= kReportedFor) return {};
  return open(now, latest->ssrc);
}

Bytes Feedback::rate_advice(Time now, std::span<const uint32_t> ssrcs, uint32_t kbps) {
  Bytes out = open(now, ssrcs.front());
  append_rate_advice(out, own_ssrc_.value_or(0), ssrcs, kbps);
  if (unanswered_ % 2 == 1 && now - asked_ >= kAnswerTime) append_request(now, ssrcs, out);
  return out;
}

Bytes Feedback::keyframe_request(Time now, std::span<const uint32_t> ssrcs) {
  Bytes out = open(now, ssrcs.front());
  append_request(now, ssrcs, out);
  return out;
}

void Feedback::append_request(Time now, std::span<const uint32_t> ssrcs, Bytes& out) {
  asked_ = now;
  const bool full = ++unanswered_ % 2 == 0;
  if (full && (unanswered_ == 2 || now - fir_numbered_ > kFirRepeatedFor)) {
    ++fir_number_;
    fir_numbered_ = now;
  }
  for (const uint32_t ssrc : ssrcs) {
    full ? append_full_intra_request(out, own_ssrc_.value_or(0), ssrc, fir_number_)
         : append_picture_loss(out, own_ssrc_.value_or(0), ssrc);
  }
}

}  // namespace lanternhall::rtp
