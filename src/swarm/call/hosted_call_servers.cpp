#include "swarm/call/hosted_call.h"

namespace lanternhall::swarm {

using scenario::kFirstRendezvous;

void HostedCall::set_server_up(size_t server, bool up, scenario::DiskFate disk) {
  servers_.set_up(server, up, disk);
  on_servers_changed();
}

void HostedCall::on_servers_changed() {
  if (has_ended()) return;
  scenario::ServerStatus heard = servers_;
  for (size_t server = 0; server < plan_.scenario().servers; ++server) {
    if (facilities_.servers.is_silent(server))
      heard.set_up(server, false, scenario::DiskFate::kIntact);
  }
  record(kNoSeat, RendezvousUp{heard.any_is_up(), heard.keeper_is_up(), heard.sound()});
}

// An outage of only some calls cannot stop the servers that all share, so it hides them.
void HostedCall::send_to_server(const scenario::Route& route, Time arrival, ByteView bytes) {
  const size_t server = route.receiver - kFirstRendezvous;
  if (route.to.port != scenario::kSocketPort || !servers_.is_up(server)) return;
  const Address modelled = Address::v4(route.from.ip, route.from.port);
  std::unique_ptr<UdpSocket>& socket = public_sockets_[modelled];
  if (!socket) {
    socket = facilities_.open_public_socket(
        route.from.ip, [this, modelled](const Address& from, std::span<uint8_t> answer) {
          on_server_datagram(modelled, from, answer);
        });
    const Mapped mapped{facilities_.address_of(*socket), modelled};
    aliases_.add(mapped.real, mapped.modelled);
    tell({now_, route.sender, mapped}, true);
  }
  facilities_.servers.send_at(arrival, *socket, server, bytes);
  if (arrival >= truth_.measured_from && arrival < truth_.measured_until)
    facilities_.results.rendezvous_requests.add((arrival - truth_.measured_from) / 1s);
}

void HostedCall::on_server_datagram(const Address& to, const Address& from, ByteView bytes) {
  const std::optional<size_t> server = facilities_.servers.hear(from);
  if (!server || !servers_.is_up(*server) || bytes.size() > kMaxDatagramBytes || has_ended())
    return;
  const Bytes datagram = aliases_.translate(bytes);
  const auto [route, arrivals] = network_.depart(kFirstRendezvous + *server, to, datagram.size(),
                                                 facilities_.machine.clock.now());
  if (member_at(route.receiver) == nullptr) return;
  for (const Time arrival : arrivals) expect(arrival, route, datagram, Cargo::kControl);
}

}  // namespace lanternhall::swarm
