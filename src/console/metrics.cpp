#include "console/metrics.h"

#include <fmt/format.h>
#include <httplib.h>

#include <future>

namespace lanternhall {
namespace {

constexpr auto kPatience = 1s;
constexpr size_t kThreads = 2;
constexpr int kServiceUnavailable = 503;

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
                             std::function<std::string()> collect)
    : address_(address),
      collect_(std::move(collect)),
      server_(std::make_unique<httplib::Server>()) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(kThreads); };
  server_->set_keep_alive_max_count(1).set_keep_alive_timeout(kPatience.count());
  server_->set_read_timeout(kPatience).set_write_timeout(kPatience).set_payload_max_length(0);
  // The library's default, SO_REUSEPORT, would let two processes share the port unawares.
  server_->set_socket_options([](int fd) {
    const int on = 1;
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  server_->Get("/metrics", [this, &loop](const httplib::Request&, httplib::Response& response) {
    const auto task = std::make_shared<std::packaged_task<std::string()>>(collect_);
    std::future<std::string> text = task->get_future();
    loop.post([task] { (*task)(); });
    if (text.wait_for(kPatience) == std::future_status::ready) {
      response.set_content(text.get(), "text/plain; version=0.0.4");
    } else {
      response.status = kServiceUnavailable;
    }
  });

  const std::string ip = ip_to_string(address);
  const std::string failure = "cannot serve metrics on " + to_string(address);
  if (address.port == 0) {
    address_.port = checked(server_->bind_to_any_port(ip), failure);
  } else {
    checked(server_->bind_to_port(ip, address.port) ? 0 : -1, failure);
  }
  thread_ = std::jthread([this] { server_->listen_after_bind(); });
  // A server that is not yet running ignores stop().
  while (!server_->is_running()) std::this_thread::yield();
}

MetricsServer::~MetricsServer() { server_->stop(); }

}  // namespace lanternhall
