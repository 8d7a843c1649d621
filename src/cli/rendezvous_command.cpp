#include "cli/checks.h"
#include "cli/commands.h"
#include "console/rendezvous_program.h"
#include "web/site.h"

namespace lanternhall {
namespace {

void add_keeper_options(CLI::App& command, KeeperOptions& options) {
  constexpr uint64_t kMost = 1'000'000'000;
  command
      .add_option(
          "--state-dir", options.state_dir,
          "Where it stores calls' sealed logs. By default under $XDG_STATE_HOME, by its address")
      ->type_name("DIR");
  command
      .add_option("--key-file", options.key_file,
                  "The keeper's key, created if missing. By default in the state folder")
      ->type_name("FILE");
  CLI::Option* servers =
      command
          .add_option("--servers", options.servers,
                      "All three servers of one keeper, in the same order at each")
          ->type_name("ADDR:PORT,...")
          ->check(fault_in<parse_host_ports>);
  command
      .add_option("--position", options.position,
                  "Which of those this is, if its address does not tell")
      ->type_name("N")
      ->transform(whole_number(1, keeper::kMaxServers))
      ->needs(servers);
  command
      .add_option("--placement", options.placement,
                  "Raise it when this server moves here. The others then refuse its old machine")
      ->type_name("N")
      ->transform(whole_number(0, uint64_t{1} << 53))
      ->needs(servers);
  command
      .add_option(
          "--token-file", options.token_file,
          "Start calls only for those who have a token from this file, which has one on each line")
      ->type_name("FILE")
      ->check(CLI::ExistingFile.description(""));
  CLI::Option* webhook = add_text(command, "--webhook", "URL", options.webhook,
                                  "Post meetings' starts, joins, leaves and ends there");
  webhook->needs(add_text(command, "--webhook-secret-file", "FILE", options.webhook_secret_file,
                          "The secret with which those are signed, in base64")
                     ->needs(webhook));
  command
      .add_option("--max-stored-calls", options.max_stored_calls,
                  "Refuse new calls once it stores this many")
      ->type_name("N")
      ->capture_default_str()
      ->transform(whole_number(1, kMost));
  command
      .add_option("--max-state-mb", options.max_state_mb,
                  "Refuse new calls once the logs take this much")
      ->type_name("N")
      ->transform(whole_number(1, kMost));
  command
      .add_option("--new-calls-per-hour", options.new_calls_per_hour,
                  "Refuse further new calls from one address")
      ->type_name("N")
      ->capture_default_str()
      ->transform(whole_number(1, kMost));
  command
      .add_option("--keep-chat-days", options.keep_chat_days,
                  "Erase each line of chat after this long. By default none is erased")
      ->type_name("N")
      ->transform(whole_number(1, kMost));
  CLI::Option* restore = command.add_flag(
      "--restore", options.restore,
      "Mark the state folder as the best that is left, though it may lack events, and exit");
  command
      .add_flag("--moved", options.moved,
                "Mark the state folder as copied whole after the server's last stop, and exit")
      ->excludes(restore);
}

void add_entrance_options(CLI::App& command, RendezvousOptions& options, CLI::Option* http) {
  CLI::Option* https = add_address(command, "--https", options.https,
                                   "Serve them here over TLS, and have --http only redirect")
                           ->needs(http);
  https->needs(
      command
          .add_option(
              "--certificate", options.certificate,
              "A PEM file with the certificate chain and its key. It is read again when it changes")
          ->type_name("FILE")
          ->needs(https));
  command
      .add_option("--challenge-dir", options.challenge_dir,
                  "The web root of an ACME client such as certbot, whose challenges it answers")
      ->type_name("DIR")
      ->needs(http);
  command
      .add_option("--http-socket", options.http_socket,
                  "Serve them at this Unix socket too, so that a proxy cannot run out of ports")
      ->type_name("FILE")
      ->needs(http);
}

void add_page_options(CLI::App& command, RendezvousOptions& options, CLI::Option* http) {
  command
      .add_option("--page-url", options.page_url,
                  "The page's one address, for links. Its name leads to all of --servers")
      ->type_name("URL")
      ->needs(http);
  command
      .add_option("--urls", options.urls, "Where browsers find this server, or each of --servers")
      ->type_name("URL[,...]")
      ->delimiter(',')
      ->needs(http);
  command
      .add_option("--allow-origin", options.allowed_origins,
                  "Other sites, whose pages may use the browser SDK and frame the page")
      ->type_name("URL[,...]")
      ->delimiter(',')
      ->needs(http);
  command
      .add_option("--groups-file", options.groups_file,
                  "All groups of servers that share the page. It is read again when it changes")
      ->type_name("FILE")
      ->needs(http);
  command
      .add_flag("--no-statistics", options.no_statistics,
                "Do not ask pages for anonymous counts of their joins and gaps")
      ->needs(http);
  CLI::Option* turn =
      command
          .add_option("--turn", options.turn_urls,
                      "TURN servers, of which a page that needs one takes the quickest")
          ->type_name("URL[,...]")
          ->delimiter(',')
          ->needs(http);
  turn->needs(command
                  .add_option("--turn-secret-file", options.turn_secret_file,
                              "A file with that server's static-auth-secret")
                  ->type_name("FILE")
                  ->needs(turn));
}

}  // namespace

void add_rendezvous_command(CLI::App& app, int& /*exit_code*/) {
  constexpr uint64_t kMostCalls = 100'000'000;
  const auto options = std::make_shared<RendezvousOptions>();
  CLI::App& command = *app.add_subcommand(
      "rendezvous", "Introduce peers to their calls, and keep their sealed logs. Carries no media");
  add_address(command, "--listen", options->listen, "Its UDP socket")->required();
  add_address(command, "--metrics", options->metrics, "Serve Prometheus metrics over HTTP here");
  CLI::Option* http = add_address(command, "--http", options->http,
                                  "Serve the meeting page and its WebSocket here");
  add_entrance_options(command, *options, http);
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
  command
      .add_option("--max-connections-per-address", options->max_connections_per_address,
                  "And beyond this many from one address, as of a campus behind a NAT")
      ->type_name("N")
      ->capture_default_str()
      ->transform(whole_number(1, kMostCalls))
      ->needs(http);
  add_page_options(command, *options, http);
  command.add_option("--max-calls", options->max_calls, "Refuse new calls beyond this many")
      ->type_name("N")
      ->capture_default_str()
      ->transform(whole_number(1, kMostCalls));
  command
      .add_option("--threads", options->threads,
                  "That serve calls, and as many for pages. By default one for each core")
      ->type_name("N")
      ->transform(whole_number(1, kShards));
  add_keeper_options(command, options->keeper);
  command.add_flag("--json", options->json, "Print its address as a JSON line");
  command.callback([options] { run_rendezvous(*options); });
}

void add_export_page_command(CLI::App& app) {
  const auto folders = std::make_shared<std::pair<std::string, std::string>>();
  CLI::App& command =
      *app.add_subcommand("export-page", "Write the page's files for a static host");
  command.add_option("folder", folders->first, "The host's web root")->type_name("DIR")->required();
  command.add_option("--page-dir", folders->second, "The page's files, if not the installed ones")
      ->type_name("DIR");
  command.callback([folders] {
    const auto& [to, from] = *folders;
    web::Site(from.empty() ? web::default_page_folder().string() : from).write_to(to);
  });
}

}  // namespace lanternhall
