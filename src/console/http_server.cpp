#include "console/http_server.h"

#include <future>

#include "runtime/os/descriptor.h"
#include "web/request_server.h"

namespace lanternhall {
namespace {

using namespace std::chrono_literals;

// The library gives a connection a thread before it has said anything, so in a pool idle ones would
// hold up the rest.
class ThreadForEach final : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> serve) override {
    const auto has_ended = [](const std::future<void>& one) {
      return one.wait_for(0s) == std::future_status::ready;
    };
    // Past the limit, connections wait in the kernel.
    while (std::erase_if(serving_, has_ended) == 0 && serving_.size() == kMostConnections) {
      std::this_thread::sleep_for(10ms);
    }
    try {
      serving_.push_back(std::async(std::launch::async, serve));
    } catch (const std::system_error&) {
      serve();  // there is no thread to be had
    }
  }
  void shutdown() override { serving_.clear(); }

 private:
  static constexpr size_t kMostConnections = 128;

  std::vector<std::future<void>> serving_;
};

}  // namespace

HttpServer::HttpServer(const Address& address, const std::function<void(httplib::Server&)>& set_up)
    : address_(address), server_(std::make_unique<web::RequestServer>()) {
  server_->new_task_queue = [] { return new ThreadForEach; };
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
