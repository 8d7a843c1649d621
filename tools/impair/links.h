#pragma once

#include <array>
#include <chrono>
#include <deque>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <random>

#include "hosts.h"
#include "scenario/network/loss.h"
#include "scenario/network/shaper.h"

namespace impair {

using Clock = std::chrono::steady_clock;
using lanternhall::scenario::Direction;

// The hosts' access links, with the simulator's own shaper and loss process.
class Links {
 public:
  explicit Links(uint64_t seed) : seeds_(seed) {}

  // Gives `hosts` one link between them in `direction`, in place of any that they had.
  void set(const nlohmann::json& request);
  // When the packet is through its source's uplink or its destination's downlink, or nothing if it
  // is dropped there.
  std::optional<Clock::time_point> carry(Direction direction, const Packet& packet,
                                         Clock::time_point now);
  // The bursts of loss since the last call, each from its first lost packet to its last.
  nlohmann::json take_bursts();

 private:
  struct Burst {
    size_t host;
    Direction direction;
    Clock::time_point from;
    Clock::time_point until;
  };
  struct Link {
    lanternhall::scenario::Shaper shaper;
    lanternhall::scenario::LossProcess loss;
    double queue_us;
    uint32_t mtu;
    bool lan;                    // its hosts reach each other without it
    std::optional<Burst> burst;  // under way
  };

  void end_burst(Link& link);

  lanternhall::Time model_time(Clock::time_point time) const;

  std::array<std::array<std::shared_ptr<Link>, kHosts>, 2> links_;
  std::deque<Burst> bursts_;
  Clock::time_point began_ = Clock::now();
  std::mt19937_64 seeds_;
};

}  // namespace impair
