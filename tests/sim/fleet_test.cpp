#include <gmock/gmock.h>

#include "scenario/file/parser.h"
#include "scenario/scratch.h"
#include "sim/fleet/scenario_run.h"
#include "threads.h"

namespace lanternhall::sim {
namespace {

using testing::HasSubstr;

constexpr size_t kPlaces = 5;

const scenario::Scenario& example() {
  static const scenario::Scenario scenario = scenario::parse(R"(
name = "example"
seed = 7
warm_up_s = 4
duration_s = 3
links = [{name = "l", weight = 1, up_kbps = 9000, down_kbps = 9000, jitter_ms = 5, loss = 0.02}]
calls = [{name = "a", count = 8, size = [4, 8], video_kbps = 200},
         {name = "b's", count = 4, size = 6, video_kbps = 0}]
events = [{label = "host", at_s = 1, do = "kill", who = "host", over_s = 1}]
)",
                                                             "example.toml");
  return scenario;
}

Fleet example_fleet() { return scenario_fleet(example(), 1, "lanternhall sim example.toml"); }

std::string report_of(check::Run run) {
  run.cost = {};
  return check::report_json(run);
}

TEST(Fleet, OneSeedGivesOneResultWhateverTheThreads) {
  const Fleet fleet = example_fleet();
  const FleetOutcome alone = run_fleet(fleet, 1, kPlaces);
  const FleetOutcome together = run_fleet(fleet, 5, kPlaces);

  EXPECT_EQ(alone.run.results.events.at(0).victims, 12U);
  EXPECT_EQ(alone.datagrams, together.datagrams);
  EXPECT_EQ(report_of(alone.run), report_of(together.run));
  EXPECT_EQ(alone.worst.describe(fleet.replay), together.worst.describe(fleet.replay));

  scenario::Scenario reseeded = example();
  ++reseeded.seed;
  EXPECT_NE(run_fleet(scenario_fleet(reseeded, 1, ""), 2, kPlaces).datagrams, alone.datagrams);
}

TEST(Fleet, ACallIsTheSameAtAnyScaleAndWhenTraced) {
  scenario::Scenario larger = example();
  scenario::scale(larger, 100);
  const uint64_t call = find_call(larger, "b's:3");

  testing::internal::CaptureStdout();
  const CallOutcome traced = scenario_fleet(larger, 100, "", Telling::kSteps).play(call);
  EXPECT_THAT(testing::internal::GetCapturedStdout(), HasSubstr("BEGINS HOSTING term 2"));
  EXPECT_EQ(traced.datagrams, example_fleet().play(call).datagrams);
}

TEST(Fleet, AViolationIsListedWithACommandThatReplaysItsCall) {
  Fleet fleet = example_fleet();
  fleet.play = [&](uint64_t call) {
    CallOutcome outcome;
    if (call == find_call(example(), "b's:2")) {
      outcome.results.violations.front().keep({call, 1'500'000, "planted"});
    }
    return outcome;
  };
  const FleetOutcome outcome = run_fleet(fleet, 2, kPlaces);

  EXPECT_EQ(outcome.failed_calls, 1U);
  EXPECT_THAT(outcome.failures.describe(fleet.replay),
              HasSubstr(R"(lanternhall sim example.toml --seed 7 --trace --call 'b'\''s:2')"
                        "  # at 1.500 s, planted"));
}

TEST(FleetDeathTest, ABrokenInvariantOrAnExceptionEndsOnlyItsOwnCall) {
  Fleet fleet = example_fleet();
  fleet.play = [](uint64_t call) {
    LANTERNHALL_REQUIRE(call != 2 && call != 4);
    if (call == 6) throw std::runtime_error("planted");
    return CallOutcome{.datagrams = 1};
  };
  const auto run = [&] {
    const FleetOutcome outcome = run_fleet(fleet, 1, kPlaces);
    _exit(outcome.failed_calls == 3 && outcome.datagrams == 9 ? 0 : 1);
  };
  EXPECT_EXIT(run(), testing::ExitedWithCode(0), "Replay it: .* --call a:1\n");
}

TEST(Fleet, AWrongCallNameSaysWhy) {
  EXPECT_THAT([] { find_call(example(), "c:1"); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr(R"(no group is named "c")")));
  EXPECT_THAT([] { find_call(example(), "a:"); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("GROUP:INDEX")));
}

// A known issue strikes about one such call in 16. This keeps it from growing.
bool caps_every_uplink(const scenario::Incident& incident) { return incident.label == "everyone"; }

TEST(SuddenCaps, OnEveryUplinkOverbookFewCallsAndBreakNothingElse) {
  scenario::Scenario scenario = scenario::load(SCENARIOS "/variants/sudden-caps.toml");
  ASSERT_TRUE(caps_every_uplink(scenario.incidents.back()));
  scenario::scale(scenario, 1e-5);
  scenario.groups[scenario.incidents.back().group.value()].count = 30;
  const Fleet fleet = scenario_fleet(scenario, 1, "");
  const FleetOutcome outcome = run_fleet(fleet, kThreads, kPlaces);

  EXPECT_GE(outcome.run.results.events.at(scenario.incidents.size() - 1).victims, 200U);
  EXPECT_GT(outcome.run.results.media_packets, 100'000U);
  EXPECT_GT(outcome.run.results.events_acked, 0U);
  EXPECT_THAT(outcome.failures.describe(fleet.replay),
              testing::MatchesRegex(
                  "(\nviolated: overbooked, with a link full .of [1-5] calls.\n(  [^\n]*\n)*)?"));
}

// Each shipped scenario, with a call of each group and every share raised so that it is struck.
void play_shipped(const std::filesystem::path& file, std::optional<CouncilPolicy> council = {}) {
  // The recorded link does not ship, so this one stands in: 6 Mbit/s, with a gap in each 3 s.
  std::string trace;
  for (int ms = 300; ms <= 3000; ms += 2) trace += std::to_string(ms) + "\n";
  const scenario::Scratch scratch;
  std::filesystem::create_directory(scratch.folder() / "traces");
  for (const std::string end : {"up", "down"})
    scratch.write("traces/Verizon-LTE-short." + end, trace);
  std::filesystem::copy(SCENARIOS / file, scratch.folder());

  scenario::Scenario scenario = scenario::load(scratch.folder() / file.filename());
  if (council) scenario::set_council(scenario, *council);
  scenario::scale(scenario, 1e-5);
  for (scenario::Incident& incident : scenario.incidents) incident.share = 1;
  // A crowd of 150 or 300 tabs takes minutes, so only the crowd of 60 is played.
  if (scenario.name.starts_with("top-of-the-hour")) {
    for (scenario::CallGroup& group : scenario.groups) {
      group.count = group.name == "of-60" ? 1 : 0;
      group.chat_per_min = 20;  // so that so short a call has some
    }
  }
  const Fleet fleet = scenario_fleet(scenario, 1e-5, "lanternhall sim " + file.string());
  const FleetOutcome outcome = run_fleet(fleet, kThreads, kPlaces);

  EXPECT_EQ(outcome.failures.describe(fleet.replay), "");
  EXPECT_GT(outcome.run.results.media_packets, 100'000U);
  EXPECT_GT(outcome.run.results.events_acked, 0U);
}

class Shipped : public testing::TestWithParam<std::filesystem::path> {};

TEST_P(Shipped, EndsWithNoViolation) { play_shipped(GetParam()); }

class OutageOfEveryServer : public testing::TestWithParam<const char*> {};

TEST_P(OutageOfEveryServer, EndsWithNoViolationThoughTheyAreTheCouncil) {
  play_shipped(GetParam(), CouncilPolicy::kServers);
}

INSTANTIATE_TEST_SUITE_P(Scenarios, OutageOfEveryServer,
                         testing::Values("regional-outage.toml", "outage-untold.toml",
                                         "variants/hosts-alone.toml",
                                         "variants/large-region.toml"));

std::vector<std::filesystem::path> shipped() {
  std::vector<std::filesystem::path> files;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(SCENARIOS)) {
    if (entry.path().extension() == ".toml") files.push_back(relative(entry.path(), SCENARIOS));
  }
  return files;
}

INSTANTIATE_TEST_SUITE_P(Scenarios, Shipped, testing::ValuesIn(shipped()), [](const auto& file) {
  std::string name = file.param.stem();
  std::ranges::replace(name, '-', '_');
  return name;
});

}  // namespace
}  // namespace lanternhall::sim
