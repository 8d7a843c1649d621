#pragma once

#include "scenario/example.h"
#include "scenario/network/network.h"

namespace lanternhall::scenario {

inline constexpr size_t kPayload = 972;  // 1,000 bytes on the wire
inline constexpr NodeId kSubject = 0;
inline constexpr NodeId kOnlooker = 1;
inline constexpr NodeId kBystander = 2;
inline constexpr NodeId kHousemate = 3;

// One member on the link under test, and two on perfect links, 10 ms away.
class Bench {
 public:
  explicit Bench(std::string link = "", uint32_t household = 1)
      : scenario_(Example{.top = "rtt_same_region_ms = 20",
                          .link = std::move(link),
                          .tables = "[[links]]\nname = 'perfect'\nweight = 0\n"
                                    "up_kbps = 1e9\ndown_kbps = 1e9"}
                      .parsed()),
        plan_(scenario_, {}),
        network(plan_) {
    network.add_member({.household = household}, now);
    for (int others = 0; others < 2; ++others) network.add_member({.link = 1}, now);
    if (household > 1) network.add_member({.lives_with = kSubject}, now);
  }

  // The delay of each copy that is delivered.
  std::vector<Duration> send(Station from, const Address& to) {
    Passage passage = network.depart(from, to, payload, now);
    source = passage.route.source();
    std::vector<Duration> delays;
    for (const Time arrival : passage.arrivals) {
      const std::optional<Time> through = network.arrive(passage.route, payload, arrival);
      if (through) delays.push_back(*through - now);
    }
    return delays;
  }
  std::vector<Duration> send(NodeId from, NodeId to) {
    return send(from, network.socket_address(to));
  }
  bool passes(NodeId from, const auto& to) { return !send(from, to).empty(); }

  struct Tally {
    double loss = 0;
    double mean_burst = 0;
    Duration fastest = Duration::max();
    Duration slowest{};
  };

  Tally stream(NodeId from, NodeId to, Duration interval, int count) {
    Tally tally;
    int lost = 0;
    int bursts = 0;
    bool losing = false;
    for (int sent = 0; sent < count; ++sent, now += interval) {
      const std::vector<Duration> delays = send(from, to);
      lost += delays.empty();
      bursts += delays.empty() && !losing;
      losing = delays.empty();
      if (losing) continue;
      tally.fastest = std::min(tally.fastest, delays.front());
      tally.slowest = std::max(tally.slowest, delays.front());
    }
    tally.loss = static_cast<double>(lost) / count;
    tally.mean_burst = static_cast<double>(lost) / std::max(bursts, 1);
    return tally;
  }

 private:
  Scenario scenario_;
  CallPlan plan_;

 public:
  Network network;
  Time now{1s};
  size_t payload = kPayload;
  Address source;  // of the last datagram, as its receiver sees it
};

}  // namespace lanternhall::scenario
