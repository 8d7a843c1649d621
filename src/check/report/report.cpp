#include "check/report/report.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstring>
#include <fstream>

namespace lanternhall::check {
namespace {

void write_text(const std::filesystem::path& file, const std::string& text) {
  std::ofstream stream(file);
  stream << text;
  stream.close();
  if (!stream) throw std::runtime_error(fmt::format("{}: {}", file.string(), std::strerror(errno)));
}

std::string describe(const RunPlan& plan) {
  return fmt::format("{} {} with seed {}, scale {}, {} shares and inputs {:016x}, by {}", plan.mode,
                     plan.scenario, plan.seed, plan.scale, plan.shares, plan.inputs,
                     plan.release.empty() ? "0.2.0 or 0.3.0" : plan.release);
}

}  // namespace

RunCost measure_cost(double wall_s) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto seconds = [](const timeval& time) { return time.tv_sec + time.tv_usec / 1e6; };
  return {wall_s, seconds(usage.ru_utime) + seconds(usage.ru_stime), usage.ru_maxrss / 1024.0};
}

Run merge_runs(std::span<const Run> runs) {
  if (runs.empty()) throw std::runtime_error("there is nothing to merge");
  if (runs.size() > 1 && runs.front().plan.release.empty()) {
    throw std::runtime_error(
        "shards of 0.2.0 and 0.3.0 do not say which release wrote them: merge them with that "
        "release, or run them again");
  }
  Run whole{.plan = runs.front().plan, .shares = {}};
  for (const Run& run : runs) {
    // The scenario's path, and so the replay command, may differ between machines.
    RunPlan plan = run.plan;
    whole.plan.replay = plan.replay = std::min(plan.replay, whole.plan.replay);
    if (plan != whole.plan) {
      throw std::runtime_error(fmt::format("the results are of different runs: {}, and {}",
                                           describe(whole.plan), describe(plan)));
    }
    whole.shares.insert(whole.shares.end(), run.shares.begin(), run.shares.end());
    whole.cost.wall_s = std::max(whole.cost.wall_s, run.cost.wall_s);
    whole.cost.cpu_s += run.cost.cpu_s;
    whole.cost.peak_rss_mb = std::max(whole.cost.peak_rss_mb, run.cost.peak_rss_mb);
    whole.results.merge(run.results);
  }
  std::ranges::sort(whole.shares);
  if (const auto twice = std::ranges::adjacent_find(whole.shares); twice != whole.shares.end()) {
    throw std::runtime_error(fmt::format("share {} is given twice", *twice));
  }
  return whole;
}

int publish(const Run& run, const ReportFiles& files) {
  // The table comes first, so that a path that cannot be written does not cost the whole run.
  std::fputs(report_table(run).c_str(), stdout);
  std::fflush(stdout);
  if (!files.partial.empty()) write_partial(run, files.partial);
  if (!files.report.empty()) write_text(files.report, report_json(run));
  if (!files.html.empty()) write_text(files.html, report_html(run));
  return run.results.has_failed() ? 1 : 0;
}

}  // namespace lanternhall::check
