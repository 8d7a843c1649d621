#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/base/address.h"
#include "core/base/deed.h"
#include "core/base/ids.h"
#include "core/base/time.h"
#include "core/boundary/council_policy.h"

namespace lanternhall {

class CipherSuite;

inline constexpr size_t kMaxNameBytes = 96;  // 32 letters of Thai or Devanagari

// What an earlier run last gave to Driver::keep_mappings, and how long ago.
struct EarlierMappings {
  uint32_t count = 0;
  Duration age{};
};

struct PeerConfig {
  const CipherSuite* suite = nullptr;
  Secret call_secret{};               // from the invite
  std::vector<Secret> other_secrets;  // secrets that the call may have instead, until the log says
  std::optional<Secret> invite_code;  // from the invite too, once anyone has been kicked
  std::optional<Secret> beacon;       // the same in every invite that the call ever has
  DeedId deed = DeedId::kNone;        // likewise, if the call has an owner
  Secret identity{};                  // seed of the member's signing key
  Secret entropy{};                   // fresh for each run, never stored
  std::vector<Address> rendezvous;
  // This many addresses at the end of `rendezvous` are further addresses of the servers' names, or
  // are unknown. Another server may be behind each, so a peer that cannot find its call asks there
  // too.
  size_t spare_rendezvous = 0;
  std::vector<Address> local_addresses;    // where its socket can be reached without crossing a NAT
  std::array<Address, 2> default_sources;  // of the machine's default routes, as far as known
  bool creates_call = false;               // ignored if the stored state already holds a log
  // Its identity comes from a moderator's link, so an empty log does not mean that it has lost
  // anything.
  bool is_linked_device = false;
  CouncilPolicy council = kDefaultCouncilPolicy;  // of a call that this peer creates
  std::optional<PublicKey> owner;                 // of such a call, unless it is this member
  std::string token;          // that the servers' operator may ask of whoever creates a call
  bool is_set_aside = false;  // its log is one that the call went on without
  bool is_tab = false;        // a browser tab may vanish with its storage, so it holds no seat
  // It reaches the servers by WebSockets, and tells of those that broke: see handle_reconnection().
  bool has_streams_to_servers = false;
  bool relay_only = false;  // as in Member
  bool is_service = false;  // see Member
  // The invite names none of `rendezvous`, which may be other servers than the call's.
  bool guesses_servers = false;
  std::string name;
  std::string grant;         // the owner's word on who this is. See Grant
  std::string region;        // empty: derived from the public address
  uint32_t uplink_kbps = 0;  // only a claim; 0: unknown
  uint32_t max_children = 8;
  Duration wall_clock{};  // Unix time at the start. It only dates events and histories
  EarlierMappings earlier_mappings;
  std::vector<uint8_t> applied_requests;
  bool may_retry = false;  // this run may repeat an earlier run's requests, under their tokens
  // The code that the call had when this state folder was last in it. The invite's may be later.
  std::optional<Secret> folders_code;
};

}  // namespace lanternhall
