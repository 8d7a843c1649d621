#include "swarm/servers/aliases.h"

#include "core/rendezvous/protocol.h"

namespace lanternhall::swarm {

std::optional<Address> Aliases::alias_of(const Envelope& request) {
  const std::tuple key{request.mark, request.from_ip, request.from_port};
  auto found = numbers_.find(key);
  if (found == numbers_.end()) {
    if (owners_.size() == kMost) return std::nullopt;
    found = numbers_.emplace(key, owners_.size()).first;
    owners_.push_back(request);
  }
  return Address::v4(first_.ip + found->second, first_.port);
}

const Envelope* Aliases::find(const Address& alias) const {
  uint32_t ip = 0;
  for (const uint8_t byte : std::span(alias.ip).subspan(kV4PrefixBytes)) ip = ip << 8 | byte;
  const bool is_ours =
      is_ipv4(alias) && alias.port == first_.port && ip - first_.ip < owners_.size();
  return is_ours ? &owners_[ip - first_.ip] : nullptr;
}

void Aliases::translate(Address& address) const {
  if (const Envelope* owner = find(address))
    address = Address::v4(owner->from_ip, owner->from_port);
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
