#include "sim/fleet/rankings.h"

#include <fmt/format.h>

#include <algorithm>

namespace lanternhall::sim {

void Rankings::enter(const std::string& heading, double badness, uint64_t call,
                     std::string detail) {
  List& list = lists_[heading];
  ++list.entered;
  list.worst.push_back({badness, call, std::move(detail)});
  std::ranges::stable_sort(
      list.worst, {}, [](const Entry& entry) { return std::pair(-entry.badness, entry.call); });
  if (list.worst.size() > places_) list.worst.pop_back();
}

void Rankings::judge(uint64_t call, const check::Results& results,
                     std::span<const std::string> events) {
  const auto rank = [&](const std::string& heading, double badness, std::string_view detail) {
    enter(heading, badness, call, fmt::format("{}, {} peers", detail, results.peers));
  };
  const auto rank_count = [&](const std::string& heading, uint64_t count) {
    if (count > 0) rank(heading, static_cast<double>(count), std::to_string(count));
  };

  for (size_t event = 0; event < std::min(events.size(), results.events.size()); ++event) {
    const check::Histogram& gaps = results.events[event].gap_us;
    if (gaps.max == 0) continue;
    rank(fmt::format("largest gap at {:?}", events[event]), static_cast<double>(gaps.max),
         fmt::format("{} ms (median {})", gaps.max / 1000, gaps.quantile(0.5) / 1000));
    const uint64_t video_us = results.events[event].video_gap_us.max;
    rank(fmt::format("largest video gap at {:?}", events[event]), static_cast<double>(video_us),
         fmt::format("{} ms", video_us / 1000));
  }
  for (const check::GroupResults& group : results.groups) {
    if (group.frames_due == 0) continue;
    const double share =
        static_cast<double>(group.frames_on_time) / static_cast<double>(group.frames_due);
    rank("lowest frames_on_time", -share, fmt::format("{:.4f}", share));
  }
  rank_count("most parent changes", results.parent_changes);
  rank_count("most host changes", results.host_changes);
  rank_count("most disconnections", results.disconnected);
  rank_count("slowest join, ms", results.join_us.max / 1000);
  rank_count("slowest acknowledgement, ms", results.ack_us.max / 1000);
}

std::string Rankings::describe(const ReplayCommand& replay) const {
  std::string text;
  for (const auto& [heading, list] : lists_) {
    text += fmt::format("\n{} (of {} calls)\n", heading, list.entered);
    for (const Entry& entry : list.worst) {
      text += fmt::format("  {}  # {}\n", replay(entry.call), entry.detail);
    }
  }
  return text;
}

}  // namespace lanternhall::sim
