#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "core/base/time.h"

namespace lanternhall {

// Writes to a descriptor from a thread of its own, so that a slow reader holds up nothing else.
// What the reader gets is always a prefix of what was written.
class Output {
 public:
  // Called on that thread when a write fails with that errno. A full disk is tried until it has
  // room, and reported once for each spell. Any other failure is `for_good`.
  using OnFailure = std::function<void(int cause, bool for_good)>;

  Output(int fd, size_t max_backlog_bytes, OnFailure on_failure = nullptr);
  Output(const Output&) = delete;
  // Waits for the backlog only while the reader keeps taking it.
  ~Output();

  // After a failure for good, or once the reader has fallen behind by the whole backlog, text is
  // discarded.
  void write(std::string_view text);
  // While this is set, what is written raises the backlog's limit, until the reader has caught up.
  void set_inheriting(bool inheriting) { inheriting_ = inheriting; }
  bool overflowed() const { return overflowed_; }
  // Waits for the backlog. False if the reader takes nothing for that long.
  bool drain(Duration patience);
  // What has been written so far ends with an answer.
  void note_answer() { bytes_after_answer_ = 0; }
  // False if the backlog still has an answer after that long.
  bool drain_answers(Duration limit);
  // The errno of a failure for good, or 0.
  int failure() const;
  // What is written from now on is not read.
  bool has_lost_reader() const;

  // Names the place that the text has reached.
  void mark(uint64_t name);
  // A mark up to which the reader has taken all, or 0. It may lag by what the system buffers.
  uint64_t mark_passed() const;

 private:
  struct Backlog;

  int fd_;
  std::shared_ptr<Backlog> backlog_;
  size_t max_backlog_bytes_;
  std::optional<size_t> bytes_after_answer_;
  bool inheriting_ = false;
  bool overflowed_ = false;
};

}  // namespace lanternhall
