#include "scenario/network/network.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "core/base/require.h"

namespace lanternhall::scenario {
namespace {

constexpr uint32_t kPrivateNet = 10U << 24;  // 10.roams.node.node
constexpr uint32_t kRendezvousNet = 203U << 24 | 113U << 8 | 1;
constexpr Duration kLanDelay = 1ms;
constexpr Duration kServersLinkDelay = 1ms;
constexpr Duration kBottleneckQueue = 100ms;

bool is_private(Endpoint endpoint) { return endpoint.ip >> 24 == kPrivateNet >> 24; }

Endpoint endpoint_of(const Address& address) {
  const auto& ip = address.ip;
  const uint32_t v4 = uint32_t{ip[12]} << 24 | ip[13] << 16 | ip[14] << 8 | ip[15];
  const bool is_v4 = std::memcmp(ip.data(), Address::v4(0, 0).ip.data(), 12) == 0;
  return {is_v4 ? v4 : 0, address.port};
}

template <class Trouble>
bool holds(const std::vector<Trouble>& troubles, TroubleId id) {
  return std::ranges::find(troubles, id, &Trouble::id) != troubles.end();
}

}  // namespace

Network::Network(const CallPlan& plan)
    : plan_(plan),
      placed_servers_(plan.scenario().regions.size() > 1 ? plan.scenario().regions.size() : 0),
      backbone_seed_(plan.random(Purpose::kBackbone).next()),
      rendezvous_random_(plan.random(Purpose::kBackbone, 1)),
      addresses_(plan.random(Purpose::kBackbone, 2).next()) {
  const Scenario& scenario = plan.scenario();
  if (!scenario.turn) return;
  for (size_t region = 0; region < scenario.regions.size(); ++region) turns_.push_back({region});
  std::ranges::stable_sort(turns_, std::greater{},
                           [&](const Turn& turn) { return scenario.regions[turn.region].weight; });
  turns_.resize(std::min<size_t>(turns_.size(), scenario.turn_regions));
}

std::optional<size_t> Network::busiest_turn() const {
  const auto busiest = std::ranges::max_element(
      turns_, {}, [](const Turn& turn) { return std::pair(turn.up, turn.bytes); });
  if (busiest == turns_.end() || !busiest->up) return std::nullopt;
  return busiest - turns_.begin();
}

uint32_t Network::found_home(const LinkKind& kind, NodeId node, uint8_t roams, size_t rooms,
                             Time now) {
  homes_.push_back({.link = {kind, plan_.random(Purpose::kAccess, node, 2 * uint64_t{roams}), now},
                    .ip = addresses_.of(node, roams),
                    .rooms = std::vector(rooms, kNoNode)});
  return homes_.size() - 1;
}

NatBox Network::make_nat(const LinkKind& kind, NodeId node, uint8_t roams, size_t room,
                         size_t rooms) const {
  return NatBox({kind.nat, kind.nat_ports},
                plan_.random(Purpose::kAccess, node, 2 * uint64_t{roams} + 3),
                static_cast<uint16_t>(room), static_cast<uint16_t>(rooms));
}

void Network::add_member(const MemberPlan& member, Time now) {
  LANTERNHALL_REQUIRE(sites_.size() < kFirstRendezvous);
  const auto node = static_cast<NodeId>(sites_.size());
  const LinkKind& kind = plan_.scenario().links[member.link];
  const uint32_t home = member.lives_with == kNoNode
                            ? found_home(kind, node, 0, member.household, now)
                            : sites_[member.lives_with].first_home;
  std::vector<NodeId>& rooms = homes_[home].rooms;
  const auto room = std::ranges::find(rooms, kNoNode);
  LANTERNHALL_REQUIRE(room != rooms.end());
  *room = node;
  sites_.push_back({.home = home,
                    .first_home = home,
                    .nat = make_nat(kind, node, 0, room - rooms.begin(), rooms.size()),
                    .random = plan_.random(Purpose::kAccess, node, 1),
                    .region = member.region,
                    .is_page = member.client != Client::kProgram});
}

uint32_t Network::public_ip(Station station) const {
  if (is_rendezvous(station)) return kRendezvousNet + (station - kFirstRendezvous);
  return homes_[sites_[station].home].ip;
}

bool Network::are_housemates(Station a, Station b) const {
  return a != b && std::max(a, b) < sites_.size() && sites_[a].home == sites_[b].home;
}

std::optional<Way> Network::way_between(NodeId a, NodeId b) const {
  const auto [kinder, harsher] = std::minmax(link(a).kind().nat, link(b).kind().nat);
  if (kinder == NatKind::kNone || harsher == NatKind::kCone || are_housemates(a, b))
    return Way::kConnection;
  return plan_.scenario().turn ? std::optional(Way::kThroughTurn) : std::nullopt;
}

Station Network::station_at(Endpoint endpoint, Station sender) const {
  if (const uint32_t server = endpoint.ip - kRendezvousNet; server < kRendezvousServers) {
    return kFirstRendezvous + server;
  }
  if (is_private(endpoint)) {
    const auto node = static_cast<NodeId>(endpoint.ip);
    return are_housemates(sender, node) ? node : kNoNode;
  }
  const NodeId founder = addresses_.owner(endpoint.ip).value_or(kNoNode);
  if (founder >= sites_.size()) return kNoNode;
  const Home& home = homes_[sites_[founder].first_home];
  if (home.rooms.size() == 1 || home.ip != endpoint.ip) return founder;
  return home.rooms[NatBox::room_of(endpoint.port, home.rooms.size())];
}

Endpoint Network::socket_of(NodeId node) const {
  const Site& site = sites_[node];
  const bool open = homes_[site.home].link.kind().nat == NatKind::kNone;
  const uint32_t inside = kPrivateNet | uint32_t{site.roams} << 16 | node;
  return {open ? public_ip(node) : inside, site.nat.socket_port()};
}

Address Network::socket_address(NodeId node) const {
  const Endpoint socket = socket_of(node);
  return Address::v4(socket.ip, socket.port);
}

std::vector<Address> Network::rendezvous_addresses() {
  std::vector<Address> addresses;
  for (uint32_t server = 0; server < kRendezvousServers; ++server) {
    addresses.push_back(Address::v4(kRendezvousNet + server, kSocketPort));
  }
  return addresses;
}

double Network::uplink_limit(const Home& home) const {
  double kbps = Shaper::kUnlimited;
  for (const NodeId node : home.rooms) {
    if (node == kNoNode || &homes_[sites_[node].home] != &home) continue;
    for (const Impaired& impaired : sites_[node].impairments) {
      if (impaired.how.up_kbps > 0) kbps = std::min(kbps, impaired.how.up_kbps);
    }
  }
  return kbps;
}

check::Access Network::access(NodeId node) const {
  const Site& site = sites_[node];
  const Home& home = homes_[site.home];
  const LinkKind& kind = home.link.kind();
  const double own_kbps = kind.trace_up ? kind.trace_up->mean_kbps() : kind.up_kbps;
  const double down_kbps = kind.trace_down ? kind.trace_down->mean_kbps() : kind.down_kbps;
  const Scenario& scenario = plan_.scenario();
  const double longest_rtt_ms =
      std::max(scenario.rtt_same_region_ms.high, scenario.rtt_cross_region_ms.high);
  check::Access access{.nat = kind.nat,
                       .offline = kind.loss.share >= 1,
                       .up_kbps = static_cast<uint32_t>(std::min(own_kbps, uplink_limit(home))),
                       .household = home.rooms.size() > 1 ? home.rooms.front() + 1U : 0,
                       .address = site.roams,
                       .delay = from_ms(kind.delay_ms + kind.jitter_ms + longest_rtt_ms / 4),
                       .burst_kb = static_cast<uint32_t>(kind.burst_kb),
                       .down_kbps = static_cast<uint32_t>(down_kbps),
                       .is_page = site.is_page,
                       .has_turn = site.is_page && busiest_turn().has_value()};
  for (const Impaired& impaired : site.impairments) {
    access.offline |= impaired.how.loss.share >= 1;
    access.delay += impaired.delay;
  }
  for (const Barrier& barrier : site.barriers) {
    if (barrier.reach == Reach::kRoaming) {
      access.offline = true;
    } else if (barrier.reach != Reach::kBlocked) {
      access.keeps_servers = barrier.keeps_servers && (access.side == 0 || access.keeps_servers);
      access.lost_servers |= barrier.lost_servers;
      access.side ^= Random(barrier.id).next();
      if (barrier.reach == Reach::kPartitioned) access.walls ^= Random(barrier.id).next();
    }
  }
  return access;
}

// A TURN server stands where its region's rendezvous server does, or would.
Station Network::located(Station station) const {
  return station < kFirstTurn ? station : kFirstRendezvous + turns_[station - kFirstTurn].region;
}

Duration Network::backbone_delay(Station a, Station b) const {
  const auto [low, high] = std::minmax({located(a), located(b)});
  const bool is_placed =
      is_rendezvous(high) && std::cmp_less(high - kFirstRendezvous, placed_servers_);
  const bool near = is_rendezvous(high)
                        ? is_placed && !is_rendezvous(low) &&
                              std::cmp_equal(sites_[low].region, high - kFirstRendezvous)
                        : sites_[low].region == sites_[high].region;
  const Scenario& scenario = plan_.scenario();
  Random of_pair(backbone_seed_ ^ (uint64_t{low} << 16 | high));
  return (is_placed ? kServersLinkDelay : Duration{}) +
         scaled(500us,
                (near ? scenario.rtt_same_region_ms : scenario.rtt_cross_region_ms).draw(of_pair));
}

bool Network::has_lost_server(Station a, Station b) const {
  const Station member = std::min(a, b);
  const Station server = std::max(a, b);
  if (is_rendezvous(member) || !is_rendezvous(server) || server >= kFirstTurn) return false;
  return std::ranges::any_of(sites_[member].barriers, [&](const Barrier& barrier) {
    return (barrier.lost_servers >> (server - kFirstRendezvous) & 1U) != 0;
  });
}

bool Network::barred(const Site* sender, const Site* receiver, Station receiver_station) {
  const auto bars_sending = [&](const Barrier& barrier) {
    if (barrier.reach == Reach::kBlocked) return barrier.receiver == receiver_station;
    if (!receiver) return !barrier.keeps_servers;
    return barrier.reach == Reach::kRoaming || !holds(receiver->barriers, barrier.id);
  };
  const auto bars_hearing = [&](const Barrier& barrier) {
    if (barrier.reach != Reach::kPartitioned) return barrier.reach == Reach::kRoaming;
    return sender ? !holds(sender->barriers, barrier.id) : !barrier.keeps_servers;
  };
  return (sender && std::ranges::any_of(sender->barriers, bars_sending)) ||
         (receiver && std::ranges::any_of(receiver->barriers, bars_hearing));
}

size_t Network::suffer_impairments(Site* sender, Site* receiver, Random& random, Time& time) {
  const Time sent = time;
  size_t copies = 1;
  bool lost = false;
  const auto suffer = [&](const Impaired& impaired, LossProcess& loss) {
    lost |= loss.loses(sent);
    time += impaired.delay;
    if (impaired.how.duplicate > 0 && random.chance(impaired.how.duplicate)) ++copies;
  };
  if (sender) {
    for (Impaired& impaired : sender->impairments) suffer(impaired, impaired.outgoing);
  }
  if (receiver) {
    for (Impaired& impaired : receiver->impairments) {
      if (!sender || !holds(sender->impairments, impaired.id)) suffer(impaired, impaired.incoming);
    }
  }
  return lost ? 0 : copies;
}

bool Network::pass_bottlenecks(const Site& sender, size_t bytes, Time now, Time& time) {
  for (const Impaired& impaired : sender.impairments) {
    if (impaired.how.shared_kbps <= 0) continue;
    Shaper& queue = bottlenecks_.at(impaired.id);
    if (instant(queue.turn(micros(now))) - now > kBottleneckQueue) return false;
    time +=
        instant(queue.send(micros(now), static_cast<double>(bytes + kIpAndUdpHeaderBytes))) - now;
  }
  return true;
}

// The router turns a datagram for its own public address straight back, so that stays inside too.
std::optional<Time> Network::leave_home(Site& site, Route& route, uint16_t socket, size_t bytes,
                                        Time now) {
  const bool inside = are_housemates(route.sender, route.receiver);
  if (inside && is_private(route.to)) {
    route.from = socket_of(route.sender);
  } else if (route.way == Way::kUdp) {
    const std::optional<uint16_t> port = site.nat.open(route.to, socket, now);
    if (!port) return std::nullopt;
    route.from.port = *port;
  }
  if (!inside) return link_of(site).carry(Direction::kUp, bytes, now);
  const auto ip_bytes = static_cast<double>(bytes + kIpAndUdpHeaderBytes);
  return instant(site.lan.send(micros(now), ip_bytes)) + kLanDelay;
}

Passage Network::depart(Station sender, const Address& to, size_t bytes, Time now) {
  Route route{.sender = sender, .from = {public_ip(sender), kSocketPort}, .to = endpoint_of(to)};
  route.receiver = station_at(route.to, sender);
  return travel(route, to.socket, bytes, now);
}

Passage Network::depart(Station sender, Station receiver, Way way, size_t bytes, Time now,
                        uint8_t turn) {
  return travel({.sender = sender,
                 .receiver = receiver,
                 .from = {public_ip(sender), kSocketPort},
                 .to = {public_ip(receiver), kSocketPort},
                 .way = way,
                 .turn = turn},
                0, bytes, now);
}

Passage Network::travel(const Route& begun, uint16_t socket, size_t bytes, Time now) {
  Passage passage{.route = begun};
  Route& route = passage.route;
  const Station sender = route.sender;
  Site* const near = site(sender);
  const std::optional<Time> out = near ? leave_home(*near, route, socket, bytes, now) : now;
  if (!out || route.receiver == kNoNode) return passage;
  Site* const far = site(route.receiver);
  if (barred(near, far, route.receiver) || has_lost_server(sender, route.receiver)) return passage;
  const bool by_turn = route.way == Way::kThroughTurn;
  if (by_turn && (barred(near, nullptr, kFirstRendezvous) || barred(nullptr, far, route.receiver)))
    return passage;
  const Station turn = by_turn ? kFirstTurn + route.turn : route.receiver;
  if (turn >= kFirstTurn) {
    if (!turns_[turn - kFirstTurn].up) return passage;
    turns_[turn - kFirstTurn].bytes += bytes;
  }

  Time time = *out;
  Random& random = near ? near->random : rendezvous_random_;
  const size_t copies = suffer_impairments(near, far, random, time);
  if (are_housemates(sender, route.receiver)) {
    passage.arrivals.assign(copies, time);
    return passage;
  }
  if (near && !bottlenecks_.empty() && !pass_bottlenecks(*near, bytes, now, time)) return passage;
  time += by_turn ? backbone_delay(sender, turn) + backbone_delay(turn, route.receiver)
                  : backbone_delay(sender, route.receiver);
  // Charged ahead, so that a datagram which finds the downlink idle needs no second wait.
  if (far) time += link_of(*far).transmission_time(Direction::kDown, bytes);
  for (size_t copy = 0; copy < copies; ++copy) {
    Time arrival = time;
    if (near) arrival += link_of(*near).draw_delay(random);
    if (far) arrival += link_of(*far).draw_delay(random);
    passage.arrivals.push_back(arrival);
  }
  return passage;
}

std::optional<Time> Network::arrive(Route& route, size_t bytes, Time now) {
  Site* const here = site(route.receiver);
  if (!here) return route.to.port == kSocketPort ? std::optional(now) : std::nullopt;
  if (is_private(route.to)) {
    return route.to == socket_of(route.receiver) ? std::optional(now) : std::nullopt;
  }
  if (route.to.ip != public_ip(route.receiver)) return std::nullopt;
  std::optional<Time> through = now;
  if (!are_housemates(route.sender, route.receiver)) {
    AccessLink& link = link_of(*here);
    through =
        link.carry(Direction::kDown, bytes, now, link.transmission_time(Direction::kDown, bytes));
  }
  if (route.way != Way::kUdp) return through;
  const std::optional<uint16_t> socket = here->nat.admits(route.from, route.to.port, now);
  route.socket = socket.value_or(0);
  return socket ? through : std::nullopt;
}

void Network::impair(NodeId node, TroubleId id, const Impairment& impairment, Time now) {
  Site& site = sites_[node];
  site.impairments.push_back({id,
                              impairment,
                              from_ms(impairment.delay_ms),
                              {impairment.loss, Random(derive(id, {node, 0})), now},
                              {impairment.loss, Random(derive(id, {node, 1})), now}});
  if (impairment.shared_kbps > 0) bottlenecks_.try_emplace(id, impairment.shared_kbps);
  link_of(site).limit_uplink(uplink_limit(homes_[site.home]), now);
}

void Network::partition(NodeId node, TroubleId id, bool one_way, bool keeps_servers,
                        uint8_t lost_servers) {
  sites_[node].barriers.push_back(
      {id, one_way ? Reach::kUnheard : Reach::kPartitioned, kNoNode, keeps_servers, lost_servers});
}

void Network::block(NodeId node, TroubleId id, NodeId receiver) {
  sites_[node].barriers.push_back({id, Reach::kBlocked, receiver});
}

void Network::begin_roaming(NodeId node, TroubleId id, Time now) {
  Site& site = sites_[node];
  site.barriers.push_back({id, Reach::kRoaming});
  ++site.roams;
  if (homes_[site.home].rooms.size() == 1) {
    homes_[site.home].ip = addresses_.of(node, site.roams);
    return;
  }
  const LinkKind kind = link_of(site).kind();
  const uint32_t left = std::exchange(site.home, found_home(kind, node, site.roams, 1, now));
  homes_[site.home].rooms = {node};
  site.nat = make_nat(kind, node, site.roams, 0, 1);
  for (const uint32_t home : {left, site.home}) {
    homes_[home].link.limit_uplink(uplink_limit(homes_[home]), now);
  }
}

void Network::begin_bulk(NodeId node, TroubleId id, Direction direction, Time now) {
  link_of(sites_[node]).begin_bulk(node, id, direction, now);
}

// A flow stays in the household that its owner roams from.
BulkUse Network::bulk_use(NodeId node, TroubleId id, Time now) {
  const Site& site = sites_[node];
  if (const auto use = link_of(site).bulk_use(node, id, now)) return *use;
  return homes_[site.first_home].link.bulk_use(node, id, now).value_or(BulkUse{});
}

void Network::end_trouble(NodeId node, TroubleId id, Time now) {
  Site& site = sites_[node];
  const auto barrier = std::ranges::find(site.barriers, id, &Barrier::id);
  if (barrier != site.barriers.end()) {
    if (barrier->reach == Reach::kRoaming) site.nat.forget_all();
    site.barriers.erase(barrier);
  }
  std::erase_if(site.impairments, [&](const Impaired& impaired) { return impaired.id == id; });
  for (const uint32_t home : {site.first_home, site.home})
    homes_[home].link.end_bulk(node, id, now);
  link_of(site).limit_uplink(uplink_limit(homes_[site.home]), now);
}

}  // namespace lanternhall::scenario
