#include "console/metrics.h"

#include <fmt/format.h>
#include <httplib.h>

#include <future>

namespace lanternhall {
namespace {

constexpr auto kPatience = 1s;
constexpr int kServiceUnavailable = 503;

void add_route(httplib::Server& server, EventLoop& loop,
               const std::function<std::string()>& collect) {
  server.set_read_timeout(kPatience).set_write_timeout(kPatience).set_payload_max_length(0);
  server.Get("/metrics", [&loop, collect](const httplib::Request&, httplib::Response& response) {
    const auto task = std::make_shared<std::packaged_task<std::string()>>(collect);
    std::future<std::string> text = task->get_future();
    loop.post([task] { (*task)(); });
    if (text.wait_for(kPatience) == std::future_status::ready) {
      response.set_content(text.get(), "text/plain; version=0.0.4");
    } else {
      response.status = kServiceUnavailable;
    }
  });
}

}  // namespace

std::string exposition(std::string_view prefix, std::span<const Figure> figures) {
  std::string text;
  for (const Figure& figure : figures) {
    text += fmt::format("# HELP {0}{1} {2}.\n# TYPE {0}{1} {3}\n{0}{1} {4}\n", prefix,
                        figure.metric, figure.meaning,
                        figure.metric.ends_with("_total") ? "counter" : "gauge", figure.value);
  }
  return text;
}

MetricsServer::MetricsServer(EventLoop& loop, const Address& address,
                             const std::function<std::string()>& collect)
    : http_(address, [&](httplib::Server& server) { add_route(server, loop, collect); }) {}

}  // namespace lanternhall
