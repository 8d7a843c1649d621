#pragma once

#include <CLI/CLI.hpp>
#include <thread>

#include "sim/fleet/scenario_run.h"

namespace lanternhall {

// For commands that a user can paste: some text, and this program as it was called.
std::string shell_word(const std::string& text);
std::string program_word();

// What `sim` and `search` have in common.
struct FleetOptions {
  unsigned threads = std::max(1U, std::thread::hardware_concurrency());
  uint32_t shard = 0;
  uint32_t shards = 1;
  check::ReportFiles files;
  bool trace = false;
  bool trace_packets = false;
  bool worst = false;
  bool paths = false;

  // `one_call` is the option that a trace needs.
  void declare(CLI::App& command, CLI::Option* one_call);
  sim::Telling telling() const;
  // Runs this shard's share of the calls, reports, and returns the exit code.
  int run(check::RunPlan plan, std::span<const uint64_t> calls, const sim::ReplayCommand& replay,
          const std::function<sim::CallOutcome(uint64_t call)>& play) const;
};

}  // namespace lanternhall
