#include "swarm/call/hosted_call.h"

namespace lanternhall::swarm {

void HostedCall::send(NodeId sender, const Address& to, ByteView bytes, Cargo cargo) {
  bytes_since_tick_ += bytes.size();
  const auto [route, arrivals] = network_.depart(sender, to, bytes.size(), time_);
  for (const Time arrival : arrivals) {
    const Envelope envelope{.mark = mark_of(number(), facilities_.machine),
                            .arrival_us = Envelope::stamp(arrival),
                            .from_ip = route.from.ip,
                            .to_ip = route.to.ip,
                            .from_port = route.from.port,
                            .to_port = route.to.port,
                            .sender = sender,
                            .receiver = route.receiver,
                            .machine = static_cast<uint16_t>(facilities_.machine.index),
                            .thread = facilities_.thread,
                            .bytes = static_cast<uint16_t>(bytes.size()),
                            .cargo = cargo};
    if (scenario::is_rendezvous(route.receiver)) {
      send_to_server(envelope, arrival, bytes);
      continue;
    }
    places_[route.receiver].bundler->add(envelope, bytes);
    ++facilities_.sent.datagrams;
  }
}

void HostedCall::on_datagram(const Envelope& envelope, ByteView bytes) {
  if (has_ended() || member_at(envelope.receiver) == nullptr) return;
  if (scenario::is_rendezvous(envelope.sender)) return on_server_datagram(envelope, bytes);
  const Time arrival = envelope.arrival(time_);
  if (time_ >= truth_.measured_from)
    facilities_.overdue_us.add(std::max(time_ - arrival, 0us).count());
  expect(arrival, envelope.route(), bytes, envelope.cargo);
}

void HostedCall::expect(Time arrival, const scenario::Route& route, ByteView bytes, Cargo cargo) {
  tasks_.add({std::max(arrival, time_), facilities_.pool.copy(route, bytes, cargo),
              Task::Kind::kArrival, route.receiver});
}

void HostedCall::outline(NodeId node, Footprint& footprint) const {
  footprint.add_bytes(&places_[node], kCacheLineBytes);
  network_.outline(node, footprint);
}

void HostedCall::arrive(sim::Datagram* datagram, Time due) {
  const NodeId receiver = datagram->route.receiver;
  const std::optional<Time> through = receiver < director_.cast().size()
                                          ? network_.arrive(datagram->route, datagram->size, due)
                                          : std::nullopt;
  if (!through) return facilities_.pool.release(datagram);
  if (*through <= time_) return places_[receiver].member->receive(datagram);
  tasks_.add({*through, datagram, Task::Kind::kDelivery, receiver});
}

}  // namespace lanternhall::swarm
