#pragma once

#include "runtime/keeper/service.h"

namespace lanternhall::keeper {

// One of a Service's servers, on one of its threads. All but status() belongs to that thread.
class Service::Shard {
 public:
  Shard(Service& service, const ServerConfig& config, size_t shard)
      : service_(service),
        loop_(service.threads_.of_shard(shard).loop()),
        storage_(service.writer_, shard, loop_,
                 [this](bool durable) { server().handle_write_done(loop_.now(), durable); }),
        server_(config, storage_, service.threads_.of_shard(shard), loop_.now()) {
    date_timer_.set(loop_.now() + kReadDateEvery);
    publish();
  }

  // It is polled before its thread next waits, so that all which came in one turn shares a commit.
  Server& server() {
    has_news_ = true;
    return server_;
  }
  Time now() const { return loop_.now(); }

  Status status() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }

 private:
  static constexpr Duration kReadDateEvery = 1s;

  void poll() {
    if (!std::exchange(has_news_, false)) return;
    server_.poll(loop_.now());
    // Waking early now and then is cheaper than moving the timer with each datagram.
    timer_.set(std::min(timer_.due(), server_.deadline()));
    publish();
  }

  void read_date() {
    // The loop's time stands still during a turn, however long the process was paused in it.
    const Duration date = unix_time();
    if (server().handle_date(loop_.now(), date - (boot_time() - loop_.now())))
      service_.handle_.post([&service = service_] { service.tell_of_stops(); });
    date_timer_.set(loop_.now() + kReadDateEvery);
  }

  void publish() {
    Status status{server_.condition(), server_.lacks_proof(), server_.counters(),
                  storage_.read_failure(), loop_.now()};
    for (size_t server = 0; server < kMaxServers; ++server) {
      status.heard[server] = server_.hears(server);
      status.partners[server] = server_.releases_of(server);
    }
    const std::lock_guard lock(mutex_);
    if (status.condition != status_.condition ||
        status.counters.times_forgotten != status_.counters.times_forgotten)
      service_.handle_.post([&service = service_] { service.review_condition(); });
    status_ = status;
  }

  Service& service_;
  EventLoop& loop_;
  SqliteStorage storage_;
  Server server_;
  bool has_news_ = false;
  Timer timer_{loop_, [this] { has_news_ = true; }};
  Timer date_timer_{loop_, [this] { read_date(); }};
  BeforeWaiting turn_{loop_, [this] { poll(); }};
  mutable std::mutex mutex_;
  Status status_;
};

}  // namespace lanternhall::keeper
