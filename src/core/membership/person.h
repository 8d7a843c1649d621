#pragma once

#include <vector>

#include "core/log/store/entry.h"
#include "core/membership/roster.h"

namespace lanternhall::control {

enum class Presence : uint8_t { kPresent, kLeft, kExpired, kKicked };

// What the ledger knows of one identity. It is kept after the member has gone, so that its name,
// rights, mutes and kicks outlast an absence.
struct Device {
  Member member;
  BootId boot{};
  PublicKey key{};
  Position incarnation = 0;
  uint64_t last_request = 0;
  Presence presence = Presence::kPresent;
  uint64_t lines = 0;             // how many lines of chat that run has written
  Position reads_after = 0;       // where the meeting that first admitted it began
  Position microphone_muted = 0;  // where that run was last told to switch its microphone off
  uint64_t demoted_ms = 0;        // only a grant that was issued later makes it a moderator
  Position gone_at = 0;           // where it last left. Verdicts rest on it from Rules::kFourth on
  bool is_retired = false;        // its account has since joined from another device

  // The snapshots of release 0.6.0 lack the rest, so no verdict rests on them.
  uint64_t gone_ms = 0;    // when it was last dropped, by the clock of that host
  uint64_t kicked_ms = 0;  // when its account was last kicked, by the servers' date
  bool was_kicked_as_moderator = false;
  // Its account was banned on another device. It may read nothing while the ban stands.
  bool is_barred = false;
  bool was_barred = false;  // that ban has been lifted since it last joined
  // Its run last joined because its meeting had timed out while it was on the roster.
  bool has_resumed = false;
  bool said_goodbye = false;          // before it was last dropped, as a closing tab does
  Rules known_rules = Rules::kFirst;  // see Entry

  static void fields(auto& self, auto& codec) {
    codec(self.member.id, self.member.moderator, self.member.muted, self.boot, self.incarnation,
          self.last_request, self.presence);
    if (self.presence == Presence::kPresent) codec(self.key);
    codec.require(self.presence <= Presence::kKicked);
  }
  bool is_shut_out() const { return presence == Presence::kKicked || is_barred; }
  // The member is an appointed moderator, and not a stand-in. It need not be present.
  bool is_appointed() const { return member.appointed() && !is_shut_out(); }
  bool may_be_running() const {
    return presence == Presence::kPresent || presence == Presence::kExpired;
  }
  // It is a guest that has said goodbye, or whose account has moved on. Anyone else who is not
  // kicked may be back at any moment.
  bool is_former_guest() const {
    return !member.appointed() && (presence == Presence::kLeft || (presence == Presence::kExpired &&
                                                                   (said_goodbye || is_retired)));
  }
};

// Whoever is behind a device: an account with all of its devices, or one device that has no
// account. Bans, demotions, mutes, names and ballots are the person's. Only a promotion stays with
// a device, because the keeper needs a moderator's signature for each identity that it takes for a
// moderator.
struct Person {
  // In the order of their last joins. It is empty for an account that the ledger does not know.
  std::vector<const Device*> devices;

  // The device that holds the person's mute and role, and the only one that may be present.
  const Device* latest() const { return devices.empty() ? nullptr : devices.back(); }
  // The device on which the person was kicked, if the ban stands.
  const Device* banned() const;
  // The devices besides that one which the keeper takes for moderators.
  std::vector<const Device*> promoted_besides(const Device* device) const;
  bool is_promoted() const { return !promoted_besides(nullptr).empty(); }
  // The person has been demoted, or kicked as a moderator.
  bool has_lost_role() const;
  // When the person was last demoted or kicked, or 0.
  uint64_t role_ended_ms() const;
};

}  // namespace lanternhall::control
