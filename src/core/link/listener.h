#pragma once

#include "core/link/transport.h"

namespace lanternhall {

enum class Trust : uint8_t {
  kFull,
  kUnsure,    // is left out of gossip, and has nothing relayed
  kStranger,  // gets no media either, and its word bans nobody
};

// What the log says of one run of a member.
enum class RunStanding : uint8_t { kUnknown, kNewest, kReplaced };

// What the log says of an identity. Only a peer that has caught up can tell a stranger.
enum class Acquaintance : uint8_t { kUnknown, kStranger, kMember, kKicked };

// Beside the one that this peer holds.
struct OtherSecrets {
  std::optional<Secret> likely;  // may be the call's, until the log tells
  std::vector<Secret> retired;   // members who are away may still hold them
  bool own_is_retired = false;   // and not, say, newer than its log
  friend bool operator==(const OtherSecrets&, const OtherSecrets&) = default;
};

// When and where a run tells its duplicate runs how far its log has got.
enum class Leaving : uint8_t {
  kNotYet,      // in their own room, while it goes on
  kInOwnRoom,   // there, as it ends
  kInItsPlace,  // in the call's room, as it ends
};

class LinkListener {
 public:
  virtual ~LinkListener() = default;
  // A body left failed is counted as malformed.
  virtual void on_message(const Contact& from, Channel channel, Reader& body) = 0;
  // Another run of the member is the current one from now on.
  virtual void on_restart(MemberId member) = 0;
  // From a run that is alive, but not its member's current one.
  virtual void on_other_run(const Contact& /*from*/, Channel /*channel*/, Reader& /*body*/) {}
  virtual RunStanding standing_of(MemberId /*member*/, BootId /*boot*/) const {
    return RunStanding::kUnknown;
  }
  // A member says that this peer was kicked.
  virtual void on_banned() = 0;
  // What this run tells other live runs of its own identity, and what one of those has said. True
  // if no restart may go on beside that one.
  virtual void write_to_duplicates(Writer& /*out*/) {}
  virtual bool on_duplicate(BootId /*boot*/, Reader& /*word*/) { return true; }
  // What this run leaves behind for them, or nothing, and what one of them has left.
  virtual void write_final_position(Leaving /*leaving*/, Writer& /*out*/) {}
  virtual bool heeds_final_positions() const { return false; }
  virtual void on_final_position(BootId /*boot*/, Reader& /*word*/) {}
  // A member says that this peer is a stranger, with an invite from before a kick.
  virtual void on_old_invite() {}
  virtual Acquaintance acquaintance(MemberId /*member*/) const { return Acquaintance::kUnknown; }
  // What this peer's log ends in, while it waits to join. Otherwise empty.
  virtual Bytes log_in_waiting() const { return {}; }
  // This peer's log holds all of one that another peer has described so.
  virtual bool holds_all_of(ByteView /*log_in_waiting*/) const { return false; }
  virtual Trust trust_in(MemberId /*member*/) const { return Trust::kFull; }
  // It gets a link by its identity, whichever invite it holds.
  virtual bool may_be_back(MemberId /*member*/) const { return false; }
  virtual OtherSecrets other_secrets() { return {}; }
  // Every kick that was committed by then has been passed to Transport::ban.
  virtual Time kicks_known_at() const { return kLongAgo; }
  // A message on the log's channel may go with a greeting, and so not wait for its answer.
  // `is_listed` if the stranger is known from the rendezvous or its own call, not from a member.
  virtual bool write_early_message(MemberId /*stranger*/, bool /*is_listed*/,
                                   Message& /*message*/) {
    return false;
  }
};

}  // namespace lanternhall
