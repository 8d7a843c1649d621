#pragma once

#include <chrono>
#include <nlohmann/json.hpp>
#include <optional>
#include <random>
#include <vector>

#include "packet_queue.h"

namespace impair {

// What happens to packets between each ordered pair of hosts, and how many were sent.
// A host is the last byte of its address in 127.1.0.0/24. Any other address is host 0.
class Paths {
 public:
  Paths();

  // Each rule has `sources`, `destinations`, `loss`, `delay_ms` and `jitter_ms`. Overlaps add up.
  void set_rules(const nlohmann::json& rules);
  // Counts the packet and draws its delay, or nothing if it is lost.
  std::optional<std::chrono::nanoseconds> carry(const Packet& packet);
  nlohmann::json flows() const;

 private:
  struct Conditions {
    double delivery = 1;
    double delay_ms = 0;
    double jitter_ms = 0;
  };
  struct Path {
    Conditions conditions;
    uint64_t packets = 0;
    uint64_t bytes = 0;
  };

  std::vector<Path> paths_;
  std::mt19937_64 random_{std::random_device{}()};
};

}  // namespace impair
