// Plays a scenario as `lanternhall sim` does, and shows where the time goes in each of its events.
// docs/scenarios.md gives the method.
#include <CLI/CLI.hpp>
#include <mutex>
#include <thread>

#include "scenario/file/parser.h"
#include "sim/fleet/scenario_run.h"
#include "tables.h"

namespace lanternhall::phases {
namespace {

struct Options {
  std::string file;
  double scale = 1;
  std::optional<uint64_t> seed;
  std::optional<uint32_t> turn_regions;
  unsigned threads = std::thread::hardware_concurrency();
  size_t worst = 3;
  std::string report;
};

// Plays one call under the tap, up to the time at which `sim` would end it.
void watch(sim::SimulatedCall& call, GapTap& tap) {
  call.set_tap(&tap);
  for (Time time{}; time < call.plan().scenario().end(); time += GapTap::kStep) {
    call.run_until(time);
    tap.tick(time);
  }
  call.run_out();
  call.set_tap(nullptr);
}

void measure(const Options& options) {
  scenario::Scenario scenario = scenario::load(options.file);
  scenario::scale(scenario, options.scale);
  scenario.seed = options.seed.value_or(scenario.seed);
  if (options.turn_regions) scenario::set_turn_regions(scenario, *options.turn_regions);

  Passages passages;
  std::mutex mutex;
  sim::Fleet fleet =
      sim::scenario_fleet(scenario, options.scale, options.file, sim::Telling::kSilent);
  fleet.play = [&](uint64_t number) {
    const scenario::CallPlan plan(scenario,
                                  scenario::call_numbered(number, scenario.groups.size()));
    return sim::play_call(plan, sim::Telling::kSilent, [&](sim::SimulatedCall& call) {
      GapTap tap(call);
      watch(call, tap);
      const std::scoped_lock lock(mutex);
      tap.finish(call.now(), passages);
      return std::optional<std::string>();
    });
  };
  check::publish(sim::run_fleet(fleet, options.threads, 0).run, {.report = options.report});
  for (const auto& incident : scenario.incidents) {
    const auto node = passages.extract(incident.label);
    if (node && incident.who != scenario::Who::kAll)
      print_tables(node.key(), std::move(node.mapped()), options.worst);
  }
}

int run(int argc, char** argv) {
  Options options;
  CLI::App app("The phases of each event of a scenario, and what listeners waited for");
  app.add_option("scenario", options.file)->required();
  app.add_option("--scale", options.scale)->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seed);
  app.add_option("--turn-regions", options.turn_regions)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.threads)->check(CLI::PositiveNumber);
  app.add_option("--worst", options.worst, "How many of the worst calls to name");
  app.add_option("--report", options.report, "As for `lanternhall sim`");
  CLI11_PARSE(app, argc, argv);
  measure(options);
  return 0;
}

}  // namespace
}  // namespace lanternhall::phases

int main(int argc, char** argv) try {
  return lanternhall::phases::run(argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "phases: %s\n", error.what());
  return 2;
}
