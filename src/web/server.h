#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "core/base/wire.h"
#include "core/gateway/protocol.h"
#include "runtime/os/descriptor.h"
#include "web/greeting.h"
#include "web/sites.h"

namespace lanternhall::web {

// A town hall's audience behind one NAT, each with a WebSocket and the page's downloads.
inline constexpr size_t kConnectionsPerAddress = 4096;

// The server's TCP ports, which are bound and do not listen yet.
struct Ports {
  // Throws std::system_error, naming the cause.
  Ports(const Address& for_http, const std::optional<Address>& for_https);

  Descriptor http;
  std::optional<Descriptor> https;
};

struct ServerOptions {
  std::filesystem::path certificate;       // for HTTPS. See Certificate
  std::filesystem::path challenge_folder;  // see challenges.h. It may be empty
  std::filesystem::path socket;            // for a proxy on this machine. It may be empty
  std::filesystem::path page_folder;
  std::filesystem::path groups_file;  // it may be empty
  std::optional<Sites::Archive> page_archive;
  Greeting greeting;
  // Other sites, whose pages may open a WebSocket, load the page's files and frame the page.
  std::vector<std::string> allowed_origins;
  size_t max_connections = 0;
  size_t max_connections_per_address = kConnectionsPerAddress;
  size_t threads = 1;
  // What /healthz says is wrong, as a literal. Any of the server's threads may ask.
  std::function<std::string_view()> trouble;
  // For the operator.
  std::function<void(const std::string& words)> tell;
};

// As many as fit into half of this machine's memory.
size_t default_max_connections();

// Totals since the server started, but for `pages`.
struct ServerCounters {
  uint64_t pages = 0;
  uint64_t connections = 0;
  uint64_t requests = 0;
  uint64_t refused_full = 0;
  uint64_t refused_origin = 0;
  uint64_t shed = 0;
  uint64_t messages = 0;
  uint64_t bytes_received = 0;
  uint64_t bytes_sent = 0;
  uint64_t signals = 0;
  uint64_t dropped = 0;
  uint64_t malformed = 0;
  std::array<uint64_t, gateway::Statistic::kKinds> statistics{};
};

// The gateway, which serves the page and its WebSocket. Any thread may use it.
//
// It has two sets of workers. One serves the WebSockets that are open. The other does all that
// comes before: it accepts connections, does their TLS handshakes and serves the page's files.
// That set runs at a lower priority, so on a full core it gets little more than the time that open
// sockets and the keeper leave. A crowd of newcomers then waits in the kernel's queue, and those
// who have waited too long are closed before they cost a handshake.
class Server {
 public:
  // Both run on its threads, and give false if they drop the datagram. `source` is the page's real
  // IP address.
  using OnDatagram =
      std::function<bool(const Address& page, const Address& source, ByteView datagram)>;
  // Sends a page's signal on to a native member.
  using SendUdp = std::function<bool(const Address& to, ByteView datagram)>;

  // Throws std::runtime_error, naming the cause.
  Server(const Ports& ports, const ServerOptions& options, OnDatagram on_datagram,
         SendUdp send_udp);
  ~Server();

  // Dropped if that page is not connected. It is the rendezvous's or keeper's own, or a native
  // member's signal with its sender filled in.
  void send(const Address& page, ByteView datagram);
  const Address& address() const;
  const std::optional<Address>& https_address() const;
  ServerCounters counters() const;
  // In Unix time. It is 0 while there is no usable certificate, and nothing without HTTPS.
  std::optional<Duration> certificate_expiry() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace lanternhall::web
