#include "core/flow/soak.h"

#include <algorithm>

#include "core/flow/rate_meter.h"

namespace lanternhall::flow {
namespace {

constexpr size_t kMostBytes = 2 * Soak::kDeepestBucketBytes;
constexpr Duration kLongest = 5s;
// If no bucket has run dry, the rate is taken to be this many times the one that the soak has
// proved, since that assumes the deepest bucket.
constexpr double kBeyondProved = 2.5;
constexpr double kTrust = 0.9;

// When the bucket runs dry, a round trip of padding lands in the modem's queue.
constexpr double kFastestKbps = 64'000;
constexpr double kShareOfReading = 0.8;
constexpr Duration kOverdue = 30ms;
constexpr Duration kLookAgainAfter = 2ms;
constexpr Duration kGivenUp = 600ms;

constexpr uint32_t kSlowKbps = 20'000;
constexpr size_t kFewestSlowTrains = 3;
constexpr size_t kLatestTrains = 8;

Duration spacing_for(double kbps) {
  return scaled(1ms, Soak::kCars * kTrainWireBytes * 8 / std::max(kbps * kShareOfReading, 1.));
}

}  // namespace

Soak::Soak(Time now, std::span<const Timekeeper> timekeepers, uint32_t train_kbps,
           uint32_t enough_kbps)
    : began_(now),
      next_(now),
      spacing_(spacing_for(std::min<double>(train_kbps, kFastestKbps / kShareOfReading))),
      enough_kbps_(enough_kbps) {
  for (const Timekeeper& timekeeper : timekeepers) lanes_.push_back({.timekeeper = timekeeper});
}

std::optional<Duration> Soak::lateness(size_t lane, Time now) const {
  const auto awaited = std::span(trains_).subspan(lanes_[lane].answered);
  const auto oldest = std::ranges::find(awaited, lane, &Train::lane);
  if (oldest == awaited.end()) return std::nullopt;
  return now - oldest->sent - lanes_[lane].timekeeper.round_trip;
}

// A member that times trains gets one at a time, until it has shown that its downlink can take
// them.
bool Soak::is_ready(size_t index, Time now) const {
  const Lane& lane = lanes_[index];
  if (lane.slowed || now - lane.last_sent < lane.spacing) return false;
  const std::optional<Duration> late = lateness(index, now);
  return !late || (lane.was_fast && *late < kOverdue);
}

std::optional<MemberId> Soak::take_turn(Time now, uint8_t id) {
  if (now < next_) return std::nullopt;
  std::optional<size_t> best;
  for (size_t lane = 0; lane < lanes_.size(); ++lane) {
    const bool sooner = !best || lanes_[lane].last_sent < lanes_[*best].last_sent;
    if (sooner && is_ready(lane, now)) best = lane;
  }
  next_ = now + (best ? spacing_ : kLookAgainAfter);
  if (!best) return std::nullopt;
  lanes_[*best].last_sent = now;
  trains_.push_back({.lane = *best, .id = id, .sent = now});
  return lanes_[*best].timekeeper.id;
}

void Soak::on_result(MemberId from, uint8_t id, const TrainResult& result) {
  const auto train = std::ranges::find(trains_.rbegin(), trains_.rend(), id, &Train::id);
  if (train == trains_.rend() || train->result.reached != 0) return;
  Lane& lane = lanes_[train->lane];
  if (lane.timekeeper.id != from) return;
  train->result = {result.kbps, std::clamp<uint8_t>(result.reached, 1, kCars)};
  delivered_cars_ += train->result.reached;
  // A policer or a full queue lets in only what has left since the train before.
  if (train->result.reached < kCars / 2) {
    const double admitted_kbps = kbps_of(train->result.reached * kTrainWireBytes, spacing_);
    train->result.kbps = std::min(result.kbps, static_cast<uint32_t>(admitted_kbps));
  }
  lane.answered = std::max<size_t>(lane.answered, trains_.rend() - train);
  lane.slowed = train->result.kbps < kSlowKbps;
  lane.was_fast = lane.was_fast || !lane.slowed;
  lane.spacing = spacing_for(train->result.kbps);
}

std::optional<uint32_t> Soak::rate_behind_bucket() const {
  std::vector<Train> slow;
  for (const Train& train : trains_) {
    if (train.result.kbps >= kSlowKbps) slow.clear();
    if (train.result.reached != 0 && train.result.kbps < kSlowKbps && lanes_[train.lane].was_fast) {
      slow.push_back(train);
    }
  }
  if (slow.size() < kFewestSlowTrains) return std::nullopt;
  const bool one_lane = std::ranges::count(slow, slow[0].lane, &Train::lane) == std::ssize(slow);
  if (one_lane && std::ranges::count_if(lanes_, &Lane::was_fast) > 1) return std::nullopt;
  // The longest trains were timed best, but the first of them may still have been sped up by the
  // last of the bucket.
  std::ranges::stable_sort(slow, std::greater{},
                           [](const Train& one) { return one.result.reached; });
  slow.resize(kFewestSlowTrains);
  std::ranges::sort(slow, {}, [](const Train& one) { return one.result.kbps; });
  return slow[kFewestSlowTrains / 2].result.kbps;
}

uint32_t Soak::latest_kbps() const {
  uint32_t kbps = 0;
  size_t count = 0;
  for (auto train = trains_.rbegin(); train != trains_.rend() && count < kLatestTrains; ++train) {
    kbps = std::max(kbps, train->result.kbps);
    count += train->result.reached != 0 ? 1 : 0;
  }
  return kbps;
}

std::optional<Soak::Finding> Soak::finding(Time now) const {
  const size_t bytes = delivered_cars_ * kTrainWireBytes;
  const size_t beyond_bucket = bytes - std::min(bytes, kDeepestBucketBytes);
  const double kbps = kBeyondProved * kbps_of(beyond_bucket, now - began_ + 1ms);
  bool going = false;
  for (size_t lane = 0; lane < lanes_.size(); ++lane) {
    const std::optional<Duration> late = lateness(lane, now);
    going = going || (late ? *late < kGivenUp : !lanes_[lane].slowed);
  }
  if (going && kbps < enough_kbps_ && bytes < kMostBytes && now - began_ < kLongest) {
    return std::nullopt;
  }
  if (const std::optional<uint32_t> behind = rate_behind_bucket()) {
    return Finding{static_cast<uint32_t>(*behind * kTrust), true};
  }
  return Finding{std::min({static_cast<uint32_t>(kbps), latest_kbps(), enough_kbps_})};
}

}  // namespace lanternhall::flow
