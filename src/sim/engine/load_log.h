#pragma once

#include <deque>
#include <string>
#include <vector>

#include "check/call_observer.h"
#include "scenario/network/network.h"

namespace lanternhall::sim {

// The state of the links when something went wrong, to tell a fault of rate from one of logic.
struct Strain {
  bool overloaded = false;
  std::string words;
};

// Keeps the load on every link of one call over the last few seconds.
class LoadLog {
 public:
  static constexpr Duration kInterval = 1s;

  LoadLog(const scenario::Network& network, const check::CallObserver& observer)
      : network_(network), observer_(observer) {}

  // Every kInterval.
  void sample(Time now, check::NodeId nodes);
  Strain strain() const;

 private:
  struct Sample {
    std::array<scenario::Load, 2> loads;  // by direction
    check::Access access;
    bool capped = false;
    bool relays = false;
  };
  struct Tally;

  Tally tally(check::NodeId node, scenario::Direction direction) const;
  std::string troubles() const;

  const scenario::Network& network_;
  const check::CallObserver& observer_;
  std::deque<std::vector<Sample>> seconds_;  // by node
};

}  // namespace lanternhall::sim
