#pragma once

#include <cstdint>

#include "core/base/time.h"

namespace lanternhall {

// The order in which a full link serves datagrams.
enum class Priority : uint8_t {
  kControl,
  kEvents,   // control that goes to many members at once, and so waits for its turn
  kRoutine,  // control that is repeated anyway, such as maps and reports, and so may be dropped
  kAudio,
  kRepair,
  kVideo,
  kLate,
  kForwarded,  // another member's video, which cannot wait, and so may join a longer queue
  kBulk,
  kTrain,  // measures the link, and so is not paced
};

constexpr bool is_control(Priority priority) { return priority <= Priority::kRoutine; }

inline constexpr uint32_t kNoLimit = UINT32_MAX;

namespace flow {

// A model of the queue at a bottleneck. It holds no datagrams. Each priority may add to the
// modelled queue only while that is shorter than the priority's own limit. So datagrams wait at
// their senders, which know which of them are still useful.
class Pacer {
 public:
  // However much else is waiting, bulk gets one part in this many.
  static constexpr int kBulkShare = 10;

  explicit Pacer(uint32_t kbps = kNoLimit) : kbps_(kbps) {}

  uint32_t kbps() const { return kbps_; }
  void set_rate(Time now, uint32_t kbps);
  // Until that time, only control, audio and guaranteed shares may go, so that a queue which the
  // model has missed can empty.
  void hold_until(Time time) { held_until_ = time; }

  // When a datagram of this priority may leave. The result is not after `now` if it may leave at
  // once.
  Time clear_at(Time now, Priority priority) const;
  void charge(Time now, size_t wire_bytes, Priority priority);
  Duration backlog(Time now) const { return std::max(busy_until_ - now, Duration{}); }

 private:
  uint32_t kbps_;
  Time busy_until_ = kLongAgo;
  Time held_until_ = kLongAgo;
  Time events_owed_at_ = kLongAgo;
  Time routine_owed_at_ = kLongAgo;
  Time audio_owed_at_ = kLongAgo;
  Time bulk_owed_at_ = kLongAgo;
};

}  // namespace flow
}  // namespace lanternhall
