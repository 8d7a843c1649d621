#include "session/outgoing_media.h"

namespace lanternhall {

OutgoingMedia::OutgoingMedia(rtp::WallTime clock_zero, rtp::Publisher::Sink publish, Warn warn)
    : warn_(std::move(warn)),
      publisher_(clock_zero, [this, publish = std::move(publish)](const MediaPacket& packet) {
        const rtp::Input input{packet.kind, packet.track, packet.layer};
        if (packet.keyframe) feedback_[input.index()].on_keyframe();
        publish(packet);
      }) {}

void OutgoingMedia::declare_extensions(rtp::Input input, rtp::ExtensionIds ids) {
  declared_extensions_[rtp::Input{input.kind, input.track}.index()] = std::move(ids);
}

bool OutgoingMedia::fits(ByteView datagram) {
  if (datagram.size() <= kMaxPayloadBytes) return true;
  ++oversized_dropped_;
  return false;
}

void OutgoingMedia::take_rtp(Time now, rtp::Input input, ByteView datagram, Time taken) {
  if (input.kind == MediaKind::kAudio && !passes_as_audio(now, datagram)) return;
  if (const std::optional<rtp::Packet> packet = rtp::parse(datagram)) {
    feedback_[input.index()].on_rtp(now, *packet, input.kind == MediaKind::kVideo);
  }
  const auto& ids = declared_extensions_[rtp::Input{input.kind, input.track}.index()];
  publisher_.on_rtp(now, input, ids ? ids->named(datagram, renamed_) : datagram, taken);
}

bool OutgoingMedia::passes_as_audio(Time now, ByteView datagram) {
  using Verdict = rtp::AudioGuard::Verdict;
  constexpr Duration kWarningInterval = 10s;
  const Verdict verdict = audio_guard_.judge(now, datagram);
  if (verdict == Verdict::kAudio) return true;
  if (now - not_audio_reported_ < kWarningInterval) return false;
  not_audio_reported_ = now;
  warn_(verdict == Verdict::kVideo
            ? "the audio input is getting video, and drops it: check the ports"
            : "the audio input is getting over " + std::to_string(rtp::AudioGuard::kMostKbps) +
                  " kbit/s, and drops it: check the ports, or lower the bitrate");
  return false;
}

OutgoingMedia::Goodbye OutgoingMedia::take_rtcp(Time now, rtp::Input input, ByteView datagram) {
  publisher_.on_rtcp(now, input, datagram);
  feedback_[input.index()].on_rtcp(now, datagram);
  // Silence may be a still slide, which newcomers would go on being shown.
  if (input.track != VideoTrack::kScreen) return Goodbye::kNone;
  // One that has long stood still is not listed, but RTCP begins with its sender's SSRC.
  std::vector<uint32_t> ssrcs = publisher_.ssrcs(input);
  if (datagram.size() >= 8) {
    ssrcs.push_back(uint32_t{datagram[4]} << 24 | datagram[5] << 16 | datagram[6] << 8 |
                    datagram[7]);
  }
  const bool one_ends =
      std::ranges::any_of(ssrcs, [&](uint32_t ssrc) { return rtp::says_goodbye(datagram, ssrc); });
  if (publisher_.ends_with(now, input, datagram)) return Goodbye::kWholeScreen;
  return one_ends ? Goodbye::kOneEncoder : Goodbye::kNone;
}

void OutgoingMedia::follow(const SendAdvice& advice) {
  advice_[static_cast<size_t>(advice.track)] = advice.layers_kbps;
}

const std::vector<uint32_t>& OutgoingMedia::advice(VideoTrack track) const {
  return advice_[static_cast<size_t>(track)];
}

Bytes OutgoingMedia::keyframe_request_for(Time now, rtp::Input input) {
  const std::vector<uint32_t> ssrcs = publisher_.ssrcs(input);
  if (ssrcs.empty()) return {};
  return feedback_[input.index()].keyframe_request(now, ssrcs);
}

Bytes OutgoingMedia::rate_advice_for(Time now, rtp::Input input) {
  const std::vector<uint32_t> ssrcs = publisher_.ssrcs(input);
  const std::vector<uint32_t>& kbps = advice(input.track);
  if (ssrcs.empty() || input.layer >= kbps.size()) return report_for(now, input);
  return feedback_[input.index()].rate_advice(now, ssrcs, kbps[input.layer]);
}

}  // namespace lanternhall
