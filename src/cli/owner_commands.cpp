#include <cstdio>

#include "cli/checks.h"
#include "cli/commands.h"
#include "console/view.h"
#include "json/json_events.h"
#include "runtime/session/errand.h"
#include "runtime/state/identity.h"

namespace lanternhall {
namespace {

struct OrderOptions {
  std::string owner;
  std::string invite;
  std::string verb;
  std::string argument;
  std::string account;
};

void print(const OwnedCall& call) {
  Json line{{"call", call.id}, {"invite", call.invite}};
  if (!call.link.empty()) line["link"] = call.link;
  std::fputs(line_of(line).c_str(), stdout);
}

void give(const OrderOptions& options) {
  const Verb* verb = find_verb(options.verb);
  if (verb == nullptr) throw CLI::ValidationError("there is no request " + printable(options.verb));
  if (options.argument.empty() && options.account.empty() && !verb->argument.empty() &&
      !verb->argument_optional)
    throw CLI::ValidationError(options.verb + " needs an argument");
  Request order = request_for(*verb, 0, options.argument);
  order.account = options.account;
  const OwnedCall call = order_as_owner(options.owner, options.invite, order);
  if (order.kind == RequestKind::kReplaceInvite) print(call);
}

void add_create_command(CLI::App& app) {
  const auto wishes = std::make_shared<NewCall>();
  CLI::App& command =
      *app.add_subcommand("create", "Create a call for later, and print it as JSON");
  add_text(command, "--rendezvous", "ADDR:PORT[,...]", wishes->rendezvous,
           "Where newcomers find the call")
      ->required();
  add_text(command, "--owner", "FILE", wishes->owner,
           "The owner's key, created if missing, unless the call demands grants")
      ->required();
  command.add_flag("--demand-grants", wishes->demands_grants, "Let nobody in without a grant");
  add_text(command, "--title", "TEXT", wishes->title, "The meeting's title");
  command.add_option("--token", wishes->token, "For servers that start calls only with one")
      ->envname("LANTERNHALL_TOKEN");
  command.callback([wishes] {
    const std::string notice = notice_of_new_owner(wishes->owner);
    const OwnedCall call = create_as_owner(*wishes);
    if (!notice.empty()) std::fputs(log_line(notice).c_str(), stderr);
    print(call);
  });
}

void add_order_command(CLI::App& app) {
  const auto options = std::make_shared<OrderOptions>();
  CLI::App& command = *app.add_subcommand("order", "Give a call one order, as its owner");
  command.add_option("request", options->verb, "Such as kick, unban, demote or end")->required();
  command.add_option("argument", options->argument, "A member's name, or the setting");
  add_text(command, "--account", "ID", options->account, "In place of a member's name");
  add_text(command, "--owner", "FILE", options->owner, "The owner's key")->required();
  add_text(command, "--invite", "INVITE", options->invite, "Any that the call has had, or its link")
      ->envname("LANTERNHALL_INVITE")  // other users can read a command line
      ->required();
  command.callback([options] { give(*options); });
}

void add_key_command(CLI::App& app) {
  const auto file = std::make_shared<std::string>();
  CLI::App& command =
      *app.add_subcommand("key", "Print an identity's public key, as a grant names a device");
  command.add_option("file", *file, "The identity, created if missing")->required();
  command.callback([file] { std::puts(device_of(load_identity(*file)).c_str()); });
}

}  // namespace

void add_owner_commands(CLI::App& app) {
  add_create_command(app);
  add_order_command(app);
  add_key_command(app);
}

}  // namespace lanternhall
