#include "runtime/session/membership.h"

#include <fmt/format.h>
#include <pwd.h>

#include <algorithm>

#include "core/crypto/cipher_suite.h"
#include "runtime/os/entropy.h"
#include "runtime/session/folder_choice.h"
#include "runtime/session/rendezvous_watch.h"
#include "runtime/state/identity.h"
#include "runtime/state/mappings_file.h"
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

Located locate_and_warn(const std::vector<HostPort>& names, const Address& bound,
                        std::vector<std::string>& warnings) {
  Located servers = locate_rendezvous(names, bound);
  warnings.insert(warnings.end(), servers.failures.begin(), servers.failures.end());
  return servers;
}

void require_one(const Located& servers) {
  if (servers.failures.size() == servers.addresses.size()) {
    fail("{}", fmt::join(servers.failures, "; "));
  }
}

// Members may still be at any known server. The first always holds the call, which is how earlier
// invites find it, so the known ones keep their places.
std::vector<HostPort> known_and_given(std::vector<HostPort> servers,
                                      const std::vector<HostPort>& given) {
  for (const HostPort& server : given) {
    if (std::ranges::count(servers, server) == 0) servers.push_back(server);
  }
  return servers;
}

// Of too many, the last are left out, but never all that were given: the rest may be gone for good.
std::vector<HostPort> as_many_as_fit(std::vector<HostPort> servers,
                                     const std::vector<HostPort>& given) {
  servers.resize(std::min(servers.size(), kMaxRendezvous));
  if (std::ranges::find_first_of(servers, given) == servers.end()) servers.back() = given.front();
  return servers;
}

// Makes `invite` that of the earlier call. `located` are the given servers, and then the invite's.
void return_to(const Invite& earlier, const Address& bound, Invite& invite, Located& located,
               std::vector<std::string>& warnings) {
  const std::vector<HostPort> given = std::exchange(invite, earlier).rendezvous;
  invite.rendezvous = as_many_as_fit(known_and_given(earlier.rendezvous, given), given);
  if (invite.rendezvous != given) located = locate_rendezvous(invite.rendezvous, bound);
  warnings.emplace_back(
      "this is the call that you started earlier. For a new one, give a new --state-dir");
  if (std::ranges::is_permutation(invite.rendezvous, given)) return;
  std::vector<std::string> names;
  for (const HostPort& server : invite.rendezvous) names.push_back(to_string(server));
  warnings.push_back(
      fmt::format("members may still be at the call's earlier rendezvous, so it uses {}",
                  fmt::join(names, ",")));
}

// Nothing tells whether the given invite or the stored one names the newer servers. The given ones
// keep their places, and the last place is the folder's if it would have none.
void add_known_servers(const Invite& stored, Invite& invite) {
  invite.rendezvous =
      as_many_as_fit(known_and_given(invite.rendezvous, stored.rendezvous), stored.rendezvous);
}

LookUp look_up_with(const CallOptions& options, const std::vector<HostPort>& given,
                    const Address& bound) {
  return [&](const StoredProfile& of, const fs::path& in_folder) {
    const fs::path file = options.identity.empty() ? in_folder : fs::path(options.identity);
    const std::vector<HostPort> all = known_and_given(of.invite.rendezvous, given);
    return look_up_call(of, fs::exists(file) ? load_identity(file) : random_secret(),
                        locate_rendezvous(all, bound).addresses, bound);
  };
}

ChosenFolder choose_folder(const CallOptions& options, uint64_t call, const std::string& name,
                           const LookUp& look_up) {
  const bool joins = options.rendezvous.empty();
  if (!options.state_dir.empty()) {
    return joins ? given_folder_to_join(options.state_dir, call)
                 : given_folder_to_start(options.state_dir);
  }
  const std::string owner = name.empty() ? login_name() : name;
  return joins ? default_folder(call, owner) : default_folder_to_start(call, owner, look_up);
}

// Release 0.3 left such a folder with no log of its own until it had joined again.
bool has_log_set_aside(const StateFolder& folder) {
  return std::ranges::any_of(fs::directory_iterator(folder.path()),
                             [](const auto& entry) { return is_set_aside(entry.path()); });
}

// `owner` is null if the folder is bound to nobody.
Secret identity_for(const StateFolder& folder, const fs::path& file, const StoredProfile* owner) {
  if (owner != nullptr && !fs::exists(file)) {
    fail("the state folder {} needs the identity that made it, and {} is missing",
         folder.path().native(), file.native());
  }
  const Secret identity = load_identity(file);
  if (owner != nullptr && real_suite().member_id_of_identity(identity) != owner->member) {
    fail("the state folder {} was made with another identity than {}", folder.path().native(),
         file.native());
  }
  return identity;
}

// Newest first, and the stored one too, since the given one may be outdated. The log may lack any
// of them: releases up to 0.3 logged no first secret, and kept no replaced one in a snapshot.
std::vector<Secret> known_secrets(const StoredProfile& profile) {
  std::vector<Secret> secrets{profile.invite.secret};
  secrets.insert(secrets.end(), profile.retired.rbegin(), profile.retired.rend());
  return secrets;
}

// It is read first, since one that cannot be written still tells an old folder.
Bytes take_up_mark(StateFolder& folder, uint64_t call, MemberId member,
                   std::vector<std::string>& warnings) {
  Bytes mark;
  const std::string failure = failure_of([&] {
    const fs::path file = path_of_mark(call, member, folder);
    mark = MarkFile::read(file);
    folder.keep_marks_in(file);
  });
  if (!failure.empty())
    warnings.push_back("an old copy of the state folder may go unnoticed: " + failure);
  return mark;
}

Duration unix_time() {
  return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
}

std::string damage_in(const StateFolder& folder) {
  return printable(fmt::format(
      "the state folder {} is damaged: {} of its older entries cannot be read, so members who "
      "missed them must get them from someone else",
      folder.path().native(), folder.damaged_records()));
}

}  // namespace

Membership open_membership(const CallOptions& options, const Address& bound) {
  const bool joins = options.rendezvous.empty();
  if (!joins && !options.invite.empty()) fail("give a rendezvous or an invite, not both");
  Invite invite = joins ? parse_invite(options.invite) : new_invite(options.rendezvous);
  std::string name = checked_label("name", options.name);
  const std::string region = checked_label("region", options.region);
  const std::vector<HostPort> given = invite.rendezvous;
  std::vector<std::string> warnings;
  // For `join` the folder may know others, which a silent name must not hold up.
  Located servers = joins ? Located{} : locate_and_warn(given, bound, warnings);
  if (!joins) require_one(servers);
  auto [folder, own_identity, switches] =
      choose_folder(options, invite.call, name, look_up_with(options, given, bound));
  StoredState stored = folder.load();
  if (folder.damaged_records() > 0) warnings.push_back(damage_in(folder));

  // Only a run that was let in gets a log. Any other binds the folder to nothing.
  const bool used = stored.holds_log() || (!stored.header.empty() && has_log_set_aside(folder));
  StoredProfile profile;
  if (used || !stored.header.empty()) profile = decode_profile(folder.profile());
  std::optional<StoredProfile> earlier;
  if (!joins) earlier = used ? profile : former_profile(folder);
  if (earlier) {
    return_to(earlier->invite, bound, invite, servers, warnings);
    if (name.empty()) name = checked_label("name", earlier->name);
  } else if (used && invite.call != profile.invite.call) {
    fail("the state folder {} belongs to another call; give this call a folder of its own",
         folder.path().native());
  } else if (used) {
    add_known_servers(profile.invite, invite);
  } else if (const auto noted = noted_invite(folder.path()); noted && noted->call == invite.call) {
    add_known_servers(*noted, invite);
  }
  if (joins) servers = locate_and_warn(invite.rendezvous, bound, warnings);
  require_one(servers);
  if (name.empty()) name = used ? profile.name : login_name();
  const Secret identity =
      identity_for(folder, options.identity.empty() ? own_identity : fs::path(options.identity),
                   used ? &profile : nullptr);
  const MemberId member = real_suite().member_id_of_identity(identity);
  // Even with no log, the header may hold a vote.
  const bool returning = invite.call == profile.invite.call && member == profile.member;
  if (!returning) {
    profile = {.member = member};
    stored = {};
  }
  invite = profile.brought_up_to_date(invite);
  if (!used) {
    profile.name = name;
    profile.invite = invite;
  }
  profile.kicked = false;
  profile.switches = switches;

  stored.mark = take_up_mark(folder, invite.call, member, warnings);
  SwitchFile switch_file(folder.path(), switches);
  returning ? folder.set_profile(encode(profile)) : folder.start_over(encode(profile));
  if (!joins && options.state_dir.empty()) note_start(invite.call, name);
  const std::vector<Address> places = places_for(invite.rendezvous, servers);
  PeerConfig config{.suite = &real_suite(),
                    .call_secret = invite.secret,
                    .other_secrets = known_secrets(profile),
                    .invite_code = invite.code,
                    .beacon = beacon_of(invite),
                    .identity = identity,
                    .entropy = random_secret(),
                    .rendezvous = places,
                    .spare_rendezvous = places.size() - invite.rendezvous.size(),
                    .local_addresses = local_addresses(bound),
                    .creates_call = !joins && !earlier,
                    .is_set_aside = is_set_aside(fs::canonical(folder.path())),
                    .name = name,
                    .region = region,
                    .uplink_kbps = options.uplink_kbps,
                    .max_children = options.max_children,
                    .wall_clock = unix_time(),
                    .earlier_mappings = read_mappings(folder.path()),
                    .folders_code = profile.invite.code};
  return {std::move(folder), std::move(stored), std::move(switch_file), std::move(profile),
          std::move(invite), std::move(config), std::move(warnings),    given};
}

}  // namespace lanternhall
