#include "console/input.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <utility>

namespace lanternhall {
namespace {

// Small, so that a flood of requests takes turns with media.
constexpr size_t kChunkBytes = 1024;
constexpr int kBackgroundWaitMs = 100;
constexpr size_t kPipeBytes = 65536;
// The shell may have taken what was typed.
constexpr Duration kPatienceWithTerminal = 20ms;
constexpr Duration kPatienceWithPipe = 5s;
constexpr Duration kAfterAFlood = 100ms;  // it takes turns with media for this long

}  // namespace

Input::Input(EventLoop& loop, int fd, std::function<void(std::string_view)> handler)
    : fd_(fd),
      handler_(std::move(handler)),
      interrupt_(checked(eventfd(0, EFD_CLOEXEC), "cannot create an eventfd")),
      thread_([this, &loop](const std::stop_token& stop) { pump(loop, stop); }) {}

Input::~Input() {
  thread_.request_stop();
  eventfd_write(interrupt_.get(), 1);
}

void Input::pump(EventLoop& loop, const std::stop_token& stop) {
  std::array<char, kChunkBytes> buffer{};
  while (true) {
    std::array<pollfd, 2> sources{{{fd_, POLLIN}, {interrupt_.get(), POLLIN}}};
    if (poll(sources.data(), sources.size(), -1) < 0) continue;
    if (stop.stop_requested()) return;
    std::unique_lock lock(mutex_);
    reading_ = true;
    lock.unlock();
    const ssize_t count = read(fd_, buffer.data(), buffer.size());
    const int error = count < 0 ? errno : 0;
    lock.lock();
    reading_ = false;
    flows_ = count > 0;
    changed_.notify_all();
    if (error == EAGAIN || error == EINTR) continue;
    if (error == EIO) {  // a terminal that is the shell's until the user types fg
      lock.unlock();
      poll(&sources[1], 1, kBackgroundWaitMs);
      continue;
    }

    chunk_.emplace(buffer.data(), std::max<ssize_t>(count, 0));
    loop.post([this] {
      std::unique_lock own(mutex_);
      handle_chunk(own);
    });
    if (count <= 0 || !changed_.wait(lock, stop, [this] { return !chunk_; })) return;
  }
}

bool Input::handle_chunk(std::unique_lock<std::mutex>& lock) {
  const std::optional<std::string> chunk = std::exchange(chunk_, std::nullopt);
  if (!chunk) return false;
  changed_.notify_all();
  lock.unlock();
  handler_(*chunk);
  lock.lock();
  return true;
}

void Input::catch_up_to(Time time) {
  if (time <= caught_up_at_) return;
  caught_up_at_ = boot_time();
  std::unique_lock lock(mutex_);
  const auto is_settled = [this] {
    int bytes = 0;
    return chunk_ || !flows_ || (!reading_ && (ioctl(fd_, FIONREAD, &bytes) != 0 || bytes == 0));
  };
  for (size_t handled = 0; handled <= kPipeBytes; handled += kChunkBytes) {
    if (!is_settled()) {
      const Duration patience = isatty(fd_) != 0 ? kPatienceWithTerminal : kPatienceWithPipe;
      flows_ &= changed_.wait_for(lock, patience, is_settled);
    }
    if (!handle_chunk(lock)) return;
  }
  caught_up_at_ = boot_time() + kAfterAFlood;
}

void LineSplitter::feed(std::string_view chunk) {
  if (chunk.empty() && !line_.empty()) chunk = "\n";
  while (!chunk.empty()) {
    const size_t end = chunk.find('\n');
    if (!skipping_) line_ += chunk.substr(0, end);
    if (line_.size() > kMaxLineBytes) {
      line_.clear();
      skipping_ = true;
      handler_(std::nullopt);
    }
    if (end == std::string_view::npos) return;
    if (!std::exchange(skipping_, false)) handler_(line_);
    line_.clear();
    chunk.remove_prefix(end + 1);
  }
}

}  // namespace lanternhall
