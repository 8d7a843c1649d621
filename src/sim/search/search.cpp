#include "sim/search/search.h"

#include <fmt/format.h>

#include <numeric>
#include <utility>

#include "scenario/file/parser.h"
#include "scenario/file/words.h"
#include "sim/search/convergence.h"
#include "sim/search/random_losses.h"
#include "sim/search/random_meetings.h"
#include "sim/search/random_scenario.h"

namespace lanternhall::sim {
namespace {

CallOutcome play_drawn_call(uint64_t seed, uint64_t number, Telling telling,
                            std::optional<CouncilPolicy> council, Clients clients) {
  const std::string text = random_scenario(scenario::derive(seed, {number}), council, clients);
  if (telling != Telling::kSilent) fmt::print("{}\n", text);
  const scenario::Scenario drawn = scenario::parse(text, "the drawn scenario");
  const scenario::CallPlan plan(drawn, {.index = number});

  check::Results extra;
  CallOutcome outcome = play_call(plan, telling, [&](SimulatedCall& call) {
    call.observer().excuse_lost_addresses();
    call.run_out();
    return demand_convergence(call, extra);
  });
  outcome.results.merge(extra);

  std::vector<check::EventResults> by_position = std::exchange(outcome.results.events, {});
  for (size_t position = 0; position < by_position.size(); ++position) {
    check::Results one;
    check::grown(one.events, static_cast<size_t>(drawn.incidents[position].action)) =
        std::move(by_position[position]);
    outcome.results.merge(one);
  }
  return outcome;
}

// Plays a call of that file by hand.
CallOutcome play_steered_call(const std::string& text, uint64_t number, Telling telling,
                              const auto& steer) {
  if (telling != Telling::kSilent) fmt::print("{}\n", text);
  const scenario::Scenario drawn = scenario::parse(text, "the drawn scenario");
  const scenario::CallPlan plan(drawn, {.index = number});
  check::Results paths;
  CallOutcome outcome =
      play_call(plan, telling, [&](SimulatedCall& call) { return steer(call, drawn.seed, paths); });
  outcome.results.merge(paths);
  return outcome;
}

}  // namespace

Fleet search_fleet(uint64_t seed, uint64_t calls, std::string_view command, Telling telling,
                   std::optional<CouncilPolicy> council, Clients clients, Family family) {
  Fleet fleet{{.mode = "sim",
               .scenario = "search",
               .seed = seed,
               .groups = {"drawn"},
               .events = {scenario::kActionWords.begin(), scenario::kActionWords.end()},
               .replay = fmt::format("{} --seed {} --trace --call", command, seed)},
              std::vector<uint64_t>(calls)};
  std::iota(fleet.calls.begin(), fleet.calls.end(), 0);
  fleet.replay = [start = fleet.plan.replay](uint64_t number) {
    return fmt::format("{} {}", start, number);
  };
  fleet.play = [=](uint64_t number) {
    if (family == Family::kFaults) return play_drawn_call(seed, number, telling, council, clients);
    const uint64_t own = scenario::derive(seed, {number});
    return family == Family::kLosses
               ? play_steered_call(losses_scenario(own, clients), number, telling, play_losses)
               : play_steered_call(meetings_scenario(own, council, clients), number, telling,
                                   play_meetings);
  };
  return fleet;
}

}  // namespace lanternhall::sim
