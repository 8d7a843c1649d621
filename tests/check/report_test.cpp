#include "check/report/report.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "core/base/random.h"

namespace lanternhall::check {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

// As full as a share can be: every histogram wide, and every list of examples at its limit.
Run busy_share(uint32_t share) {
  Run run{.plan = {"swarm", "<b>\x1b[2J", 1, 1, 30, {"all"}, {}, "replay", 4, "0.5.0"},
          .shares = {share}};
  Random random(share);
  Results& results = run.results;
  for (int i = 0; i < 10; ++i) {
    run.plan.events.push_back(std::to_string(i));
    EventResults& event = results.events.emplace_back(EventResults{.affected = 1});
    for (int sample = 0; sample < 20'000; ++sample) {
      event.gap_us.add(random.below(uint64_t{100} << random.below(20)));
      event.video_gap_us.add(random.below(uint64_t{100} << random.below(20)));
      event.control.add(random.below(200), random.below(1000));
      event.keep({random.below(1000), random.below(1000), "p1"});
    }
  }
  for (ViolationTally& tally : results.violations) {
    for (; tally.count < 10; ++tally.count) tally.keep({random.below(20), share, "p1 went wrong"});
  }
  results.groups = {{10, share}};
  results.machines = {{.index = share, .fell_behind = share == 1}};
  return run;
}

TEST(Histogram, QuantilesErrOnlyUpwardsAndLittle) {
  Histogram histogram;
  for (uint64_t value = 1; value <= 1'000'000; ++value) histogram.add(value);
  for (const double share : {0.0001, 0.5, 0.99, 0.999}) {
    EXPECT_GE(histogram.quantile(share), share * 1e6);
    EXPECT_LE(histogram.quantile(share), share * 1e6 * 1.016);
  }
  EXPECT_EQ(histogram.quantile(1), 1'000'000);
}

TEST(Merge, GivesTheSameReportInAnyOrder) {
  const std::array first = {busy_share(0), busy_share(1), busy_share(3)};
  const std::array inner = {first[2], first[0]};
  const std::array second = {first[1], merge_runs(inner)};
  EXPECT_EQ(report_json(merge_runs(first)), report_json(merge_runs(second)));

  const auto report = nlohmann::json::parse(report_json(merge_runs(first)));
  EXPECT_EQ(report["violations"]["loop"], 30);
  EXPECT_DOUBLE_EQ(report["frames_on_time"], 4.0 / 30);
  EXPECT_EQ(report["machines"]["lost"], nlohmann::json::array({2}));
  EXPECT_EQ(report["machines"]["fell_behind"], nlohmann::json::array({1}));
  EXPECT_THAT(report_table(merge_runs(first)), HasSubstr("OVERLOAD"));
}

TEST(Merge, FailsForACallThatFailedInAnyShareAndNamesItBesideTheExcuses) {
  std::array<check::Run, 2> runs{};
  runs[0].plan.release = runs[1].plan.release = "0.5.0";
  runs[1].shares = {1};
  runs[0].results.excused["for a reason"] = runs[1].results.excused["for a reason"] = 2;
  EXPECT_FALSE(merge_runs(runs).results.has_failed());
  runs[1].results.failures["failed: no host"] = {1, {{.call = 17}}};
  EXPECT_TRUE(merge_runs(runs).results.has_failed());
  EXPECT_THAT(report_table(merge_runs(runs)), HasSubstr("Excused 4: for a reason\n"));
  EXPECT_THAT(report_table(merge_runs(runs)), HasSubstr("1 failed: no host (call 17)\n"));
}

TEST(Merge, RefusesAShareTwiceAndAnotherRun) {
  std::array runs = {busy_share(0), busy_share(0)};
  const auto merge = [&] { merge_runs(runs); };
  EXPECT_THAT(merge, ThrowsMessage<std::runtime_error>(HasSubstr("share 0 is given twice")));
  ++runs[1].plan.seed;
  EXPECT_THAT(merge, ThrowsMessage<std::runtime_error>(HasSubstr("different runs")));
}

TEST(Partial, IsSmallAndWholeOrRefused) {
  const std::filesystem::path file = testing::TempDir() + "partial-" + std::to_string(getpid());
  const check::Run run = busy_share(1);
  write_partial(run, file);
  EXPECT_LT(file_size(file), 50'000);
  EXPECT_EQ(report_json(read_partial(file)), report_json(run));
  resize_file(file, file_size(file) - 4);
  EXPECT_THROW(read_partial(file), std::runtime_error);
  remove(file);
  EXPECT_THAT([&] { read_partial(file); },
              ThrowsMessage<std::runtime_error>(HasSubstr("No such file")));
}

// Both files were written by one run of the release 724afe6.
TEST(Partial, OfVersionOneGivesEveryFigureThatItsOwnReleaseGave) {
  const auto then = nlohmann::json::parse(std::ifstream(DATA "/version-1.json")).flatten();
  const auto now = nlohmann::json::parse(report_json(read_partial(DATA "/version-1.partial")));
  const nlohmann::json figures = now.flatten();
  ASSERT_GT(then.size(), 100);
  for (const auto& [key, figure] : then.items()) EXPECT_EQ(figures.at(key), figure) << key;
}

TEST(Partial, OfVersionOneIsNotAddedToOneOfTheNextTwoReleases) {
  std::array runs{read_partial(DATA "/version-1.partial"), read_partial(DATA "/version-1.partial")};
  runs[1].shares = {runs[0].plan.shares};
  EXPECT_NO_THROW(merge_runs(runs));
  runs[1].plan.release = "";  // as theirs are read
  EXPECT_THAT([&] { merge_runs(runs); }, ThrowsMessage<std::runtime_error>(HasSubstr("by 0.1.0")));
}

// Those releases wrote them, with `sim --shard`, from one scenario.
TEST(Partial, ShardsOfTwoReleasesThatNamedNoneAreNotAddedUp) {
  const std::array runs{read_partial(DATA "/first-shard-by-0.2.0.partial"),
                        read_partial(DATA "/second-shard-by-0.3.0.partial")};

  EXPECT_THAT([&] { merge_runs(runs); },
              ThrowsMessage<std::runtime_error>(HasSubstr("which release")));
  EXPECT_NO_THROW(merge_runs(std::span(runs).first(1)));
}

TEST(Report, KeepsNamesAsText) {
  const check::Run run = busy_share(0);
  EXPECT_THAT(report_html(run), Not(HasSubstr("<b>")));
  EXPECT_THAT(report_html(run), HasSubstr("<polyline"));
  EXPECT_THAT(report_table(run), Not(HasSubstr("\x1b")));
}

}  // namespace
}  // namespace lanternhall::check
