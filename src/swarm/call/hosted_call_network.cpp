#include "swarm/call/envelope.h"
#include "swarm/call/hosted_call.h"

namespace lanternhall::swarm {

using scenario::is_rendezvous;
using scenario::kFirstRendezvous;
using scenario::Station;

void HostedCall::set_server_up(size_t server, bool up, scenario::DiskFate disk) {
  servers_.set_up(now_, server, up, disk);
  record(kNoSeat, RendezvousUp{servers_.any_is_up(), servers_.keeper_is_up(), servers_.sound()});
}

void HostedCall::send(Station sender, UdpSocket& socket, const Address& to, ByteView bytes,
                      Cargo cargo) {
  if (!is_rendezvous(sender)) bytes_since_tick_ += bytes.size();
  const auto [route, arrivals] = network_.depart(sender, to, bytes.size(), facilities_.now);
  for (const Time arrival : arrivals) {
    if (stays_here(sender, route.receiver)) {
      places_[sender].delay_line.add(arrival, facilities_.pool.copy(route, bytes, cargo));
      depart_by(sender, arrival);
    } else {
      transmit(socket, route, arrival, bytes, cargo);
    }
  }
}

void HostedCall::depart_by(Seat seat, Time time) {
  if (time >= places_[seat].departs_at) return;
  places_[seat].departs_at = time;
  facilities_.departures.add({time, Task::Kind::kDeparture, seat, 0, this});
}

void HostedCall::depart(Seat seat, Time due) {
  Place& place = places_[seat];
  if (due != place.departs_at) return;
  place.departs_at = kNever;
  const auto send = [&](sim::Datagram* datagram, Time arrival) {
    transmit(place.member->socket(), datagram->route, arrival, datagram->bytes(), datagram->cargo);
    facilities_.pool.release(datagram);
  };
  depart_by(seat, place.delay_line.release(facilities_.departures.taken_until(), send));
}

void HostedCall::transmit(UdpSocket& socket, const scenario::Route& route, Time arrival,
                          ByteView bytes, Cargo cargo) {
  const Address real =
      is_rendezvous(route.receiver)
          ? facilities_.address_of(placement_.rendezvous_machine(route.receiver - kFirstRendezvous))
          : facilities_.address_of(places_[route.receiver].machine, places_[route.receiver].port);
  if (real.port == 0) return;

  const uint8_t padding = Envelope::padding_for(bytes.size());
  std::array<uint8_t, sizeof(Envelope) + kMaxDatagramBytes + UINT8_MAX> buffer;
  Writer out(buffer);
  out.fixed(Envelope{.mark = mark_of(number(), facilities_.machine),
                     .arrival_us = static_cast<uint32_t>(arrival.time_since_epoch().count()),
                     .from_ip = route.from.ip,
                     .to_ip = route.to.ip,
                     .from_port = route.from.port,
                     .to_port = route.to.port,
                     .sender = route.sender,
                     .cargo = cargo,
                     .padding = padding});
  out.raw(bytes);
  std::ranges::fill(out.extend(padding), 0);
  socket.send(real, out.written());
  if (facilities_.now < truth_.measured_from || facilities_.now >= truth_.measured_until) return;
  ++facilities_.datagrams_sent;
  facilities_.bytes_sent += out.size() + scenario::kIpAndUdpHeaderBytes;
}

void HostedCall::on_rendezvous_datagram(const Address& from, ByteView bytes) {
  const auto envelope = Reader(bytes).fixed<Envelope>();
  const std::vector<Address> servers = scenario::Network::rendezvous_addresses();
  const auto server = std::ranges::find(servers, Address::v4(envelope.to_ip, envelope.to_port));
  if (server != servers.end())
    on_datagram(kFirstRendezvous + (server - servers.begin()), from, bytes);
}

void HostedCall::on_datagram(Station receiver, const Address& from, ByteView bytes) {
  Reader in(bytes);
  const auto envelope = in.fixed<Envelope>();
  const ByteView datagram = in.raw(in.remaining() - envelope.padding);
  if (!in.ok() || datagram.size() > kMaxDatagramBytes || has_ended() ||
      envelope.mark != mark_of(number(), facilities_.machine)) {
    return;
  }
  // The answer may be due before the sender's machine has told of its port.
  if (envelope.sender < places_.size()) places_[envelope.sender].port = from.port;
  const Time now = facilities_.now;
  const Time arrival = envelope.arrival(now);
  // Within a machine, any lateness is the thread's own lag.
  const Time due = stays_here(envelope.sender, receiver) ? arrival : std::max(arrival, now);
  if (now >= truth_.measured_from) facilities_.overdue_us.add((due - arrival).count());

  facilities_.tasks.add({due, Task::Kind::kArrival, receiver,
                         static_cast<uint16_t>(datagram.size()), this,
                         facilities_.pool.copy(envelope.route(receiver), datagram, envelope.cargo),
                         member_at(receiver)});
}

void HostedCall::outline(Seat seat, Footprint& footprint) const {
  footprint.add_bytes(&places_[seat], kCacheLineBytes);
  places_[seat].delay_line.outline(footprint);
  network_.outline(seat, footprint);
}

void HostedCall::arrive(sim::Datagram* datagram, Time due) {
  const Station receiver = datagram->route.receiver;
  const std::optional<Time> through = is_rendezvous(receiver) || receiver < director_.cast().size()
                                          ? network_.arrive(datagram->route, datagram->size, due)
                                          : std::nullopt;
  if (!through) return facilities_.pool.release(datagram);
  if (*through <= now_) return deliver(datagram);
  facilities_.tasks.add({*through, Task::Kind::kDelivery, receiver, datagram->size, this, datagram,
                         member_at(receiver)});
}

void HostedCall::deliver(sim::Datagram* datagram) {
  const Station receiver = datagram->route.receiver;
  if (!is_rendezvous(receiver)) return places_[receiver].member->receive(datagram);
  if (servers_.receive(now_, receiver, datagram->route.source(), datagram->bytes())) {
    arm();
    if (now_ >= truth_.measured_from && now_ < truth_.measured_until &&
        !is_rendezvous(datagram->route.sender)) {
      facilities_.results.rendezvous_requests.add((now_ - truth_.measured_from) / 1s);
    }
  }
  facilities_.pool.release(datagram);
}

}  // namespace lanternhall::swarm
