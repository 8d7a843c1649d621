#pragma once

#include <span>

#include "runtime/net/addresses.h"
#include "runtime/os/event_loop.h"
#include "session/figures.h"
#include "web/simple_server.h"

namespace lanternhall {

// Prometheus's text format, with `prefix` before each metric's name.
std::string exposition(std::string_view prefix, std::span<const Figure> figures);

// Serves GET /metrics from threads of its own, so that a slow client holds up no media.
class MetricsServer {
 public:
  // `collect` runs on the loop. Throws std::runtime_error, naming the cause.
  MetricsServer(EventLoop& loop, const Address& address,
                const std::function<std::string()>& collect);

  const Address& address() const { return http_.address(); }

 private:
  web::SimpleServer http_;
};

}  // namespace lanternhall
