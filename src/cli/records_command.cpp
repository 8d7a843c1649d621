#include "cli/checks.h"
#include "cli/commands.h"
#include "console/records_socket.h"

namespace lanternhall {

void add_records_command(CLI::App& app) {
  constexpr uint64_t kMostDays = 100'000;
  const auto folder = std::make_shared<std::string>();
  const auto query = std::make_shared<RecordsQuery>();
  CLI::App& command = *app.add_subcommand(
      "records", "List the calls that a running rendezvous stores, or remove idle ones");
  command.add_option("--state-dir", *folder, "That server's folder")->type_name("DIR")->required();
  CLI::Option* idle = command
                          .add_option("--idle-days", query->idle_days,
                                      "Only those that nobody has used for this long")
                          ->type_name("N")
                          ->transform(whole_number(0, kMostDays));
  command.add_flag("--remove", query->removes, "Remove them for good, from all three servers")
      ->needs(idle);
  command.callback([folder, query] { print_records(*folder, *query); });
}

}  // namespace lanternhall
