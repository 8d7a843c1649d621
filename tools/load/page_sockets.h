#pragma once

#include <deque>

#include "browser/gateway_client.h"
#include "runtime/os/event_loop.h"

namespace lanternhall {

// One page's real WebSockets to the servers, kept up by the page's own logic.
class PageSockets final : private browser::WebSocket {
 public:
  using Handler = std::function<void(size_t server, ByteView datagram)>;

  // For all pages. The handlers run in it.
  static void poll_all();

  PageSockets(EventLoop& loop, const Address& home, const std::vector<Address>& servers,
              Handler handler);
  PageSockets(const PageSockets&) = delete;
  ~PageSockets() override;

  void send_datagram(size_t server, ByteView datagram);

 private:
  struct Stream;

  void open(size_t server, std::string_view url) override;
  void send(size_t server, ByteView message) override;
  void close(size_t server) override;
  void attend();

  EventLoop& loop_;
  Address home_;
  const std::vector<Address>& servers_;
  Handler handler_;
  std::deque<browser::GatewayClient> clients_;
  std::vector<std::shared_ptr<Stream>> streams_;
  Timer timer_{loop_, [this] { attend(); }};
};

}  // namespace lanternhall
