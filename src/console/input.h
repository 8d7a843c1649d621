#pragma once

#include <condition_variable>
#include <optional>
#include <thread>

#include "runtime/os/event_loop.h"

namespace lanternhall {

// Hands a descriptor's bytes to the loop, one small chunk at a time, and then an empty one at the
// end. It reads on a thread, since stdin may be a file, and must stay blocking for the shell.
class Input {
 public:
  // It may be destroyed only after the loop has stopped.
  Input(EventLoop& loop, int fd, std::function<void(std::string_view)> handler);
  ~Input();

  // Handles now what was written before that time, as far as a pipe holds.
  void catch_up_to(Time time);

 private:
  void pump(EventLoop& loop, const std::stop_token& stop);
  // False if there is none. It lets go of the lock meanwhile.
  bool handle_chunk(std::unique_lock<std::mutex>& lock);

  int fd_;
  std::function<void(std::string_view)> handler_;
  Descriptor interrupt_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::optional<std::string> chunk_;
  bool reading_ = false;
  bool flows_ = true;  // it has not ended, and no other process takes its bytes
  Time caught_up_at_ = kLongAgo;
  std::jthread thread_;
};

// Cuts a stream of bytes into lines, holding no more than one line's limit.
class LineSplitter {
 public:
  static constexpr size_t kMaxLineBytes = 65536;
  // Gets nothing in place of a line that was too long.
  using Handler = std::function<void(std::optional<std::string_view> line)>;

  explicit LineSplitter(Handler handler) : handler_(std::move(handler)) {}

  // An empty chunk is the end of the stream, which also ends a last line.
  void feed(std::string_view chunk);

 private:
  Handler handler_;
  std::string line_;
  bool skipping_ = false;
};

}  // namespace lanternhall
