#include "console/input.h"

#include <poll.h>
#include <sys/eventfd.h>

namespace lanternhall {
namespace {

// Small, so that a flood of requests takes turns with media.
constexpr size_t kChunkBytes = 1024;
constexpr int kBackgroundWaitMs = 100;

}  // namespace

Input::Input(EventLoop& loop, int fd, std::function<void(std::string_view)> handler)
    : handler_(std::move(handler)),
      interrupt_(checked(eventfd(0, EFD_CLOEXEC), "cannot create an eventfd")),
      thread_([this, &loop, fd](const std::stop_token& stop) { pump(loop, fd, stop); }) {}

Input::~Input() {
  thread_.request_stop();
  eventfd_write(interrupt_.get(), 1);
}

void Input::pump(EventLoop& loop, int fd, const std::stop_token& stop) {
  std::array<char, kChunkBytes> buffer{};
  while (true) {
    std::array<pollfd, 2> sources{{{fd, POLLIN}, {interrupt_.get(), POLLIN}}};
    if (poll(sources.data(), sources.size(), -1) < 0) continue;
    if (stop.stop_requested()) return;
    const ssize_t count = read(fd, buffer.data(), buffer.size());
    if (count < 0 && (errno == EAGAIN || errno == EINTR)) continue;
    if (count < 0 && errno == EIO) {  // a terminal that is the shell's until the user types fg
      poll(&sources[1], 1, kBackgroundWaitMs);
      continue;
    }

    std::unique_lock lock(mutex_);
    in_flight_ = true;
    loop.post([this, chunk = std::string(buffer.data(), std::max<ssize_t>(count, 0))] {
      handler_(chunk);
      const std::lock_guard done(mutex_);
      in_flight_ = false;
      handled_.notify_one();
    });
    if (count <= 0 || !handled_.wait(lock, stop, [this] { return !in_flight_; })) return;
  }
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
