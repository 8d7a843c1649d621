#include "core/flow/pacer.h"

namespace lanternhall::flow {
namespace {

constexpr Duration kControlQueue = 400ms;
constexpr Duration kAudioQueue = 150ms;
constexpr Duration kForwardedQueue = 80ms;
constexpr Duration kRoutineQueue = 50ms;
constexpr Duration kVideoQueue = 20ms;
// Video that had to wait resumes when the queue is this short, and so goes in batches. Bulk never
// makes the queue longer than this.
constexpr Duration kShortQueue = 8ms;
// However much else is waiting, audio, events and routine messages each get one part in this many
// of the rate.
constexpr int kAudioShare = 2;
constexpr Duration kAudioBurst = 40ms;
constexpr int kEventsShare = 3;
constexpr Duration kEventsBurst = kEventsShare * kVideoQueue;
constexpr int kRoutineShare = 6;

}  // namespace

void Pacer::set_rate(Time now, uint32_t kbps) {
  // The backlog was counted at the old rate, and is converted only if the new one is faster. A
  // slower rate must not shut out control messages.
  if (kbps > kbps_) busy_until_ = now + scaled(backlog(now), 1. * kbps_ / kbps);
  kbps_ = kbps;
}

Time Pacer::clear_at(Time now, Priority priority) const {
  switch (priority) {
    case Priority::kControl:
      return busy_until_ - kControlQueue;
    case Priority::kEvents:
      return std::min(std::max(held_until_, busy_until_ - kShortQueue),
                      std::max(events_owed_at_, busy_until_ - kAudioQueue - kRoutineQueue));
    case Priority::kRoutine:
      // A longer queue of routine messages would outlast a trial, and be mistaken for someone
      // else's queue.
      return std::min(std::max(held_until_, busy_until_ - kVideoQueue),
                      std::max(routine_owed_at_, busy_until_ - kAudioQueue - kRoutineQueue));
    case Priority::kAudio:
      return std::min(busy_until_ - kAudioQueue,
                      std::max(audio_owed_at_, busy_until_ - 2 * kControlQueue));
    case Priority::kForwarded:
      return busy_until_ - kForwardedQueue;
    case Priority::kBulk:
      return std::min(std::max(held_until_, busy_until_ - kShortQueue),
                      std::max(bulk_owed_at_, busy_until_ - kAudioQueue));
    default:
      return std::max(held_until_, backlog(now) < kVideoQueue ? now : busy_until_ - kShortQueue);
  }
}

void Pacer::charge(Time now, size_t wire_bytes, Priority priority) {
  if (kbps_ == kNoLimit) return;
  const Duration length{wire_bytes * 8000 / kbps_};
  // What this pacer lets out never queues for longer. Other traffic, as to the servers, may, but
  // the link drops that excess, and control messages must not wait for it.
  busy_until_ = std::clamp(busy_until_, now, now + 2 * kControlQueue) + length;
  if (priority == Priority::kAudio) {
    audio_owed_at_ =
        std::clamp(audio_owed_at_, now - kAudioBurst, now + kAudioQueue) + kAudioShare * length;
  }
  if (priority == Priority::kEvents) {
    events_owed_at_ =
        std::clamp(events_owed_at_, now - kEventsBurst, now + kEventsBurst) + kEventsShare * length;
  }
  if (priority == Priority::kRoutine) {
    routine_owed_at_ = std::clamp(routine_owed_at_, now - kRoutineQueue, now + kRoutineQueue) +
                       kRoutineShare * length;
  }
  if (priority == Priority::kBulk) bulk_owed_at_ = now + kBulkShare * length;
}

}  // namespace lanternhall::flow
