#include "web/server.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <boost/asio/posix/basic_stream_descriptor.hpp>
#include <deque>

#include "runtime/net/addresses.h"
#include "web/certificate.h"
#include "web/exchange.h"
#include "web/listening.h"

namespace lanternhall::web {
namespace {

// Left for the keeper's files and the other sockets, and for saying no.
constexpr size_t kSpareDescriptors = 256;
// With TLS, and with the kernel's share.
constexpr size_t kBytesOfAConnection = 32 * 1024;
constexpr size_t kAcceptedInATurn = 32;
constexpr Duration kLongestQueueing = 2s;
// On a full core, such a thread gets a tenth of the time that another gets. With less, any busy
// program on the machine would keep all newcomers out.
constexpr int kNicenessForNewcomers = 10;
constexpr Duration kAcceptAgainAfter = 100ms;
constexpr Duration kReadFilesEvery = 2s;

// How many connections this process can hold, once it has asked for all that it may.
size_t room_for_connections() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  return files.rlim_max - std::min(files.rlim_max / 2, rlim_t{kSpareDescriptors});
}

std::string cannot_serve(const std::string& protocol, const Address& local) {
  return "cannot serve " + protocol + " on " + to_string(local);
}

// A page gives up after 8 s. If a long queue were served in full, every page would reach its end
// just in time to cost a handshake, and then come again.
bool is_not_worth_a_handshake(const Descriptor& connection) {
  tcp_info info{};
  socklen_t length = sizeof info;
  return getsockopt(connection.get(), IPPROTO_TCP, TCP_INFO, &info, &length) == 0 &&
         (info.tcpi_last_data_recv * 1ms > kLongestQueueing || info.tcpi_state != TCP_ESTABLISHED);
}

// One worker's watch on a listening socket.
class Acceptor {
 public:
  using OnAccepted = std::function<void(Descriptor, const SocketAddress& peer)>;

  Acceptor(Worker& worker, const Descriptor& listener, OnAccepted on_accepted)
      : listener_(worker.context(),
                  checked(fcntl(listener.get(), F_DUPFD_CLOEXEC, 0), "cannot serve HTTP")),
        pause_(worker.context()),
        on_accepted_(std::move(on_accepted)) {
    wait();
  }

 private:
  void wait() {
    listener_.async_wait(asio::posix::descriptor_base::wait_read, [this](error_code error) {
      if (!error) accept();
    });
  }

  // A busy worker's turns are long, so one connection in each would let the queue grow for good.
  void accept() {
    for (size_t taken = 0; taken < kAcceptedInATurn; ++taken) {
      SocketAddress peer{};
      socklen_t length = sizeof peer;
      const int fd = accept4(listener_.native_handle(), &peer.any, &length, SOCK_CLOEXEC);
      if (fd >= 0) {
        on_accepted_(Descriptor(fd), peer);
      } else if (errno != ECONNABORTED) {
        return errno == EAGAIN ? wait() : pause();
      }
    }
    wait();
  }

  void pause() {
    // It is out of descriptors or memory, which asking again at once would not mend.
    pause_.expires_after(kAcceptAgainAfter);
    pause_.async_wait([this](error_code error) {
      if (!error) wait();
    });
  }

  asio::posix::basic_stream_descriptor<Executor> listener_;
  Alarm pause_;
  OnAccepted on_accepted_;
};

}  // namespace

size_t default_max_connections() {
  return sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGE_SIZE) / 2 / kBytesOfAConnection;
}

Ports::Ports(const Address& for_http, const std::optional<Address>& for_https)
    : http(bind_to(for_http, cannot_serve("HTTP", for_http))) {
  if (for_https) https = bind_to(*for_https, cannot_serve("HTTPS", *for_https));
}

class Server::Parts {
 public:
  Parts(const Ports& ports, const ServerOptions& options, OnDatagram on_datagram, SendUdp send_udp)
      : gateway{options, Sites(options.page_folder, options.page_archive, options.tell),
                Quota(std::min(options.max_connections, room_for_connections()),
                      options.max_connections_per_address),
                Pages(options.greeting, std::move(on_datagram), std::move(send_udp))},
        for_pages_(options.threads),
        for_newcomers_(options.threads) {
    const Entrance plain = ports.https ? Entrance::kBesideHttps : Entrance::kPlain;
    address = listen(ports.http, "HTTP", plain);
    if (ports.https) {
      https_address = listen(*ports.https, "HTTPS", Entrance::kSecure);
      gateway.https_port = https_address->port;
      certificate_.emplace(options.certificate, options.tell);
    }
    keep_reading_files();
    if (!options.socket.empty()) {
      accept_from(listen_at(options.socket, "cannot serve HTTP at " + options.socket.string()),
                  Entrance::kPlain);
    }
    for (Worker& worker : for_pages_) worker.start(0);
    for (Worker& worker : for_newcomers_) worker.start(kNicenessForNewcomers);
  }
  Parts(const Parts&) = delete;
  // Workers post to each other, so all must stop before any is destroyed.
  ~Parts() {
    for (Worker& worker : for_newcomers_) worker.stop();
    for (Worker& worker : for_pages_) worker.stop();
  }

  Gateway gateway;  // outlives the connections, which the workers hold
  Address address;
  std::optional<Address> https_address;

  std::optional<Duration> certificate_expiry() const {
    return certificate_ ? std::optional(certificate_->expiry().value_or(Duration{})) : std::nullopt;
  }

 private:
  Address listen(const Descriptor& listener, const std::string& protocol, Entrance entrance) {
    start_listening(listener, cannot_serve(protocol, address_of(listener)));
    accept_from(listener, entrance);
    return address_of(listener);
  }

  void accept_from(const Descriptor& listener, Entrance entrance) {
    for (Worker& worker : for_newcomers_) {
      acceptors_.emplace_back(worker, listener,
                              [this, entrance](Descriptor fd, const SocketAddress& peer) {
                                hand_on(std::move(fd), peer, entrance);
                              });
    }
  }

  void hand_on(Descriptor accepted, const SocketAddress& peer, Entrance entrance) {
    Worker& worker = for_newcomers_.next();
    worker.offer([this, &worker, owned = std::move(accepted), peer, entrance]() mutable {
      const bool is_secure = entrance == Entrance::kSecure;
      if (is_secure && is_not_worth_a_handshake(owned)) return void(++gateway.shed);
      TlsSession tls = is_secure ? certificate_->new_session() : nullptr;
      if (is_secure && !tls) return;
      const int fd = owned.release();
      Socket socket(worker.context());
      error_code error;
      socket.assign({peer.any.sa_family, 0}, fd, error);
      if (error) return void(close(fd));
      const bool is_local = peer.any.sa_family == AF_UNIX;
      serve(gateway, for_pages_, Stream(std::move(socket), std::move(tls)),
            is_local ? Address::v4(INADDR_LOOPBACK, 0) : from_socket_address(peer.any), entrance);
    });
  }

  void keep_reading_files() {
    refresher_.expires_after(kReadFilesEvery);
    refresher_.async_wait([this](error_code error) {
      if (error) return;
      if (certificate_) certificate_->refresh();
      gateway.groups.refresh();
      keep_reading_files();
    });
  }

  std::optional<Certificate> certificate_;
  WorkerPool for_pages_;
  WorkerPool for_newcomers_;
  std::deque<Acceptor> acceptors_;
  Alarm refresher_{for_newcomers_.begin()->context()};
};

Server::Server(const Ports& ports, const ServerOptions& options, OnDatagram on_datagram,
               SendUdp send_udp)
    : parts_(std::make_unique<Parts>(ports, options, std::move(on_datagram), std::move(send_udp))) {
}

Server::~Server() = default;

void Server::send(const Address& page, ByteView datagram) {
  parts_->gateway.pages.send(page, datagram);
}

const Address& Server::address() const { return parts_->address; }

const std::optional<Address>& Server::https_address() const { return parts_->https_address; }

std::optional<Duration> Server::certificate_expiry() const { return parts_->certificate_expiry(); }

ServerCounters Server::counters() const {
  const Gateway& gateway = parts_->gateway;
  const Pages::Counters& pages = gateway.pages.counters();
  ServerCounters total{.pages = pages.connected,
                       .connections = gateway.connections,
                       .requests = gateway.requests,
                       .refused_full = gateway.refused_full,
                       .refused_origin = gateway.refused_origin,
                       .shed = gateway.shed,
                       .messages = pages.messages,
                       .bytes_received = pages.bytes_received,
                       .bytes_sent = pages.bytes_sent,
                       .signals = pages.signals,
                       .dropped = pages.dropped,
                       .malformed = pages.malformed};
  std::ranges::copy(pages.statistics, total.statistics.begin());
  return total;
}

}  // namespace lanternhall::web
