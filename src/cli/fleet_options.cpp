#include "cli/fleet_options.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "cli/checks.h"
#include "cli/report_options.h"
#include "core/base/release.h"
#include "scenario/draws.h"
#include "sim/fleet/shell_word.h"

namespace lanternhall {

std::string program_word() { return sim::shell_word(program_invocation_name); }

CLI::Option* add_shard_option(CLI::App& command, uint32_t& shard, uint32_t& shards) {
  const auto read_shard = [&shard, &shards](const std::string& text) {
    const std::vector<std::string> parts = absl::StrSplit(text, '/');
    if (parts.size() != 2 || !absl::SimpleAtoi(parts[0], &shard) ||
        !absl::SimpleAtoi(parts[1], &shards) || shard >= shards) {
      throw CLI::ValidationError("--shard", "must be I/N, with I from 0 to N - 1");
    }
  };
  return command
      .add_option_function<std::string>("--shard", read_shard, "Run one of N shares, from 0")
      ->type_name("I/N");
}

void FleetOptions::declare(CLI::App& command, CLI::Option* one_call) {
  command.add_option("--threads", threads, "Calls to run at once; any number gives one result")
      ->transform(whole_number(1, kMostThreads));
  add_report_options(command, files);
  add_shard_option(command, shard, shards)->excludes(one_call);
  command.add_flag("--trace", trace, "Tell the call step by step")->needs(one_call);
  command.add_flag("--trace-packets", trace_packets, "Tell every datagram too")->needs(one_call);
  command.add_flag("--worst", worst, "List the worst calls, with commands that replay them");
  command.add_option("--list", places, "How many calls to list under each heading")
      ->capture_default_str()
      ->transform(whole_number(1, 1000));
  command.add_flag("--paths", paths, "Count how handoffs and transfers ended");
}

sim::Telling FleetOptions::telling() const {
  if (trace_packets) return sim::Telling::kPackets;
  return trace ? sim::Telling::kSteps : sim::Telling::kSilent;
}

int FleetOptions::run(sim::Fleet fleet) const {
  const std::vector<uint64_t> all = std::exchange(fleet.calls, {});
  for (size_t turn = shard; turn < all.size(); turn += shards) fleet.calls.push_back(all[turn]);
  fleet.plan.shares = shards;
  fleet.plan.release = to_string(this_release());
  fleet.plan.inputs = scenario::digest_with(fleet.plan.inputs, all);
  sim::FleetOutcome outcome = sim::run_fleet(fleet, threads, places);
  outcome.run.shares = {shard};

  const int verdict = check::publish(outcome.run, files);
  const auto datagrams = static_cast<double>(std::max<uint64_t>(outcome.datagrams, 1));
  fmt::print("\n{:.1f} million datagrams, at {:.0f} ns of CPU each\n", datagrams / 1e6,
             outcome.run.cost.cpu_s * 1e9 / datagrams);
  if (paths) {
    for (const auto& [path, count] : outcome.run.results.paths)
      fmt::print("{:12} {}\n", count, path);
  }
  if (worst) fmt::print("{}", outcome.worst.describe(fleet.replay));
  fmt::print("{}", outcome.failures.describe(fleet.replay));
  return outcome.failed_calls > 0 ? 1 : verdict;
}

}  // namespace lanternhall
