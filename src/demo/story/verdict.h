#pragma once

#include "demo/call/record.h"

namespace lanternhall::demo {

inline constexpr Duration kPlannedGapLimit = 300ms;
inline constexpr Duration kRecoveryLimit = 6s;

struct Listener {
  std::string name;
  Duration gap;
  size_t missing_packets = 0;
  bool reported_disconnected = false;  // within the recovery limit
};

// What the listeners heard during one step of the story.
struct Step {
  Duration worst_gap() const;

  std::string title;
  bool planned = false;
  std::vector<Listener> listeners;
  Duration stall{};  // the longest that the demo itself waited for a processor
};

struct FailedMove {
  bool refused = false;
  Edge before;
  Edge after;
};

struct Evidence {
  Records records;
  std::vector<Step> steps;
  size_t planned_moves = 0;  // that were acknowledged
  FailedMove failed_move;
};

struct Verdict {
  bool held() const { return faults.empty(); }

  std::string promise;
  std::string checked;
  std::vector<std::string> faults;
};

// One verdict for each of the four promises. A promise that was never put to the test has not held.
std::vector<Verdict> judge(const Evidence& evidence);

}  // namespace lanternhall::demo
