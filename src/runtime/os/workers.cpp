#include "runtime/os/workers.h"

#include <utility>

namespace lanternhall {

Workers::Workers(size_t threads) {
  while (threads_.size() < threads) {
    threads_.emplace_back([queue = queue_](const std::stop_token& stop) { queue->work(stop); });
  }
}

void Workers::add(std::function<void()> job) {
  {
    const std::lock_guard lock(queue_->mutex);
    queue_->jobs.push_back(std::move(job));
    ++queue_->unfinished;
  }
  queue_->wake.notify_one();
}

bool Workers::finish_within(std::chrono::nanoseconds patience) {
  std::unique_lock lock(queue_->mutex);
  const bool done = queue_->idle.wait_for(lock, patience, [&] { return queue_->unfinished == 0; });
  lock.unlock();
  for (std::jthread& thread : std::exchange(threads_, {})) {
    thread.request_stop();
    if (!done) thread.detach();
  }
  return done;
}

void Workers::Queue::work(const std::stop_token& stop) {
  std::unique_lock lock(mutex);
  while (wake.wait(lock, stop, [this] { return !jobs.empty(); })) {
    std::function<void()> job = std::move(jobs.front());
    jobs.pop_front();
    lock.unlock();
    job();
    job = nullptr;
    lock.lock();
    if (--unfinished == 0) idle.notify_all();
  }
}

}  // namespace lanternhall
