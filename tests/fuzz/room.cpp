#include "fuzz/room.h"

#include <utility>

#include "core/keeper/wire/encoding.h"

namespace lanternhall::fuzzing {
namespace {

constexpr Duration kTick = 10ms;
constexpr int kMostTicksToJoin = 300;

}  // namespace

void Room::Node::send(const Address& to, ByteView datagram, Cargo /*cargo*/) {
  LANTERNHALL_REQUIRE(datagram.size() <= kMaxDatagramBytes);
  if (number >= kPeers - 2 && to == address(2 * kPeers - 3 - number)) return;
  room->post({address(number), to, {datagram.begin(), datagram.end()}});
}

void Room::Node::tick(Time now) {
  for (DiskWrite& write : std::exchange(writes, {})) {
    const WriteId id = write.id;
    peer->handle_write_done(now, id, disk.apply(std::move(write)));
  }
  for (const DiskRead& read : std::exchange(reads, {}))
    peer->handle_read_done(now, disk.read(read));
  if (peer->next_deadline() <= now) peer->handle_timeout(now);
}

Room::Room() {
  keeper_.start(now_ - 1min);  // One that has just started holds elections back.
  for (size_t node = 0; node < kPeers; ++node) {
    nodes_[node].room = this;
    nodes_[node].number = node;
    start(node);
  }
  const auto joined = [](const Node& node) { return node.peer->state() == PeerState::kConnected; };
  for (int tick = 0; !std::ranges::all_of(nodes_, joined); ++tick) {
    LANTERNHALL_REQUIRE(tick < kMostTicksToJoin);
    run(1);
  }
}

void Room::start(size_t node) {
  Node& place = nodes_[node];
  place.peer.reset();
  place.writes.clear();
  const PeerConfig config{.suite = &cheap_suite(),
                          .identity = {static_cast<uint8_t>(node)},
                          .entropy = {++runs_},
                          .rendezvous = {address(kPeers)},
                          .local_addresses = {address(node)},
                          .creates_call = runs_ == 1,
                          .council = CouncilPolicy::kMembers,
                          .name = name(node),
                          .region = name(node),
                          .uplink_kbps = 10'000,
                          .max_children = 2};
  place.peer = std::make_unique<Peer>(config, place.disk, place, now_);
}

void Room::send(const Address& to, ByteView datagram) {
  post({address(kPeers), to, {datagram.begin(), datagram.end()}});
}

void Room::arrive(Datagram& datagram) {
  if (meddle) meddle(datagram);
  // An exact fit, so that the sanitizer sees any read past the end.
  datagram.bytes.shrink_to_fit();
  if (datagram.to == address(kPeers)) {
    if (keeper::is_keeper_datagram(datagram.bytes)) {
      keeper_.handle_datagram(now_, datagram.from, datagram.bytes);
    } else {
      server_.handle_datagram(now_, datagram.from, datagram.bytes);
    }
  }
  for (Node& node : nodes_) {
    if (node.peer && datagram.to == address(node.number)) {
      node.peer->handle_datagram(now_, datagram.from, datagram.bytes);
    }
  }
}

void Room::speak() {
  Peer* speaker = peer(1);
  if (speaker == nullptr || ticks_ % 2 == 1) return;
  const std::array<uint8_t, 24> payload{};
  speaker->publish(now_, {.payload = payload});
  if (ticks_ % 4 != 0) return;
  for (const bool last : {false, true}) {
    speaker->publish(now_, {MediaKind::kVideo, ticks_ % 32 == 0, last, 0, payload});
  }
}

void Room::run(int ticks) {
  for (; ticks > 0; --ticks, ++ticks_) {
    now_ += kTick;
    for (Datagram& datagram : std::exchange(in_flight_, {})) arrive(datagram);
    if (keeper_.deadline() <= now_) keeper_.handle_timer(now_);
    for (Node& node : nodes_) {
      if (node.peer) node.tick(now_);
    }
    speak();
  }
}

}  // namespace lanternhall::fuzzing
