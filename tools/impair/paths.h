#pragma once

#include <chrono>
#include <nlohmann/json.hpp>
#include <optional>
#include <random>
#include <vector>

#include "hosts.h"

namespace impair {

// What happens to packets between each ordered pair of hosts, and how many were sent.
class Paths {
 public:
  explicit Paths(uint64_t seed);

  // Each rule has `sources`, `destinations`, `loss`, `delay_ms` and `jitter_ms`. Overlaps add up.
  void set_rules(const nlohmann::json& rules);
  void count(const Packet& packet);
  // Draws the packet's delay, or nothing if it is lost.
  std::optional<std::chrono::nanoseconds> carry(const Packet& packet);
  nlohmann::json flows() const;
  uint64_t udp_payload_bytes() const { return udp_payload_bytes_; }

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

  Path& path_of(const Packet& packet) {
    return paths_[host_of(packet.source) * kHosts + host_of(packet.destination)];
  }

  std::vector<Path> paths_;
  uint64_t udp_payload_bytes_ = 0;
  std::mt19937_64 random_;
};

}  // namespace impair
