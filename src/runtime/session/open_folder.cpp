#include "runtime/session/open_folder.h"

#include <fmt/format.h>
#include <pwd.h>

#include <algorithm>

#include "core/crypto/cipher_suite.h"
#include "core/membership/grant.h"
#include "runtime/os/entropy.h"
#include "runtime/os/or_throw.h"
#include "runtime/session/folder_choice.h"
#include "runtime/session/group_choice.h"
#include "runtime/session/rendezvous_watch.h"
#include "runtime/state/call_note.h"
#include "runtime/state/identity.h"
#include "runtime/state/mappings_file.h"
#include "runtime/state/migrate/mark.h"
#include "session/groups.h"
#include "session/text.h"

namespace lanternhall {
namespace {

namespace fs = std::filesystem;

template <class... Values>
[[noreturn]] void fail(fmt::format_string<Values...> message, Values&&... values) {
  throw std::runtime_error(printable(fmt::format(message, std::forward<Values>(values)...)));
}

// Empty if the option was not given.
std::string label(std::string_view what, std::string_view given) {
  return or_throw(checked_label(what, given));
}

std::string login_name() {
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 4096> strings{};
  getpwuid_r(geteuid(), &entry, strings.data(), strings.size(), &found);
  if (found == nullptr) fail("this user has no login name, so give a name");
  return label("login name", found->pw_name);
}

Located locate_and_warn(const std::vector<HostPort>& names, const Address& bound,
                        std::vector<Reason>& warnings) {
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
void return_to(const Invite& earlier, bool were_drawn, const Address& bound, Invite& invite,
               Located& located, std::vector<Reason>& warnings) {
  const std::vector<HostPort> given = std::exchange(invite, earlier).rendezvous;
  if (!were_drawn)  // a call stays in its group
    invite.rendezvous = as_many_as_fit(known_and_given(earlier.rendezvous, given), given);
  if (invite.rendezvous != given) located = locate_rendezvous(invite.rendezvous, bound);
  warnings.emplace_back(
      Cause::kEarlierCall,
      "this is the call that you started earlier. For a new one, give a new --state-dir");
  if (were_drawn || std::ranges::is_permutation(invite.rendezvous, given)) return;
  std::vector<std::string> names;
  for (const HostPort& server : invite.rendezvous) names.push_back(to_string(server));
  warnings.emplace_back(
      fmt::format("members may still be at the call's earlier rendezvous, so it uses {}",
                  fmt::join(names, ",")));
}

// Nothing tells whether the given invite or the stored one names the newer servers. The given ones
// keep their places, and the last place is the folder's if it would have none.
void add_known_servers(const Invite& stored, Invite& invite) {
  invite.rendezvous =
      as_many_as_fit(known_and_given(invite.rendezvous, stored.rendezvous), stored.rendezvous);
}

Invite invite_for(const CallOptions& options) {
  const std::string& given = options.rendezvous;
  if (given.empty()) return or_throw(read_invite(options.invite));
  return or_throw(
      new_invite(is_url(given) ? draw_servers_of(given) : given, random_secret(), random_secret()));
}

ChosenFolder choose_folder(const CallOptions& options, uint64_t call, const std::string& name) {
  const bool joins = options.rendezvous.empty();
  if (!options.state_dir.empty()) {
    return joins ? given_folder_to_join(options.state_dir, call)
                 : given_folder_to_start(options.state_dir);
  }
  const std::string owner = name.empty() ? login_name() : name;
  return joins ? default_folder(call, owner) : default_folder_to_start(call, owner);
}

// That of a moderator's link. It never replaces another.
void take_linked_identity(const Secret& identity, const fs::path& file,
                          const StoredProfile* owner) {
  if ((owner != nullptr && real_suite().member_id_of_identity(identity) != owner->member) ||
      load_identity(file, identity) != identity) {
    fail("{} is another identity than that of the moderator's link, so give a new --state-dir",
         file.native());
  }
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

Bytes mark_of(const StateFolder& folder, uint64_t call, MemberId member) {
  Bytes mark;
  failure_of([&] { mark = read_mark(path_of_mark(call, member, folder)); });  // with no home, none
  return mark;
}

std::string damage_in(const StateFolder& folder) {
  return printable(fmt::format(
      "the state folder {} is damaged: {} of its older entries cannot be read, so members who "
      "missed them must get them from someone else",
      folder.path().native(), folder.damaged_records()));
}

void warn_of_folder(const std::string& given, const StateFolder& folder,
                    std::vector<Reason>& warnings) {
  if (given.starts_with('~') || given.find("://") != std::string::npos) {
    warnings.emplace_back(printable(fmt::format(
        "'{}' is taken as a path, so the state folder is {}", given, folder.path().native())));
  }
  if (folder.damaged_records() > 0) warnings.emplace_back(damage_in(folder));
}

void warn_of_key(const fs::path& key, std::vector<Reason>& warnings) {
  if ((fs::status(key).permissions() & fs::perms::others_read) == fs::perms::none) return;
  warnings.emplace_back(printable(fmt::format(
      "other users can read the identity file {}, and its mode cannot be changed", key.native())));
}

std::string branch_kept_in(const fs::path& copy) {
  return printable(
      fmt::format("the events that the call went on without are kept in {}, and `lanternhall "
                  "events --state-dir` prints them",
                  copy.native()));
}

void refuse_contradictions(const CallOptions& options, bool joins) {
  if (!joins && !options.invite.empty()) fail("give a rendezvous or an invite, not both");
  if (!joins && options.relay_only) fail("a member that only relays cannot start a call");
  if (joins && !options.owner.empty()) fail("only a new call can be given an owner");
}

std::string name_in(const CallOptions& options) {
  std::string name = label("name", options.name);
  if (!name.empty() || options.grant.empty()) return name;
  return label("name", or_throw(read_grant(trimmed(options.grant))).name);
}

std::optional<PublicKey> owner_in(const CallOptions& options, std::vector<Reason>& warnings) {
  if (options.owner.empty()) return std::nullopt;
  if (std::string notice = notice_of_new_owner(options.owner); !notice.empty())
    warnings.emplace_back(std::move(notice));
  return real_suite().signing_key(load_identity(options.owner)).key;
}

void configure(PeerConfig& config, const CallOptions& options, const Invite& invite,
               const Located& servers, const Address& bound) {
  config.rendezvous = places_for(invite.rendezvous, servers);
  config.spare_rendezvous = config.rendezvous.size() - invite.rendezvous.size();
  config.local_addresses = local_addresses(bound);
  config.default_sources = default_sources();
  config.uplink_kbps = options.uplink_kbps;
  config.max_children = options.max_children;
  config.relay_only = options.relay_only;
  config.is_service = options.service;
  config.token = options.token;
}

}  // namespace

OpenFolder open_folder_for(const CallOptions& options, const Address& bound) {
  const bool joins = options.rendezvous.empty();
  refuse_contradictions(options, joins);
  Invite invite = invite_for(options);
  const std::optional<Secret> linked = or_throw(identity_in(options.invite));
  std::string name = name_in(options);
  const std::string region = label("region", options.region);
  const std::vector<HostPort> given = invite.rendezvous;
  std::vector<Reason> warnings;
  // For `join` the folder may know others, which a silent name must not hold up.
  Located servers = joins ? Located{} : locate_and_warn(given, bound, warnings);
  if (!joins) require_one(servers);
  auto [folder, own_identity, switches] = choose_folder(options, invite.call, name);
  StoredState stored = folder.load();
  warn_of_folder(options.state_dir, folder, warnings);

  // Only a run that was let in gets a log. Any other binds the folder to nothing.
  const bool used = stored.holds_log() || (!stored.header.empty() && has_log_set_aside(folder));
  StoredProfile profile;
  // A run whose disk took nothing more may still have made requests, which this one may retry.
  if (auto read = decode_profile(folder.profile()); read || used || !stored.header.empty())
    profile = or_throw(std::move(read));
  std::optional<StoredProfile> earlier;
  if (!joins) earlier = used ? profile : former_profile(folder);
  if (earlier) {
    return_to(earlier->invite, is_url(options.rendezvous), bound, invite, servers, warnings);
    if (name.empty()) name = label("name", earlier->name);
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
  const fs::path key = options.identity.empty() ? own_identity : fs::path(options.identity);
  if (linked) take_linked_identity(*linked, key, used ? &profile : nullptr);
  const Secret identity = identity_for(folder, key, used ? &profile : nullptr);
  warn_of_key(key, warnings);
  const std::optional<PublicKey> owner = earlier ? std::nullopt : owner_in(options, warnings);
  profile.switches = switches;
  Membership membership = or_throw(membership_of({.invite = invite,
                                                  .creates_call = !joins && !earlier,
                                                  .owner = owner,
                                                  .is_linked_device = linked.has_value(),
                                                  .name = name,
                                                  .region = region,
                                                  .grant = options.grant,
                                                  .identity = identity,
                                                  .entropy = random_secret(),
                                                  .stored = std::move(stored),
                                                  .profile = std::move(profile),
                                                  .was_let_in = used}));
  membership.stored.mark = mark_of(folder, invite.call, membership.profile.member);
  SwitchFile switch_file(folder.path(), switches);
  const Bytes encoded = encode(membership.profile);
  if (membership.has_forked) warnings.emplace_back(branch_kept_in(folder.keep_copy(encoded)));
  membership.starts_over ? folder.start_over(encoded) : folder.set_profile(encoded);
  if (!joins && options.state_dir.empty()) note_start(invite.call, name);

  configure(membership.config, options, invite, servers, bound);
  membership.config.is_set_aside = is_set_aside(fs::canonical(folder.path()));
  membership.config.earlier_mappings = read_mappings(folder.path());
  membership.given_rendezvous = is_url(options.rendezvous) ? invite.rendezvous : given;
  membership.warnings = std::move(warnings);
  return {std::move(folder), std::move(switch_file), std::move(membership)};
}

Membership membership_without_folder(const CallOptions& options, const Secret& identity,
                                     const Address& bound) {
  const bool joins = options.rendezvous.empty();
  const Invite invite = invite_for(options);
  const Located servers = locate_rendezvous(invite.rendezvous, bound);
  require_one(servers);
  // As with a moderator's link, an empty log does not mean that one has been lost.
  Membership membership = or_throw(membership_of({.invite = invite,
                                                  .creates_call = !joins,
                                                  .is_linked_device = joins,
                                                  .name = options.name,
                                                  .identity = identity,
                                                  .entropy = random_secret()}));
  configure(membership.config, options, invite, servers, bound);
  return membership;
}

}  // namespace lanternhall
