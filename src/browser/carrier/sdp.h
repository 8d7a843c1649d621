#pragma once

#include "core/gateway/ticket.h"

// SDP never leaves a page. Both ends make an offer, and each makes up the other's answer.
namespace lanternhall::browser {

using gateway::Candidate;
using gateway::Ticket;

struct Offer {
  Ticket ticket;                         // without its numbers
  std::vector<std::string> mids;         // the browser's names for the tracks
  bool is_behind_symmetric_nat = false;  // two STUN servers see one socket at two ports
};

// A TURN server behind a NAT names its private address, unless it was told the public one.
struct RelayMapping {
  std::string inner;
  std::string outer;
};

// Reads the page's own local description. Nothing if it lacks what a ticket needs.
std::optional<Offer> read_offer(std::string_view sdp, std::span<const RelayMapping> relays = {});

// Exactly one of the two ends `starts_dtls`. Candidates are added later, one by one.
std::string answer_to(const Offer& ours, const Ticket& theirs, bool starts_dtls);

// As RTCPeerConnection.addIceCandidate() takes it.
std::string candidate_line(const Candidate& candidate);

}  // namespace lanternhall::browser
