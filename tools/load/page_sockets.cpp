#include "page_sockets.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>

#include "runtime/net/addresses.h"
#include "runtime/os/entropy.h"

namespace lanternhall {
namespace {

namespace asio = boost::asio;
namespace websocket = boost::beast::websocket;
using asio::ip::tcp;
using boost::beast::error_code;

asio::io_context& io() {
  static asio::io_context context{1};
  return context;
}

tcp::endpoint endpoint_of(const Address& address) {
  return {asio::ip::make_address(ip_to_string(address)), address.port};
}

}  // namespace

struct PageSockets::Stream : std::enable_shared_from_this<Stream> {
  Stream(PageSockets& its_page, size_t its_server) : page(&its_page), server(its_server) {}

  auto then(void (Stream::*next)()) {
    return [self = shared_from_this(), next](error_code error, auto...) {
      if (self->page == nullptr) return;
      if (!error) return (*self.*next)();
      PageSockets& owner = *self->page;
      owner.close(self->server);
      owner.clients_[self->server].on_closed(owner.loop_.now());
      owner.attend();
    };
  }

  void upgrade() {
    error_code ignored;
    socket.next_layer().set_option(tcp::no_delay(true), ignored);
    socket.binary(true);
    socket.set_option(websocket::stream_base::decorator(
        [home = ip_to_string(page->home_)](websocket::request_type& request) {
          request.set("X-Forwarded-For", home);
        }));
    socket.async_handshake("load", "/ws", then(&Stream::on_open));
  }
  void on_open() {
    page->clients_[server].on_open();
    read();
  }
  void read() {
    incoming.clear();
    socket.async_read(incoming, then(&Stream::on_read));
  }
  void on_read() {
    const ByteView bytes(static_cast<const uint8_t*>(incoming.cdata().data()), incoming.size());
    const auto message = page->clients_[server].on_message(page->loop_.now(), bytes);
    if (const auto* datagram = message ? std::get_if<gateway::Datagram>(&*message) : nullptr)
      page->handler_(server, datagram->bytes);
    read();
  }
  void write() { socket.async_write(asio::buffer(queue.front()), then(&Stream::on_written)); }
  void on_written() {
    queue.pop_front();
    if (!queue.empty()) write();
  }

  PageSockets* page;  // null once it has closed this
  size_t server;
  websocket::stream<tcp::socket, false> socket{io()};
  boost::beast::flat_buffer incoming;
  std::deque<Bytes> queue;
};

void PageSockets::poll_all() {
  io().restart();
  io().poll();
}

PageSockets::PageSockets(EventLoop& loop, const Address& home, const std::vector<Address>& servers,
                         Handler handler)
    : loop_(loop),
      home_(home),
      servers_(servers),
      handler_(std::move(handler)),
      streams_(servers.size()) {
  const Secret token = random_secret();
  for (size_t server = 0; server < servers.size(); ++server) {
    clients_.emplace_back(static_cast<WebSocket&>(*this), server, "", token,
                          Reader(token).fixed<uint64_t>() + server);
  }
  timer_.set(loop.now());
}

PageSockets::~PageSockets() {
  for (size_t server = 0; server < streams_.size(); ++server) close(server);
}

void PageSockets::send_datagram(size_t server, ByteView datagram) {
  clients_[server].send(loop_.now(), gateway::Datagram{datagram});
  timer_.set(std::min(timer_.due(), clients_[server].deadline()));
}

void PageSockets::attend() {
  for (browser::GatewayClient& client : clients_) {
    client.on_timer(loop_.now());
    timer_.set(std::min(timer_.due(), client.deadline()));
  }
}

void PageSockets::open(size_t server, std::string_view /*url*/) {
  Stream& stream = *(streams_[server] = std::make_shared<Stream>(*this, server));
  tcp::socket& socket = stream.socket.next_layer();
  socket.open(tcp::v4());
  if (is_loopback(servers_[server])) socket.bind(endpoint_of(home_));
  socket.async_connect(endpoint_of(servers_[server]), stream.then(&Stream::upgrade));
}

void PageSockets::send(size_t server, ByteView message) {
  Stream& stream = *streams_[server];
  stream.queue.emplace_back(message.begin(), message.end());
  if (stream.queue.size() == 1) stream.write();
}

void PageSockets::close(size_t server) {
  const std::shared_ptr<Stream> stream = std::move(streams_[server]);
  if (!stream) return;
  stream->page = nullptr;
  error_code ignored;
  stream->socket.next_layer().close(ignored);
}

}  // namespace lanternhall
