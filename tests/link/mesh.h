#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "core/network/links.h"
#include "core/rendezvous/server.h"
#include "scenario/network/nat.h"

// Links and rendezvous servers alone, with real ciphers, on virtual time.
namespace lanternhall::mesh {

using scenario::NatKind;
using scenario::NatPorts;

inline constexpr Secret kInvite{1};
inline constexpr Duration kOneWay = 20ms;

struct Packet {
  Address from;
  Address to;
  Bytes bytes;
};

struct Options {
  NatKind nat = NatKind::kNone;
  Secret invite = kInvite;
  uint32_t uplink_kbps = 10'000;
  NatPorts ports = NatPorts::kRandom;
  std::optional<uint32_t> public_ip;  // or else one of its own
  const link::MakeCarrier* make_carrier = nullptr;
};

class Mesh;

// One machine, through any number of runs.
class Node final : private Driver, private LinkListener {
 public:
  Node(Mesh& mesh, uint32_t number, const Options& options);

  void start();
  void kill() { run_.reset(); }
  // Takes a new public address without being told.
  void roam();
  // All that it sends leaves by a new NAT, while its old one goes on letting in what it did.
  void tunnel(NatKind exit);
  // Its NAT forgets every mapping.
  void rebind() { nat_.forget_all(); }
  // The next run takes them for spent.
  void keep_mappings(uint32_t count) override;

  bool running() const { return run_ != nullptr; }
  // Brought up to the present, as for an input.
  Links& links();
  const Counters& counters() const { return run_->context.counters; }
  MemberId id() const { return id_; }
  Address address() const { return Address::v4(ip_, scenario::kSocketPort); }
  const Contact* contact(const Node& other) { return links().find(other.id()); }
  Path path_to(const Node& other);
  // Replaces that member's row in this run's table.
  void set_row(const GuestTable::Row& row);
  void ban(MemberId member) { set_row({.member = member, .banned = true}); }
  // Its table has every kick and unban from now on, as a host's does.
  void keep_up_to_date();
  void trust(MemberId member, Trust how) {
    set_row({.member = member, .trust = how, .trust_after_a_ban = how});
  }
  // As the tree does, a few times a second.
  void follow_root(const Node& root) { links().need_direct(run_->context.place.root = root.id()); }
  bool say(const Node& to, std::string_view text);

  Options options;
  bool asleep = false;
  std::vector<std::string> heard;
  std::vector<MemberId> restarts;
  bool told_banned = false;
  control::Position banned_join = 0;
  std::set<uint16_t> spare_sockets;

 private:
  friend class Mesh;
  struct Run {
    Context context;
    GuestTable guests;
    Links links;
    Run(Context its_context, LinkListener& listener, const link::MakeCarrier& make_carrier)
        : context(std::move(its_context)), links(context, listener, make_carrier) {}
  };

  void send(const Address& to, ByteView datagram, Cargo cargo) override;
  void close_socket(uint16_t spare) override { spare_sockets.erase(spare); }
  void write(DiskWrite /*write*/) override {}
  void deliver(MemberId /*speaker*/, const MediaPacket& /*packet*/) override {}
  void notify(const Event& /*event*/) override {}
  void on_message(const Contact& from, Channel channel, Reader& body) override;
  void on_restart(MemberId member) override { restarts.push_back(member); }
  void on_rejected(const Rejection& rejection) override {
    told_banned = true;
    banned_join = rejection.join;
  }
  void receive(Packet& packet);
  Time deadline() const { return run_ && !asleep ? run_->links.deadline() : kNever; }

  Mesh& mesh_;
  uint32_t number_;
  uint32_t ip_;
  scenario::NatBox nat_;
  std::optional<std::pair<uint32_t, scenario::NatBox>> old_way_in_;
  MemberId id_ = kNobody;
  std::pair<uint32_t, Time> mappings_;  // as last kept, and when
  std::unique_ptr<Run> run_;
};

class Mesh {
 public:
  static constexpr size_t kServers = 3;

  explicit Mesh(uint64_t seed = 1, const CipherSuite& suite = real_suite());

  // The first one creates the call.
  Node& add(const Options& options = {});
  // Adds one, and runs until all that can have a path to each other do.
  Node& join(const Options& options = {});
  std::deque<Node>& nodes() { return nodes_; }
  // A server comes back empty.
  void set_server(size_t server, bool up, size_t max_calls = 1000);
  uint64_t server_requests() const { return server_requests_; }
  // Drops what `from` sends straight to `to`.
  void block(const Node& from, const Node& to) { blocked_.emplace(from.ip_, to.ip_); }
  void heal() { blocked_.clear(); }
  void inject(Packet packet, Duration after = {});

  Time now() const { return now_; }
  void run_for(Duration length);
  [[nodiscard]] bool run_until(const std::function<bool()>& done, Duration within);
  bool all_in_touch();
  // Whether a message gets from one to the other within this time, if repeated.
  [[nodiscard]] bool reaches(Node& from, Node& to, Duration within = 500ms);

  double loss = 0;
  // Sees every packet as it is sent, and drops it by returning false.
  std::function<bool(const Packet&)> tap;

 private:
  friend class Node;
  struct Server final : RendezvousServer::Output {
    Server(Mesh& its_mesh, const Address& its_address, size_t max_calls)
        : mesh(its_mesh),
          address(its_address),
          logic(mesh.suite_, mesh.draw_secret(), *this, max_calls) {}
    void send(const Address& to, ByteView datagram) override {
      mesh.carry({address, to, {datagram.begin(), datagram.end()}});
    }
    Mesh& mesh;
    Address address;
    RendezvousServer logic;
  };

  Secret draw_secret();
  void carry(Packet packet);
  void arrive(Packet& packet);

  const CipherSuite& suite_;
  Random random_;
  Time now_{1h};
  std::deque<Node> nodes_;
  std::array<std::unique_ptr<Server>, kServers> servers_;
  uint64_t server_requests_ = 0;
  std::multimap<Time, Packet> in_flight_;
  std::set<std::pair<uint32_t, uint32_t>> blocked_;
};

}  // namespace lanternhall::mesh
