#pragma once

#include <atomic>
#include <boost/beast/core/tcp_stream.hpp>
#include <functional>
#include <map>
#include <memory>

#include "core/base/wire.h"
#include "core/gateway/protocol.h"
#include "web/greeting.h"
#include "web/quota.h"
#include "web/requests.h"

namespace lanternhall::web {

// Any thread may read these.
struct PageCounters {
  std::atomic<uint64_t> connected = 0;
  std::atomic<uint64_t> signals = 0;
  std::atomic<uint64_t> dropped = 0;
  std::atomic<uint64_t> malformed = 0;
};

// The pages that are connected by WebSocket. It passes their datagrams to and from the rendezvous,
// and their signals to each other and to native members. It belongs to the thread that runs their
// sockets.
class Pages {
 public:
  // As in Server.
  using OnDatagram = std::function<bool(const Address& page, const Address& source, ByteView)>;
  using SendUdp = std::function<bool(const Address& to, ByteView datagram)>;

  Pages(Greeting greeting, PageCounters& counters, OnDatagram on_datagram, SendUdp send_udp)
      : greeting_(std::move(greeting)),
        counters_(counters),
        on_datagram_(std::move(on_datagram)),
        send_udp_(std::move(send_udp)) {}

  // The places are held until the connection ends.
  void accept(boost::beast::tcp_stream stream, const Request& upgrade, const Address& source,
              std::array<Quota::Place, 2> places);
  void send(const Address& page, ByteView datagram);

 private:
  class Connection;

  Connection* find(const Address& page) const;

  Greeting greeting_;
  PageCounters& counters_;
  OnDatagram on_datagram_;
  SendUdp send_udp_;
  std::map<Address, Connection*> connections_;
};

}  // namespace lanternhall::web
