#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

namespace lanternhall {

// Threads for work that blocks, so that no event loop ever does. Any thread may add a job. With one
// thread, jobs run in order. Those still waiting are finished before the destructor returns.
class Workers {
 public:
  explicit Workers(size_t threads);

  void add(std::function<void()> job);
  // Takes no more jobs. False if some are left after `patience`, and the threads then finish them
  // with nobody waiting, not even the destructor.
  bool finish_within(std::chrono::nanoseconds patience);

 private:
  struct Queue {
    std::mutex mutex;
    std::condition_variable_any wake;
    std::condition_variable idle;
    std::deque<std::function<void()>> jobs;
    size_t unfinished = 0;

    void work(const std::stop_token& stop);
  };

  std::shared_ptr<Queue> queue_ = std::make_shared<Queue>();
  std::vector<std::jthread> threads_;
};

}  // namespace lanternhall
