#include "sim/engine/model_carrier.h"

#include <utility>

#include "check/call_observer.h"
#include "core/gateway/protocol.h"
#include "core/link/paths.h"
#include "core/link/udp/udp_carrier.h"

namespace lanternhall::sim {
namespace {

using scenario::Client;
using scenario::Way;
using Kind = Envelope::Kind;

// At a round trip of 40 ms, a connection that Chromium has prepared comes up in 166, 253 and 342 ms
// at 0, 10 and 20% loss (medians), and these steps take a little longer.
constexpr Duration kFirstCheckAfter = 10ms;
constexpr uint8_t kSteps = 4;
constexpr Duration kStepRepeat = 100ms;
// A hidden tab's main thread may run only once a second.
constexpr Duration kHiddenTabWakes = 1s;
// TCP, TLS, the upgrade and the welcome each take a round trip.
constexpr Duration kOpenSocket = 320ms;

// ICE's consent and RTCP's reports together.
constexpr Duration kConsentEvery = 2500ms;
constexpr Duration kConsentLasts = 30s;
constexpr std::array<uint8_t, 120> kCheckBody{};

// A train takes only blank frames that a connection has in stock, beyond a reserve.
constexpr Duration kBlankEvery = 5ms;
constexpr int kMostBlanks = 400;
constexpr int kReservedBlanks = 128;

constexpr Duration kTicketRepeat = 250ms;
constexpr uint8_t kTicketDoublings = 3;
constexpr Duration kAwaitTicketFor = 10s;
constexpr Duration kConnectWithin = 5s;
constexpr Duration kReplaceAfterDoubt = 1500ms;
constexpr Duration kForgetAfter = 40s;
constexpr size_t kMostConnectionsOfAPage = 100;

struct Ticket {
  uint32_t number = 0;
  uint32_t answers = 0;
  uint32_t ip = 0;
  uint8_t turn = 0;
  std::array<uint8_t, 147> credentials_and_candidates{};
};

}  // namespace

ModelCarrier::ModelCarrier(const link::CarrierParts& parts, World& world,
                           check::CallObserver& observer, NodeId node, Client client, Random random)
    : parts_(parts),
      world_(world),
      observer_(observer),
      client_(client),
      random_(random),
      self_{node, parts.identity.contact().boot},
      socket_opens_at_(now() + kOpenSocket) {
  if (client == Client::kProgram) udp_ = std::make_unique<link::UdpCarrier>(parts);
  world.nodes[self_.boot] = node;
  if (udp_) return;
  turns_.set_servers(world.network.turn_servers());
  if (world.network.link(node).kind().nat == check::Nat::kSymmetric) turns_.prepare();
}

void ModelCarrier::describe(link::Details& ours) const {
  if (udp_) return udp_->describe(ours);
  ours.outside = self_.address();
  ours.locals[0] = Address::v4(world_.network.public_ip(self_.node), 1);
  // It takes two servers to see that a NAT is symmetric, and a TURN server hides that.
  const check::Access access = world_.network.access(self_.node);
  const bool is_symmetric = access.nat == check::Nat::kSymmetric;
  const bool has_turn = world_.network.turn_servers() > 0;
  const bool shows = is_symmetric && !has_turn && parts_.context.config.rendezvous.size() > 1;
  ours.profile.nat = shows ? Nat::kSymmetric : Nat::kCone;
  ours.profile.last_resort |= is_symmetric && has_turn;
}

bool ModelCarrier::is_leaf() const {
  const Place& place = parts_.context.place;
  return place.children.empty() && !place.is_hub(parts_.identity.contact().id);
}

link::Link* ModelCarrier::link_of(BootId boot) const {
  for (const auto& link : parts_.directory.links()) {
    if (link->boot() == boot && link->stage != link::Stage::kGone) return link.get();
  }
  return nullptr;
}

bool ModelCarrier::has_room_for(const link::Link& link) const {
  return udp_ || pairs_.size() < kMostConnectionsOfAPage || pairs_.contains(link.boot());
}

ModelCarrier::Pair& ModelCarrier::enter(const link::Link& link) {
  Pair& pair = pairs_[link.boot()];
  pair.other = {world_.nodes.at(link.boot()), link.boot()};
  pair.last_used = now();
  return pair;
}

link::Carrier::Addresses ModelCarrier::connect(link::Link& link) {
  if (goes_by_udp(link)) return udp_->connect(link);
  if (!has_room_for(link)) return {};
  Pair& pair = enter(link);
  if (pair.live && pair.doubted_since == kNever && allocates(pair)) turns_.doubt();
  pair.doubted_since = std::min(pair.doubted_since, now());
  if (!pair.attempt && (!pair.live || now() - pair.doubted_since >= kReplaceAfterDoubt))
    begin_attempt(pair);
  Addresses addresses;
  addresses.push_back(pair.other.address());
  return addresses;
}

void ModelCarrier::disconnect(link::Link& link) {
  const auto found = pairs_.find(link.boot());
  if (found == pairs_.end()) return;
  if (const Pair& pair = found->second; pair.live) send_on(pair, *pair.live, Kind::kClosed);
  pairs_.erase(found);
}

ModelCarrier::Connection& ModelCarrier::begin_attempt(Pair& pair) {
  Time prepared = now() + processor().prepare_connection(world_.now);
  if (client_ == Client::kHiddenTab) prepared += random_.between({}, kHiddenTabWakes);
  alarm_.no_later_than(prepared);
  pair.way = world_.network.way_between(self_.node, pair.other.node);
  if (allocates(pair)) turns_.prepare();
  return pair.attempt.emplace(Connection{.number = ++last_number_,
                                         .own_ip = world_.network.public_ip(self_.node),
                                         .prepared_at = prepared,
                                         .ticket_due = prepared,
                                         .ends = now() + kAwaitTicketFor});
}

// A connection passes the TURN server of the page that needs one. If both do, it is the first's.
bool ModelCarrier::allocates(const Pair& pair) const {
  if (udp_ || pair.way != Way::kThroughTurn) return false;
  const auto need = [this](NodeId node) {
    const scenario::Network& network = world_.network;
    return std::tuple(network.is_page(node), network.link(node).kind().nat, -node);
  };
  return need(self_.node) > need(pair.other.node);
}

// An allocation takes two round trips, since the first brings only a challenge.
void ModelCarrier::ask_turn(size_t server, uint8_t step) {
  send_to_server(scenario::kFirstTurn + server, {Kind::kAllocate, self_, self_, 0, step},
                 kCheckBody);
}

void ModelCarrier::on_allocated(const scenario::Route& route, const Envelope& envelope) {
  const size_t server = route.sender - scenario::kFirstTurn;
  if (envelope.step == 0) return ask_turn(server, 1);
  turns_.on_answer(server, now() - turns_asked_at_);
}

void ModelCarrier::send_ticket(const Pair& pair, Connection& attempt) {
  if (allocates(pair) && !attempt.turn)
    attempt.turn = static_cast<uint8_t>(turns_.best().value_or(0));
  attempt.ticket_due =
      now() + kTicketRepeat * (1 << std::min(attempt.tickets_sent++, kTicketDoublings));
  const auto ticket = std::bit_cast<std::array<uint8_t, sizeof(Ticket)>>(
      Ticket{attempt.number, attempt.theirs, attempt.own_ip, attempt.turn.value_or(0)});
  const size_t server = signals_++ % parts_.context.config.rendezvous.size();
  if (now() >= socket_opens_at_ || udp_) {
    send_to_server(scenario::kFirstRendezvous + server, {Kind::kSignal, self_, pair.other}, ticket);
  }
  if (link::Link* link = link_of(pair.other.boot)) parts_.sender.send_ticket(*link, ticket);
}

void ModelCarrier::on_ticket(link::Link& link, ByteView bytes) {
  const auto ticket = Reader(bytes).fixed<Ticket>();
  uint32_t& newest = newest_tickets_[link.boot()];
  const auto known = pairs_.find(link.boot());
  const bool answers_attempt = known != pairs_.end() && known->second.attempt &&
                               known->second.attempt->theirs == 0 &&
                               known->second.attempt->number == ticket.answers;
  // As in gateway::Dialler.
  if (ticket.number < newest || (ticket.number == newest && !answers_attempt)) return;
  if (!has_room_for(link)) return;
  newest = ticket.number;
  Pair& pair = enter(link);
  Connection& attempt =
      pair.attempt && pair.attempt->theirs == 0 ? *pair.attempt : begin_attempt(pair);
  // It is paired with a connection that is gone here, so its sender must start again too.
  if (ticket.answers != 0 && ticket.answers != attempt.number) return;
  attempt.theirs = ticket.number;
  attempt.their_ip = ticket.ip;
  if (!allocates(pair)) attempt.turn = ticket.turn;
  attempt.ends = now() + kConnectWithin;
  attempt.tickets_sent = 0;
  const Time ready = std::max(now(), attempt.prepared_at);
  if (ticket.answers == 0) attempt.ticket_due = ready;
  attempt.check_due = ready + kFirstCheckAfter;
  alarm_.no_later_than(ready);
}

void ModelCarrier::send_on(const Pair& pair, const Connection& connection, Kind kind, uint8_t step,
                           ByteView body, Cargo cargo) {
  observer_.on_send(world_.now, Envelope::kBytes + body.size());
  if (!pair.way || connection.own_ip != world_.network.public_ip(self_.node) ||
      connection.their_ip != world_.network.public_ip(pair.other.node)) {
    return;
  }
  world_.send(self_.node, pair.other.node, *pair.way,
              {kind, self_, pair.other, connection.theirs, step}, body, cargo,
              connection.turn.value_or(0));
}

void ModelCarrier::send_to_server(scenario::Station server, const Envelope& envelope,
                                  ByteView body) {
  observer_.on_send(world_.now, Envelope::kBytes + body.size());
  world_.send(self_.node, server, Way::kConnection, envelope, body);
}

bool ModelCarrier::send(const Address& to, ByteView datagram, Cargo cargo, uint8_t hops) {
  if (gateway::is_page(to)) {
    const auto found = pairs_.find(Party::at(to).boot);
    if (found == pairs_.end()) return false;
    Pair& pair = found->second;
    if (!pair.live) return false;
    pair.last_used = now();
    send_on(pair, *pair.live, Kind::kFrame, 0, datagram, cargo);
    return true;
  }
  if (udp_) return udp_->send(to, datagram, cargo, hops);
  const std::vector<Address>& servers = parts_.context.config.rendezvous;
  const auto server = std::ranges::find(servers, to);
  if (server == servers.end()) return false;
  const scenario::Station station = scenario::kFirstRendezvous + (server - servers.begin());
  if (now() >= socket_opens_at_) {
    send_to_server(station, {Kind::kSocket, self_}, datagram);
  } else {
    for_socket_.emplace_back(station, Bytes(datagram.begin(), datagram.end()));
    alarm_.no_later_than(socket_opens_at_);
  }
  return true;
}

bool ModelCarrier::takes_padding(const Address& to, size_t datagrams) {
  if (udp_) return true;
  const auto found = pairs_.find(Party::at(to).boot);
  if (found == pairs_.end() || !found->second.live) return false;
  Time& since = found->second.stocking_since;
  const Time after = std::max(since, now() - kBlankEvery * kMostBlanks) +
                     kBlankEvery * static_cast<int>(datagrams);
  if (now() - after < kBlankEvery * kReservedBlanks) return false;
  since = after;
  return true;
}

void ModelCarrier::check(const Pair& pair, Connection& connection, Duration again) {
  connection.check_due = now() + again;
  alarm_.no_later_than(connection.check_due);
  send_on(pair, connection, Kind::kCheck, connection.steps, kCheckBody);
}

void ModelCarrier::come_up(Pair& pair, const Connection& attempt) {
  Connection& live = pair.live.emplace(attempt);
  live.ticket_due = kNever;
  pair.stocking_since = now();
  live.ends = now() + kConsentLasts;
  pair.attempt.reset();
  pair.doubted_since = kNever;
  if (link::Link* link = link_of(pair.other.boot)) parts_.paths.on_up(*link, pair.other.address());
}

void ModelCarrier::go_down(Pair& pair) {
  pair.live.reset();
  alarm_.no_later_than(now());
  parts_.paths.on_down(pair.other.address());
}

std::optional<Address> ModelCarrier::on_arrival(const scenario::Route& route,
                                                const Envelope& envelope, ByteView body) {
  if (envelope.to.boot != self_.boot) return std::nullopt;
  if (envelope.kind == Kind::kSocket) return route.source();
  if (envelope.kind == Kind::kAllocate) {
    on_allocated(route, envelope);
    return std::nullopt;
  }
  if (envelope.kind == Kind::kSignal) {
    link::Link* link = link_of(envelope.from.boot);
    if (link != nullptr && parts_.paths.dials().admit_ticket(*link)) on_ticket(*link, body);
    return std::nullopt;
  }
  const auto found = pairs_.find(envelope.from.boot);
  if (found == pairs_.end() || !on_connection(found->second, envelope)) return std::nullopt;
  return envelope.from.address();
}

bool ModelCarrier::on_connection(Pair& pair, const Envelope& envelope) {
  const bool is_live = pair.live && pair.live->number == envelope.connection;
  std::optional<Connection>& held = is_live ? pair.live : pair.attempt;
  if (!held) return false;
  Connection& connection = *held;
  if (connection.number != envelope.connection || connection.theirs == 0) return false;
  if (envelope.kind == Kind::kCheck) {
    send_on(pair, connection, Kind::kChecked, envelope.step, kCheckBody);
  } else if (envelope.kind == Kind::kClosed) {
    held.reset();
    if (is_live) go_down(pair);
  } else if (envelope.kind == Kind::kFrame) {
    pair.doubted_since = kNever;
    if (!is_live) come_up(pair, connection);
  } else if (is_live) {
    connection.ends = now() + kConsentLasts;
  } else if (envelope.step == connection.steps) {
    processor().take_step_of_connecting(world_.now);
    ++connection.steps < kSteps ? check(pair, connection, kStepRepeat) : come_up(pair, connection);
  }
  return envelope.kind == Kind::kFrame;
}

void ModelCarrier::tend(Pair& pair) {
  if (pair.attempt && pair.attempt->ends <= now()) {
    if (pair.attempt->theirs != 0 && allocates(pair)) turns_.doubt();
    pair.attempt.reset();
  }
  if (pair.live && std::min(pair.live->ends, pair.last_used + kForgetAfter) <= now()) go_down(pair);
  const auto run = [&](Connection& connection, Duration check_every) {
    if (connection.ticket_due <= now()) send_ticket(pair, connection);
    if (connection.check_due <= now()) check(pair, connection, check_every);
    alarm_.no_later_than(std::min({connection.ticket_due, connection.check_due, connection.ends}));
  };
  if (pair.attempt) run(*pair.attempt, kStepRepeat);
  if (pair.live) run(*pair.live, kConsentEvery);
}

void ModelCarrier::on_timer() {
  if (udp_ && udp_->deadline() <= now()) udp_->on_timer();
  if (turns_.begins_round(now())) {
    turns_asked_at_ = now();
    for (size_t server = 0; server < world_.network.turn_servers(); ++server) ask_turn(server, 0);
  }
  if (alarm_.due() > now()) return;
  alarm_.clear();
  if (now() < socket_opens_at_) {
    alarm_.no_later_than(socket_opens_at_);
  } else {
    for (const auto& [server, datagram] : std::exchange(for_socket_, {}))
      send_to_server(server, {Kind::kSocket, self_}, datagram);
  }
  for (auto& [boot, pair] : pairs_) tend(pair);
  std::erase_if(pairs_, [](const auto& each) { return !each.second.live && !each.second.attempt; });
}

bool ModelCarrier::receive(const Address& from, ByteView datagram) {
  return udp_ && udp_->receive(from, datagram);
}

size_t ModelCarrier::largest_packet(const Address& to) const {
  return udp_ && !gateway::is_page(to) ? udp_->largest_packet(to) : flow::kLeastMtu;
}

bool ModelCarrier::on_sighting(const link::Sighting& sighting) {
  return udp_ && !gateway::is_page(sighting.witness) && udp_->on_sighting(sighting);
}

void ModelCarrier::on_progress(link::Link& link, Progress progress) {
  if (goes_by_udp(link)) udp_->on_progress(link, progress);
}

std::optional<uint8_t> ModelCarrier::probe_hops(const link::Link& link, const Address& to) const {
  return goes_by_udp(link) ? udp_->probe_hops(link, to) : link::kAllTheWay;
}

}  // namespace lanternhall::sim
