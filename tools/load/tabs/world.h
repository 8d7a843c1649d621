#pragma once

#include <map>
#include <queue>

#include "core/base/address.h"
#include "core/base/random.h"
#include "runtime/os/entropy.h"
#include "runtime/os/event_loop.h"
#include "web/stream.h"

namespace lanternhall::load {

// Runs tasks at their times, and those of one time in the order in which they were given.
class Agenda {
 public:
  Time now() const { return now_; }
  void after(Duration wait, std::function<void()> task) {
    tasks_.push({now_ + wait, ++count_, std::move(task)});
  }
  // Gives how late the earliest was.
  Duration run_due() {
    now_ = boot_time();
    const Duration lag = tasks_.empty() ? 0s : now_ - std::min(now_, tasks_.top().due);
    while (!tasks_.empty() && tasks_.top().due <= now_) {
      const std::function<void()> task = std::move(tasks_.top().run);
      tasks_.pop();
      task();
    }
    return lag;
  }

 private:
  struct Task {
    Time due;
    uint64_t number = 0;
    mutable std::function<void()> run;

    bool operator<(const Task& other) const {
      return std::tie(other.due, other.number) < std::tie(due, number);
    }
  };

  Time now_ = boot_time();
  uint64_t count_ = 0;
  std::priority_queue<Task> tasks_;
};

// An object that tasks refer to. A task does nothing if its object is gone when it is due.
template <class Self>
class Mortal : public std::enable_shared_from_this<Self> {
 protected:
  template <class Task>
  void after(Agenda& agenda, Duration wait, Task task) {
    agenda.after(wait, [weak = this->weak_from_this(), task = std::move(task)]() mutable {
      if (const auto alive = weak.lock()) task();
    });
  }
};

// What has happened since the last report.
struct Tally {
  std::map<std::string_view, uint64_t> counts;
  std::map<std::string_view, std::vector<int64_t>> times_ms;

  void add_time(std::string_view name, Duration time) { times_ms[name].push_back(time / 1ms); }
};

// What all the tabs of one process share.
struct World {
  std::string page_url;
  std::vector<Address> page_addresses;  // where its name leads
  size_t page_connections = 1;          // over which a browser spreads the page's files
  Duration round_trip{};                // that is added between a tab and anyone else

  web::asio::io_context io{1};
  Agenda agenda;
  Random random{Reader(random_secret()).fixed<uint64_t>()};
  Tally tally;
  size_t sockets_open = 0;
};

}  // namespace lanternhall::load
