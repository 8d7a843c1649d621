#include "cli/checks.h"
#include "cli/commands.h"
#include "console/rendezvous_program.h"

namespace lanternhall {

void add_rendezvous_command(CLI::App& app, int& /*exit_code*/) {
  constexpr uint64_t kMostCalls = 100'000'000;
  const auto options = std::make_shared<RendezvousOptions>();
  CLI::App& command =
      *app.add_subcommand("rendezvous", "Introduce peers to their calls. Carries no media");
  add_address(command, "--listen", options->listen, "Its UDP socket")->required();
  add_address(command, "--metrics", options->metrics, "Serve Prometheus metrics over HTTP here");
  CLI::Option* http = add_address(command, "--http", options->http,
                                  "Serve the meeting page and its WebSocket here");
  command
      .add_option("--page-dir", options->page_dir, "The page's files, if not the installed ones")
      ->type_name("DIR")
      ->needs(http);
  command
      .add_option("--max-connections", options->max_connections,
                  "Refuse HTTP connections and WebSockets beyond this many")
      ->type_name("N")
      ->capture_default_str()
      ->transform(whole_number(1, kMostCalls))
      ->needs(http);
  command.add_option("--max-calls", options->max_calls, "Refuse new calls beyond this many")
      ->type_name("N")
      ->capture_default_str()
      ->transform(whole_number(1, kMostCalls));
  command.add_flag("--json", options->json, "Print its address as a JSON line");
  command.callback([options] { run_rendezvous(*options); });
}

}  // namespace lanternhall
