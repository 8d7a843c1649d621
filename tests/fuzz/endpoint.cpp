// Whatever other members send, a page plays on, and its member takes whatever the page says.

#include "endpoint/fake_page.h"
#include "fuzz/fuzz.h"
#include "room/media_port.h"
#include "room/recording_participant.h"

using namespace lanternhall;

LANTERNHALL_FUZZ(input) {
  const std::vector<Bytes> payloads{{0x90, 0xe0, 0x80, 1, 1, 0, 0, 0, 0, 0x9d, 0x01, 0x2a},
                                    {0x78, 0, 5, 0x67, 66, 0xc0, 30, 0x80, 0, 2, 0x68, 0xce},
                                    {0x65, 0x88, 3},
                                    {0x7c, 0x85, 0x88, 1},
                                    Bytes(40, 0x78)};
  endpoint::FakePage page(1);
  page.can_decode = false;
  room::RecordingParticipant ada;
  room::MediaPort port(ada);
  Time now{1h};
  for (uint16_t number = 0; input.remaining_bytes() > 0; ++number) {
    Bytes packet = rtp::serialise(
        {.marker = input.ConsumeBool(),
         .payload_type = input.PickValueInArray<uint8_t>({0, 8, 9, 96}),
         .sequence = number,
         .timestamp = number * 960U,
         .payload = payloads[input.ConsumeIntegralInRange<size_t>(0, payloads.size() - 1)]});
    fuzzing::Edit(input).apply(packet);
    Bytes message;
    const Track track = input.PickValueInArray({Track::kAudio, Track::kVideo, Track::kScreen});
    room::append_record(message, {.track = track, .name = "bo", .bytes = packet});
    if (input.ConsumeBool()) fuzzing::Edit(input).apply(message);
    page.endpoint.on_member_message(now, message);
    port.receive(now, message);
    for (int ms = input.ConsumeIntegralInRange(0, 60); ms > 0; --ms) page.step(now += 1ms);
  }
}
