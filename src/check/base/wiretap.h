#pragma once

#include <absl/container/flat_hash_set.h>

#include "check/base/forwarding_suite.h"
#include "check/base/synthetic.h"

namespace lanternhall::check {

// One direction of one encrypted link, named after its key. Never 0.
using LinkId = uint64_t;

// The peer is at one end of the link. Told once, before anything else names the link at that end.
struct LinkEnd {
  LinkId link = 0;
  bool sends = false;
};
// A datagram that came over the link held this packet, or else kOpaqueBytes that are no packet's,
// or else part of a packet's head.
struct Opened {
  LinkId link = 0;
  std::optional<Sighting> packet;
  std::optional<uint32_t> cut_head;  // as from find_cut_heads()
};
struct Sealed {
  LinkId link = 0;
  Sighting packet;
  LinkId during = 0;        // as in a Delivery
  bool for_others = false;  // inside a datagram between two others, which the peer only relays
};

// A run of this many unrecognised bytes is longer than any packet's headers, so it may be parity or
// the rest of a split packet.
inline constexpr size_t kOpaqueBytes = 256;

// A peer's cipher suite, which shows the checker what really came and went, and over which link.
// Nothing that the peer says about itself has a part in that.
class Wiretap final : public ForwardingSuite {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void overhear(const LinkEnd& fact) = 0;
    virtual void overhear(const Opened& fact) = 0;
    virtual void overhear(const Sealed& fact) = 0;
  };

  Wiretap(const CipherSuite& suite, Listener& listener)
      : ForwardingSuite(suite), listener_(listener) {}

  // The link that brought the packets which the peer is handling, or 0.
  LinkId handling() const { return handling_; }
  // Call when Peer::handle_datagram has returned.
  void on_handled() {
    handling_ = 0;
    holds_sealed_ = false;
  }

  void seal(TrafficKey& key, uint64_t number, ByteView header, ByteView plain,
            std::span<uint8_t> out) const override;
  bool open(TrafficKey& key, uint64_t number, ByteView header,
            std::span<uint8_t> sealed) const override;

 private:
  LinkId link_of(const TrafficKey& key, bool sends) const;

  Listener& listener_;
  mutable absl::flat_hash_set<LinkId> told_;
  mutable std::vector<Sighting> found_;
  mutable std::vector<Sighting> nested_;
  mutable bool holds_sealed_ = false;  // what it last opened had packets under a second seal
  mutable std::vector<uint32_t> cut_heads_;
  mutable LinkId handling_ = 0;
};

}  // namespace lanternhall::check
