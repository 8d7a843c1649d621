#include "runtime/session/membership.h"

#include <fmt/format.h>
#include <pwd.h>

#include <algorithm>

#include "core/crypto/cipher_suite.h"
#include "runtime/os/entropy.h"
#include "runtime/session/folder_choice.h"
#include "runtime/session/rendezvous_watch.h"
#include "runtime/state/identity.h"
#include "runtime/text/text.h"

namespace lanternhall {
namespace {

namespace fs = std::filesystem;

template <class... Values>
[[noreturn]] void fail(fmt::format_string<Values...> message, Values&&... values) {
  throw std::runtime_error(printable(fmt::format(message, std::forward<Values>(values)...)));
}

// Empty if the option was not given.
std::string checked_label(std::string_view what, std::string_view given) {
  const std::string_view label = trimmed(given);
  if (label.empty() && !given.empty()) fail("the {} is blank", what);
  if (label.size() > kMaxNameBytes) fail("the {} is longer than {} bytes", what, kMaxNameBytes);
  if (!is_utf8(label)) fail("the {} is not valid UTF-8", what);
  if (printable(label) != label) fail("the {} holds a control character", what);
  return std::string(label);
}

std::string login_name() {
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 4096> strings{};
  getpwuid_r(geteuid(), &entry, strings.data(), strings.size(), &found);
  if (found == nullptr) fail("this user has no login name, so give a name");
  return checked_label("login name", found->pw_name);
}

Invite new_invite(std::string_view rendezvous) {
  Invite invite{Reader(random_secret()).fixed<uint64_t>(), random_secret()};
  for (const HostPort& server : parse_host_ports(rendezvous)) {
    if (server.port == 0) fail("the rendezvous {} needs its real port, not 0", to_string(server));
    if (std::ranges::count(invite.rendezvous, server) == 0) invite.rendezvous.push_back(server);
  }
  if (invite.rendezvous.size() > kMaxRendezvous) {
    fail("a call takes at most {} rendezvous addresses", kMaxRendezvous);
  }
  return invite;
}

struct Resolved {
  std::vector<Address> addresses;
  std::vector<std::string> failures;
};

Resolved resolve_rendezvous(const Invite& invite, const Address& bound) {
  Resolved resolved;
  for (const HostPort& server : invite.rendezvous) {
    try {
      resolved.addresses.push_back(locate_rendezvous(server, bound));
    } catch (const std::runtime_error& error) {
      resolved.addresses.emplace_back();
      resolved.failures.emplace_back(error.what());
    }
  }
  if (resolved.failures.size() == invite.rendezvous.size()) {
    fail("{}", fmt::join(resolved.failures, "; "));
  }
  return resolved;
}

StateFolder open_folder(const CallOptions& options, uint64_t call, const std::string& name,
                        const LookUp& look_up) {
  const bool joins = options.rendezvous.empty();
  if (!options.state_dir.empty()) {
    return joins ? folder_to_join(options.state_dir, call) : StateFolder(options.state_dir);
  }
  const std::string owner = name.empty() ? login_name() : name;
  return joins ? StateFolder(default_folder(call, owner))
               : default_folder_to_start(call, owner, look_up);
}

// A new call in a used folder switches on nothing that was off.
StoredProfile new_profile(ByteView earlier, std::string name, const Invite& invite) {
  const StoredProfile switches = earlier.empty() ? StoredProfile{} : decode_profile(earlier);
  return {.name = std::move(name),
          .invite = invite,
          .microphone = switches.microphone,
          .camera = switches.camera};
}

// The call's rendezvous may have moved.
StoredProfile returning_profile(StateFolder& folder, const Invite& invite, bool joins,
                                bool holds_log) {
  StoredProfile profile = decode_profile(folder.profile());
  if (joins && invite.call != profile.invite.call) {
    fail("the state folder {} belongs to another call; give this call a folder of its own",
         folder.path().native());
  }
  if (joins && !profile.is_retired(invite.secret)) profile.replace_secret(invite.secret);
  profile.invite.rendezvous = invite.rendezvous;
  // The code of a log that was set aside may not be that of the call that is going on.
  if (invite.code && (!profile.invite.code || !holds_log)) profile.invite.code = invite.code;
  profile.ending = Ending::kNone;
  return profile;
}

}  // namespace

Membership open_membership(const CallOptions& options, const Address& bound) {
  const bool joins = options.rendezvous.empty();
  if (!joins && !options.invite.empty()) fail("give a rendezvous or an invite, not both");
  const Invite invite = joins ? parse_invite(options.invite) : new_invite(options.rendezvous);
  const std::string given_name = checked_label("name", options.name);
  const std::string region = checked_label("region", options.region);
  const Resolved servers = resolve_rendezvous(invite, bound);
  const LookUp look_up = [&](const StoredProfile& of) {
    return look_up_call(of, servers.addresses, bound);
  };

  Membership membership{open_folder(options, invite.call, given_name, look_up)};
  auto& [folder, stored, profile, config, warnings] = membership;
  warnings = servers.failures;
  stored = folder.load();
  const Bytes earlier_profile = folder.profile();
  if (!joins && stored.holds_log()) {
    const std::optional<fs::path> aside = set_aside_if_over(folder, look_up);
    if (aside) stored = {};
    warnings.push_back(
        aside ? printable("this is a new call. The earlier one is kept in " + aside->native())
              : "this is the call that you started earlier. For a new one, give a new --state-dir");
  }
  // A run that stored nothing was never in a call, and binds the folder to nothing.
  const bool returning = !stored.header.empty() || stored.holds_log();
  profile = returning ? returning_profile(folder, invite, joins, stored.holds_log())
                      : new_profile(earlier_profile, given_name.empty() ? login_name() : given_name,
                                    invite);
  if (!given_name.empty()) profile.name = given_name;

  const fs::path identity_file =
      options.identity.empty() ? folder.path() / kIdentityFile : fs::path(options.identity);
  if (returning && !fs::exists(identity_file)) {
    fail("the state folder {} needs the identity that made it, and {} is missing",
         folder.path().native(), identity_file.native());
  }
  config = {.suite = &real_suite(),
            .call_secret = profile.invite.secret,
            .invite_code = profile.invite.code,
            .identity = load_identity(identity_file),
            .entropy = random_secret(),
            .rendezvous = servers.addresses,
            .local_addresses = local_addresses(bound),
            .creates_call = !joins && !returning,
            .name = profile.name,
            .region = region,
            .uplink_kbps = options.uplink_kbps,
            .max_children = options.max_children,
            .wall_clock = std::chrono::duration_cast<Duration>(
                std::chrono::system_clock::now().time_since_epoch())};
  const MemberId member = real_suite().member_id_of_identity(config.identity);
  if (returning && member != profile.member) {
    fail("the state folder {} was made with another identity than {}", folder.path().native(),
         identity_file.native());
  }
  profile.member = member;

  folder.set_profile(encode(profile));
  return membership;
}

}  // namespace lanternhall
