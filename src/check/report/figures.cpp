#include "check/report/figures.h"

#include <fmt/core.h>

#include <algorithm>

namespace lanternhall::check {
namespace {

constexpr double kSecondsPerHour = 3600;

double seconds(uint64_t microseconds) { return static_cast<double>(microseconds) / 1e6; }

}  // namespace

Figure ratio(double part, double whole) { return whole > 0 ? Figure{part / whole} : std::nullopt; }

double to_millis(uint64_t microseconds) { return static_cast<double>(microseconds) / 1e3; }

GroupResults all_groups(const Results& results) {
  GroupResults all;
  for (const GroupResults& group : results.groups) all.merge(group);
  return all;
}

Quality quality_of(const GroupResults& group) {
  return {ratio(group.frames_on_time, group.frames_due),
          ratio(group.audio_on_time, group.audio_due),
          ratio(seconds(group.frozen_us), seconds(group.live_us) / kSecondsPerHour),
          ratio(group.talker_seconds_seen, group.talker_seconds),
          ratio(8e-3 * group.talker_bytes, group.talker_seconds),
          ratio(1e-6 * group.tiles_seen_ppm, group.tile_seconds),
          ratio(group.layer_changes, seconds(group.live_us) / 60)};
}

Figure parent_changes_per_peer_hour(const Results& results) {
  return ratio(results.parent_changes, seconds(all_groups(results).live_us) / kSecondsPerHour);
}

Figure per_call_hour(uint64_t count, const Run& run) {
  return ratio(count, run.results.calls * run.plan.duration_s / kSecondsPerHour);
}

Figure wire_ratio(const Results& results) {
  return ratio(results.bytes_sent, results.media_bytes_delivered);
}

Figure lost_media(const EventResults& event) {
  return ratio(event.packets_due - event.packets_got, event.packets_due);
}

Figure control_peak_ratio(const EventResults& event) {
  constexpr size_t kLeadSteps = EventResults::kLead / EventResults::kStep;
  constexpr size_t kStepsPerSecond = 1s / EventResults::kStep;
  const auto sum = [&](size_t first, size_t count) {
    uint64_t total = 0;
    for (size_t step = first; step < first + count; ++step) total += event.control.at(step);
    return total;
  };
  uint64_t busiest = 0;
  for (size_t step = kLeadSteps; step < event.control.values.size(); ++step) {
    busiest = std::max(busiest, sum(step, kStepsPerSecond));
  }
  return ratio(busiest, sum(0, kLeadSteps) / to_seconds(EventResults::kLead));
}

GroupResults group_at(const Run& run, size_t index) {
  return index < run.results.groups.size() ? run.results.groups[index] : GroupResults{};
}

EventResults event_at(const Run& run, size_t index) {
  return index < run.results.events.size() ? run.results.events[index] : EventResults{};
}

std::vector<uint32_t> missing_shares(const Run& run) {
  std::vector<uint32_t> missing;
  for (uint32_t share = 0; share < run.plan.shares; ++share) {
    if (!std::ranges::binary_search(run.shares, share)) missing.push_back(share);
  }
  return missing;
}

std::vector<uint32_t> machines_that(bool MachineHealth::*did, const Results& results) {
  std::vector<uint32_t> indexes;
  for (const MachineHealth& machine : results.machines) {
    if (machine.*did) indexes.push_back(machine.index);
  }
  return indexes;
}

std::vector<uint32_t> machines_unheard(const Run& run) {
  std::vector<uint32_t> unheard;
  std::ranges::set_intersection(all_machines(run.results).unheard, run.shares,
                                std::back_inserter(unheard));
  return unheard;
}

MachineHealth all_machines(const Results& results) {
  MachineHealth all;
  for (const MachineHealth& machine : results.machines) all.merge(machine);
  return all;
}

Figure real_loss(const MachineHealth& health) {
  return ratio(health.beats_missed, health.beats_missed + health.beats_heard);
}

Figure busiest_thread(const Run& run) {
  return ratio(seconds(all_machines(run.results).busy_us), run.plan.duration_s);
}

Figure udp_gbit_s(const Run& run) {
  return ratio(8e-9 * all_machines(run.results).bytes_sent, run.plan.duration_s);
}

std::string text_of(Figure figure, int decimals) {
  return figure ? fmt::format("{:.{}f}", *figure, decimals) : "-";
}

std::string text_of(const Example& example) {
  return fmt::format("call {} at {:.3f} s: {}", example.call,
                     static_cast<double>(example.at_us) / 1e6, example.reason);
}

}  // namespace lanternhall::check
