#include "scenario/network/network.h"

#include <algorithm>
#include <cstring>

#include "core/base/require.h"

namespace lanternhall::scenario {
namespace {

constexpr uint32_t kPrivateNet = 10U << 24;
constexpr uint32_t kRendezvousNet = 203U << 24 | 113U << 8 | 1;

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
      backbone_seed_(plan.random(Purpose::kBackbone).next()),
      rendezvous_random_(plan.random(Purpose::kBackbone, 1)),
      addresses_(plan.random(Purpose::kBackbone, 2).next()) {}

void Network::add_member(const MemberPlan& member, Time now) {
  LANTERNHALL_REQUIRE(sites_.size() < kFirstRendezvous);
  const LinkKind& kind = plan_.scenario().links[member.link];
  sites_.push_back({.link = {kind, plan_.random(Purpose::kAccess, sites_.size()), now},
                    .nat = NatBox(kind.nat),
                    .random = plan_.random(Purpose::kAccess, sites_.size(), 1),
                    .region = member.region});
}

uint32_t Network::public_ip(Station station) const {
  if (is_rendezvous(station)) return kRendezvousNet + (station - kFirstRendezvous);
  return addresses_.of(station, sites_[station].roams);
}

Station Network::station_at(Endpoint endpoint) const {
  if (const uint32_t server = endpoint.ip - kRendezvousNet; server < kRendezvousServers) {
    return kFirstRendezvous + server;
  }
  const Seat seat = addresses_.owner(endpoint.ip).value_or(kNoSeat);
  return seat < sites_.size() ? seat : kNoSeat;
}

Address Network::socket_address(Seat seat) const {
  const bool open = sites_[seat].link.kind().nat == NatKind::kNone;
  const uint32_t inside = kPrivateNet | uint32_t{sites_[seat].roams} << 16 | seat;
  return Address::v4(open ? public_ip(seat) : inside, kSocketPort);
}

std::vector<Address> Network::rendezvous_addresses() {
  std::vector<Address> addresses;
  for (uint32_t server = 0; server < kRendezvousServers; ++server) {
    addresses.push_back(Address::v4(kRendezvousNet + server, kSocketPort));
  }
  return addresses;
}

double Network::uplink_kbps(const Site& site) {
  double kbps = site.link.kind().up_kbps;
  for (const Impaired& impaired : site.impairments) {
    if (impaired.how.up_kbps > 0) kbps = std::min(kbps, impaired.how.up_kbps);
  }
  return kbps;
}

check::Access Network::access(Seat seat) const {
  const Site& site = sites_[seat];
  check::Access access{.nat = site.link.kind().nat,
                       .offline = site.link.kind().loss.share >= 1,
                       .up_kbps = static_cast<uint32_t>(uplink_kbps(site))};
  for (const Impaired& impaired : site.impairments) access.offline |= impaired.how.loss.share >= 1;
  for (const Barrier& barrier : site.barriers) {
    if (barrier.reach == Reach::kRoaming) {
      access.offline = true;
    } else if (barrier.reach != Reach::kBlocked) {
      access.side ^= Random(barrier.id).next();
    }
  }
  return access;
}

Duration Network::backbone_delay(Station a, Station b) const {
  const auto [low, high] = std::minmax(a, b);
  const bool near = !is_rendezvous(high) && sites_[low].region == sites_[high].region;
  const Scenario& scenario = plan_.scenario();
  Random of_pair(backbone_seed_ ^ (uint64_t{low} << 16 | high));
  return scaled(500us,
                (near ? scenario.rtt_same_region_ms : scenario.rtt_cross_region_ms).draw(of_pair));
}

bool Network::barred(const Site* sender, const Site* receiver, Station receiver_station) {
  const auto bars_sending = [&](const Barrier& barrier) {
    if (barrier.reach == Reach::kBlocked) return barrier.receiver == receiver_station;
    return barrier.reach == Reach::kRoaming || !receiver || !holds(receiver->barriers, barrier.id);
  };
  const auto bars_hearing = [&](const Barrier& barrier) {
    if (barrier.reach != Reach::kPartitioned) return barrier.reach == Reach::kRoaming;
    return !sender || !holds(sender->barriers, barrier.id);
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

Passage Network::depart(Station sender, const Address& to, size_t bytes, Time now) {
  Passage passage;
  Route& route = passage.route;
  route = {.sender = sender, .from = {public_ip(sender), kSocketPort}, .to = endpoint_of(to)};
  route.receiver = station_at(route.to);
  Site* const near = site(sender);
  Time time = now;
  if (near) {
    route.from.port = near->nat.open(route.to, now);
    const std::optional<Time> through = near->link.carry(Direction::kUp, bytes, now);
    if (!through) return passage;
    time = *through;
  }

  if (route.receiver == kNoSeat) return passage;
  Site* const far = site(route.receiver);
  if (barred(near, far, route.receiver)) return passage;

  Random& random = near ? near->random : rendezvous_random_;
  const size_t copies = suffer_impairments(near, far, random, time);
  time += backbone_delay(sender, route.receiver);
  // Charged ahead, so that a datagram which finds the downlink idle needs no second wait.
  if (far) time += far->link.transmission_time(Direction::kDown, bytes);
  for (size_t copy = 0; copy < copies; ++copy) {
    Time arrival = time;
    if (near) arrival += near->link.draw_delay(random);
    if (far) arrival += far->link.draw_delay(random);
    passage.arrivals.push_back(arrival);
  }
  return passage;
}

std::optional<Time> Network::arrive(const Route& route, size_t bytes, Time now) {
  Site* const here = site(route.receiver);
  if (!here) return route.to.port == kSocketPort ? std::optional(now) : std::nullopt;
  if (route.to.ip != public_ip(route.receiver)) return std::nullopt;
  const Duration charged = here->link.transmission_time(Direction::kDown, bytes);
  const std::optional<Time> through = here->link.carry(Direction::kDown, bytes, now, charged);
  return here->nat.admits(route.from, route.to.port, now) ? through : std::nullopt;
}

void Network::impair(Seat seat, TroubleId id, const Impairment& impairment, Time now) {
  Site& site = sites_[seat];
  site.impairments.push_back({id,
                              impairment,
                              from_ms(impairment.delay_ms),
                              {impairment.loss, Random(derive(id, {seat, 0})), now},
                              {impairment.loss, Random(derive(id, {seat, 1})), now}});
  site.link.set_uplink(uplink_kbps(site));
}

void Network::partition(Seat seat, TroubleId id, bool one_way) {
  sites_[seat].barriers.push_back({id, one_way ? Reach::kUnheard : Reach::kPartitioned});
}

void Network::block(Seat seat, TroubleId id, Seat receiver) {
  sites_[seat].barriers.push_back({id, Reach::kBlocked, receiver});
}

void Network::begin_roaming(Seat seat, TroubleId id) {
  sites_[seat].barriers.push_back({id, Reach::kRoaming});
  ++sites_[seat].roams;
}

void Network::end_trouble(Seat seat, TroubleId id) {
  Site& site = sites_[seat];
  const auto barrier = std::ranges::find(site.barriers, id, &Barrier::id);
  if (barrier != site.barriers.end()) {
    if (barrier->reach == Reach::kRoaming) site.nat.forget_all();
    site.barriers.erase(barrier);
  }
  std::erase_if(site.impairments, [&](const Impaired& impaired) { return impaired.id == id; });
  site.link.set_uplink(uplink_kbps(site));
}

}  // namespace lanternhall::scenario
