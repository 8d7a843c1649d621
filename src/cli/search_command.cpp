#include <memory>

#include "cli/checks.h"
#include "cli/commands.h"
#include "cli/council_option.h"
#include "cli/fleet_options.h"
#include "sim/search/search.h"

namespace lanternhall {
namespace {

constexpr uint64_t kMostCalls = 100'000'000;

struct SearchOptions {
  uint64_t seed = 1;
  uint32_t calls = 1000;
  std::optional<uint32_t> call;
  bool pages = false;
  bool meetings = false;
  bool losses = false;
  CouncilOption council;
  FleetOptions fleet;
};

int search(const SearchOptions& options) {
  sim::Fleet fleet = sim::search_fleet(
      options.seed, options.calls,
      program_word() + " search" + options.council.words() + (options.pages ? " --pages" : "") +
          (options.meetings ? " --meetings" : "") + (options.losses ? " --losses" : ""),
      options.fleet.telling(), options.council.given,
      options.pages ? sim::Clients::kWithPages : sim::Clients::kPrograms,
      options.meetings ? sim::Family::kMeetings
      : options.losses ? sim::Family::kLosses
                       : sim::Family::kFaults);
  if (options.call) fleet.calls = {*options.call};
  return options.fleet.run(std::move(fleet));
}

}  // namespace

void add_search_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<SearchOptions>();
  CLI::App* command =
      app.add_subcommand("search", "Fault randomly drawn calls, heal them and demand convergence");
  command->add_option("--seed", options->seed, "Draws every call")
      ->capture_default_str()
      ->transform(whole_number(0, INT64_MAX));
  command->add_option("--calls", options->calls, "How many calls")
      ->capture_default_str()
      ->transform(whole_number(1, kMostCalls));
  CLI::Option* call = command->add_option("--call", options->call, "Run only this call");
  call->transform(whole_number(0, kMostCalls));
  options->council.declare(
      *command, "Who stores the events, as for `start`. By default each call draws that");
  command->add_flag("--pages", options->pages, "Some or all members are browsers' tabs");
  command->add_flag("--meetings", options->meetings,
                    "Draw ends of meetings, long sleeps and long outages instead of short faults");
  command
      ->add_flag("--losses", options->losses,
                 "Draw a lone server's losses and the reopenings after them instead")
      ->excludes("--meetings", "--council");
  options->fleet.declare(*command, call);
  command->callback([options, &exit_code] { exit_code = search(*options); });
}

}  // namespace lanternhall
