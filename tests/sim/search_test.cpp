#include "sim/search/search.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "scenario/file/parser.h"
#include "scenario/file/words.h"
#include "sim/search/convergence.h"
#include "sim/search/random_scenario.h"
#include "threads.h"

namespace lanternhall::sim {
namespace {

TEST(Search, DrawsValidFilesWithEveryKindOfFault) {
  std::set<scenario::Action> actions;
  std::set<scenario::NatKind> nats;
  std::set<scenario::DiskFate> disks;
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    const Clients clients = seed < 1000 ? Clients::kPrograms : Clients::kWithPages;
    const scenario::Scenario drawn = scenario::parse(random_scenario(seed, {}, clients), "drawn");
    for (const scenario::LinkKind& link : drawn.links) nats.insert(link.nat);
    for (const scenario::Incident& incident : drawn.incidents) {
      actions.insert(incident.action);
      disks.insert(incident.disk);
      ASSERT_LE(incident.at_s + incident.over_s + incident.for_s.high, drawn.duration_s);
    }
  }
  EXPECT_EQ(actions.size(), scenario::kActionWords.size());
  EXPECT_EQ(nats.size(), scenario::kNatWords.size());
  EXPECT_EQ(disks.size(), scenario::kDiskWords.size());
}

TEST(Search, ASeededSliceHoldsThePromisesAndReachesEveryAbortAndRollback) {
  const Fleet fleet = search_fleet(1, 300, "lanternhall search --council members", Telling::kSilent,
                                   CouncilPolicy::kMembers);
  const FleetOutcome outcome = run_fleet(fleet, kThreads, 5);

  EXPECT_EQ(outcome.failures.describe(fleet.replay), "");
  const std::map<std::string, uint64_t>& paths = outcome.run.results.paths;
  for (const char* path :
       {"abort.refused", "abort.grant_timed_out", "abort.probe_timed_out", "abort.lease_ended",
        "abort.parent_recovered", "abort.superseded", "abort.candidate_gone",
        "abort.too_far_behind", "swap.rollback", "transfer.aborted"}) {
    EXPECT_TRUE(paths.contains(path)) << path;
  }
  EXPECT_GT(paths.at("search.converged"), 270U);
}

TEST(Search, ASeededSliceHoldsThemWhereTheServersKeepTheLog) {
  const Fleet fleet = search_fleet(1, 120, "lanternhall search --council servers", Telling::kSilent,
                                   CouncilPolicy::kServers);
  const FleetOutcome outcome = run_fleet(fleet, kThreads, 5);

  EXPECT_EQ(outcome.failures.describe(fleet.replay), "");
  EXPECT_GT(outcome.run.results.paths.at("search.converged"), 115U);
}

TEST(Search, ASeededSliceOfMeetingsLetsNothingAcrossAndDividesNobody) {
  const Fleet fleet = search_fleet(1, 200, "lanternhall search --meetings", Telling::kSilent, {},
                                   Clients::kPrograms, Family::kMeetings);
  const FleetOutcome outcome = run_fleet(fleet, kThreads, 5);

  EXPECT_EQ(outcome.failures.describe(fleet.replay), "");
  for (const char* episode : {"end", "leave", "vanish", "oversleep", "shut_lids", "offline",
                              "power_cut", "outage", "take_back"}) {
    EXPECT_GT(outcome.run.results.paths.at(fmt::format("meetings.{}", episode)), 30U) << episode;
  }
}

TEST(Search, ASeededSliceOfReopeningsLosesNothingUnforced) {
  const Fleet fleet = search_fleet(1, 100, "lanternhall search --losses", Telling::kSilent, {},
                                   Clients::kPrograms, Family::kLosses);
  const FleetOutcome outcome = run_fleet(fleet, kThreads, 5);

  EXPECT_EQ(outcome.failures.describe(fleet.replay), "");
  for (const char* mishap :
       {"restored", "emptied", "stall", "leave", "empty_folder", "demoted", "forced"})
    EXPECT_GT(outcome.run.results.paths.at(fmt::format("losses.{}", mishap)), 20U) << mishap;
}

// In this call, a kick waits through an outage for a member who has restarted, and then lapses.
TEST(Search, AMemberWhoseKickLapsesIsGivenTheTextOfItsChat) {
  Fleet fleet = search_fleet(99103, 946, "lanternhall search --meetings", Telling::kSilent, {},
                             Clients::kPrograms, Family::kMeetings);
  fleet.calls = {945};

  EXPECT_EQ(run_fleet(fleet, 1, 5).failures.describe(fleet.replay), "");
}

// In this one, a host reads a server's answer after 40 s asleep, and its next request is lost.
TEST(Search, AHostThatHasSleptTakesNoOldAnswerForASlowPath) {
  Fleet fleet = search_fleet(99106, 1687, "lanternhall search --meetings", Telling::kSilent, {},
                             Clients::kPrograms, Family::kMeetings);
  fleet.calls = {1686};

  EXPECT_EQ(run_fleet(fleet, 1, 5).failures.describe(fleet.replay), "");
}

// What the search makes of a call after these events, which need not end.
std::vector<std::string> flaws_after(std::string_view events, int size = 5,
                                     CouncilPolicy council = CouncilPolicy::kMembers) {
  const scenario::Scenario scenario = scenario::parse(fmt::format(R"(
name = "unhealed"
seed = 1
council = "{}"
warm_up_s = 4
duration_s = 2
links = [{{name = "l", weight = 1, up_kbps = 9000, down_kbps = 9000}}]
calls = [{{name = "a", count = 1, size = {}, video_kbps = 0}}]
events = [{{at_s = 1, {}}}]
)",
                                                                  word_for(council), size, events),
                                                      "unhealed.toml");
  const scenario::CallPlan plan(scenario, {});
  check::Results endings;
  return play_call(plan, Telling::kSilent,
                   [&](SimulatedCall& call) {
                     call.run_out();
                     return demand_convergence(call, endings);
                   })
      .faults;
}

TEST(Search, NoticesACallThatDoesNotConverge) {
  using testing::ElementsAre;
  using testing::StartsWith;
  EXPECT_THAT(flaws_after("do = 'kill', who = 'all'"), testing::IsEmpty());
  EXPECT_THAT(flaws_after("do = 'kill', who = 'all', disk = 'empty'"),
              ElementsAre(StartsWith("no host")));
  EXPECT_THAT(flaws_after("do = 'pause', who = 'leaf', for_s = 99"),
              ElementsAre(StartsWith("not running")));
}

TEST(Search, ExcusesNoLostDiskAndNoSplitWhereTheServersKeepTheLog) {
  const auto flaws = [](std::string_view events, int size) {
    return flaws_after(events, size, CouncilPolicy::kServers);
  };
  const auto no_host = testing::ElementsAre(testing::StartsWith("no host"));
  const std::string unserved = "do = 'rendezvous_down', for_s = 99}, {at_s = 1, ";
  EXPECT_THAT(flaws("do = 'kill', who = 'all', disk = 'empty'", 5), testing::IsEmpty());
  EXPECT_THAT(flaws(unserved + "do = 'kill', who = 'host', disk = 'empty'", 2), no_host);
  const std::string apart = "do = 'partition', for_s = 99, ";
  EXPECT_THAT(flaws(apart + "who = 'leaf'}, {at_s = 1, " + apart + "who = 'host'", 2), no_host);
}

TEST(Search, ExcusesACallOfTwoOnlyForItsHostsDisk) {
  using testing::ElementsAre;
  using testing::StartsWith;
  EXPECT_THAT(flaws_after("do = 'kill', who = 'host', disk = 'empty'", 2), testing::IsEmpty());
  // The companion never wakes, so this call too has no host, but no disk is to blame.
  EXPECT_THAT(flaws_after("do = 'pause', who = 'leaf', for_s = 99}, "
                          "{at_s = 1.01, do = 'kill', who = 'host'",
                          2),
              ElementsAre(StartsWith("no host")));
}

Strain strain_after(std::string_view event) {
  const scenario::Scenario scenario = scenario::parse(fmt::format(R"(
name = "strained"
seed = 1
warm_up_s = 4
duration_s = 8
links = [{{name = "l", weight = 1, up_kbps = 9000, down_kbps = 1000, queue_ms = 300}}]
calls = [{{name = "a", count = 1, size = 3, video_kbps = 0}}]
events = [{{at_s = 0, who = "host", for_s = 9, {}}}]
)",
                                                                  event),
                                                      "strained.toml");
  const scenario::CallPlan plan(scenario, {});
  Strain strain;
  play_call(plan, Telling::kSilent, [&](SimulatedCall& call) {
    call.run_until(scenario.end());
    strain = call.strain();
    return std::optional<std::string>();
  });
  return strain;
}

TEST(Search, NamesTheLinkThatWasFullAndWhy) {
  using testing::HasSubstr;
  const Strain capped = strain_after("do = 'impair', up_kbps = 50");
  EXPECT_TRUE(capped.overloaded);
  EXPECT_THAT(capped.words, HasSubstr("uplink (50 kbit/s, capped) was full"));
  EXPECT_THAT(strain_after("do = 'bulk', direction = 'down'").words,
              HasSubstr("downlink (1000 kbit/s, bulk or trace) was full"));
  const Strain slow = strain_after("do = 'impair', delay_ms = 300");
  EXPECT_FALSE(slow.overloaded);
  EXPECT_THAT(slow.words, HasSubstr("no link was full; delays of up to 3"));
}

TEST(Search, AMemberOutOfReachExcusesNoCallWhoseVotersCanMeet) {
  using testing::ElementsAre;
  using testing::StartsWith;
  const std::string apart = "do = 'partition', for_s = 99, ";
  // Every voter can be reached, so only the empty disks keep these from electing a host.
  EXPECT_THAT(
      flaws_after(
          apart + "who = 'leaf'}, " + "{at_s = 1.5, do = 'kill', who = 'all', disk = 'empty'", 9),
      ElementsAre(StartsWith("no host")));
  EXPECT_THAT(flaws_after(apart + "who = 'host'}, {at_s = 1, " + apart + "who = 'voter'", 3),
              testing::IsEmpty());
}

}  // namespace
}  // namespace lanternhall::sim
