#include "core/flow/train.h"

#include <limits>

#include "core/flow/rate_meter.h"

namespace lanternhall::flow {
namespace {

constexpr size_t kShortestTrain = 8;
constexpr size_t kFewestArrivals = 4;
constexpr Duration kTimingError = 2ms;
// A shorter tail is over before jitter has averaged out.
constexpr size_t kShortestTail = 12;
constexpr size_t kUsualCars = 3 * kShortestTail;
constexpr double kTailNoise = 1.1;
constexpr double kMedianNoise = 1.15;
constexpr Duration kShortestPause = 5ms;  // jitter explains less
constexpr int kBunchedWithin = 4;         // times closer together than the average

}  // namespace

TrainShape TrainShape::to_prove(double kbps) {
  const auto bytes = static_cast<size_t>(kbps * to_ms(kTrainTime) / 8);
  const size_t car_bytes = std::clamp(bytes / kUsualCars, kLeastCarBytes, kTrainWireBytes);
  return {std::clamp(bytes / car_bytes + 1, kShortestTrain, kLongestTrain), car_bytes};
}

double TrainShape::proven_kbps() const { return kbps_of(cars * car_bytes, kTrainTime); }

void TrainTimer::add(Time now, uint8_t place) {
  if (cars_.size() < kLongestTrain) cars_.push_back({now, place});
}

size_t TrainTimer::reached() const {
  return std::ranges::max(cars_, {}, &Car::place).place + size_t{1};
}

// Only the tail shows the rate behind a shaper's bucket.
TrainTimer::Cars TrainTimer::tail() const {
  const size_t length = reached();
  Cars tail = cars_;
  if (length / 3 >= kShortestTail) {
    std::erase_if(tail, [&](const Car& car) { return car.place < length - length / 3; });
  }
  return tail;
}

// A slow line spaces out all the cars evenly. If most of the time lies between two of them, the
// sender or the receiver has paused, and the train would show a rate that is not the line's.
bool TrainTimer::met_a_pause(const Cars& cars) {
  const Duration whole = cars.back().arrived - cars.front().arrived;
  const int places = std::max(cars.back().place - cars.front().place, 1);
  return std::ranges::adjacent_find(cars, [&](const Car& one, const Car& next) {
           const Duration lost = whole * std::max(next.place - one.place - 1, 0) / places;
           return next.arrived - one.arrived - lost > std::max(whole / 2, kShortestPause);
         }) != cars.end();
}

bool TrainTimer::has_result() const {
  return cars_.size() >= kFewestArrivals && !met_a_pause(cars_) && !met_a_pause(tail()) &&
         result().kbps <= median_kbps(ends_of_bunches(cars_)) * kMedianNoise;
}

// Cars come in a bunch out of a bucket, or after a pause. Only the last of them came when the line
// would have brought it.
TrainTimer::Cars TrainTimer::ends_of_bunches(const Cars& cars) {
  const Duration spacing = (cars.back().arrived - cars.front().arrived) / std::ssize(cars);
  Cars ends;
  for (size_t at = 0; at + 1 < cars.size(); ++at) {
    if (cars[at + 1].arrived - cars[at].arrived > spacing / kBunchedWithin)
      ends.push_back(cars[at]);
  }
  ends.push_back(cars.back());
  return ends;
}

// A least-squares line of arrival time against place. Jitter can tilt it towards any speed, so the
// time that those datagrams took bounds it.
double TrainTimer::fitted_kbps(const Cars& cars) const {
  if (cars.size() < kFewestArrivals) return std::numeric_limits<double>::infinity();
  const auto count = static_cast<double>(cars.size());
  double places = 0;
  double squares = 0;
  double times = 0;
  double products = 0;
  double time = 0;
  for (const Car& car : cars) {
    time = to_ms(car.arrived - cars.front().arrived);
    places += car.place;
    squares += car.place * car.place;
    times += time;
    products += car.place * time;
  }
  const double slope =
      (count * products - places * times) / std::max(count * squares - places * places, 1.);
  const auto [first, last] = std::ranges::minmax(cars, {}, &Car::place);
  const double spacing_ms = std::max(slope, time / (last.place - first.place + 1) / 2);
  return static_cast<double>(car_bytes_) * 8 /
         (spacing_ms + to_ms(kTimingError) / static_cast<double>(cars_.size()));
}

// The median of the rates between all pairs of cars. After two pauses even the end of a bunch can
// be late, which tilts a fitted line but hardly moves the median.
double TrainTimer::median_kbps(const Cars& cars) const {
  std::vector<double> spacings_ms;
  for (auto one = cars.begin(); one != cars.end(); ++one) {
    for (auto later = one + 1; later != cars.end(); ++later) {
      if (later->place != one->place)
        spacings_ms.push_back(to_ms(later->arrived - one->arrived) / (later->place - one->place));
    }
  }
  constexpr double kUnknown = std::numeric_limits<double>::infinity();
  if (cars.size() < kFewestArrivals || spacings_ms.empty()) return kUnknown;
  const auto median = spacings_ms.begin() + std::ssize(spacings_ms) / 2;
  std::ranges::nth_element(spacings_ms, median);
  return *median > 0 ? static_cast<double>(car_bytes_) * 8 / *median : kUnknown;
}

double TrainTimer::kbps_among(const Cars& cars) const {
  const Cars timely = ends_of_bunches(cars);
  const bool long_enough = timely.back().arrived - timely.front().arrived >= kShortestPause;
  return std::min(fitted_kbps(cars), fitted_kbps(long_enough ? timely : cars));
}

TrainResult TrainTimer::result() const {
  const double kbps = std::min(kbps_among(cars_), kbps_among(tail()) * kTailNoise);
  return {static_cast<uint32_t>(kbps), static_cast<uint8_t>(std::min(reached(), kLongestTrain))};
}

}  // namespace lanternhall::flow
