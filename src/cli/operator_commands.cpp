#include <sodium/utils.h>

#include "cli/checks.h"
#include "cli/commands.h"
#include "console/operator_socket.h"
#include "core/log/replica/keeper_link.h"
#include "runtime/keeper/stop_length.h"
#include "session/invite.h"

namespace lanternhall {
namespace {

// From a link or an invite, or as `lanternhall records` prints it.
keeper::RecordId record_in(std::string_view text) {
  keeper::RecordId record{};
  if (text.size() == 2 * record.size() &&
      sodium_hex2bin(record.data(), record.size(), text.data(), text.size(), nullptr, nullptr,
                     nullptr) == 0)
    return record;
  const Result<Invite> invite = read_invite(text);
  if (!invite) throw std::runtime_error(invite.why());
  PeerConfig config;
  config.suite = &real_suite();
  config.beacon = beacon_of(*invite);
  config.deed = invite->deed;
  return control::record_of(config);
}

}  // namespace

void add_records_command(CLI::App& app) {
  constexpr uint64_t kMostDays = 100'000;
  const auto folder = std::make_shared<std::string>();
  const auto query = std::make_shared<RecordsQuery>();
  CLI::App& command = *app.add_subcommand(
      "records", "List the calls that a running rendezvous stores, or remove idle ones");
  add_text(command, "--state-dir", "DIR", *folder, "That server's folder")->required();
  CLI::Option* idle = command
                          .add_option("--idle-days", query->idle_days,
                                      "Only those that nobody has used for this long")
                          ->type_name("N")
                          ->transform(whole_number(0, kMostDays));
  command.add_flag("--remove", query->removes, "Remove them for good, from all three servers")
      ->needs(idle);
  command.callback([folder, query] { print_records(*folder, *query); });
}

void add_suspend_command(CLI::App& app) {
  struct Options {
    std::string folder;
    std::string call;
    bool lifts = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "suspend", "End a call's meeting at a running rendezvous and let nobody in, erasing nothing");
  add_text(command, "--state-dir", "DIR", options->folder, "That server's folder")->required();
  command.add_option("link", options->call, "Any link or invite of the call, or its record")
      ->type_name("LINK")
      ->required();
  command.add_flag("--lift", options->lifts, "Let the call meet again");
  command.callback([options] {
    suspend(options->folder, {record_in(options->call), options->lifts});
  });
}

void add_finalise_command(CLI::App& app) {
  const auto folder = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand(
      "finalise", "Finish an upgrade, once every server runs this release. It cannot be undone");
  command.alias("finalize");
  add_text(command, "--state-dir", "DIR", *folder, "The folder of any one server")->required();
  command.callback([folder] { finalise(*folder); });
}

void add_stops_command(CLI::App& app) {
  struct Options {
    std::string folder;
    uint32_t stop = 0;
    std::string lasted = "0m";
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "stops",
      "List the stops that a running rendezvous could not time, or state the length of one");
  add_text(command, "--state-dir", "DIR", options->folder, "That server's folder")->required();
  CLI::Option* stop = command.add_option("--stop", options->stop, "The stop's number")
                          ->type_name("N")
                          ->transform(whole_number(1, UINT32_MAX));
  stop->needs(add_text(command, "--lasted", "LENGTH", options->lasted,
                       "How long it lasted, such as 40d or 2d5h30m. Chat that has then outlived "
                       "--keep-chat-days is erased for good")
                  ->check(fault_in<keeper::parse_stop_length>)
                  ->needs(stop));
  command.callback([options] {
    print_stops(options->folder, {options->stop, keeper::parse_stop_length(options->lasted)});
  });
}

void add_backup_command(CLI::App& app) {
  struct Options {
    std::string folder;
    std::string key_file;
    std::string to;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "backup",
      "Copy the store and key of a rendezvous while it runs, and mark the copy as a backup");
  add_text(command, "--state-dir", "DIR", options->folder, "That server's folder")->required();
  add_text(command, "--to", "DIR", options->to, "A new or empty folder for the copy")->required();
  add_text(command, "--key-file", "FILE", options->key_file,
           "The key of a stopped server, if it is not in that server's folder");
  command.callback([options] {
    back_up(options->folder, options->key_file, options->to);
    const std::string words =
        options->to + " is a backup. It holds the server's key, so keep it private";
    std::puts(printable(words).c_str());
  });
}

}  // namespace lanternhall
