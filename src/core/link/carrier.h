#pragma once

#include <string_view>

#include "core/boundary/context.h"
#include "core/link/link.h"
#include "core/link/make_carrier.h"

namespace lanternhall::link {

class Directory;
class Identity;
class Paths;
class Sender;

// The hop limit of a datagram that has none.
inline constexpr uint8_t kAllTheWay = 0;

// Where another member, or a rendezvous, says that it sees this peer.
struct Sighting {
  Address witness;
  Address seen_at;
  Address seen_before;  // by the same witness
};

// Only the context and the identity may be used while the carrier is being made.
struct CarrierParts {
  Context& context;
  const Identity& identity;
  Directory& directory;
  Sender& sender;
  Paths& paths;
};

// Makes direct connections to other members, and moves datagrams over them. UDP is one carrier, and
// a browser's peer connections are another. Keys, probes, relays and pacing are the same for all.
//
// A connection goes by an address, which may be a made-up one. The carrier tells Paths when one is
// up or down, and Links::on_datagram() takes what arrives. It need not connect to everyone: a link
// that it leaves out goes through another member.
class Carrier {
 public:
  using Addresses = ShortList<Address, 3 + Details::kMaxLocals>;
  struct Needs {
    std::span<const MemberId> members;  // that are worth reaching directly
    bool is_anchor = false;             // newcomers depend on this peer for their first connection
  };
  struct News {
    bool card_changed = false;    // describe() would now give something else
    bool for_rendezvous = false;  // a member is waiting to read the card there
  };
  enum class Progress : uint8_t {
    kIntroduced,  // the other end has been told of this peer
    kTried,       // a round of probes went out
    kMet,         // a datagram came straight from the other end
  };

  virtual ~Carrier() = default;

  // Puts on this peer's card how it is reached: its addresses, NAT, region and partners.
  virtual void describe(Details& ours) const = 0;
  // A direct route is wanted. Gives the addresses that are worth a probe now, which may be none.
  // It is called again for each round of probes.
  virtual Addresses connect(Link& link) = 0;
  // Neither end needs the direct route any more.
  virtual void disconnect(Link& /*link*/) {}
  // What the carrier at the other end has sent with Sender::send_ticket().
  virtual void on_ticket(Link& /*link*/, ByteView /*ticket*/) {}
  // Returns false if the carrier refuses the datagram. Nothing is queued or sent again.
  virtual bool send(const Address& to, ByteView datagram, Cargo cargo, uint8_t hops) = 0;
  // True if the datagram was the carrier's own, and is not for the links.
  virtual bool receive(const Address& /*from*/, ByteView /*datagram*/) { return false; }
  // The size of the largest IP packet. No larger size is probed for, and flow::kLeastMtu is always
  // assumed to work.
  virtual size_t largest_packet(const Address& /*to*/) const { return kMaxDatagramBytes; }
  // Returns false while such a datagram would be dropped in the carrier, or would wait there for
  // long. Both ends would mistake either for a slow link, so the datagram is then not even sealed.
  virtual bool takes(const Address& /*to*/, Priority /*priority*/) const { return true; }
  // Whether it can spare that many datagrams now for a train, which then follows at once.
  virtual bool takes_padding(const Address& /*to*/, size_t /*datagrams*/) { return true; }

  // This is called a few times a second, and when cards have arrived. It is the time to open and
  // close connections.
  virtual News review(const Needs& /*needs*/) { return {}; }
  virtual void on_timer() {}
  virtual Time deadline() const { return kNever; }
  // Why members that have been found cannot be reached, in words for a user. Empty if unknown.
  virtual Reason trouble() const { return {}; }

  // The rest is for a carrier that crosses NATs by the links' own probes.

  // Returns true if the sighting shows that this peer's address has changed.
  virtual bool on_sighting(const Sighting& /*sighting*/) { return false; }
  virtual void on_progress(Link& /*link*/, Progress /*progress*/) {}
  // That address answered a datagram with "port unreachable".
  virtual void on_refused(const Address& /*address*/) {}
  // The hop limit of a probe to that address, or nothing if none may go now.
  virtual std::optional<uint8_t> probe_hops(const Link& /*link*/, const Address& /*to*/) const {
    return kAllTheWay;
  }
  // The link is to be probed no later than this.
  virtual Time probe_due(const Link& /*link*/) const { return kNever; }
};

}  // namespace lanternhall::link
