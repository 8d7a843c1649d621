#pragma once

#include <array>

#include "core/flow/overflow_watch.h"
#include "core/flow/statement.h"
#include "core/flow/throttle.h"

namespace lanternhall::flow {

// Limits what is sent to one contact. The limit is the downlink rate that the contact has stated,
// or less if the path has shown a limit of its own, such as a relay's. Audio and control never wait
// for the downlink.
class PathLimit {
 public:
  // Video waits after this many feedback reports are missed on a lossless path.
  static constexpr int kFewestMissed = 3;

  PathLimit(Time now, const Statement& stated);

  // `round_trip` is that of the feedback report which brought it.
  void follow(Time now, const Statement& stated, Duration round_trip = {});
  Time clear_at(Time now, Priority priority) const;
  void charge(Time now, size_t wire_bytes, Priority priority);
  // Call about every Throttle::kReviewInterval.
  void review(Time now, const Evidence& evidence);

  // Redundancy would do harm.
  bool congested() const { return stated_.yielding() || overdrawn_ || throttle.congested(); }

  Throttle throttle;  // for the path to the contact
  OverflowWatch overflow;

 private:
  static constexpr Duration kSlowestAnswers = 400ms;
  static constexpr Duration kSlot = 32ms;
  static constexpr int64_t kSlots = 48;

  void advance(Time now);
  size_t bytes_sent_within(Duration span) const;
  void raise(Time now);

  Statement stated_;
  Time unanswered_since_ = kNever;  // the first video or bulk after the latest feedback report
  Time answered_at_ = kLongAgo;
  Duration answer_spacing_ = kSlowestAnswers;
  int spacings_borne_ = kFewestMissed;
  Pacer downlink_;
  bool overdrawn_ = false;  // audio and control, which do not wait, exceed the stated rate
  std::array<uint32_t, kSlots> sent_{};  // bytes in each of the latest slots of time
  int64_t newest_slot_ = 0;

  Time loaded_since_ = kNever;
  bool relapsed_ = false;
  Time cut_at_ = kLongAgo;
  Duration rest_{};  // how long after a cut the rate may rise again
};

}  // namespace lanternhall::flow
