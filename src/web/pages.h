#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "core/base/shards.h"
#include "core/base/wire.h"
#include "core/gateway/protocol.h"
#include "runtime/os/entropy.h"
#include "web/greeting.h"
#include "web/quota.h"
#include "web/requests.h"
#include "web/worker.h"

namespace lanternhall::web {

// The pages that are connected by WebSocket. It passes their datagrams to and from the rendezvous,
// and their signals to each other and to native members. Any thread may use it: a table says which
// worker has each page, and whatever is for that page is posted there.
class Pages {
 public:
  // As in Server.
  using OnDatagram = std::function<bool(const Address& page, const Address& source, ByteView)>;
  using SendUdp = std::function<bool(const Address& to, ByteView datagram)>;

  struct Counters {
    std::atomic<uint64_t> connected = 0;
    std::atomic<uint64_t> messages = 0;  // from pages
    std::atomic<uint64_t> bytes_received = 0;
    std::atomic<uint64_t> bytes_sent = 0;
    std::atomic<uint64_t> signals = 0;
    std::atomic<uint64_t> dropped = 0;
    std::atomic<uint64_t> malformed = 0;
    std::array<std::atomic<uint64_t>, gateway::Statistic::kKinds> statistics{};
  };

  Pages(Greeting greeting, OnDatagram on_datagram, SendUdp send_udp)
      : greeting_(std::move(greeting)),
        on_datagram_(std::move(on_datagram)),
        send_udp_(std::move(send_udp)) {}

  // Moves the stream to that worker. The places are held until the connection ends.
  void accept(Worker& worker, Stream stream, const Request& upgrade, const Address& source,
              std::array<Quota::Place, 2> places);
  void send(const Address& page, ByteView datagram);
  const Counters& counters() const { return counters_; }

 private:
  class Connection;

  // Only its worker may lock the pointer, since the last owner destroys the connection.
  struct Listing {
    Worker* worker = nullptr;
    std::weak_ptr<Connection> connection;
  };
  // A page can choose among addresses, so the hash has a secret seed.
  struct Hash {
    Hash() : of_ip(Reader(random_secret()).fixed<uint64_t>()) {}
    size_t operator()(const Address& page) const { return of_ip(page.ip); }

    SeededHash<decltype(Address::ip)> of_ip;
  };
  // The table is in parts, so that threads seldom wait for each other.
  struct Part {
    std::mutex mutex;
    std::unordered_map<Address, Listing, Hash> listings;
  };

  Part& part_of(const Address& page) { return parts_[page.ip.back()]; }
  // Cuts off any earlier connection of that page.
  void list(const Address& page, const Listing& listing);
  // Unless a later connection has replaced it.
  void unlist(const Address& page, const std::weak_ptr<Connection>& connection);
  // Has the page's worker call `take` with a copy of the bytes. False if it is not connected.
  bool post(const Address& page, ByteView bytes, void (Connection::*take)(Bytes));

  Greeting greeting_;
  Counters counters_;
  OnDatagram on_datagram_;
  SendUdp send_udp_;
  std::array<Part, 256> parts_;
};

}  // namespace lanternhall::web
