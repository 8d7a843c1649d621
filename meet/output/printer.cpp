#include "meet/output/printer.h"

#include <unistd.h>

#include <cerrno>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

namespace meet {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMostWaiting = 1000;
constexpr auto kRetryAfter = 100ms;
constexpr auto kFlushWithin = 250ms;

class Printer {
 public:
  explicit Printer(int fd) : fd_(fd) {
    std::thread([this] { run(); }).detach();
  }

  void add(std::string line) {
    const std::lock_guard lock(mutex_);
    if (waiting_.size() == kMostWaiting) waiting_.pop_front();
    waiting_.push_back(std::move(line) + '\n');
    changed_.notify_all();
  }
  void flush() {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, kFlushWithin, [this] { return waiting_.empty() && !writing_; });
  }

 private:
  [[noreturn]] void run() {
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [this] { return !waiting_.empty(); });
      const std::string line = std::move(waiting_.front());
      waiting_.pop_front();
      writing_ = true;
      lock.unlock();
      write_all(line);
      lock.lock();
      writing_ = false;
      changed_.notify_all();
    }
  }
  // Gives up only on a reader that has gone.
  void write_all(std::string_view rest) const {
    while (!rest.empty()) {
      const ssize_t written = write(fd_, rest.data(), rest.size());
      if (written >= 0) {
        rest.remove_prefix(written);
      } else if (errno == ENOSPC || errno == EDQUOT || errno == EAGAIN || errno == EINTR) {
        std::this_thread::sleep_for(kRetryAfter);
      } else {
        return;
      }
    }
  }

  int fd_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::string> waiting_;
  bool writing_ = false;
};

// Never destroyed, since its thread may still be in a write when the program ends.
template <int kFd>
Printer& printer() {
  static auto* const only = new Printer(kFd);
  return *only;
}

}  // namespace

void print_line(std::string line) { printer<STDOUT_FILENO>().add(std::move(line)); }

void print_error(const std::string& text) {
  printer<STDERR_FILENO>().add("lanternhall-meet: " + text);
}

void flush_printed() {
  printer<STDOUT_FILENO>().flush();
  printer<STDERR_FILENO>().flush();
}

}  // namespace meet
