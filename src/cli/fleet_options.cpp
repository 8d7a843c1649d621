#include "cli/fleet_options.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "cli/report_options.h"

namespace lanternhall {

std::string shell_word(const std::string& text) {
  const auto is_plain = [](unsigned char c) { return std::isalnum(c) || std::strchr("/._:-", c); };
  if (std::ranges::all_of(text, is_plain)) return text;
  return fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", R"('\'')"}}));
}

std::string program_word() { return shell_word(program_invocation_name); }

void FleetOptions::declare(CLI::App& command, CLI::Option* one_call) {
  const auto read_shard = [this](const std::string& text) {
    const std::vector<std::string> parts = absl::StrSplit(text, '/');
    if (parts.size() != 2 || !absl::SimpleAtoi(parts[0], &shard) ||
        !absl::SimpleAtoi(parts[1], &shards) || shard >= shards) {
      throw CLI::ValidationError("--shard", "must be I/N, with I from 0 to N - 1");
    }
  };
  command.add_option("--threads", threads, "Calls to run at once; any number gives one result")
      ->check(CLI::Range(1, 1024));
  add_report_options(command, files);
  command.add_option_function<std::string>("--shard", read_shard, "Run one of N shares, from 0")
      ->type_name("I/N")
      ->excludes(one_call);
  command.add_flag("--trace", trace, "Tell the call step by step")->needs(one_call);
  command.add_flag("--trace-packets", trace_packets, "Tell every datagram too")->needs(one_call);
  command.add_flag("--worst", worst, "List the worst calls, with commands that replay them");
  command.add_flag("--paths", paths, "Count how handoffs and transfers ended");
}

sim::Telling FleetOptions::telling() const {
  if (trace_packets) return sim::Telling::kPackets;
  return trace ? sim::Telling::kSteps : sim::Telling::kSilent;
}

int FleetOptions::run(check::RunPlan plan, std::span<const uint64_t> calls,
                      const sim::ReplayCommand& replay,
                      const std::function<sim::CallOutcome(uint64_t call)>& play) const {
  std::vector<uint64_t> mine;
  for (size_t turn = shard; turn < calls.size(); turn += shards) mine.push_back(calls[turn]);
  plan.shares = shards;
  sim::FleetOutcome fleet = sim::run_fleet(plan, mine, threads, replay, play);
  fleet.run.shares = {shard};

  const int verdict = check::publish(fleet.run, files);
  const auto datagrams = static_cast<double>(std::max<uint64_t>(fleet.datagrams, 1));
  fmt::print("\n{:.1f} million datagrams, at {:.0f} ns of CPU each\n", datagrams / 1e6,
             fleet.run.cost.cpu_s * 1e9 / datagrams);
  if (paths) {
    for (const auto& [path, count] : fleet.run.results.paths) fmt::print("{:12} {}\n", count, path);
  }
  if (worst) fmt::print("{}", fleet.worst.describe(replay));
  fmt::print("{}", fleet.faults.describe(replay));
  return fleet.faulty_calls > 0 ? 1 : verdict;
}

}  // namespace lanternhall
