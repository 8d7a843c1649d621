#pragma once

#include <optional>

#include "core/link/card.h"

namespace lanternhall::link {

// The first byte of a message on Channel::kLink.
enum class Kind : uint8_t {
  kProbe,
  kAsk,      // the member most wanted, then the tags of the runs that the sender knows
  kCards,    // cards that the asker lacks
  kForward,  // a member, a Passage, then a datagram to pass on to that member
  kForwarded,
  kBanned,
  kPiece,
  kFeedback,  // nothing but the trailer, and padding if it probes the path's largest size
  kFeedbackAsk,
  kCar,  // one datagram of a train
  kTrainResult,
  kBans,
  kBansConfirmed,
  kDownlinkTrainAsk,
  kDownlinkCar,   // one datagram of a train that measures the receiver's downlink
  kTicket,        // from one carrier to another
  kClose,         // the sender has given up the direct route
  kIntroduction,  // the card of a member that the receiver is about to need
  kAskByName,     // members whose cards the sender lacks
  kChanges,       // of others' details
  kChangesWanted,
  kUnban,     // see GuestTable::own_unban
  kBundle,    // see Bundles
  kStranded,  // a page that calls cannot be reached by those who are listed
};

// How a datagram is being relayed.
struct Passage {
  Priority priority : 4;
  uint8_t relays : 3;        // how many relays have passed it on so far
  uint8_t names_sender : 1;  // the sender's id follows, so that later relays learn the way back
};

// Keepalive, hole punch and handshake in one. It may both answer a probe and ask for an answer.
struct Probe {
  uint64_t stamp = 0;            // to be echoed; 0 asks for no answer
  uint64_t echo = 0;             // the stamp that this answers
  uint32_t your_version = 0;     // of the receiver's details, as the sender holds them
  uint16_t contacts_digest = 0;  // a digest of the runs that the sender is in touch with
  Address seen_at;               // where the answered probe came from
  std::optional<Details> details;

  static void fields(auto& self, auto& codec) {
    codec(self.stamp, self.echo, self.your_version, self.contacts_digest, self.seen_at,
          self.details);
  }
};

// Follows a probe on a link that is direct only on demand.
struct DemandNote {
  bool needs_direct = true;
  uint32_t members = 0;        // of the call, as the sender counts them
  Crowd crowd = Crowd::kNone;  // as the sender has seen it, and not as it was told

  static void fields(auto& self, auto& codec) {
    codec(self.needs_direct, self.members);
    codec.trailing_extensions(extension<1>(self.crowd));
  }
};

class LinkMessage : public Message {
 public:
  explicit LinkMessage(Kind kind, Priority priority = Priority::kControl)
      : Message(Channel::kLink, priority) {
    fixed(kind);
  }
};

}  // namespace lanternhall::link
