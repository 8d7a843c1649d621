#pragma once

#include <vector>

#include "core/base/time.h"

// A train is a series of datagrams, called cars, that leave back to back. The slowest link on the
// path spaces them out, and the receiver times them. They are numbered, so loss does not bias the
// result.
namespace lanternhall::flow {

inline constexpr size_t kTrainWireBytes = 1160;
inline constexpr size_t kLeastCarBytes = 232;
inline constexpr size_t kLongestTrain = UINT8_MAX;

// A shaper lets the contents of its token bucket pass at any speed. So a train proves no higher
// rate than the one at which it would have lasted this long.
inline constexpr Duration kTrainTime = 50ms;

// On a slow link the cars are smaller, so that audio never waits long behind a train.
struct TrainShape {
  size_t cars = 0;
  size_t car_bytes = kTrainWireBytes;  // on the wire

  static TrainShape to_prove(double kbps);
  double proven_kbps() const;
};

struct TrainResult {
  uint32_t kbps = 0;
  uint8_t reached = 0;  // the train's length, as far as the receiver saw

  static void fields(auto& self, auto& codec) { codec(self.kbps, self.reached); }
};

class TrainTimer {
 public:
  explicit TrainTimer(size_t car_bytes = kTrainWireBytes) : car_bytes_(car_bytes) {}

  void add(Time now, uint8_t place);
  size_t arrivals() const { return cars_.size(); }
  // False if too few arrived, or a pause spoiled the timing.
  bool has_result() const;
  TrainResult result() const;

 private:
  struct Car {
    Time arrived;
    uint8_t place = 0;
  };

  using Cars = std::vector<Car>;  // in order of arrival

  static bool met_a_pause(const Cars& cars);
  static Cars ends_of_bunches(const Cars& cars);
  size_t reached() const;
  Cars tail() const;
  double fitted_kbps(const Cars& cars) const;
  double median_kbps(const Cars& cars) const;
  double kbps_among(const Cars& cars) const;

  size_t car_bytes_;
  Cars cars_;
};

}  // namespace lanternhall::flow
