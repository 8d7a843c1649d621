// Prints the floors of each scenario. docs/performance.md gives the method.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "direct.h"
#include "ideal_tree.h"
#include "measures.h"
#include "scenario/file/parser.h"

namespace lanternhall::roofline {
namespace {

struct Options {
  std::vector<std::string> files;
  uint64_t calls = 20'000;
  uint64_t seed = 1;
  std::optional<double> at_s;
  std::string group;
  Design design;
};

struct Floors {
  Measures direct;
  Measures tree;
  Times acknowledgements;
  double media_bytes = 0;
  double datagrams = 0;
};

double moment_s(const scenario::Scenario& scenario) {
  const auto death = std::ranges::find(scenario.incidents, "host", &scenario::Incident::label);
  const bool found = death != scenario.incidents.end();
  return found ? death->at_s + death->over_s / 2 : scenario.duration_s / 2;
}

// So many calls, shared among the groups as their counts are.
std::vector<scenario::CallId> choose_calls(const scenario::Scenario& scenario,
                                           const Options& options) {
  const auto weight = [&](const scenario::CallGroup& group) {
    return options.group.empty() || group.name == options.group ? group.count : 0;
  };
  uint64_t total = 0;
  for (const scenario::CallGroup& group : scenario.groups) total += weight(group);
  if (total == 0) throw std::runtime_error(scenario.name + " has no such calls");
  std::vector<scenario::CallId> calls;
  for (size_t group = 0; group < scenario.groups.size(); ++group) {
    for (uint64_t index = 0; index * total < options.calls * weight(scenario.groups[group]);) {
      calls.push_back({group, index++});
    }
  }
  return calls;
}

Floors sample(const scenario::Scenario& scenario, const Window& window, const Options& options) {
  Floors floors;
  for (const scenario::CallId id : choose_calls(scenario, options)) {
    const scenario::CallPlan plan(scenario, id);
    Random random = plan.random(scenario::Purpose::kAccess);
    const Network network(plan, window, options.design, random);
    const Stream stream(plan);
    const IdealTree tree(network, stream, plan.group().max_children, window, options.design);
    const std::vector<Track> tracks = draw_tracks(plan.group(), stream, network, window, random);
    floors.direct.add_call(tracks, network.size(), window, [&](const Turn& turn) {
      return deliver_directly(network, stream, turn);
    });
    floors.tree.add_call(tracks, network.size(), window,
                         [&](const Turn& turn) { return tree.deliver(turn); });
    if (window.host_dies && network.size() > 2) {
      floors.acknowledgements.push_back(tree.first_acknowledgement(scenario.fsync_ms, random));
    }
    const double feeds = stream.floors * (network.size() - 1);
    floors.media_bytes += feeds * (stream.video_rate + stream.audio_rate());
    floors.datagrams += feeds * (stream.video_datagrams_per_ms + 1 / kAudioEvery);
  }
  return floors;
}

void print_spread(const std::string& name, Times values) {
  if (values.empty()) return;
  std::ranges::sort(values);
  fmt::print("  {:<36}{:.0f} / {:.0f}\n", name + ":", values[values.size() / 2],
             values[values.size() * 99 / 100]);
}

void print_gaps(std::string_view window, const Floors& floors) {
  for (const bool video : {false, true}) {
    const std::string name = fmt::format("{}, {}, ", window, video ? "video" : "audio");
    print_spread(name + "direct", floors.direct.gaps(video));
    print_spread(name + "tree", floors.tree.gaps(video));
  }
  for (const bool video : {false, true}) {
    const std::string name = fmt::format("{}, {}, ", window, video ? "froze" : "missed sound");
    fmt::print("  {:<36}{:.4f}\n", name + "direct:", floors.direct.noticed(video));
    fmt::print("  {:<36}{:.4f}\n", name + "tree:", floors.tree.noticed(video));
  }
}

void report(const std::string& file, const Options& options) {
  scenario::Scenario scenario = scenario::load(file);
  scenario.seed = options.seed;
  const double opens = std::max(1000 * options.at_s.value_or(moment_s(scenario)), Window::kMargin);
  const Floors calm = sample(scenario, {opens, false}, options);
  const Floors struck = sample(scenario, {opens, true}, options);

  fmt::print("{}, from {} s on. Times are p50 / p99 in ms.\n", scenario.name, opens / 1000);
  print_gaps("calm", calm);
  print_gaps("host dies", struck);
  print_spread("first acknowledgement", struck.acknowledgements);
  fmt::print("  {:<36}{:.4f}\n", "audio on time, direct:", calm.direct.audio_on_time());
  const double ratio = 1 + kHeader * calm.datagrams / calm.media_bytes;
  fmt::print("  {:<36}{:.2f}, {:.2f}, {:.2f}\n", "wire ratio at 0, 10 and 20% loss:", ratio,
             ratio / 0.9, ratio / 0.8);
}

int run(int argc, char** argv) {
  Options options;
  Design& design = options.design;
  CLI::App app("The least media gaps that scenarios allow");
  app.option_defaults()->always_capture_default();
  app.add_option("scenarios", options.files)->required();
  app.add_option("--calls", options.calls)->check(CLI::Range(1, 1'000'000));
  app.add_option("--seed", options.seed);
  app.add_option("--at", options.at_s, "When the window opens, in seconds")
      ->check(CLI::Range(Window::kMargin / 1000, 86'400.));
  app.add_option("--group", options.group, "Only this group of calls");
  app.add_option("--ratio", design.ratio, "The tree's wire ratio")->check(CLI::Range(1., 10.));
  app.add_option("--copies", design.copies, "Of audio on each hop")->check(CLI::Range(1, 10));
  app.add_option("--carried", design.carried, "Earlier audio packets in each")
      ->check(CLI::Range(0, 10));
  app.add_option("--sliding", design.sliding, "Parity spans all open frames");
  app.add_option("--cover", design.cover, "A standby ends a relay's stall");
  app.add_option("--warm", design.warm, "The backup has the video all the time");
  CLI11_PARSE(app, argc, argv);
  for (const std::string& file : options.files) report(file, options);
  return 0;
}

}  // namespace
}  // namespace lanternhall::roofline

int main(int argc, char** argv) try {
  return lanternhall::roofline::run(argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "roofline: %s\n", error.what());
  return 2;
}
