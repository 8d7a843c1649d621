// Runs beside a server whose load is on other machines. It unpacks their trunks, and passes each
// datagram on from its member's own loopback address. On the same port it passes pages' connections
// on, as an operator's proxy would. It trusts whoever reaches it, so it is for closed networks.
//
//   load_front LISTEN SERVER SERVERS_HTTP

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <map>
#include <thread>

#include "trunk.h"

namespace lanternhall {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kTurn = 2ms;

tcp::endpoint endpoint_of(const Address& address) {
  return {asio::ip::make_address(ip_to_string(address)), address.port};
}

// A page's connection, and the one that is made for it to the server.
struct Pipe : std::enable_shared_from_this<Pipe> {
  explicit Pipe(asio::io_context& io) : ends{tcp::socket(io), tcp::socket(io)} {}

  auto then(size_t from, void (Pipe::*next)(size_t from, size_t bytes)) {
    return [self = shared_from_this(), from, next](error_code error, size_t bytes) {
      if (!error) return (*self.*next)(from, bytes);
      for (tcp::socket& end : self->ends) end.close(error);
    };
  }
  void read(size_t from, size_t /*written*/) {
    ends[from].async_read_some(asio::buffer(buffers[from]), then(from, &Pipe::write));
  }
  void write(size_t from, size_t bytes) {
    asio::async_write(ends[1 - from], asio::buffer(buffers[from], bytes), then(from, &Pipe::read));
  }

  std::array<tcp::socket, 2> ends;
  std::array<std::array<uint8_t, 2048>, 2> buffers{};
};

class Front {
 public:
  Front(const Address& listen, const Address& server, const Address& http)
      : server_(server), http_(endpoint_of(http)), acceptor_(io_, endpoint_of(listen)) {
    SocketAddress name{};
    const socklen_t length = to_socket_address(listen, AF_INET, name);
    checked(bind(outside_.get(), &name.any, length), "cannot listen on " + to_string(listen));
    accept();
  }

  [[noreturn]] void run() {
    for (Time flush_at = kLongAgo;;) {
      const Time began = boot_time();
      outside_.drain([this](uint32_t /*called*/, const Address& from, ByteView packet) {
        pass_on(from, packet);
      });
      take_answers();
      io_.poll();
      if (began >= flush_at) {
        for (auto& [block, trunk] : trunks_) trunk.flush();
        flush_at = began + Trunk::kFlushEvery;
      }
      std::this_thread::sleep_for(began + kTurn - boot_time());
    }
  }

 private:
  void pass_on(const Address& from, ByteView packet) {
    Trunk::unpack(packet, [&](uint32_t home, ByteView datagram) {
      trunks_.try_emplace(home / kHomesInABlock, outside_, from);
      inside_.send(home, server_, datagram);
    });
    inside_.flush();
    take_answers();
  }

  void take_answers() {
    inside_.drain([this](uint32_t home, const Address& /*from*/, ByteView datagram) {
      const auto trunk = trunks_.find(home / kHomesInABlock);
      if (trunk != trunks_.end()) trunk->second.add(home, datagram);
    });
  }

  void accept() {
    const auto pipe = std::make_shared<Pipe>(io_);
    acceptor_.async_accept(pipe->ends[0], [this, pipe](error_code failure) {
      if (failure) throw std::runtime_error("cannot accept a page: " + failure.message());
      pipe->ends[1].async_connect(http_, [pipe](error_code error) {
        for (size_t end = 0; !error && end < pipe->ends.size(); ++end) {
          pipe->ends[end].set_option(tcp::no_delay(true), error);
          pipe->read(end, 0);
        }
      });
      accept();
    });
  }

  Address server_;
  tcp::endpoint http_;
  asio::io_context io_{1};
  tcp::acceptor acceptor_;
  LoadSocket outside_{false};
  LoadSocket inside_{true};
  std::map<uint32_t, Trunk> trunks_;  // by block
};

}  // namespace
}  // namespace lanternhall

int main(int count, char** words) try {
  using namespace lanternhall;
  if (count != 4) throw std::runtime_error("takes LISTEN SERVER SERVERS_HTTP");
  Front(parse_address(words[1]), parse_address(words[2]), parse_address(words[3])).run();
} catch (const std::exception& error) {
  std::fprintf(stderr, "load_front: %s\n", error.what());
  return 1;
}
