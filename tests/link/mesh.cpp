#include "link/mesh.h"

namespace lanternhall::mesh {
namespace {

constexpr uint32_t kPublicNet = 44U << 24;
constexpr uint32_t kPrivateNet = 10U << 24;
constexpr uint32_t kRoamStep = 1U << 16;

Address server_address(size_t server) { return Address::v4((45U << 24) + server, 7100); }

scenario::Endpoint endpoint_of(const Address& address) {
  return {__builtin_bswap32(Reader(ByteView(address.ip).last(4)).fixed<uint32_t>()), address.port};
}

}  // namespace

Node::Node(Mesh& mesh, uint32_t number, const Options& its_options)
    : options(its_options),
      mesh_(mesh),
      number_(number),
      ip_(options.public_ip.value_or(kPublicNet + number)),
      nat_({options.nat, options.ports}, Random(Random(mesh.random_).next() + number)) {
  start();
}

void Node::start() {
  const bool open = options.nat == NatKind::kNone;
  PeerConfig config{
      .suite = &mesh_.suite_,
      .call_secret = options.invite,
      .identity = {static_cast<uint8_t>(number_)},
      .entropy = mesh_.draw_secret(),
      .local_addresses = {Address::v4(open ? ip_ : kPrivateNet + number_, scenario::kSocketPort)},
      .creates_call = number_ == 0,
      .uplink_kbps = options.uplink_kbps,
      .earlier_mappings = {mappings_.first, mesh_.now() - mappings_.second}};
  for (size_t server = 0; server < Mesh::kServers; ++server) {
    config.rendezvous.push_back(server_address(server));
  }
  LinkListener& listener = *this;
  run_ = std::make_unique<Run>(
      Context{std::move(config), *this, mesh_.now(), Random(mesh_.random_.next())}, listener,
      options.make_carrier ? *options.make_carrier : link::MakeCarrier{});
  id_ = run_->links.self().id;
}

void Node::keep_mappings(uint32_t count) { mappings_ = {count, mesh_.now()}; }

void Node::roam() {
  ip_ += kRoamStep;
  rebind();
}

void Node::tunnel(NatKind exit) {
  old_way_in_.emplace(ip_, nat_);
  ip_ += kRoamStep;
  nat_ = scenario::NatBox({exit, options.ports}, Random(mesh_.random_.next()));
}

Links& Node::links() {
  run_->context.now = mesh_.now();
  return run_->links;
}

Path Node::path_to(const Node& other) {
  const Contact* known = contact(other);
  return known != nullptr ? known->path : Path::kNone;
}

void Node::keep_up_to_date() { run_->guests.kicks_known_at = kNever; }

void Node::set_row(const GuestTable::Row& row) {
  std::vector<GuestTable::Row>& rows = run_->guests.rows;
  std::erase_if(rows, [&](const GuestTable::Row& each) { return each.member == row.member; });
  rows.insert(std::ranges::lower_bound(rows, row.member, {}, &GuestTable::Row::member), row);
  links().admit(run_->guests);
}

bool Node::say(const Node& to, std::string_view text) {
  Message message(Channel::kLog);
  message.text(text);
  return links().send(to.id(), message);
}

void Node::on_message(const Contact& /*from*/, Channel /*channel*/, Reader& body) {
  heard.emplace_back(body.text());
}

void Node::send(const Address& to, ByteView datagram, Cargo /*cargo*/) {
  if (to.socket != 0) spare_sockets.insert(to.socket);
  if (const std::optional<uint16_t> port = nat_.open(endpoint_of(to), to.socket, mesh_.now())) {
    mesh_.carry({Address::v4(ip_, *port), {to.ip, to.port}, {datagram.begin(), datagram.end()}});
  }
}

void Node::receive(Packet& packet) {
  if (!run_ || asleep) return;
  const uint32_t ip = endpoint_of(packet.to).ip;
  const bool by_old_way = old_way_in_ && old_way_in_->first == ip;
  if (ip != ip_ && !by_old_way) return;
  scenario::NatBox& nat = by_old_way ? old_way_in_->second : nat_;
  if (const auto socket = nat.admits(endpoint_of(packet.from), packet.to.port, mesh_.now())) {
    links().on_datagram({packet.from.ip, packet.from.port, *socket}, packet.bytes);
  }
}

Mesh::Mesh(uint64_t seed, const CipherSuite& suite) : suite_(suite), random_(seed) {
  for (size_t server = 0; server < kServers; ++server) set_server(server, true);
}

Secret Mesh::draw_secret() {
  return suite_.hash({}, std::bit_cast<std::array<uint8_t, 8>>(random_.next()));
}

Node& Mesh::add(const Options& options) {
  return nodes_.emplace_back(*this, nodes_.size(), options);
}

Node& Mesh::join(const Options& options) {
  Node& node = add(options);
  EXPECT_TRUE(run_until([&] { return all_in_touch(); }, 5s)) << "node " << nodes_.size() - 1;
  run_for(500ms);
  return node;
}

void Mesh::set_server(size_t server, bool up, size_t max_calls) {
  servers_[server] =
      up ? std::make_unique<Server>(*this, server_address(server), max_calls) : nullptr;
}

void Mesh::carry(Packet packet) {
  if ((tap && !tap(packet)) || random_.chance(loss)) return;
  if (blocked_.contains({endpoint_of(packet.from).ip, endpoint_of(packet.to).ip})) return;
  inject(std::move(packet), kOneWay);
}

void Mesh::inject(Packet packet, Duration after) {
  in_flight_.emplace(now_ + after, std::move(packet));
}

void Mesh::arrive(Packet& packet) {
  for (const auto& server : servers_) {
    if (!server || server->address != packet.to) continue;
    ++server_requests_;
    server->logic.handle_datagram(now_, packet.from, packet.bytes);
  }
  for (Node& node : nodes_) node.receive(packet);
}

void Mesh::run_for(Duration length) {
  const Time end = now_ + length;
  while (true) {
    Node& first = *std::ranges::min_element(nodes_, {}, &Node::deadline);
    const Time arrival = in_flight_.empty() ? kNever : in_flight_.begin()->first;
    const Time next = std::min(arrival, first.deadline());
    if (next > end) break;
    now_ = std::max(now_, next);
    if (next == arrival) {
      arrive(in_flight_.extract(in_flight_.begin()).mapped());
    } else {
      first.links().on_timer();
      ASSERT_GT(first.deadline(), now_) << "a timer spins";
    }
  }
  now_ = end;
}

bool Mesh::run_until(const std::function<bool()>& done, Duration within) {
  for (const Time end = now_ + within; !done(); run_for(10ms)) {
    if (now_ >= end) return false;
  }
  return true;
}

bool Mesh::all_in_touch() {
  for (Node& a : nodes_) {
    for (Node& b : nodes_) {
      if (&a == &b || !a.running() || !b.running()) continue;
      if (a.path_to(b) == Path::kNone || a.contact(b)->boot != b.links().self().boot) return false;
    }
  }
  return true;
}

bool Mesh::reaches(Node& from, Node& to, Duration within) {
  const std::string text = std::to_string(random_.next());
  return run_until(
      [&] {
        from.say(to, text);
        return std::ranges::count(to.heard, text) > 0;
      },
      within);
}

}  // namespace lanternhall::mesh
