#pragma once

#include <memory>
#include <string_view>

namespace lanternhall {

// Writes to a descriptor from a thread of its own, so that a slow reader holds up nothing else.
// What the reader gets is always a prefix of what was written.
class Output {
 public:
  Output(int fd, size_t max_backlog_bytes);
  Output(const Output&) = delete;
  // Waits for the backlog only while the reader keeps taking it.
  ~Output();

  // Once the reader has gone, or has fallen behind by the whole backlog, text is discarded.
  void write(std::string_view text);
  bool overflowed() const { return overflowed_; }

 private:
  struct Backlog;

  std::shared_ptr<Backlog> backlog_;
  size_t max_backlog_bytes_;
  bool overflowed_ = false;
};

}  // namespace lanternhall
