#include "core/flow/train.h"

#include <limits>

namespace lanternhall::flow {
namespace {

constexpr size_t kShortestTrain = 8;
constexpr size_t kFewestArrivals = 4;
constexpr Duration kTimingError = 2ms;
// A shorter tail is over before jitter has averaged out.
constexpr size_t kShortestTail = 12;
constexpr double kTailNoise = 1.1;

}  // namespace

double rate_vouched_by(size_t length) {
  return static_cast<double>(length * kTrainWireBytes * 8) / to_ms(kTrainTime);
}

size_t train_length_for(uint32_t kbps) {
  return std::clamp(static_cast<size_t>(kbps / rate_vouched_by(1)) + 1, kShortestTrain,
                    kLongestTrain);
}

void TrainTimer::add(Time now, uint8_t place) {
  if (cars_.size() < kLongestTrain) cars_.push_back({now, place});
}

bool TrainTimer::has_result() const { return cars_.size() >= kFewestArrivals; }

// A least-squares line of arrival time against place. Jitter can tilt it towards any speed, so the
// time that those datagrams took bounds it.
double TrainTimer::kbps_from(size_t place) const {
  double count = 0;
  double places = 0;
  double squares = 0;
  double times = 0;
  double products = 0;
  double time = 0;
  Time first = kNever;
  for (const Car& car : cars_) {
    if (car.place < place) continue;
    first = std::min(first, car.arrived);
    time = to_ms(car.arrived - first);
    count += 1;
    places += car.place;
    squares += car.place * car.place;
    times += time;
    products += car.place * time;
  }
  if (count < kFewestArrivals) return std::numeric_limits<double>::infinity();
  const double slope =
      (count * products - places * times) / std::max(count * squares - places * places, 1.);
  const double spacing_ms = std::max(slope, time / count / 2);
  return kTrainWireBytes * 8 /
         (spacing_ms + to_ms(kTimingError) / static_cast<double>(cars_.size()));
}

// Only the tail shows the rate behind a shaper's bucket.
TrainResult TrainTimer::result() const {
  const size_t reached = std::ranges::max(cars_, {}, &Car::place).place + size_t{1};
  double kbps = kbps_from(0);
  if (reached / 3 >= kShortestTail) {
    kbps = std::min(kbps, kbps_from(reached - reached / 3) * kTailNoise);
  }
  return {static_cast<uint32_t>(kbps), static_cast<uint8_t>(std::min(reached, kLongestTrain))};
}

}  // namespace lanternhall::flow
