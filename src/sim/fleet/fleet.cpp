#include "sim/fleet/fleet.h"

#include <fmt/format.h>

#include <atomic>
#include <mutex>
#include <set>
#include <thread>

#include "sim/fleet/crash_guard.h"
#include "sim/fleet/progress_bar.h"

namespace lanternhall::sim {
namespace {

void add(FleetOutcome& fleet, uint64_t call, const CallOutcome& outcome) {
  fleet.datagrams += outcome.datagrams;
  fleet.faulty_calls += !outcome.faults.empty();
  fleet.run.results.merge(outcome.results);
  fleet.worst.judge(call, outcome.results, fleet.run.plan.events);
  std::set<std::string> headings;
  for (const std::string& fault : outcome.faults) {
    const std::string heading = "FAILED: " + fault.substr(0, fault.find(':'));
    if (!headings.insert(heading).second) continue;
    ++fleet.run.results.paths[heading];
    fleet.faults.enter(heading, -static_cast<double>(outcome.results.peers), call, fault);
  }
}

}  // namespace

FleetOutcome run_fleet(const check::RunPlan& plan, std::span<const uint64_t> calls,
                       unsigned threads, const ReplayCommand& replay,
                       const std::function<CallOutcome(uint64_t call)>& play) {
  FleetOutcome fleet{.run = {.plan = plan}};
  ProgressBar progress(calls.size());
  std::atomic<size_t> next = 0;
  std::mutex mutex;
  const auto work = [&] {
    for (size_t turn = next++; turn < calls.size(); turn = next++) {
      CallOutcome outcome;
      const std::optional<std::string> crash =
          guard_against_crash(replay(calls[turn]), [&] { outcome = play(calls[turn]); });
      if (crash) outcome.faults = {*crash};
      const std::lock_guard lock(mutex);
      add(fleet, calls[turn], outcome);
      progress.advance();
    }
  };
  {
    std::vector<std::jthread> workers(std::min<size_t>(threads, calls.size()));
    for (std::jthread& worker : workers) worker = std::jthread(work);
  }
  fleet.run.cost = check::measure_cost(progress.elapsed_s());
  return fleet;
}

}  // namespace lanternhall::sim
