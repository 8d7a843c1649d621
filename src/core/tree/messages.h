#pragma once

#include <optional>
#include <variant>

#include "core/base/codec.h"
#include "core/link/transport.h"
#include "core/membership/call_view.h"
#include "core/tree/label.h"

namespace lanternhall::tree {

inline constexpr Duration kLongestLease = 15s;
// Far above any real value, and low enough that sums of them cannot wrap.
inline constexpr uint32_t kLargestCount = UINT16_MAX;

inline constexpr Duration kAgeUnit = 10ms;
inline constexpr Duration kUnheardUnit = 50ms;

// Tells a child how long a silence to expect from its parent.
struct Rhythm {
  static constexpr uint8_t kMostPatience = 63;
  static constexpr Duration kPatienceUnit = 20ms;
  uint8_t patience : 6 = 0;  // a root has reason to expect stalls this long
  uint8_t idle : 1 = 0;      // the root's beacons are kIdleInterval apart, as datagrams may be
  uint8_t brisk : 1 = 0;     // the next datagram follows within kBriskInterval
};

// Starts every datagram on Channel::kFeed.
struct FeedHeader {
  Generation generation;
  Position position;
  uint8_t serial = 0;            // counts the edge's datagrams, to tell loss from delay
  uint8_t age = 0;               // of the root's packets at the sender, in kAgeUnit
  std::optional<MemberId> root;  // until the child has said that it follows this epoch
  Rhythm rhythm;
  // The longest that any parent between the child and the root has not heard its child, in
  // kUnheardUnit.
  uint8_t unheard = 0;
  static void fields(auto& self, auto& codec) {
    codec(self.generation, self.position, self.serial, self.age, self.root, self.unheard);
    codec.fixed(self.rhythm);
  }
};

// The three ways to a new parent. Each ends in the same swap, behind the same fence.
enum class Approach : uint8_t {
  kMove,     // planned: Prepare, Probe and Commit
  kBooking,  // the feed is going, or is too late to be of use
  kRescue,   // there is no feed
};

// What a child asks of a candidate.
struct Plea {
  Approach approach = Approach::kMove;
  bool desperate = false;          // the child will accept a slot without video
  MemberId parent_gone = kNobody;  // its parent is gone or going, so it may take that parent's slot
  uint32_t spare = 0;              // children that the asker could still take

  bool planned() const { return approach == Approach::kMove; }
};

struct Prepare {
  Generation generation;
  Duration lease{};
  bool pressed = false;  // the asker's parent is going, so a slot without video will do
  static void fields(auto& self, auto& codec) {
    codec(self.generation, self.lease, self.pressed);
    codec.require(self.lease <= kLongestLease);
  }
};

struct Grant {
  Generation generation;
  uint64_t nonce = 0;
  static void fields(auto& self, auto& codec) {
    codec(self.generation);
    codec.fixed(self.nonce);
  }
};

enum class RefusalReason : uint8_t { kFull, kAncestor, kUnfed, kStale, kNoSlot };

// Says that this generation has no slot at the sender, and never will have.
struct Refusal {
  Generation generation;
  RefusalReason reason = RefusalReason::kFull;
  Duration wait{};
  MemberId try_instead = kNobody;
  static void fields(auto& self, auto& codec) {
    codec(self.generation, self.reason, self.wait, self.try_instead);
    codec.require(self.wait <= kLongestLease && self.reason <= RefusalReason::kNoSlot);
  }
};

// Sent each way at the size of a media datagram, until the first echo.
struct Probe {
  Generation generation;
  uint64_t echo = 0;
  uint64_t nonce = 0;
  ByteView padding;
  static void fields(auto& self, auto& codec) {
    codec(self.generation);
    codec.fixed(self.echo, self.nonce);
    codec(self.padding);
  }
};

struct ProbeEcho {
  Generation generation;
  uint64_t echo = 0;
  Position position;
  ByteView padding;
  static void fields(auto& self, auto& codec) {
    codec(self.generation);
    codec.fixed(self.echo);
    codec(self.position, self.padding);
  }
};

// A relay of many cameras needs several messages for its cursors. The feed opens once all have
// come.
struct Page {
  static constexpr uint32_t kMost = 4;

  uint32_t number = 0;
  uint32_t last = 0;
  static void fields(auto& self, auto& codec) {
    codec(self.number, self.last);
    codec.require(self.number <= self.last && self.last < kMost);
  }
};

struct Commit {
  Generation generation;
  Position position;
  ByteView cursors;
  Page page;
  static void fields(auto& self, auto& codec) {
    codec(self.generation, self.position, self.cursors, self.page);
  }
};

// Prepare and commit in one message, from a child that has no feed.
struct Rescue {
  Generation generation;
  Duration lease{};
  Position position;
  MemberId lost_parent = kNobody;
  bool desperate = false;  // a slot without video will do
  uint32_t spare = 0;      // children that the asker could still take
  ByteView cursors;
  Page page;
  static void fields(auto& self, auto& codec) {
    codec(self.generation, self.lease, self.position, self.lost_parent, self.desperate, self.spare,
          self.cursors, self.page);
    codec.require(self.lease <= kLongestLease && self.spare <= kLargestCount);
  }
};

// Like Rescue, but from a child that still has a feed and must leave it with no time for a probe.
// The slot waits until the candidate's media is ahead of the child's, and need not have video.
struct Booking {
  Generation generation;
  Duration lease{};
  Position position;
  MemberId leaving_parent = kNobody;  // whose own slot the child may take
  ByteView cursors;
  Page page;
  static void fields(auto& self, auto& codec) {
    codec(self.generation, self.lease, self.position, self.leaving_parent, self.cursors, self.page);
    codec.require(self.lease <= kLongestLease);
  }
};

// Asks whether a rescue would succeed, and takes no slot.
struct Hail {
  Position position;
  bool stranded = false;  // the root of its epoch seems to be gone
  static void fields(auto& self, auto& codec) { codec(self.position, self.stranded); }
};

struct HailReply {
  bool ahead = false;   // the sender has packets from the root that the asker lacks
  bool rooted = false;  // it is ahead, or has packets from another root
  bool has_room = false;
  bool has_audio_room = false;
  bool retiring = false;  // so it will let its turn to be the root pass
  static void fields(auto& self, auto& codec) {
    codec(self.ahead, self.rooted, self.has_room, self.has_audio_room, self.retiring);
  }
};

struct Release {
  Generation generation;
  bool drain = false;  // keep the slot for a while, in case of a rollback
  static void fields(auto& self, auto& codec) { codec(self.generation, self.drain); }
};

// Asks for a standby's grant, or renews it.
struct Reserve {
  Generation generation;
  uint32_t ask = 0;
  MemberId covers = kNobody;  // the asker's parent
  Epoch epoch;
  bool wants_audio = false;
  bool lossy = false;    // its feed or its pulses are lossy, so it wants a pulse for each beacon
  bool sparing = false;  // it takes sound alone, and wants a pulse only in answer to this
  static void fields(auto& self, auto& codec) {
    codec(self.generation, self.ask, self.covers, self.epoch, self.wants_audio, self.lossy,
          self.sparing);
  }
};

// A standby's sign of life to the child, sent for each beacon or for every few.
struct Pulse {
  FeedHeader header;
  uint32_t ask = 0;  // the latest request that the standby has granted
  ByteView audio;    // what has come since the last pulse
  // The sender is the backup and misses the root, so the audio is straight from the speakers.
  bool bridges = false;
  static void fields(auto& self, auto& codec) {
    codec(self.header, self.ask, self.bridges);
    codec.rest(self.audio);
  }
};

// From a child of the root to the backup: the root of this epoch has fallen silent.
struct Accuse {
  Position position;          // the last position that the root gave
  Duration limit{};           // the silence at which this child would take over
  Duration lost_in_bursts{};  // how much of its feed bursts of loss have taken lately
  static void fields(auto& self, auto& codec) {
    codec(self.position, self.limit, self.lost_in_bursts);
    codec.require(self.limit <= kLongestLease && self.lost_in_bursts <= kLongestLease);
  }
};

// From a root to each member that does not follow it.
struct Proclaim {
  Epoch epoch;
  Epoch overrules;  // the root of this epoch must yield, however many members it has
  uint32_t members = 0;
  std::optional<MemberId> root;  // set if a member passes it on to its own root
  static void fields(auto& self, auto& codec) {
    codec(self.epoch, self.overrules, self.members, self.root);
  }
};

// From the root of this epoch to its successor, which should now open links to these members.
struct Summons {
  Epoch epoch;
  ShortList<MemberId, 16> members;
  static void fields(auto& self, auto& codec) { codec(self.epoch, self.members); }
};

// The successor's answer to Summons, once it has opened all of those links that can be opened.
struct Linked {
  Epoch epoch;
  static void fields(auto& self, auto& codec) { codec(self.epoch); }
};

// The root of this epoch tells its successor to take over now. This is called crowning it.
struct Crown {
  Epoch epoch;
  std::optional<control::TransferTicket> ticket;  // if the transfer was asked for
  bool last_resort = false;  // the root is leaving, and all other members are about to sleep
  static void fields(auto& self, auto& codec) { codec(self.epoch, self.ticket, self.last_resort); }
};

// From a successor that is not staying.
struct CrownRefusal {
  Epoch epoch;
  Intent intent = Intent::kGoing;
  static void fields(auto& self, auto& codec) {
    codec(self.epoch, self.intent);
    codec.require(self.intent <= Intent::kGoing);
  }
};

// Tells a root that a member has followed this higher epoch, and so can return only if the root
// takes an epoch above it.
struct Stranded {
  Epoch epoch;
  static void fields(auto& self, auto& codec) { codec(self.epoch); }
};

struct MapVersion {
  Epoch epoch;
  uint64_t number = 0;
  friend auto operator<=>(const MapVersion&, const MapVersion&) = default;
};

struct Renew {
  Generation generation;
  Epoch epoch;
  MapVersion map;
  uint32_t descendants = 0;
  uint32_t room = 0;
  bool retiring = false;
  bool standing_by = false;  // holds a slot elsewhere, which opens when this feed ends
  static void fields(auto& self, auto& codec) {
    codec(self.generation, self.epoch, self.map.epoch, self.map.number, self.descendants, self.room,
          self.retiring, self.standing_by);
    codec.require(std::max({self.descendants, self.room}) <= kLargestCount);
  }
};

// The reasons against making a member the root.
struct Reluctance {
  Intent intent : 5;
  bool stays : 1;   // it hosts, and keeps that role for now though another is the root
  bool apart : 1;   // it hears no member that is near it
  bool capped : 1;  // it limits what it receives, and a root receives every camera
  friend bool operator==(const Reluctance&, const Reluctance&) = default;
};

// From each member to the root.
struct Report {
  MemberId parent = kNobody;
  uint32_t comfortable = 0;
  uint32_t most = 0;
  uint32_t access_ms = 0;
  bool rescued = false;  // its last parent fell silent
  bool pinned = false;   // wants no advice
  uint32_t edge_ms = 0;  // half the round trip to its parent, or 0
  Reluctance reluctance{};
  static void fields(auto& self, auto& codec) {
    codec(self.parent, self.comfortable, self.most, self.access_ms, self.rescued, self.pinned,
          self.edge_ms, self.reluctance);
    codec.require(self.reluctance.intent <= Intent::kGoing);
    codec.require(std::max({self.comfortable, self.most, self.access_ms, self.edge_ms}) <=
                  kLargestCount);
  }
  friend bool operator==(const Report&, const Report&) = default;
};

// The root's picture of the tree, passed down each edge.
struct MapUpdate {
  MapVersion version;
  uint32_t domain_gap_ms = 0;
  MemberId backup = kNobody;
  // The two roots of a transfer. Speakers send to both.
  MemberId successor = kNobody;
  MemberId predecessor = kNobody;
  ByteView entries;
  static void fields(auto& self, auto& codec) {
    codec(self.version.epoch, self.version.number, self.domain_gap_ms, self.backup, self.successor,
          self.predecessor, self.entries);
    codec.require(self.domain_gap_ms <= kLargestCount);
  }
};

// A MapUpdate for a large call, with only the rows that have changed. `update.version` is the
// newest version that the sender has heard of. `update.entries` has the changes after `since`, up
// to `through`.
struct MapChanges {
  MapUpdate update;
  uint64_t since = 0;
  uint64_t through = 0;
  static void fields(auto& self, auto& codec) {
    codec(self.update, self.since, self.through);
    codec.require(self.since <= self.through && self.through <= self.update.version.number);
  }
};

// From the root of a large call to a newcomer: this member has room for it.
struct Referral {
  MemberId adopter = kNobody;
  static void fields(auto& self, auto& codec) { codec(self.adopter); }
};

// The newcomer still needs a referral. `failed` names the last one if that did not work.
struct ReferralAsk {
  MemberId failed = kNobody;
  static void fields(auto& self, auto& codec) { codec(self.failed); }
};

// Advises one member to move. It comes from the root or from a peer above that member, whose feed
// goes on meanwhile.
struct Advice {
  enum Kind : uint8_t {
    kOptional,
    kPressed,  // `from` is leaving
    kBook,     // `from` is leaving, and `to` has room only once it has gone
    kMakeWay,  // `from` is to be the root, and needs the slot
  };
  MemberId from = kNobody;
  MemberId to = kNobody;  // kNobody leaves the choice to the member
  Kind kind = kOptional;
  static void fields(auto& self, auto& codec) {
    codec(self.from, self.to, self.kind);
    codec.require(self.kind <= kMakeWay);
  }
};

// From the host to a relay that is about to be kicked: give your children away.
struct Dismiss {
  Duration lasts{};
  static void fields(auto& self, auto& codec) {
    codec(self.lasts);
    codec.require(self.lasts <= kLongestLease);
  }
};

// The route of a request that goes up the tree. A refusal takes the same route back.
struct Detour {
  control::RunId asker;
  ShortList<MemberId, 17> way;  // the members that have passed it on, ending with the host
  static void fields(auto& self, auto& codec) { codec(self.asker, self.way); }
};

// Asks the host for a transfer. Only the host of `term` acts on it, so a late copy starts nothing.
struct TransferAsk {
  Term term = 0;
  uint64_t number = 0;
  MemberId to = kNobody;
  std::optional<Detour> detour;
  static void fields(auto& self, auto& codec) {
    codec(self.term, self.number, self.to, self.detour);
  }
};

enum class TransferFailure : uint8_t {
  kNotModerator,
  kBusy,
  kNoSuccessor,
  kTakesNoChildren,
  kRootCannotHost,
  kDeparting,
  kOvertaken,
  kTimedOut
};

// The refusal is final unless the log, up to `as_of`, says that the request was carried out.
struct TransferRefusal {
  uint64_t number = 0;
  TransferFailure why = TransferFailure::kBusy;
  control::Position as_of = 0;
  std::optional<Detour> detour;
  static void fields(auto& self, auto& codec) {
    codec(self.number, self.why, self.as_of, self.detour);
    codec.require(self.why <= TransferFailure::kTimedOut);
  }
};

// A message's position here is its first byte on Channel::kTree.
// From a child whose idle feed has missed two beats. A parent that lives sends another at once.
struct Nudge {
  static void fields(auto& /*self*/, auto& /*codec*/) {}
};

using TreeMessage =
    std::variant<Prepare, Grant, Refusal, Probe, ProbeEcho, Commit, Rescue, Release, Renew, Report,
                 MapUpdate, Advice, TransferAsk, TransferRefusal, Hail, HailReply, Dismiss, Reserve,
                 Pulse, Proclaim, Crown, Stranded, Accuse, Booking, CrownRefusal, MapChanges,
                 Referral, ReferralAsk, Summons, Linked, Nudge>;

ByteView probe_padding();

void encode(Writer& out, const TreeMessage& message);
void encode(Writer& out, const FeedHeader& header);
// Views in the result point into the reader's bytes.
std::optional<TreeMessage> decode_message(Reader& in);
FeedHeader decode_feed_header(Reader& in);

}  // namespace lanternhall::tree
