#pragma once

#include <span>

#include "core/base/address.h"
#include "session/stored_profile.h"

namespace lanternhall {

enum class Listing : uint8_t { kNoAnswer, kNobodyElse, kOthers };

// Asks the rendezvous servers, each at all its addresses, who is in the profile's call, without
// joining it. It is listed as that identity meanwhile, so that a call whose invite has been
// replaced can answer. Sends from the IP address of `bound`. Any one of them may be all that holds
// the call, so it blocks until somebody is listed, until every one has answered for the 4.5 s in
// which a call that goes on is sure to show itself (twice that if answers are lost), or until one
// has been silent for 2 s. If nobody was listed, it then looks under the invites that were
// replaced, unlisted, for another 4.5 s.
Listing look_up_call(const StoredProfile& profile, const Secret& identity,
                     std::span<const std::vector<Address>> servers, const Address& bound);

}  // namespace lanternhall
