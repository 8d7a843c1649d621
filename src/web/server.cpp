#include "web/server.h"

#include <sys/resource.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/beast/websocket/rfc6455.hpp>
#include <thread>

#include "runtime/net/addresses.h"
#include "web/pages.h"

namespace lanternhall::web {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;
using beast::error_code;

// A town hall's audience behind one NAT, each with a WebSocket and the page's downloads.
constexpr size_t kMostFromOneHome = 4096;
// Left for the keeper's files and the other sockets, and for saying no.
constexpr size_t kSpareDescriptors = 256;
constexpr Duration kRequestWithin = 10s;
// For each part of a response, so a thin link may take as long as it needs over the whole.
constexpr Duration kProgressWithin = 30s;
constexpr Duration kAcceptAgainAfter = 100ms;
// Cookies that other programs on the same host name have set come with every request.
constexpr uint32_t kMostHeaderBytes = 32 * 1024;
// On their way to this thread.
constexpr size_t kMostWaitingDatagrams = 16'384;
constexpr std::string_view kFull = "This server is full. Try again in a moment.\n";

// How many connections this process can hold, once it has asked for all that it may.
size_t room_for_connections() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  return files.rlim_max - std::min(files.rlim_max / 2, rlim_t{kSpareDescriptors});
}

// Counts the datagrams that other threads have handed to this one.
class Backlog {
 public:
  bool add() { return waiting_ < kMostWaitingDatagrams && (++waiting_, true); }
  void remove() { --waiting_; }

 private:
  std::atomic<size_t> waiting_ = 0;
};

struct Shared {
  Site site;
  Quota quota;
  Pages pages;
  std::vector<std::string> urls;
  std::string page_url;
  std::function<std::string_view()> trouble;
  std::atomic<uint64_t> requests = 0;
  std::atomic<uint64_t> refused_full = 0;
  std::atomic<uint64_t> refused_origin = 0;
};

// One HTTP connection, until it ends or becomes a WebSocket.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(Shared& shared, tcp::socket socket, const Address& peer)
      : shared_(shared), stream_(std::move(socket)), peer_(peer) {}

  void start() {
    // A proxy on this machine speaks for many, who are counted once it has named them.
    places_[0] = shared_.quota.take();
    places_[1] = is_loopback(peer_) ? places_[0] : shared_.quota.take_for(peer_);
    places_[0] && places_[1] ? read() : refuse_as_full();
  }

 private:
  void read() {
    parser_.emplace().header_limit(kMostHeaderBytes);
    stream_.expires_after(kRequestWithin);
    http::async_read(stream_, buffer_, *parser_,
                     [self = shared_from_this()](error_code error, size_t) {
                       error ? self->on_unreadable(error) : self->answer(self->parser_->get());
                     });
  }

  void on_unreadable(error_code error) {
    const bool is_malformed = error.category() == error_code(http::error::bad_target).category();
    if (is_malformed && error != http::error::end_of_stream)
      write(plain_response(http::status::bad_request, "That request cannot be read.\n"), false);
  }

  void answer(const Request& request) {
    ++shared_.requests;
    const bool keeps_alive = request.keep_alive() && request.version() >= 11;
    if (auto redirect = redirect_to(shared_.page_url, request, shared_.urls))
      return write(std::move(*redirect), keeps_alive);
    if (request.target() != "/ws" || !beast::websocket::is_upgrade(request)) {
      const std::string policy = security_policy(request, shared_.urls);
      return write(respond(request, shared_.site, policy, shared_.trouble), keeps_alive);
    }
    if (!is_own_origin(request, shared_.page_url, shared_.urls)) {
      ++shared_.refused_origin;
      return write(
          plain_response(http::status::forbidden,
                         "The Origin header matches neither the Host header nor --page-url.\n"),
          false);
    }
    const auto client = is_loopback(peer_) ? forwarded_for(request) : std::nullopt;
    if (client) places_[1] = shared_.quota.take_for(*client);
    if (!places_[1]) return refuse_as_full();
    shared_.pages.accept(std::move(stream_), request, client.value_or(peer_), std::move(places_));
  }

  void refuse_as_full() {
    ++shared_.refused_full;
    write(plain_response(http::status::service_unavailable, kFull), false);
  }

  void write(Response response, bool keeps_alive) {
    response_ = std::move(response);
    response_.keep_alive(keeps_alive);
    serializer_.emplace(response_);
    write_some();
  }

  void write_some() {
    stream_.expires_after(kProgressWithin);
    http::async_write_some(stream_, *serializer_,
                           [self = shared_from_this()](error_code error, size_t) {
                             if (!error) self->on_written();
                           });
  }

  void on_written() {
    if (!serializer_->is_done()) return write_some();
    if (response_.keep_alive()) return read();
    error_code ignored;
    stream_.socket().shutdown(tcp::socket::shutdown_send, ignored);
  }

  Shared& shared_;
  beast::tcp_stream stream_;
  Address peer_;
  std::array<Quota::Place, 2> places_;
  beast::flat_buffer buffer_;
  std::optional<http::request_parser<http::empty_body>> parser_;
  Response response_;
  std::optional<http::response_serializer<Response::body_type>> serializer_;
};

}  // namespace

class Server::Listener {
 public:
  Listener(const ServerOptions& options, OnDatagram on_datagram, SendUdp send_udp)
      : shared_{Site(options.page_folder),
                Quota(std::min(options.max_connections, room_for_connections()), kMostFromOneHome),
                Pages(options.greeting, counters_, std::move(on_datagram), std::move(send_udp)),
                options.greeting.urls,
                options.greeting.page_url,
                options.trouble} {
    listen(options.address);
    accept();
    thread_ = std::jthread([this] { io_.run(); });
  }
  ~Listener() { io_.stop(); }

  void send(const Address& page, ByteView datagram) {
    if (!outgoing_.add()) return void(++counters_.dropped);
    asio::post(io_, [this, page, bytes = Bytes(datagram.begin(), datagram.end())] {
      outgoing_.remove();
      shared_.pages.send(page, bytes);
    });
  }

  const Address& address() const { return address_; }

  ServerCounters counters() const {
    return {counters_.connected, shared_.requests,  shared_.refused_full, shared_.refused_origin,
            counters_.signals,   counters_.dropped, counters_.malformed};
  }

 private:
  void listen(const Address& address) try {
    const tcp::endpoint local(asio::ip::make_address(ip_to_string(address)), address.port);
    acceptor_.open(local.protocol());
    acceptor_.set_option(tcp::acceptor::reuse_address(true));
    if (!is_ipv4(address)) acceptor_.set_option(asio::ip::v6_only(false));
    acceptor_.bind(local);
    acceptor_.listen();
    address_ = from_socket_address(*acceptor_.local_endpoint().data());
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error("cannot serve HTTP on " + to_string(address) + ": " +
                             error.code().message());
  }

  void accept() {
    acceptor_.async_accept(caller_, [this](error_code error, tcp::socket socket) {
      if (error) {
        // Out of descriptors or memory, which asking again at once would not mend.
        pause_.expires_after(kAcceptAgainAfter);
        return pause_.async_wait([this](error_code) { accept(); });
      }
      socket.set_option(tcp::no_delay(true), error);
      std::make_shared<Exchange>(shared_, std::move(socket), from_socket_address(*caller_.data()))
          ->start();
      accept();
    });
  }

  Backlog outgoing_;
  PageCounters counters_;
  Shared shared_;  // outlives the connections, which io_ holds
  asio::io_context io_{1};
  tcp::acceptor acceptor_{io_};
  tcp::endpoint caller_;
  asio::steady_timer pause_{io_};
  Address address_;
  std::jthread thread_;
};

Server::Server(const ServerOptions& options, OnDatagram on_datagram, SendUdp send_udp)
    : listener_(std::make_unique<Listener>(options, std::move(on_datagram), std::move(send_udp))) {}

Server::~Server() = default;

void Server::send(const Address& page, ByteView datagram) { listener_->send(page, datagram); }

const Address& Server::address() const { return listener_->address(); }

ServerCounters Server::counters() const { return listener_->counters(); }

}  // namespace lanternhall::web
