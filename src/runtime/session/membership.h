#pragma once

#include "core/boundary/config.h"
#include "lanternhall/options.h"
#include "runtime/session/stored_profile.h"
#include "runtime/state/state_folder.h"

namespace lanternhall {

// A person's place in a call, worked out from their options and whatever their folder holds.
struct Membership {
  StateFolder folder;
  StoredState stored;
  SwitchFile switch_file;
  StoredProfile profile;
  // This and the name in `config` are what this run tries. The call has yet to confirm them.
  Invite invite;
  PeerConfig config;
  std::vector<std::string> warnings;
  // The invite also names the servers that the folder knows.
  std::vector<HostPort> given_rendezvous;
};

// For a peer whose socket is bound to `bound`. Blocks on the disk and the name service.
// Throws std::runtime_error, naming the cause.
Membership open_membership(const CallOptions& options, const Address& bound);

}  // namespace lanternhall
