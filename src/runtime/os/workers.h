#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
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

 private:
  void work(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::deque<std::function<void()>> jobs_;
  std::vector<std::jthread> threads_;
};

}  // namespace lanternhall
