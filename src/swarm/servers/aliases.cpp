#include "swarm/servers/aliases.h"

#include "core/rendezvous/protocol.h"

namespace lanternhall::swarm {
namespace {

// Stands for a socket whose machine has not told of it. Nobody in the model has this address.
constexpr uint32_t kNowhere = 192U << 24 | 2U << 8 | 1;

}  // namespace

void Aliases::translate(Address& address) const {
  if (!is_known(address)) return;
  const auto found = modelled_.find(address);
  address = found == modelled_.end() ? Address::v4(kNowhere, address.port) : found->second;
}

Bytes Aliases::translate(ByteView datagram) const {
  std::array<uint8_t, 2 * rendezvous::kMaxAcceptedBytes> buffer;
  Writer out(buffer);
  if (auto reply = rendezvous::read_reply(datagram)) {
    translate(reply->seen_at);
    for (rendezvous::Entry& entry : reply->entries) translate(entry.address);
    write(out, *reply);
  } else if (auto introduction = rendezvous::read_introduction(datagram)) {
    translate(introduction->entry.address);
    write(out, *introduction);
  } else if (auto delivery = rendezvous::read_delivery(datagram)) {
    translate(delivery->address);
    write(out, *delivery);
  } else {
    return {datagram.begin(), datagram.end()};
  }
  return {out.written().begin(), out.written().end()};
}

}  // namespace lanternhall::swarm
