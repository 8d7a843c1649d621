#pragma once

#include <span>
#include <thread>

#include "runtime/net/addresses.h"
#include "runtime/os/event_loop.h"
#include "runtime/session/figures.h"

namespace httplib {
class Server;
}

namespace lanternhall {

// Prometheus's text format, with `prefix` before each metric's name.
std::string exposition(std::string_view prefix, std::span<const Figure> figures);

// Serves GET /metrics from threads of its own, so that a slow client holds up no media.
class MetricsServer {
 public:
  // `collect` runs on the loop. Throws std::runtime_error, naming the cause.
  MetricsServer(EventLoop& loop, const Address& address, std::function<std::string()> collect);
  ~MetricsServer();

  const Address& address() const { return address_; }

 private:
  Address address_;
  std::function<std::string()> collect_;
  std::unique_ptr<httplib::Server> server_;
  std::jthread thread_;
};

}  // namespace lanternhall
