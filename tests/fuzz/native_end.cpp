// What a native member reads from a page: tickets, checks, DTLS and SRTP, at any stage.

#include "fuzz/fuzz.h"
#include "webrtc/fake_page.h"

using namespace lanternhall;
using namespace lanternhall::webrtc;

LANTERNHALL_FUZZ(input) {
  Bytes bytes = fuzzing::stretched_bytes(input, 120, fuzzing::kOverADatagram);
  if (const auto check = read_check(bytes))
    LANTERNHALL_REQUIRE(!is_signed_with(*check, "password"));
  const ByteView payload = payload_of(bytes);
  LANTERNHALL_REQUIRE(payload.empty() ||
                      (payload.data() > bytes.data() && &payload.back() <= &bytes.back()));
  // A handshake takes a thousand times as long as the above.
  if (input.ConsumeIntegral<uint8_t>() != 1) return;

  Native native;
  FakePage page(native, 1);
  page.send_ticket();
  page.check();
  input.ConsumeBool() ? page.shake_hands() : page.dtls.poll();
  const Bytes datagram(40, 7);
  const std::array samples{encode(page.ticket), page.wrap(datagram),
                           page.outgoing.empty() ? bytes : page.outgoing[0]};
  for (Bytes sample : samples) {
    if (sample.empty()) continue;
    fuzzing::Edit(input).apply(sample);
    native.pages.on_ticket(native.now, page.name, sample);
    native.pages.receive(native.now, page.source, sample);
    const auto inner = native.pages.unwrap(page.source, sample, page.buffer);
    LANTERNHALL_REQUIRE(!inner || inner->datagram.empty() ||
                        std::ranges::equal(inner->datagram, datagram));
    native.wait(200ms);
  }
}
