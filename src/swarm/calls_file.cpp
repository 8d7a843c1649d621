#include "swarm/calls_file.h"

#include <nlohmann/json.hpp>

#include "check/report/figures.h"
#include "runtime/os/files.h"

namespace lanternhall::swarm {
namespace {

using Json = nlohmann::ordered_json;
using check::to_millis;

Json samples_ms(const check::Histogram& histogram) {
  Json samples = Json::array();
  for (size_t bucket = 0; bucket < histogram.buckets.size(); ++bucket) {
    const uint64_t value = std::min(check::Histogram::top_of(bucket), histogram.max);
    for (uint64_t n = 0; n < histogram.buckets[bucket]; ++n) samples.push_back(value / 1000);
  }
  return samples;
}

// The count is above the number of reasons if some were found by others than the live checker.
Json violations_json(const CallRecord& call) {
  Json found = Json::object();
  for (size_t kind = 0; kind < check::kViolationNames.size(); ++kind) {
    const check::ViolationTally& tally = call.results.violations[kind];
    if (tally.count == 0) continue;
    std::vector<std::string> reasons;
    for (const Notebook::Finding& finding : call.findings()) {
      if (finding.kind == static_cast<check::Violation>(kind))
        reasons.push_back(check::text_of(finding.example));
    }
    if (reasons.empty() && !tally.examples.empty())
      reasons.push_back(check::text_of(tally.examples.front()));
    found[check::kViolationNames[kind]] = {{"count", tally.count}, {"reasons", reasons}};
  }
  return found;
}

Json events_json(const check::RunPlan& plan, const check::Results& results) {
  Json events = Json::object();
  for (size_t number = 0; number < results.events.size(); ++number) {
    const check::EventResults& event = results.events[number];
    if (event.victims == 0 && event.affected == 0) continue;
    events[plan.events.at(number)] = {{"victims", event.victims},
                                      {"gap_ms", samples_ms(event.gap_us)},
                                      {"video_gap_ms", samples_ms(event.video_gap_us)},
                                      {"hostless_ms", samples_ms(event.hostless_us)},
                                      {"contenders", event.contenders.max}};
  }
  return events;
}

// The first time at which each event removed a member here.
Json strikes_json(const check::RunPlan& plan, const CallRecord& call) {
  Json strikes = Json::object();
  for (const auto& [time, event] : call.strikes())
    strikes.emplace(plan.events.at(event), time.time_since_epoch() / 1ms);
  return strikes;
}

Json milestones_json(const CallRecord& call) {
  Json milestones = Json::object();
  for (const auto& [time, name] : call.milestones())
    milestones[name].push_back(time.time_since_epoch() / 1ms);
  return milestones;
}

Json call_json(const check::RunPlan& plan, uint32_t first, const CallRecord& call) {
  std::vector<uint32_t> machines = call.machines();
  for (uint32_t& machine : machines) machine += first;
  return {{"call", call.truth().number},
          {"group", plan.groups.at(call.truth().group)},
          {"machines", machines},
          {"members", call.results.peers},
          {"acked", call.results.events_acked},
          {"log_before_restart", call.log_before_restart()},
          {"log_after_restart", call.log_after_restart()},
          {"violations", violations_json(call)},
          {"struck_ms", strikes_json(plan, call)},
          {"milestones_ms", milestones_json(call)},
          {"events", events_json(plan, call.results)}};
}

}  // namespace

void write_calls_file(const std::filesystem::path& file, const check::Run& run, uint32_t first,
                      std::chrono::system_clock::time_point start, uint64_t calls_in_run,
                      std::span<const CallRecord* const> calls) {
  const check::MachineHealth& health = run.results.machines.front();
  Json document = {{"machine", health.index},
                   {"start_unix_ms", start.time_since_epoch() / 1ms},
                   {"calls_in_run", calls_in_run},
                   {"peers", health.peers},
                   {"fell_behind", health.fell_behind},
                   {"began_late", health.began_late},
                   {"unheard", health.unheard},
                   {"lag_p99_ms", to_millis(health.lag_p99_us)},
                   {"lag_ms", to_millis(health.lag_max_us)},
                   {"disk_wait_ms", to_millis(health.disk_wait_max_us)},
                   {"overdue_p99_ms", to_millis(health.overdue_p99_us)},
                   {"calls", Json::array()}};
  for (const CallRecord* call : calls)
    document["calls"].push_back(call_json(run.plan, first, *call));
  write_private_file(file, document.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n",
                     IfPresent::kReplace);
}

}  // namespace lanternhall::swarm
