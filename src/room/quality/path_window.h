#pragma once

#include <deque>

#include "lanternhall/call.h"

namespace lanternhall::room {

// One way of a path, of late.
struct Traffic {
  int64_t sent = 0;  // datagrams
  int64_t lost = 0;
  uint32_t queue_ms = 0;  // that has stood for two readings

  double loss() const { return sent > 0 && lost > 0 ? static_cast<double>(lost) / sent : 0; }
  void operator+=(const Traffic& later) {
    sent += later.sent;
    lost += later.lost;
    queue_ms = later.queue_ms;
  }
};

struct RecentPath {
  bool heard = false;  // at the last reading
  bool direct = false;
  uint32_t round_trip_ms = 0;
  Traffic in;
  Traffic out;
};

using RecentPaths = std::map<std::string, RecentPath>;  // by the other member's name

// Turns the call's totals into what happened during the last few readings.
class PathWindow {
 public:
  static constexpr size_t kReadings = 10;

  void add(const CallStats& stats);
  RecentPaths recent() const;
  const std::deque<RecentPaths>& readings() const { return changes_; }

 private:
  std::map<std::string, CallPath> totals_;
  std::deque<RecentPaths> changes_;
};

}  // namespace lanternhall::room
