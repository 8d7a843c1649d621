#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "core/base/wire.h"
#include "core/gateway/protocol.h"
#include "web/greeting.h"

namespace lanternhall::web {

struct ServerOptions {
  Address address;
  std::filesystem::path page_folder;
  Greeting greeting;
  size_t max_connections = 0;
  // What /healthz says is wrong, as a literal. It is asked on the server's thread.
  std::function<std::string_view()> trouble = [] { return std::string_view(); };
};

// Totals since the server started, but for `pages`.
struct ServerCounters {
  uint64_t pages = 0;
  uint64_t requests = 0;
  uint64_t refused_full = 0;
  uint64_t refused_origin = 0;
  uint64_t signals = 0;
  uint64_t dropped = 0;
  uint64_t malformed = 0;
};

// Serves the page and its WebSocket. It has a thread of its own, so that downloads hold up no
// datagram. Any thread may use it.
class Server {
 public:
  // Both run on its thread, and give false if they drop the datagram. `source` is the page's real
  // IP address.
  using OnDatagram =
      std::function<bool(const Address& page, const Address& source, ByteView datagram)>;
  // Sends a page's signal on to a native member.
  using SendUdp = std::function<bool(const Address& to, ByteView datagram)>;

  // Throws std::runtime_error, naming the cause.
  Server(const ServerOptions& options, OnDatagram on_datagram, SendUdp send_udp);
  ~Server();

  // Dropped if that page is not connected. It is the rendezvous's or keeper's own, or a native
  // member's signal with its sender filled in.
  void send(const Address& page, ByteView datagram);
  const Address& address() const;
  ServerCounters counters() const;

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace lanternhall::web
