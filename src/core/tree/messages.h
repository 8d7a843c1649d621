#pragma once

#include <optional>
#include <tuple>
#include <variant>

#include "core/link/transport.h"
#include "core/tree/label.h"

namespace lanternhall::tree {

// Starts every datagram on Channel::kFeed.
struct FeedHeader {
  Generation generation;
  Position position;
  auto fields() { return std::tie(generation, position); }
};

struct Prepare {
  Generation generation;
  Duration lease{};
  auto fields() { return std::tie(generation, lease); }
};

struct Grant {
  Generation generation;
  uint64_t nonce = 0;
  auto fields() { return std::tie(generation, nonce); }
};

enum class RefusalReason : uint8_t { kFull, kAncestor, kUnfed, kStale, kNoSlot };

// The generation has no slot here, and never will have.
struct Refusal {
  Generation generation;
  RefusalReason reason = RefusalReason::kFull;
  Duration wait{};
  MemberId try_instead = kNobody;
  auto fields() { return std::tie(generation, reason, wait, try_instead); }
};

// Sent each way at the size of a media datagram, until the first echo.
struct Probe {
  Generation generation;
  uint64_t echo = 0;
  uint64_t nonce = 0;
  ByteView padding;
  auto fields() { return std::tie(generation, echo, nonce, padding); }
};

struct ProbeEcho {
  Generation generation;
  uint64_t echo = 0;
  Position position;
  ByteView padding;
  auto fields() { return std::tie(generation, echo, position, padding); }
};

struct Commit {
  Generation generation;
  Position position;
  ByteView cursors;
  auto fields() { return std::tie(generation, position, cursors); }
};

// Prepare and commit in one datagram, from a child that has no feed.
struct Rescue {
  Generation generation;
  Duration lease{};
  Position position;
  MemberId lost_parent = kNobody;
  bool desperate = false;      // a slot without video will do
  uint32_t spare = 0;          // children that the asker could still take
  bool for_next_term = false;  // the asker is still fed, and wants nothing until the host changes
  ByteView cursors;
  auto fields() {
    return std::tie(generation, lease, position, lost_parent, desperate, spare, for_next_term,
                    cursors);
  }
};

// Asks whether a rescue would succeed, and takes no slot.
struct Hail {
  Position position;
  auto fields() { return std::tie(position); }
};

struct HailReply {
  bool ahead = false;  // has packets from the host that the asker has not
  bool has_room = false;
  Added<bool> has_audio_room;
  auto fields() { return std::tie(ahead, has_room, has_audio_room); }
};

struct Release {
  Generation generation;
  bool drain = false;  // keep the slot for a while, in case of a rollback
  auto fields() { return std::tie(generation, drain); }
};

struct MapVersion {
  Term term = 0;
  uint64_t number = 0;
  friend auto operator<=>(const MapVersion&, const MapVersion&) = default;
};

struct Renew {
  Generation generation;
  MapVersion map;
  uint32_t descendants = 0;
  uint32_t room = 0;
  bool retiring = false;
  bool standing_by = false;  // holds a slot elsewhere, which opens when the host changes
  auto fields() {
    return std::tie(generation, map.term, map.number, descendants, room, retiring, standing_by);
  }
};

// Asks a child to move. The parent keeps feeding it meanwhile.
struct Evict {
  Generation generation;
  bool closing = false;          // all children must go, and soon
  MemberId successor = kNobody;  // the host is handing over to this member
  // Where the sender's plan puts the child. For one child of a leaving relay that is the relay's
  // own parent, whose slot it may take over.
  MemberId seat = kNobody;
  auto fields() { return std::tie(generation, closing, successor, seat); }
};

// From each member to the host.
struct Report {
  MemberId parent = kNobody;
  uint32_t comfortable = 0;
  uint32_t most = 0;
  uint32_t access_ms = 0;
  bool rescued = false;  // its last parent fell silent
  bool pinned = false;   // wants no advice
  auto fields() { return std::tie(parent, comfortable, most, access_ms, rescued, pinned); }
  friend bool operator==(const Report&, const Report&) = default;
};

// The host's picture of the tree, passed down each edge.
struct MapUpdate {
  MapVersion version;
  uint32_t region_gap_ms = 0;
  MemberId successor = kNobody;
  ByteView entries;
  auto fields() {
    return std::tie(version.term, version.number, region_gap_ms, successor, entries);
  }
};

struct Advice {
  uint64_t id = 0;
  MemberId from = kNobody;
  MemberId to = kNobody;
  auto fields() { return std::tie(id, from, to); }
};

// From the host to a relay that is about to be kicked: give your children away.
struct Dismiss {
  Duration lasts{};
  auto fields() { return std::tie(lasts); }
};

// Valid only in its term, so a late copy can start nothing.
struct TransferAsk {
  Term term = 0;
  uint64_t number = 0;
  MemberId to = kNobody;
  auto fields() { return std::tie(term, number, to); }
};

enum class TransferFailure : uint8_t {
  kNotModerator,
  kBusy,
  kNoSuccessor,
  kTakesNoChildren,
  kTimedOut
};

struct TransferRefusal {
  uint64_t number = 0;
  TransferFailure why = TransferFailure::kBusy;
  auto fields() { return std::tie(number, why); }
};

// A message's position here is its first byte on Channel::kTree, so only append.
using TreeMessage =
    std::variant<Prepare, Grant, Refusal, Probe, ProbeEcho, Commit, Rescue, Release, Renew, Evict,
                 Report, MapUpdate, Advice, TransferAsk, TransferRefusal, Hail, HailReply, Dismiss>;

inline constexpr Duration kLongestLease = 15s;

ByteView probe_padding();

void encode(Writer& out, TreeMessage message);
void encode(Writer& out, FeedHeader header);
// Views in the result point into the reader's bytes.
std::optional<TreeMessage> decode_message(Reader& in);
FeedHeader decode_feed_header(Reader& in);

}  // namespace lanternhall::tree
