// A page's message is refused or survives being written again, and STUN's answers stay small.

#include "core/gateway/protocol.h"
#include "core/gateway/stun.h"
#include "fuzz/fuzz.h"

using namespace lanternhall;

LANTERNHALL_FUZZ(input) {
  const Address from = input.ConsumeBool() ? Address::v4(0xc0000201, 1) : Address{.port = 1};
  const Bytes bytes = input.ConsumeRemainingBytes<uint8_t>();
  if (const auto message = gateway::decode(bytes)) {
    const Bytes again = gateway::encode(*message);
    const auto reread = gateway::decode(again);
    LANTERNHALL_REQUIRE(reread && gateway::encode(*reread) == again);
  }
  if (const auto signal = gateway::read_datagram<gateway::Signal>(bytes))
    LANTERNHALL_REQUIRE(gateway::as_datagram(*signal).size() <= bytes.size());
  if (const auto page = gateway::read_datagram<gateway::PageAnswer>(bytes))
    LANTERNHALL_REQUIRE(page->url.find_first_of("@?#\\ \x1b") == std::string_view::npos);
  if (const auto answer = gateway::answer_stun(bytes, from))
    LANTERNHALL_REQUIRE(answer->size() <= bytes.size() + 24);
}
