#pragma once

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "core/base/random.h"

// The least media gaps that a scenario allows. The model reads the scenario and draws its members
// as the simulator does, and uses nothing of the peer. Times are in ms, and rates in bytes a ms.
namespace lanternhall::roofline {

inline constexpr double kNever = 1e12;
inline constexpr double kAudioEvery = 20;
inline constexpr double kHeader = 32;
inline constexpr double kIpAndUdp = 28;

using Times = std::vector<double>;
using Spans = std::vector<std::pair<double, double>>;

// The choices that the ideal tree makes.
struct Design {
  double ratio = 1.4;   // bytes sent for each one delivered
  int copies = 2;       // of audio on each hop, evenly spaced
  int carried = 2;      // later audio packets that carry each one again
  bool sliding = true;  // the erasure code spans all open frames, not one
  bool cover = true;    // a standby ends a relay's stall
  bool warm = false;    // the backup has the video all the time, as it has the audio
};

// The 6 s that are sampled. A margin on each side is modelled too.
struct Window {
  static constexpr double kLength = 6000;
  static constexpr double kMargin = 1500;

  double opens = kMargin;
  bool host_dies = false;

  double closes() const { return opens + kLength; }
  bool holds(double time) const { return time >= opens && time < closes(); }
  double from() const { return opens - kMargin; }
  double until() const { return closes() + kMargin; }
  double death() const { return host_dies ? opens : kNever; }
};

inline double exponential(Random& random, double mean) {
  return -mean * std::log1p(-random.unit());
}

// The first moment from `time` on that lies in none of the spans, which are sorted.
inline double after(const Spans& spans, double time) {
  for (const auto& [from, until] : spans) {
    if (from > time) break;
    time = std::max(time, until);
  }
  return time;
}

}  // namespace lanternhall::roofline
