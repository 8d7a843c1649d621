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

// A model of the queue at a bottleneck. It stores nothing: each priority may add to the queue only
// up to its own length, so datagrams wait with their senders, who know which are still of use.
class Pacer {
 public:
  // However much else waits, one part in so many is bulk's.
  static constexpr int kBulkShare = 10;

  explicit Pacer(uint32_t kbps = kNoLimit) : kbps_(kbps) {}

  uint32_t kbps() const { return kbps_; }
  void set_rate(Time now, uint32_t kbps);
  // Only control, audio and assured shares go until then, so that a queue which the model missed
  // can empty.
  void hold_until(Time time) { held_until_ = time; }

  // When a datagram of this priority may leave. Not after `now` if it may at once.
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
