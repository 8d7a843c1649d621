#pragma once

#include <array>
#include <optional>
#include <string>

#include "core/base/wire.h"

namespace lanternhall::gateway {

// A UDP address at which one end may be reached.
struct Candidate {
  enum class Kind : uint8_t { kHost, kReflexive, kRelay };

  Kind kind = Kind::kHost;
  uint32_t priority = 0;
  std::string host;  // an IP address, or the mDNS name that a browser shows in its place
  uint16_t port = 0;
  friend bool operator==(const Candidate&, const Candidate&) = default;
};

// All that one end of a WebRTC connection must know of the other. It travels in place of SDP, so
// no text of a stranger's choosing reaches the browser's parser.
struct Ticket {
  static constexpr size_t kMaxTracks = 32;
  // A machine may have many addresses of its own, and they must not crowd out its public ones.
  static constexpr size_t most_of(Candidate::Kind kind) {
    return kind == Candidate::Kind::kHost ? 24 : 5;
  }
  static constexpr size_t kMaxBytes = 1100;

  // How far two browsers have come in agreeing on the instant at which both start.
  enum class Start : uint8_t { kAtOnce, kHeld, kAsking, kReady, kGo };

  uint32_t number = 0;       // of the sender's connection. A later one has a higher number
  uint32_t answers = 0;      // the receiver's connection that it is paired with, or 0 for none yet
  uint8_t tracks_known = 0;  // how many of that connection's tracks the sender knows
  // Its sender is no browser. It sends on one track, takes any number, and never starts DTLS.
  bool is_native = false;
  Start start = Start::kAtOnce;
  std::string ice_user;
  std::string ice_password;
  std::array<uint8_t, 32> fingerprint{};  // SHA-256, of its DTLS certificate
  std::vector<uint32_t> ssrcs;            // one for each carrier track
  std::vector<Candidate> candidates;      // those found so far
  friend bool operator==(const Ticket&, const Ticket&) = default;
};

// STUN has told the ticket's sender its public address.
bool has_public_address(const Ticket& ticket);
// Whether the candidates fit in a ticket, however large its other fields are.
bool fit_in_a_ticket(const std::vector<Candidate>& candidates);
bool is_well_formed(const Candidate& candidate);
bool is_well_formed(const Ticket& ticket);

// Takes a well-formed ticket.
Bytes encode(const Ticket& ticket);
// Gives only well-formed tickets.
std::optional<Ticket> decode_ticket(ByteView bytes);

}  // namespace lanternhall::gateway
