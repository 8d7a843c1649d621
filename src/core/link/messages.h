#pragma once

#include <optional>

#include "core/link/card.h"

namespace lanternhall::link {

inline constexpr size_t kIpv6AndUdpBytes = 48;

// The first byte of a message on Channel::kLink.
enum class Kind : uint8_t {
  kProbe,
  kAsk,      // the member most wanted, then the tags of the runs that the sender knows
  kCards,    // cards that the asker lacks
  kForward,  // a member, a cargo, then a datagram to pass on to that member
  kForwarded,
  kBanned,
};

// Keepalive, hole punch and handshake in one. It may both answer a probe and ask for an answer.
struct Probe {
  uint64_t stamp = 0;         // to be echoed; 0 asks for no answer
  uint64_t echo = 0;          // the stamp that this answers
  uint32_t your_version = 0;  // of the receiver's details, as the sender holds them
  uint16_t company = 0;       // a digest of the runs that the sender is in touch with
  Address seen_at;            // where the answered probe came from
  std::optional<Details> details;
};

class LinkMessage : public Message {
 public:
  explicit LinkMessage(Kind kind) : Message(Channel::kLink) { fixed(kind); }
};

inline void write(Writer& out, const Probe& probe) {
  out.varint(probe.stamp);
  out.varint(probe.echo);
  out.varint(probe.your_version);
  out.fixed(probe.company);
  write_address(out, probe.seen_at);
  if (probe.details) write(out, *probe.details);
}

inline Probe read_probe(Reader& in) {
  Probe probe;
  probe.stamp = in.varint();
  probe.echo = in.varint();
  probe.your_version = in.varint_up_to(UINT32_MAX);
  probe.company = in.fixed<uint16_t>();
  probe.seen_at = read_address(in);
  if (in.remaining() > 0) probe.details = read_details(in);
  return probe;
}

}  // namespace lanternhall::link
