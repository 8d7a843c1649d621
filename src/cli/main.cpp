#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <stdexcept>

#include "arguments/call_arguments.h"
#include "cli/commands.h"
#include "core/base/release.h"
#include "session/text.h"

namespace {

constexpr int kUsageError = 2;

// If one is closed, the next file opened takes its number and would be read or written in its
// place.
void occupy_standard_descriptors() {
  for (const int fd : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(fd, F_GETFD) < 0) open("/dev/null", O_RDWR);
  }
}

int run(int argc, char** argv) {
  CLI::App app{"Group calls with no media server.", "lanternhall"};
  app.set_version_flag("--version", to_string(lanternhall::this_release()));
  app.require_subcommand(0, 1);  // so that a mistyped one is named in the error

  int exit_code = 0;
  lanternhall::add_start_command(app, exit_code);
  lanternhall::add_join_command(app, exit_code);
  lanternhall::add_owner_commands(app);
  lanternhall::add_events_commands(app);
  lanternhall::add_rendezvous_command(app, exit_code);
  lanternhall::add_groups_command(app);
  lanternhall::add_records_command(app);
  lanternhall::add_suspend_command(app);
  lanternhall::add_finalise_command(app);
  lanternhall::add_stops_command(app);
  lanternhall::add_backup_command(app);
  lanternhall::add_export_page_command(app);
  lanternhall::add_demo_command(app, exit_code);
  lanternhall::add_sim_command(app, exit_code);
  lanternhall::add_swarm_command(app, exit_code);
  lanternhall::add_search_command(app, exit_code);
  lanternhall::add_merge_command(app, exit_code);

  try {
    app.parse(lanternhall::words_to_parse(argc, argv));
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageError;
  }
  if (!app.get_subcommands().empty()) return exit_code;
  std::fputs(app.help().c_str(), stderr);
  return kUsageError;
}

}  // namespace

int main(int argc, char** argv) {
  // A reader that went away, or a file at its size limit, is an error to handle and not a death.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  occupy_standard_descriptors();
  try {
    const int exit_code = run(argc, argv);
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
      throw std::runtime_error("cannot write to stdout");
    }
    return exit_code;
  } catch (const std::exception& error) {
    std::fputs(lanternhall::log_line(error.what()).c_str(), stderr);
    return 1;
  }
}
