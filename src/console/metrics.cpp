#include "console/metrics.h"

#include <fmt/format.h>

#include <future>

namespace lanternhall {
namespace {

constexpr auto kPatience = 1s;
constexpr int kOk = 200;
constexpr int kServiceUnavailable = 503;

void answer(EventLoop& loop, const std::function<std::string()>& collect,
            web::SimpleServer::Exchange& exchange) {
  if (exchange.method != "GET" || exchange.path != "/metrics") return;
  const auto task = std::make_shared<std::packaged_task<std::string()>>(collect);
  std::future<std::string> text = task->get_future();
  loop.post([task] { (*task)(); });
  if (text.wait_for(kPatience) != std::future_status::ready)
    return exchange.answer(kServiceUnavailable);
  exchange.answer(kOk, "text/plain; version=0.0.4", text.get());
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
    : http_(web::Port(address, "cannot listen on " + to_string(address)), {},
            std::bind_front(answer, std::ref(loop), collect)) {}

}  // namespace lanternhall
