#include "console/output.h"

#include <fcntl.h>
#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

namespace lanternhall {
namespace {

constexpr Duration kPatienceAtExit = 1s;
constexpr Duration kRetryAfter = 100ms;

bool means_full(int cause) { return cause == ENOSPC || cause == EDQUOT; }

// A file on a full disk would take part of a line, and the process may end before the rest fits.
bool lacks_room(int fd, size_t bytes) {
  struct stat file {};
  return fstat(fd, &file) == 0 && S_ISREG(file.st_mode) &&
         fallocate(fd, FALLOC_FL_KEEP_SIZE, file.st_size, static_cast<off_t>(bytes)) != 0 &&
         means_full(errno);
}

// 0, or the errno that stopped it. `text` is left with what was not written.
int write_all(int fd, std::string_view& text) {
  if (lacks_room(fd, text.size())) return errno;
  while (!text.empty()) {
    if (const ssize_t written = write(fd, text.data(), text.size()); written >= 0) {
      text.remove_prefix(written);
    } else if (errno == EAGAIN) {  // whoever shares the descriptor made it non-blocking
      pollfd writable{fd, POLLOUT};
      poll(&writable, 1, -1);
    } else if (errno != EINTR) {
      return errno;
    }
  }
  return 0;
}

bool is_closed(int fd) {
  pollfd closed{fd};
  return poll(&closed, 1, 0) > 0;
}

// The most that a pipe or socket can still hold of what was written. It is lost with the reader.
uint64_t unread_in(int fd) {
  struct stat file {};
  if (fstat(fd, &file) != 0 || !(S_ISFIFO(file.st_mode) || S_ISSOCK(file.st_mode))) return 0;
  int bytes = 0;
  ioctl(fd, S_ISFIFO(file.st_mode) ? FIONREAD : SIOCOUTQ, &bytes);
  return is_closed(fd) ? UINT64_MAX : bytes;  // closing empties a socket
}

}  // namespace

struct Output::Backlog {
  struct Chunk {
    std::string text;
    uint64_t mark = 0;
  };

  OnFailure on_failure;
  std::mutex mutex;
  std::condition_variable changed;
  std::deque<Chunk> chunks;
  size_t bytes = 0;  // the chunk being written included
  size_t inherited_bytes = 0;
  uint64_t written = 0;
  std::deque<std::pair<uint64_t, uint64_t>> unread_marks;  // each after so many bytes
  uint64_t mark_passed = 0;
  int failure = 0;
  bool closing = false;

  // 0, or the errno of a failure for good.
  int write_when_there_is_room(int fd, std::string_view text) {
    for (bool reported = false;; std::this_thread::sleep_for(kRetryAfter)) {
      const int cause = write_all(fd, text);
      if (cause == 0) return 0;
      const bool for_good = !means_full(cause);
      if (on_failure && (for_good || !std::exchange(reported, true))) on_failure(cause, for_good);
      if (for_good) return cause;
    }
  }

  void pass_marks(const Chunk& last, uint64_t unread) {
    written += last.text.size();
    if (last.mark != 0) unread_marks.emplace_back(written, last.mark);
    while (!unread_marks.empty() && written - unread_marks.front().first >= unread) {
      mark_passed = std::max(mark_passed, unread_marks.front().second);
      unread_marks.pop_front();
    }
  }

  void drain_to(int fd) {
    std::unique_lock lock(mutex);
    while (failure == 0) {
      changed.wait(lock, [this] { return closing || !chunks.empty(); });
      if (chunks.empty()) return;
      const Chunk chunk = std::move(chunks.front());
      chunks.pop_front();
      lock.unlock();
      const int cause = write_when_there_is_room(fd, chunk.text);
      const uint64_t unread = unread_in(fd);
      lock.lock();
      failure = cause;
      bytes -= chunk.text.size();
      inherited_bytes = std::min(inherited_bytes, bytes);
      if (failure == 0) pass_marks(chunk, unread);
      changed.notify_all();
    }
  }
};

// The thread is detached because a write to a stuck pipe cannot be called off.
Output::Output(int fd, size_t max_backlog_bytes, OnFailure on_failure)
    : fd_(fd), backlog_(new Backlog{std::move(on_failure)}), max_backlog_bytes_(max_backlog_bytes) {
  std::thread([backlog = backlog_, fd] { backlog->drain_to(fd); }).detach();
}

Output::~Output() {
  drain(kPatienceAtExit);
  const std::lock_guard lock(backlog_->mutex);
  backlog_->closing = true;
  backlog_->changed.notify_all();
}

bool Output::has_lost_reader() const { return overflowed_ || failure() != 0 || is_closed(fd_); }

bool Output::drain(Duration patience) {
  std::unique_lock lock(backlog_->mutex);
  for (size_t left = backlog_->bytes; left > 0 && backlog_->failure == 0; left = backlog_->bytes) {
    const auto progressed = [&] { return backlog_->bytes < left; };
    if (!backlog_->changed.wait_for(lock, patience, progressed)) return false;
  }
  return true;
}

bool Output::drain_answers(Duration limit) {
  std::unique_lock lock(backlog_->mutex);
  return backlog_->changed.wait_for(lock, limit, [&] {
    return backlog_->bytes <= bytes_after_answer_.value_or(SIZE_MAX) || backlog_->failure != 0;
  });
}

void Output::write(std::string_view text) {
  const std::lock_guard lock(backlog_->mutex);
  if (backlog_->failure != 0) return;
  if (inheriting_) backlog_->inherited_bytes += text.size();
  overflowed_ |= backlog_->bytes + text.size() > max_backlog_bytes_ + backlog_->inherited_bytes;
  if (overflowed_) return;
  // A pipe takes up to PIPE_BUF bytes whole or not at all, so no reader is left with half a line.
  std::deque<Backlog::Chunk>& chunks = backlog_->chunks;
  if (chunks.empty() || chunks.back().text.size() + text.size() > PIPE_BUF) chunks.emplace_back();
  chunks.back().text += text;
  backlog_->bytes += text.size();
  if (bytes_after_answer_) *bytes_after_answer_ += text.size();
  backlog_->changed.notify_all();
}

int Output::failure() const {
  const std::lock_guard lock(backlog_->mutex);
  return backlog_->failure;
}

void Output::mark(uint64_t name) {
  const std::lock_guard lock(backlog_->mutex);
  if (overflowed_ || backlog_->failure != 0) return;
  if (backlog_->chunks.empty()) backlog_->chunks.emplace_back();
  backlog_->chunks.back().mark = name;
  backlog_->changed.notify_all();
}

uint64_t Output::mark_passed() const {
  const std::lock_guard lock(backlog_->mutex);
  return backlog_->mark_passed;
}

}  // namespace lanternhall
