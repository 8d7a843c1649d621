#include "cli/commands.h"
#include "cli/report_options.h"

namespace lanternhall {

void add_merge_command(CLI::App& app, int& exit_code) {
  struct Options {
    std::vector<std::string> partials;
    check::ReportFiles files;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("merge", "Merge the partial results of shards or machines into a report");
  command.add_option("FILE", options->partials, "Files written by --partial")->required();
  add_report_options(command, options->files);
  command.callback([options, &exit_code] {
    std::vector<check::Run> runs;
    runs.reserve(options->partials.size());
    for (const std::string& file : options->partials) runs.push_back(check::read_partial(file));
    exit_code = check::publish(check::merge_runs(runs), options->files);
  });
}

}  // namespace lanternhall
