#include "console/output.h"

#include <poll.h>
#include <unistd.h>

#include <climits>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "core/base/time.h"

namespace lanternhall {
namespace {

constexpr Duration kPatienceAtExit = 1s;

bool write_all(int fd, std::string_view text) {
  while (!text.empty()) {
    if (const ssize_t written = write(fd, text.data(), text.size()); written >= 0) {
      text.remove_prefix(written);
    } else if (errno == EAGAIN) {  // whoever shares the descriptor made it non-blocking
      pollfd writable{fd, POLLOUT};
      poll(&writable, 1, -1);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

}  // namespace

struct Output::Backlog {
  std::mutex mutex;
  std::condition_variable changed;
  std::deque<std::string> chunks;
  size_t bytes = 0;  // the chunk being written included
  bool closing = false;

  void drain_to(int fd) {
    bool reader_present = true;
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait(lock, [this] { return closing || !chunks.empty(); });
      if (chunks.empty()) return;
      const std::string chunk = std::move(chunks.front());
      chunks.pop_front();
      lock.unlock();
      reader_present = reader_present && write_all(fd, chunk);
      lock.lock();
      bytes -= chunk.size();
      changed.notify_all();
    }
  }
};

// The thread is detached because a write to a stuck pipe cannot be called off.
Output::Output(int fd, size_t max_backlog_bytes)
    : backlog_(std::make_shared<Backlog>()), max_backlog_bytes_(max_backlog_bytes) {
  std::thread([backlog = backlog_, fd] { backlog->drain_to(fd); }).detach();
}

Output::~Output() {
  std::unique_lock lock(backlog_->mutex);
  backlog_->closing = true;
  backlog_->changed.notify_all();
  for (size_t left = backlog_->bytes; left > 0; left = backlog_->bytes) {
    const auto progressed = [&] { return backlog_->bytes < left; };
    if (!backlog_->changed.wait_for(lock, kPatienceAtExit, progressed)) return;
  }
}

void Output::write(std::string_view text) {
  const std::lock_guard lock(backlog_->mutex);
  overflowed_ = overflowed_ || backlog_->bytes + text.size() > max_backlog_bytes_;
  if (overflowed_) return;
  // A pipe takes up to PIPE_BUF bytes whole or not at all, so no reader is left with half a line.
  std::deque<std::string>& chunks = backlog_->chunks;
  if (chunks.empty() || chunks.back().size() + text.size() > PIPE_BUF) chunks.emplace_back();
  chunks.back() += text;
  backlog_->bytes += text.size();
  backlog_->changed.notify_all();
}

}  // namespace lanternhall
