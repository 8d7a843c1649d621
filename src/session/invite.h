#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/base/deed.h"
#include "session/host_port.h"

namespace lanternhall {

inline constexpr size_t kMaxRendezvous = 8;
// Version 2 is version 1 with an optional code. A program of wire version 1 refuses the second by
// name.
inline constexpr unsigned kInviteVersion = 2;
// Version 2 with the id of a deed, as every call has had since release 0.6.
inline constexpr unsigned kOwnedInviteVersion = 3;

// All that a newcomer needs. As text: "lh", the version and a dash, then the other fields and a
// checksum in base64url.
struct Invite {
  uint64_t call = 0;  // ties a state folder to its call, even after the secret is replaced
  Secret secret{};
  std::vector<HostPort> rendezvous;
  unsigned version = kInviteVersion;  // unless it has a deed
  // Changed by each kick. A stranger without it waits in the lobby.
  std::optional<Secret> code;
  DeedId deed = DeedId::kNone;
  friend bool operator==(const Invite&, const Invite&) = default;
};

// Of a new call at those servers, which have commas between them. Both secrets are random.
// membership_of() adds the deed.
Result<Invite> new_invite(std::string_view rendezvous, const Secret& for_id, const Secret& secret);

std::string to_string(const Invite& invite);
// A meeting's link is the address of its page, '#' and this, which browsers send to no server. It
// has only small letters and digits, since other programs change or cut a link at anything else:
// "lh", the version and a 'b', then the same bytes in base32.
std::string link_fragment(const Invite& invite);
// The one to publish. It has no code, so no kick changes it.
std::string meeting_fragment(Invite invite);

// A moderator's link lets its holder be that member anywhere. It is a link's fragment, and then
// "0key0b" and the seed of the identity with a checksum, in base32.
std::string moderators_fragment(Invite invite, const Secret& identity);
// Nothing if the text holds only an ordinary invite or link.
Result<std::optional<Secret>> identity_in(std::string_view text);

// See CallId. Empty for a call from before release 0.6.
std::string call_id_of(const Invite& invite);

// See PeerConfig::beacon.
Secret beacon_of(const Invite& invite);

// Finds an invite or a link in whatever is pasted with it. A failure names the
// cause without repeating the text, which is a secret.
Result<Invite> read_invite(std::string_view text);
// Whether an invite, or its first piece, may be in it.
bool has_invite_prefix(std::string_view text);

}  // namespace lanternhall
