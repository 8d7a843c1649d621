#include "console/http_server.h"

#include <httplib.h>

#include "runtime/os/descriptor.h"

namespace lanternhall {

HttpServer::HttpServer(const Address& address, const std::function<void(httplib::Server&)>& set_up)
    : address_(address), server_(std::make_unique<httplib::Server>()) {
  server_->set_keep_alive_max_count(1).set_keep_alive_timeout(1);
  // The library's default, SO_REUSEPORT, would let two processes share the port unawares.
  server_->set_socket_options([](int fd) {
    const int on = 1;
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  set_up(*server_);

  const std::string ip = ip_to_string(address);
  const std::string failure = "cannot listen on " + to_string(address);
  if (address.port == 0) {
    address_.port = checked(server_->bind_to_any_port(ip), failure);
  } else {
    checked(server_->bind_to_port(ip, address.port) ? 0 : -1, failure);
  }
  thread_ = std::jthread([this] { server_->listen_after_bind(); });
  // A server that is not yet running ignores stop().
  while (!server_->is_running()) std::this_thread::yield();
}

HttpServer::~HttpServer() { server_->stop(); }

}  // namespace lanternhall
