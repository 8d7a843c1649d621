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
  record(kNoNode, RendezvousUp{heard.any_is_up(), heard.keeper_is_up(), heard.sound()});
}

// An outage of only some calls cannot stop the servers that all share, so it hides them.
void HostedCall::send_to_server(const Envelope& envelope, Time arrival, ByteView bytes) {
  const size_t server = envelope.receiver - kFirstRendezvous;
  if (envelope.to_port != scenario::kSocketPort || !servers_.is_up(server)) return;
  facilities_.bundler_toward(server).add(envelope, bytes);
  if (arrival >= truth_.measured_from && arrival < truth_.measured_until)
    record_.results.rendezvous_requests.add((arrival - truth_.measured_from) / 1s);
}

void HostedCall::on_server_datagram(const Envelope& envelope, ByteView bytes) {
  if (!servers_.is_up(envelope.sender - kFirstRendezvous)) return;
  const auto [route, arrivals] =
      network_.depart(envelope.sender, Address::v4(envelope.to_ip, envelope.to_port), bytes.size(),
                      envelope.arrival(time_));
  if (member_at(route.receiver) == nullptr) return;
  for (const Time arrival : arrivals) expect(arrival, route, bytes, Cargo::kControl);
}

}  // namespace lanternhall::swarm
