#pragma once

#include <memory>

#include "core/crypto/session.h"
#include "core/flow/bottleneck.h"
#include "core/flow/inflow.h"
#include "core/flow/path_limit.h"
#include "core/flow/size_limit.h"
#include "core/link/card.h"

namespace lanternhall::link {

// How a datagram travels: straight to or from an address, or else through a member.
struct Route {
  Address address;
  MemberId relay = kNobody;

  bool direct() const { return relay == kNobody; }
  bool known() const { return !direct() || is_known(address); }
  friend bool operator==(const Route&, const Route&) = default;
};

constexpr size_t ip_and_udp_bytes(const Address& address) {
  return is_ipv4(address) ? flow::kIpv4AndUdpBytes : flow::kIpv6AndUdpBytes;
}

enum class Stage : uint8_t {
  kStranger,   // known by its card, and not yet accepted as the member's current run
  kCurrent,    // has a Contact
  kDormant,    // the member has left; the keys are kept for a while in case it comes back
  kDisplaced,  // by another run of its member; it may be running still, and come back
  kBanned,
  kGone,  // to be swept away
};

// What a carrier keeps about one link, for as long as the link exists.
struct CarrierState {
  virtual ~CarrierState() = default;
};

// Who needs a link to be direct, in a call where not all are.
struct Demand {
  static constexpr Duration kLasts = 3s;
  static constexpr Duration kDialTakes = 2s;  // to or from a page, unless something goes wrong

  Time until = kLongAgo;       // this peer needs it until then
  bool there = false;          // the other end needs it
  bool told = true;            // what the other end was last told of this peer's need
  bool sought = false;         // the carrier has been asked to connect
  Time dialled_at = kLongAgo;  // see Dials
  Time unmet_since = kNever;
  Time failed_at = kLongAgo;
};

// The latest change of a member's details that was worth passing on.
struct Change {
  uint32_t number = 0;  // counts the changes of all links
  uint32_t uplink_kbps = 0;
  Time at = kLongAgo;
};

// All that this peer keeps about one run of one other member.
struct Link {
  static constexpr Duration kDeafAfter = 2s;

  Link(MemberId member, const Card& its_card, Session keys, Time now)
      : id(member), session(std::move(keys)), since(now), card(its_card) {}

  MemberId id;
  Stage stage = Stage::kStranger;
  bool needs_proof = false;  // its datagrams could be replays, so it must prove that it is alive
  bool measured = false;     // the round trip has been measured on this kind of route
  bool after_probe = true;   // the newest datagram was a probe
  uint8_t unanswered = 0;    // probes in a row
  uint8_t punches_left = 0;
  uint16_t contact = 0;         // its place among the contacts, while current
  uint32_t bans_confirmed = 0;  // how many of this peer's bans it has confirmed
  Route route;
  Time route_heard = kLongAgo;
  Time last_used = kLongAgo;  // when another part of this peer last sent to it
  Time last_sent = kLongAgo;  // when any datagram last went straight to it
  Time probe_due = kNever;
  Time doubt_due = kNever;  // an earlier probe is due then, unless it is heard first
  Route heard_by;           // the route that `inflow` has timed
  flow::Inflow inflow;
  flow::Outflow outflow;
  flow::SizeLimit size_limit;
  uint16_t messages_split = 0;
  flow::Statement stated;                       // what the member has stated about its downlink
  std::unique_ptr<flow::PathLimit> bottleneck;  // while more than control goes there
  Session session;

  Time since;                // when it entered its stage
  Time alive_at = kLongAgo;  // when its answers last proved it alive, while it is not current
  Time forgotten_at = kLongAgo;
  Time listed_at = kLongAgo;  // when the rendezvous last named it
  Time last_probed = kLongAgo;
  Time bans_told_at = kLongAgo;
  Time answered_at = kLongAgo;  // when it last answered on its route
  Time asked_since = kNever;    // when the oldest unanswered probe was sent
  Time sampled_at = kLongAgo;   // when the round trip was last sampled
  Duration last_sample{};
  uint32_t told_version = 0;  // the version of this peer's details that it has been told
  MemberId introducer = kNobody;
  Address hint;     // where else it was last seen
  Address sees_us;  // this peer's address, as it last reported
  Demand demand;
  Change change;
  Time woken_at = kLongAgo;
  mutable std::unique_ptr<CarrierState> carrier_state;  // made when it is first needed
  Card card;

  uint32_t limit_kbps() const {
    return std::min(stated.kbps, bottleneck ? bottleneck->throttle.kbps() : kNoLimit);
  }
  void follow(Time now, const flow::Statement& statement, Duration round_trip = {}) {
    stated = statement;
    if (bottleneck) bottleneck->follow(now, statement, round_trip);
  }
  // Nothing that this peer sends gets there, whatever still arrives from it.
  bool is_deaf_to_us(Time now) const {
    return std::max(asked_since, outflow.last_feedback()) <= now - kDeafAfter;
  }
  // A link that rests is not probed, and has no route until it is used. It is kept because its
  // member is on the roster.
  bool rests() const { return route.relay == id; }
  Time due() const { return std::min(probe_due, doubt_due); }
  BootId boot() const { return card.credentials.boot; }
  const Profile& profile() const { return card.details.profile; }
};

}  // namespace lanternhall::link
