#pragma once

#include <string_view>
#include <vector>

#include "core/boundary/stats.h"
#include "session/freeze_meter.h"

namespace lanternhall {

// One number about a process. Stats, metrics and the library all draw on the same list.
struct Figure {
  std::string_view name;    // in stats: W3C's WebRTC name where there is one
  std::string_view metric;  // for Prometheus. A counter's ends in _total
  std::string_view meaning;
  double value = 0;
};

template <class Number>
Figure figure(std::string_view name, std::string_view metric, std::string_view meaning,
              Number value) {
  return {name, metric, meaning, static_cast<double>(value)};
}

// What the driver counts, since the core cannot see it.
struct DriverCounters {
  FreezeMeter::Totals video;
  uint64_t send_failures = 0;
  uint64_t oversized_dropped = 0;
  uint64_t disk_failures = 0;
};

std::vector<Figure> figures_of(const PeerStats& stats, const DriverCounters& driver);

}  // namespace lanternhall
