#pragma once

#include "core/boundary/config.h"
#include "core/boundary/reason.h"
#include "core/boundary/storage.h"
#include "session/stored_profile.h"

namespace lanternhall {

// A person who wants to be in a call, and all that is stored for them.
struct Applicant {
  Invite invite;
  bool creates_call = false;       // the invite is from new_invite()
  std::optional<PublicKey> owner;  // of that call, unless it is this person
  bool is_linked_device = false;
  std::string name;  // empty: the stored one
  std::string region;
  std::string grant;
  Secret identity{};      // random when first made, and stored by the platform
  Secret entropy{};       // random, and fresh for each run
  Duration wall_clock{};  // Unix time
  StoredState stored;
  StoredProfile profile;  // as last saved. The default if there is none
  bool was_let_in = stored.holds_log();
};

// A person's place in a call. Before a session starts from it, the platform stores the profile,
// and gives `config` the addresses of the rendezvous and its own.
struct Membership {
  // What was stored is of another call or person. It must go in the same step as the profile comes.
  bool starts_over = false;
  StoredProfile profile;
  StoredState stored;
  // This and the name in `config` are what this run tries. The call has yet to confirm them.
  Invite invite;
  PeerConfig config;
  // The servers that the user named. The invite may also name those that were stored.
  std::vector<HostPort> given_rendezvous;
  std::vector<Reason> warnings;  // for the session to pass on
  bool has_forked = false;  // so it starts over, and the platform first sets the stored log aside
};

Result<Membership> membership_of(Applicant applicant);

// That identity's public key, as a grant names its device.
std::string device_of(const Secret& identity);

// A name or a region without the space around it, if it is fit to be one. Empty stays empty.
Result<std::string> checked_label(std::string_view what, std::string_view given);

}  // namespace lanternhall
