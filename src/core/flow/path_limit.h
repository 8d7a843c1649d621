#pragma once

#include <array>

#include "core/flow/overflow_watch.h"
#include "core/flow/statement.h"
#include "core/flow/throttle.h"

namespace lanternhall::flow {

// What may be sent to one contact: what it has stated of its downlink, or less where the way there
// has shown a limit of its own, such as a relay's. Audio and control never wait for the downlink.
class PathLimit {
 public:
  static constexpr int kFewestMissed = 3;  // receipts before video waits, where none are lost

  PathLimit(Time now, const Statement& stated);

  // `round_trip` is that of the receipt which brought it.
  void follow(Time now, const Statement& stated, Duration round_trip = {});
  Time clear_at(Time now, Priority priority) const;
  void charge(Time now, size_t wire_bytes, Priority priority);
  // Call about every Throttle::kReviewInterval.
  void review(Time now, const Evidence& evidence);

  // Redundancy would do harm.
  bool congested() const { return stated_.yielding() || overdrawn_ || throttle.congested(); }

  Throttle throttle;  // of the way there
  OverflowWatch overflow;

 private:
  static constexpr Duration kSlowestAnswers = 400ms;
  static constexpr Duration kSlot = 32ms;
  static constexpr int64_t kSlots = 48;

  void advance(Time now);
  size_t bytes_sent_within(Duration span) const;
  void raise(Time now);

  Statement stated_;
  Time unanswered_since_ = kNever;  // the first video or bulk after the latest receipt
  Time answered_at_ = kLongAgo;
  Duration answer_spacing_ = kSlowestAnswers;
  int spacings_borne_ = kFewestMissed;
  Pacer downlink_;
  bool overdrawn_ = false;               // by audio and control, which do not wait
  std::array<uint32_t, kSlots> sent_{};  // bytes in each of the latest slots of time
  int64_t newest_slot_ = 0;

  Time loaded_since_ = kNever;
  bool relapsed_ = false;
  Time cut_at_ = kLongAgo;
  Duration rest_{};  // after a cut, until the rate rises again
};

}  // namespace lanternhall::flow
