#pragma once

#include <map>
#include <memory>

#include "core/link/carrier.h"
#include "core/link/turn_choice.h"
#include "sim/engine/world.h"

namespace lanternhall::check {
class CallObserver;
}

namespace lanternhall::sim {

// The carrier of each member of a call that has pages. It models WebRTC and the WebSocket,
// with the times and bytes that real browsers take, and all that it sends crosses the link model.
// A program keeps its real UDP carrier for other programs.
class ModelCarrier final : public link::Carrier {
 public:
  ModelCarrier(const link::CarrierParts& parts, World& world, check::CallObserver& observer,
               NodeId node, scenario::Client client, Random random);

  // For use within Peer::handle_carrier(). If the body is a datagram for the peer, gives its
  // source.
  std::optional<Address> on_arrival(const scenario::Route& route, const Envelope& envelope,
                                    ByteView body);
  // Whether up or being made.
  size_t connections() const { return pairs_.size(); }
  // It has no children, and is none of those to whom everyone connects.
  bool is_leaf() const;

  void describe(link::Details& ours) const override;
  Addresses connect(link::Link& link) override;
  void disconnect(link::Link& link) override;
  void on_ticket(link::Link& link, ByteView bytes) override;
  bool send(const Address& to, ByteView datagram, Cargo cargo, uint8_t hops) override;
  bool receive(const Address& from, ByteView datagram) override;
  size_t largest_packet(const Address& to) const override;
  bool takes_padding(const Address& to, size_t datagrams) override;
  News review(const Needs& needs) override { return udp_ ? udp_->review(needs) : News{}; }
  void on_timer() override;
  Time deadline() const override {
    return std::min({alarm_.due(), turns_.deadline(), udp_ ? udp_->deadline() : kNever});
  }

  bool on_sighting(const link::Sighting& sighting) override;
  void on_progress(link::Link& link, Progress progress) override;
  std::optional<uint8_t> probe_hops(const link::Link& link, const Address& to) const override;
  Time probe_due(const link::Link& link) const override {
    return udp_ ? udp_->probe_due(link) : kNever;
  }

 private:
  struct Connection {
    uint32_t number = 0;
    uint32_t own_ip = 0;  // it dies when either end moves
    uint32_t their_ip = 0;
    uint32_t theirs = 0;  // the number of the other end's, once their tickets have met
    uint8_t steps = 0;    // that have been answered
    uint8_t tickets_sent = 0;
    std::optional<uint8_t> turn;  // the server, once the end that needs TURN has chosen it
    Time prepared_at;
    Time ticket_due;
    Time check_due = kNever;
    Time ends;
  };
  struct Pair {
    Party other;
    std::optional<scenario::Way> way;
    std::optional<Connection> live;
    std::optional<Connection> attempt;
    Time doubted_since = kNever;
    Time last_used;
    Time stocking_since;  // blank frames
  };

  Time now() const { return parts_.context.now; }
  Processor& processor() { return world_.devices[self_.node].processor; }
  bool goes_by_udp(const link::Link& link) const { return udp_ && !link.profile().page; }
  link::Link* link_of(BootId boot) const;
  bool has_room_for(const link::Link& link) const;
  Pair& enter(const link::Link& link);
  Connection& begin_attempt(Pair& pair);
  void send_ticket(const Pair& pair, Connection& attempt);
  void send_on(const Pair& pair, const Connection& connection, Envelope::Kind kind,
               uint8_t step = 0, ByteView body = {}, Cargo cargo = Cargo::kControl);
  void send_to_server(scenario::Station server, const Envelope& envelope, ByteView body);
  void check(const Pair& pair, Connection& connection, Duration again);
  void come_up(Pair& pair, const Connection& attempt);
  void go_down(Pair& pair);
  void tend(Pair& pair);
  bool allocates(const Pair& pair) const;
  void ask_turn(size_t server, uint8_t step);
  void on_allocated(const scenario::Route& route, const Envelope& envelope);
  bool on_connection(Pair& pair, const Envelope& envelope);

  link::CarrierParts parts_;
  World& world_;
  check::CallObserver& observer_;
  scenario::Client client_;
  Random random_;
  Party self_;
  std::unique_ptr<link::Carrier> udp_;  // of a program
  std::map<BootId, Pair> pairs_;
  std::map<BootId, uint32_t> newest_tickets_;
  uint32_t last_number_ = 0;
  size_t signals_ = 0;
  Time socket_opens_at_;
  std::vector<std::pair<scenario::Station, Bytes>> for_socket_;  // until it is open
  link::TurnChoice turns_;
  Time turns_asked_at_;
  Alarm alarm_;
};

}  // namespace lanternhall::sim
