#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>
#include <vector>

#include "core/base/address.h"
#include "core/base/footprint.h"
#include "scenario/network/access_link.h"
#include "scenario/network/addresses.h"
#include "scenario/network/nat.h"
#include "scenario/plan.h"

namespace lanternhall::scenario {

// Whatever has an address: a member, or one of the rendezvous servers.
using Station = uint16_t;
inline constexpr Station kFirstRendezvous = 0xff00;
inline constexpr size_t kRendezvousServers = 3;
// TURN servers follow them, in the order in which the operator lists them.
inline constexpr Station kFirstTurn = 0xff80;
// True of a TURN server too.
constexpr bool is_rendezvous(Station station) { return station >= kFirstRendezvous; }

// A connection is a browser's, by WebRTC or WebSocket. It has its own way through the NATs.
enum class Way : uint8_t { kUdp, kConnection, kThroughTurn };

struct Route {
  Station sender = 0;
  Station receiver = 0;  // kNoNode if nobody has the address
  Endpoint from;         // as the receiver sees it
  Endpoint to;
  uint16_t socket = 0;  // of the receiver's, once it has arrived
  Way way = Way::kUdp;
  uint8_t turn = 0;  // the server that kThroughTurn passes

  Address source() const { return {Address::v4(from.ip, 0).ip, from.port, socket}; }
};

// What became of a datagram on its way to the receiver's own link.
struct Passage {
  Route route;
  absl::InlinedVector<Time, 2> arrivals;  // none if it was lost, several if it was duplicated
};

// The network of one call. A datagram is put through depart() when it is sent, and through arrive()
// at each of its arrivals. Each half changes the queues and NAT of its own end only, so the halves
// may run on different machines, as long as housemates are on one.
class Network {
 public:
  explicit Network(const CallPlan& plan);

  // Nodes are added in order.
  void add_member(const MemberPlan& member, Time now);
  Address socket_address(NodeId node) const;
  static std::vector<Address> rendezvous_addresses();
  // But for its waits, which are the link's to tell.
  check::Access access(NodeId node) const;
  const AccessLink& link(NodeId node) const { return homes_[sites_[node].home].link; }
  bool is_page(NodeId node) const { return sites_[node].is_page; }
  bool are_housemates(Station a, Station b) const;
  // How WebRTC joins the two, if it can. It hunts no ports.
  std::optional<Way> way_between(NodeId a, NodeId b) const;
  uint32_t public_ip(Station station) const;

  Passage depart(Station sender, const Address& to, size_t bytes, Time now);
  Passage depart(Station sender, Station receiver, Way way, size_t bytes, Time now,
                 uint8_t turn = 0);
  // When the datagram is to be handed to the receiver, which is usually `now`.
  std::optional<Time> arrive(Route& route, size_t bytes, Time now);

  void outline(NodeId node, Footprint& footprint) const {
    footprint.add(sites_[node]);
    footprint.add(homes_[sites_[node].home]);
  }

  void impair(NodeId node, TroubleId id, const Impairment& impairment, Time now);
  void partition(NodeId node, TroubleId id, bool one_way, bool keeps_servers = false,
                 uint8_t lost_servers = 0);
  // Drops what `node` sends to `receiver`.
  void block(NodeId node, TroubleId id, NodeId receiver);
  // The link passes nothing, and comes back with a new address. A housemate goes to a link of its
  // own.
  void begin_roaming(NodeId node, TroubleId id, Time now);
  void begin_bulk(NodeId node, TroubleId id, Direction direction, Time now);
  BulkUse bulk_use(NodeId node, TroubleId id, Time now);
  void end_trouble(NodeId node, TroubleId id, Time now);

  size_t turn_servers() const { return turns_.size(); }
  // Of those that are up, the one that has carried the most for this call.
  std::optional<size_t> busiest_turn() const;
  void set_turn_up(size_t server, bool up) { turns_[server].up = up; }

 private:
  static constexpr double kLanKbps = 500'000;

  struct Impaired {
    TroubleId id;
    Impairment how;
    Duration delay;
    LossProcess outgoing;
    LossProcess incoming;
  };
  enum class Reach : uint8_t { kPartitioned, kUnheard, kBlocked, kRoaming };
  struct Barrier {
    TroubleId id;
    Reach reach;
    NodeId receiver = kNoNode;
    bool keeps_servers = false;
    uint8_t lost_servers = 0;  // a bit for each that it does not keep
  };
  // One link and one public address.
  struct Home {
    AccessLink link;
    uint32_t ip;
    std::vector<NodeId> rooms;  // kNoNode where nobody lives
  };
  struct Site {
    uint32_t home;
    uint32_t first_home;
    NatBox nat;
    Random random;
    size_t region;
    bool is_page = false;
    uint8_t roams = 0;
    Shaper lan{kLanKbps};
    std::vector<Impaired> impairments;
    std::vector<Barrier> barriers;
  };

  struct Turn {
    size_t region;
    bool up = true;
    uint64_t bytes = 0;
  };

  uint32_t found_home(const LinkKind& kind, NodeId node, uint8_t roams, size_t rooms, Time now);
  Endpoint socket_of(NodeId node) const;
  Station station_at(Endpoint endpoint, Station sender) const;
  std::optional<Time> leave_home(Site& site, Route& route, uint16_t socket, size_t bytes, Time now);
  Passage travel(const Route& begun, uint16_t socket, size_t bytes, Time now);
  NatBox make_nat(const LinkKind& kind, NodeId node, uint8_t roams, size_t room,
                  size_t rooms) const;
  AccessLink& link_of(const Site& site) { return homes_[site.home].link; }
  Site* site(Station station) { return is_rendezvous(station) ? nullptr : &sites_[station]; }
  Duration backbone_delay(Station a, Station b) const;
  Station located(Station station) const;
  bool has_lost_server(Station a, Station b) const;
  static bool barred(const Site* sender, const Site* receiver, Station receiver_station);
  double uplink_limit(const Home& home) const;
  // Returns how many copies go on, and adds to `time`.
  static size_t suffer_impairments(Site* sender, Site* receiver, Random& random, Time& time);
  // Adds to `time`, or returns false if the datagram is dropped.
  bool pass_bottlenecks(const Site& sender, size_t bytes, Time now, Time& time);

  const CallPlan& plan_;
  // Of a file with several regions, the first three have a server each.
  size_t placed_servers_;
  uint64_t backbone_seed_;
  Random rendezvous_random_;
  PublicAddresses addresses_;
  std::vector<Site> sites_;
  std::vector<Home> homes_;
  std::vector<Turn> turns_;
  std::map<TroubleId, Shaper> bottlenecks_;
};

}  // namespace lanternhall::scenario
