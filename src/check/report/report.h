#pragma once

#include <filesystem>
#include <span>

#include "check/base/results.h"

namespace lanternhall::check {

// What was asked for. All shares of one run have the same plan.
struct RunPlan {
  std::string mode;  // "sim" or "swarm"
  std::string scenario;
  uint64_t seed = 0;
  double scale = 1;
  double duration_s = 0;
  std::vector<std::string> groups;
  std::vector<std::string> events;  // labels
  std::string replay;               // a command that replays the call whose number follows it
  uint32_t shares = 1;              // shards or machines
  std::string release;              // missing from the partial results of 0.3.0, like the next
  uint64_t inputs = 0;              // a digest of the scenario, its traces and the calls chosen
  friend bool operator==(const RunPlan&, const RunPlan&) = default;
};

struct RunCost {
  double wall_s = 0;
  double cpu_s = 0;
  double peak_rss_mb = 0;
};

// This process's use of the machine so far.
RunCost measure_cost(double wall_s);

// A whole run, or some of its shares.
struct Run {
  RunPlan plan;
  std::vector<uint32_t> shares{0};
  RunCost cost;
  Results results;
};

// Throws std::runtime_error if the plans differ or a share is there twice.
Run merge_runs(std::span<const Run> runs);

// A few KB of gzipped JSON. Both throw std::runtime_error, naming the file and the cause.
void write_partial(const Run& run, const std::filesystem::path& file);
Run read_partial(const std::filesystem::path& file);

std::string report_json(const Run& run);
std::string report_table(const Run& run);
std::string report_html(const Run& run);

// Empty paths are skipped.
struct ReportFiles {
  std::filesystem::path report;
  std::filesystem::path html;
  std::filesystem::path partial;  // for `lanternhall merge`
};

// Writes the files, prints the table and returns the exit code: 1 if there was a violation.
// Throws std::runtime_error if a file cannot be written.
int publish(const Run& run, const ReportFiles& files);

}  // namespace lanternhall::check
