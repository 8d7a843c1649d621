#include "cli/commands.h"
#include "console/groups_program.h"

namespace lanternhall {

void add_groups_command(CLI::App& app) {
  const auto options = std::make_shared<GroupsOptions>();
  CLI::App& command = *app.add_subcommand(
      "groups", "Run a rendezvous for each server of a groups file that is on this machine");
  command
      .add_option("--groups-file", options->file, "A group that is added there starts by itself")
      ->type_name("FILE")
      ->required();
  command.add_option("--state-dir", options->state_dir, "Each server has a folder in it")
      ->type_name("DIR")
      ->required();
  command
      .add_option("--key-file", options->key_file,
                  "From which each group's key is made. The same on all machines, and created if "
                  "missing")
      ->type_name("FILE")
      ->required();
  command.add_option("--page-url", options->page_url, "The page's one address, for links")
      ->type_name("URL")
      ->required();
  command.add_option("--certificate", options->certificate, "For the URLs that begin with https")
      ->type_name("FILE");
  command
      .add_option("--host", options->hosts,
                  "This machine's names in the file, if its addresses do not tell")
      ->type_name("NAME[,...]")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("options", options->further, "After --, further options of `rendezvous`");
  command.callback([options] { run_groups(*options); });
}

}  // namespace lanternhall
