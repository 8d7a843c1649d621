// Everything that reads what an encoder or a player sends, over a run of datagrams.

#include "fuzz/fuzz.h"
#include "rtp/feedback.h"
#include "rtp/played_track.h"
#include "rtp/sdp.h"

using namespace lanternhall;

LANTERNHALL_FUZZ(input) {
  const MediaKind kind = input.ConsumeBool() ? MediaKind::kVideo : MediaKind::kAudio;
  const uint8_t sizes = input.ConsumeIntegralInRange<uint8_t>(1, kMaxLayers);
  Time now{};
  rtp::Receiver receiver;
  rtp::Feedback feedback;
  const rtp::ExtensionIds ids({{1, std::string(rtp::kAudioLevelUri)}, {2, "urn:other"}});
  rtp::PlayedTrack track(kind);
  rtp::Publisher publisher({}, [&](const MediaPacket& packet) {
    if (const auto delivery = receiver.receive(now, packet)) {
      track.take(now, *delivery, [](ByteView played) { LANTERNHALL_REQUIRE(rtp::parse(played)); });
    }
  });
  publisher.set_camera_sizes(sizes);
  while (input.remaining_bytes() > 0) {
    now += 1ms * input.ConsumeIntegral<uint16_t>();
    const rtp::Input port{kind, VideoTrack::kCamera,
                          input.ConsumeIntegralInRange<uint8_t>(0, sizes - 1)};
    const Bytes datagram = fuzzing::stretched_bytes(input, 255, fuzzing::kOverADatagram);
    rtp::keyframe_requests(datagram);
    rtp::is_rtcp(datagram) ? publisher.on_rtcp(now, port, datagram)
                           : publisher.on_rtp(now, port, datagram);
    track.report(now, "ada");
    if (const auto packet = rtp::parse(datagram)) {
      feedback.on_rtp(now, *packet, kind == MediaKind::kVideo);
      Bytes named;
      Bytes numbered;
      LANTERNHALL_REQUIRE(rtp::parse(ids.numbered(ids.named(datagram, named), numbered)));
      LANTERNHALL_REQUIRE(rtp::parse(ids.numbered(datagram, numbered)));
    }
    feedback.on_rtcp(now, datagram);
    feedback.report(now);
    if (now >= publisher.deadline()) publisher.on_timer(now);
    LANTERNHALL_REQUIRE(publisher.deadline() > now);
    const rtp::Track described{track.stream().value_or(rtp::Stream{}), 5000};
    rtp::describe("ada", {}, "127.0.0.1", std::array{described});
  }
}
