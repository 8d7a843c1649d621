#include "browser/carrier/sdp.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <utility>

namespace lanternhall::browser {
namespace {

constexpr std::array<std::string_view, 3> kKindNames{"host", "srflx", "relay"};

// Takes what comes before the separator, and the separator.
std::string_view take(std::string_view& text, char separator) {
  const std::string_view part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), part.size() + 1));
  return part;
}

// 0 unless all of it is a number that fits.
template <class Number>
Number number_in(std::string_view text, int base = 10) {
  Number number = 0;
  const char* end = text.data() + text.size();
  return std::from_chars(text.data(), end, number, base).ptr == end ? number : 0;
}

// The public port of each socket, by the socket's own address and port and its public address.
using Mappings = std::map<std::string, uint16_t>;

// RFC 8839, section 5.1.
void read_candidate(std::string_view rest, Offer& offer, Mappings& mappings) {
  std::vector<Candidate>& found = offer.ticket.candidates;
  take(rest, ' ');
  const std::string_view component = take(rest, ' ');
  const std::string_view protocol = take(rest, ' ');
  Candidate candidate{.priority = number_in<uint32_t>(take(rest, ' ')),
                      .host = std::string(take(rest, ' ')),
                      .port = number_in<uint16_t>(take(rest, ' '))};
  take(rest, ' ');
  const auto kind = std::ranges::find(kKindNames, take(rest, ' ')) - kKindNames.begin();
  candidate.kind = static_cast<Candidate::Kind>(kind);
  const size_t alike = std::ranges::count(found, candidate.kind, &Candidate::kind);
  if (component == "1" && (protocol == "udp" || protocol == "UDP") && is_well_formed(candidate) &&
      (candidate.kind == Candidate::Kind::kHost || alike < Ticket::most_of(candidate.kind)) &&
      std::ranges::count(found, candidate) == 0) {
    if (candidate.kind == Candidate::Kind::kReflexive) {
      std::string socket = candidate.host;
      for (int word = 0; word < 4; ++word) socket += take(rest, ' ');
      const uint16_t first_port = mappings.emplace(socket, candidate.port).first->second;
      offer.is_behind_symmetric_nat |= first_port != candidate.port;
    }
    found.push_back(std::move(candidate));
  }
}

// Several machines may have the same private address.
void map_relays(std::vector<Candidate>& candidates, std::span<const RelayMapping> relays) {
  std::vector<Candidate> mapped;
  for (const Candidate& candidate : candidates) {
    std::vector<std::string> hosts;
    for (const RelayMapping& relay : relays) {
      if (candidate.kind == Candidate::Kind::kRelay && candidate.host == relay.inner)
        hosts.push_back(relay.outer);
    }
    if (hosts.empty()) hosts.push_back(candidate.host);
    for (const std::string& host : hosts) {
      const size_t alike = std::ranges::count(mapped, candidate.kind, &Candidate::kind);
      if (candidate.kind != Candidate::Kind::kRelay || alike < Ticket::most_of(candidate.kind))
        mapped.emplace_back(candidate).host = host;
    }
  }
  candidates = std::move(mapped);
}

// A browser's order of its own addresses says nothing of which can be reached. A machine is itself
// the gateway of each network that it runs for containers, so addresses that look like one go
// first.
void drop_surplus_hosts(std::vector<Candidate>& candidates) {
  const auto is_host = [](const Candidate& one) { return one.kind == Candidate::Kind::kHost; };
  const auto is_gateway = [&](const Candidate& one) {
    return is_host(one) && (one.host.ends_with(".1") || one.host.ends_with("::1"));
  };
  while (std::cmp_greater(std::ranges::count_if(candidates, is_host),
                          Ticket::most_of(Candidate::Kind::kHost)) ||
         !fit_in_a_ticket(candidates)) {
    auto last = std::find_if(candidates.rbegin(), candidates.rend(), is_gateway);
    if (last == candidates.rend()) last = std::find_if(candidates.rbegin(), last, is_host);
    if (last == candidates.rend()) return;
    candidates.erase(std::prev(last.base()));
  }
}

bool read_fingerprint(std::string_view rest, Ticket& ticket) {
  if (take(rest, ' ') != "sha-256" || rest.size() != 3 * ticket.fingerprint.size() - 1)
    return false;
  for (uint8_t& byte : ticket.fingerprint) byte = number_in<uint8_t>(take(rest, ':'), 16);
  return true;
}

}  // namespace

std::optional<Offer> read_offer(std::string_view sdp, std::span<const RelayMapping> relays) {
  Offer offer;
  Ticket& ticket = offer.ticket;
  Mappings mappings;
  size_t sections = 0;
  bool has_fingerprint = false;
  while (!sdp.empty()) {
    std::string_view line = take(sdp, '\n');
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (line.starts_with("m=")) ++sections;
    const std::string_view name = take(line, ':');
    if (name == "a=mid") offer.mids.emplace_back(line);
    if (name == "a=ssrc" && ticket.ssrcs.size() < sections) {
      ticket.ssrcs.push_back(number_in<uint32_t>(take(line, ' ')));
    }
    // All tracks share the transport of the first.
    if (sections > 1) continue;
    if (name == "a=ice-ufrag") ticket.ice_user = line;
    if (name == "a=ice-pwd") ticket.ice_password = line;
    if (name == "a=fingerprint") has_fingerprint |= read_fingerprint(line, ticket);
    if (name == "a=candidate") read_candidate(line, offer, mappings);
  }
  map_relays(ticket.candidates, relays);
  drop_surplus_hosts(ticket.candidates);
  const bool whole = has_fingerprint && offer.mids.size() == sections &&
                     ticket.ssrcs.size() == sections && is_well_formed(ticket);
  return whole ? std::optional(std::move(offer)) : std::nullopt;
}

// It asks for no feedback and no header extensions, so the browser's own congestion control has no
// say. A short packet time brings more frames to fill.
std::string answer_to(const Offer& ours, const Ticket& theirs, bool starts_dtls) {
  std::string sdp =
      fmt::format("v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=group:BUNDLE {}\r\n",
                  fmt::join(ours.mids, " "));
  for (size_t track = 0; track < ours.mids.size(); ++track) {
    sdp += fmt::format(
        "m=audio 9 UDP/TLS/RTP/SAVPF 0\r\nc=IN IP4 0.0.0.0\r\na=mid:{}\r\na=rtcp-mux\r\n"
        "a=rtpmap:0 PCMU/8000\r\na=ptime:10\r\na=ice-ufrag:{}\r\na=ice-pwd:{}\r\n"
        "a=fingerprint:sha-256 {:02X}\r\na=setup:{}\r\n",
        ours.mids[track], theirs.ice_user, theirs.ice_password, fmt::join(theirs.fingerprint, ":"),
        starts_dtls ? "passive" : "active");
    sdp += track < theirs.ssrcs.size()
               ? fmt::format("a=sendrecv\r\na=ssrc:{} cname:carrier\r\n", theirs.ssrcs[track])
               : "a=recvonly\r\n";
  }
  return sdp;
}

std::string candidate_line(const Candidate& candidate) {
  // ICE tries candidates of one foundation in turn, and the others all at once.
  return fmt::format("candidate:{} 1 udp {} {} {} typ {}{}", candidate.priority, candidate.priority,
                     candidate.host, candidate.port,
                     kKindNames.at(static_cast<size_t>(candidate.kind)),
                     candidate.kind == Candidate::Kind::kHost ? "" : " raddr 0.0.0.0 rport 0");
}

}  // namespace lanternhall::browser
