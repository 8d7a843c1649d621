#pragma once

#include <functional>

#include "core/keeper/model/model_server.h"
#include "core/peer.h"
#include "core/rendezvous/server.h"

namespace lanternhall::fuzzing {

// A call of whole peers and a rendezvous, in ticks of 10 ms. The last two peers have no direct
// path.
class Room final : private RendezvousServer::Output, private keeper::Server::Output {
 public:
  static constexpr size_t kPeers = 4;

  struct Datagram {
    Address from;
    Address to;
    Bytes bytes;
  };

  // Runs until all have joined.
  Room();

  void run(int ticks);
  // Throws std::runtime_error if the peer refuses what is on its disk.
  void start(size_t node);
  // Null after such a refusal.
  Peer* peer(size_t node) { return nodes_[node].peer.get(); }
  StoredState& disk(size_t node) { return nodes_[node].disk; }
  Time now() const { return now_; }
  static std::string name(size_t node) { return {static_cast<char>('a' + node)}; }
  // The rendezvous comes after the peers.
  static Address address(size_t node) { return Address::v4(1 + node, 1); }
  void post(Datagram datagram) { in_flight_.push_back(std::move(datagram)); }

  // Sees each datagram before it arrives.
  std::function<void(Datagram&)> meddle;

 private:
  struct Node final : Driver {
    void send(const Address& to, ByteView datagram, Cargo cargo) override;
    void write(DiskWrite write) override { writes.push_back(std::move(write)); }
    void read(const DiskRead& read) override { reads.push_back(read); }
    void deliver(MemberId /*speaker*/, const MediaPacket& /*packet*/) override {}
    void notify(const Event& /*event*/) override {}
    void tick(Time now);

    Room* room = nullptr;
    size_t number = 0;
    StoredState disk;
    std::vector<DiskWrite> writes;
    std::vector<DiskRead> reads;
    std::unique_ptr<Peer> peer;
  };

  void send(const Address& to, ByteView datagram) override;
  void arrive(Datagram& datagram);
  void speak();

  Time now_{1h};
  uint8_t runs_ = 0;
  uint64_t ticks_ = 0;
  RendezvousServer server_{cheap_suite(), {}, *this};
  keeper::ModelServer keeper_{{.suite = &cheap_suite(), .secret = {2}, .entropy = {3}}, *this};
  std::array<Node, kPeers> nodes_;
  std::vector<Datagram> in_flight_;
};

}  // namespace lanternhall::fuzzing
