#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "lanternhall/call.h"
#include "runtime/os/descriptor.h"

namespace lanternhall {

// milliseconds::max() would overflow the clock.
inline constexpr std::chrono::milliseconds kLongestWait = std::chrono::years{10};

// Events on their way from the peer's thread to the application, in order. When the application
// falls behind, the oldest media goes. Nothing else is ever skipped.
class EventQueue {
 public:
  static constexpr size_t kMaxPackets = 4096;
  static constexpr size_t kMaxOtherEvents = 100'000;

  EventQueue();

  // Returns false once too many events other than media are waiting. From then on only kEnded is
  // accepted. An `inherited` event, which is from before this run, raises the limit until the
  // application has caught up.
  bool push(CallEvent event, bool inherited = false);
  std::optional<CallEvent> pop(std::chrono::milliseconds timeout);

  int fd() const { return readable_.get(); }
  uint64_t packets_dropped() const;
  // The index of the last event of the log that has been popped.
  uint64_t taken_through() const;

 private:
  struct Numbered {
    uint64_t number;
    CallEvent event;
  };

  bool empty() const { return packets_.empty() && others_.empty(); }

  Descriptor readable_;
  mutable std::mutex mutex_;
  std::condition_variable filled_;
  std::deque<Numbered> packets_;
  std::deque<Numbered> others_;
  size_t inherited_ = 0;
  uint64_t next_number_ = 0;
  uint64_t packets_dropped_ = 0;
  uint64_t taken_through_ = 0;
  bool overflowed_ = false;
  bool ended_ = false;
};

}  // namespace lanternhall
