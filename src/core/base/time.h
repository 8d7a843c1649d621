#pragma once

#include <algorithm>
#include <chrono>

namespace lanternhall {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;

// A clock that keeps counting while the machine sleeps. It has no now(): drivers pass the time in.
struct BootClock {};
using Time = std::chrono::time_point<BootClock, Duration>;

inline constexpr Time kNever = Time::max();
// Before any real instant, yet safe to subtract from one.
inline constexpr Time kLongAgo = Time{-std::chrono::hours{24 * 365}};

constexpr Duration scaled(Duration duration, double factor) {
  return Duration{static_cast<Duration::rep>(static_cast<double>(duration.count()) * factor)};
}

constexpr double to_ms(Duration duration) { return static_cast<double>(duration.count()) / 1e3; }
constexpr double to_seconds(Duration duration) { return to_ms(duration) / 1e3; }

// How long the holder of a lease may use it. That ends before the granter's lease does, even while
// both clocks are being slewed, which chrony does by up to a twelfth.
constexpr Duration less_drift(Duration lease) { return lease - lease / 6; }

// The earliest instant at which a part has asked to run again.
class Alarm {
 public:
  void no_later_than(Time time) { due_ = std::min(due_, time); }
  void clear() { due_ = kNever; }
  Time due() const { return due_; }

 private:
  Time due_ = kNever;
};

}  // namespace lanternhall
