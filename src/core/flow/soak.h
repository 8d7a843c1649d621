#pragma once

#include <optional>
#include <span>

#include "core/base/ids.h"
#include "core/flow/train.h"

namespace lanternhall::flow {

// A soak measures the lasting rate of a link that is faster than every train. It sends padding
// until the link's token bucket is empty, or until more has passed than any bucket holds. The
// padding consists of short trains, shared among a few members who time them. A slow train may be
// its receiver's fault, so the bucket counts as empty only when trains are slow to all receivers
// that were fast before.
class Soak {
 public:
  static constexpr size_t kCars = 48;
  // Cable operators have sold boosts of 5 MB.
  static constexpr size_t kDeepestBucketBytes = 6'000'000;
  static constexpr size_t kMostTimekeepers = 6;

  struct Timekeeper {
    MemberId id = kNobody;
    Duration round_trip{};
  };
  struct Finding {
    uint32_t kbps = 0;     // the rate on which room for children may rely
    bool emptied = false;  // the bucket was emptied, so the link carries no more than that
  };

  // A train has gone at `train_kbps`. No more than `enough_kbps` is of interest.
  Soak(Time now, std::span<const Timekeeper> timekeepers, uint32_t train_kbps,
       uint32_t enough_kbps);

  // Who is to get a train with this id now, if anyone.
  std::optional<MemberId> take_turn(Time now, uint8_t id);
  void on_result(MemberId from, uint8_t id, const TrainResult& result);
  Time deadline() const { return next_; }
  // Returns nothing while the soak should go on.
  std::optional<Finding> finding(Time now) const;

 private:
  struct Lane {
    Timekeeper timekeeper;
    bool was_fast = false;
    bool slowed = false;
    size_t answered = 0;  // the trains before this one are no longer awaited
    Duration spacing{};   // that leaves its downlink room
    Time last_sent = kLongAgo;
  };
  struct Train {
    size_t lane = 0;
    uint8_t id = 0;
    Time sent;
    TrainResult result;  // empty until it has come
  };

  // For how long beyond a round trip the lane's oldest train has been awaited.
  std::optional<Duration> lateness(size_t lane, Time now) const;
  bool is_ready(size_t lane, Time now) const;
  std::optional<uint32_t> rate_behind_bucket() const;
  uint32_t latest_kbps() const;

  std::vector<Lane> lanes_;
  std::vector<Train> trains_;
  Time began_;
  Time next_;
  Duration spacing_;
  uint32_t enough_kbps_;
  size_t delivered_cars_ = 0;
};

}  // namespace lanternhall::flow
