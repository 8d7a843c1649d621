#pragma once

#include "lanternhall/options.h"
#include "runtime/state/state_folder.h"
#include "runtime/state/switch_file.h"
#include "session/membership.h"

namespace lanternhall {

// The state folder that a person's options mean, made ready for a session.
struct OpenFolder {
  StateFolder folder;
  SwitchFile switch_file;
  Membership membership;
};

// For a peer whose socket is bound to `bound`. Blocks on the disk and the name service.
// Throws std::runtime_error, naming the cause.
OpenFolder open_folder_for(const CallOptions& options, const Address& bound);

// The same for a member that has stored nothing, and will store nothing.
Membership membership_without_folder(const CallOptions& options, const Secret& identity,
                                     const Address& bound);

}  // namespace lanternhall
