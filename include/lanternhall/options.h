#pragma once

#include <cstdint>
#include <string>

namespace lanternhall {

// Who must store an event before it is acknowledged.
enum class Council {
  kMembers,  // the call goes on without servers, but not without most of its voters
  kServers,  // the default: events outlive every member, but wait while the rendezvous is down
};

// How one member takes part in a call. Addresses are HOST:PORT, and empty text means the default.
struct CallOptions {
  // Set exactly one of these two.
  std::string rendezvous;  // starts a call: addresses with commas between, or a page's URL
  std::string invite;      // joins a call

  std::string name;       // unique in the call. Default: the state folder's, else the login name
  std::string listen;     // the one UDP socket. Default: any free port, IPv4 and IPv6
  std::string state_dir;  // default: a folder for this call and name under ~/.local/state
  std::string identity;   // the key's file, created if missing. Default: in the state folder
  std::string region;     // the failure domain. Default: inferred from address and round trips

  uint32_t uplink_kbps = 0;  // a claim, which is checked by measuring. 0: unknown
  uint32_t max_children = 8;

  std::string token;  // for servers whose operator lets only those who have it start calls
  // For a new call: the identity file of its owner, created if missing. Default: this member
  std::string owner;

  // With `invite`: it only lends its machine. It has no tile, voice or say, and leaves after the
  // last person. Everyone can see that it is there. Raise `max_children` to what its uplink can
  // feed.
  bool relay_only = false;
  // The owner's word on who this is, for the key of `identity`. It gives the name too
  std::string grant;
  // A bot: it has no tile, never stands in or votes, and keeps no meeting open
  bool service = false;
};

}  // namespace lanternhall
