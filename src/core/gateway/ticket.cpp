#include "core/gateway/ticket.h"

#include <algorithm>
#include <cctype>

namespace lanternhall::gateway {
namespace {

// A ticket begins with the carrier that it is for, so that pages can one day offer another.
constexpr uint8_t kAudioFrameCarrier = 1;
constexpr size_t kMaxCandidates = Ticket::most_of(Candidate::Kind::kHost) +
                                  Ticket::most_of(Candidate::Kind::kReflexive) +
                                  Ticket::most_of(Candidate::Kind::kRelay);
constexpr size_t kMaxHostBytes = 45;
constexpr size_t kMaxIceTextBytes = 64;

bool has_only(std::string_view text, int (*is_plain)(int), std::string_view marks) {
  return std::ranges::all_of(text, [&](unsigned char character) {
    return character < 0x80 &&
           (is_plain(character) != 0 || marks.find(static_cast<char>(character)) != marks.npos);
  });
}

// RFC 8839, section 5.4.
bool is_ice_text(std::string_view text, size_t least) {
  return text.size() >= least && text.size() <= kMaxIceTextBytes &&
         has_only(text, std::isalnum, "+/");
}

// Any other name would have the browser ask the DNS, which tells whoever owns that name.
bool is_host(std::string_view host) {
  constexpr std::string_view kMdns = ".local";
  if (host.empty() || host.size() > kMaxHostBytes) return false;
  if (host.ends_with(kMdns)) {
    host.remove_suffix(kMdns.size());
    return !host.empty() && has_only(host, std::isalnum, "-");
  }
  if (host.find(':') != host.npos) return has_only(host, std::isxdigit, ":.");
  return has_only(host, std::isdigit, ".") && std::ranges::count(host, '.') == 3;
}

}  // namespace

bool has_public_address(const Ticket& ticket) {
  return std::ranges::count(ticket.candidates, Candidate::Kind::kReflexive, &Candidate::kind) > 0;
}

bool fit_in_a_ticket(const std::vector<Candidate>& candidates) {
  constexpr size_t kFixedBytes = 48;
  constexpr size_t kBytesBesideHost = 8;
  size_t bytes = kFixedBytes + 2 * kMaxIceTextBytes + Ticket::kMaxTracks * sizeof(uint32_t);
  for (const Candidate& candidate : candidates) bytes += kBytesBesideHost + candidate.host.size();
  return bytes <= Ticket::kMaxBytes;
}

bool is_well_formed(const Candidate& candidate) {
  return candidate.kind <= Candidate::Kind::kRelay && is_host(candidate.host) &&
         candidate.port != 0;
}

bool is_well_formed(const Ticket& ticket) {
  const auto fits = [&](const Candidate& candidate) {
    const size_t alike = std::ranges::count(ticket.candidates, candidate.kind, &Candidate::kind);
    return is_well_formed(candidate) && alike <= Ticket::most_of(candidate.kind);
  };
  return ticket.start <= Ticket::Start::kGo && is_ice_text(ticket.ice_user, 4) &&
         is_ice_text(ticket.ice_password, 22) && !ticket.ssrcs.empty() &&
         ticket.ssrcs.size() <= Ticket::kMaxTracks &&
         std::ranges::all_of(ticket.candidates, fits) && fit_in_a_ticket(ticket.candidates);
}

Bytes encode(const Ticket& ticket) {
  std::array<uint8_t, Ticket::kMaxBytes> storage;
  Writer out(storage);
  out.fixed(kAudioFrameCarrier);
  out.fixed(ticket.number);
  out.fixed(ticket.answers);
  out.fixed(ticket.tracks_known);
  out.flag(ticket.is_native);
  out.fixed(ticket.start);
  out.text(ticket.ice_user);
  out.text(ticket.ice_password);
  out.fixed(ticket.fingerprint);
  out.varint(ticket.ssrcs.size());
  for (const uint32_t ssrc : ticket.ssrcs) out.fixed(ssrc);
  out.varint(ticket.candidates.size());
  for (const Candidate& candidate : ticket.candidates) {
    out.fixed(candidate.kind);
    out.fixed(candidate.priority);
    out.text(candidate.host);
    out.fixed(candidate.port);
  }
  return {out.written().begin(), out.written().end()};
}

std::optional<Ticket> decode_ticket(ByteView bytes) {
  Reader in(bytes);
  if (in.fixed<uint8_t>() != kAudioFrameCarrier) return std::nullopt;
  Ticket ticket{.number = in.fixed<uint32_t>(),
                .answers = in.fixed<uint32_t>(),
                .tracks_known = in.fixed<uint8_t>(),
                .is_native = in.flag(),
                .start = in.fixed<Ticket::Start>(),
                .ice_user = std::string(in.text()),
                .ice_password = std::string(in.text()),
                .fingerprint = in.fixed<decltype(Ticket::fingerprint)>()};
  ticket.ssrcs.resize(in.varint_up_to(Ticket::kMaxTracks));
  for (uint32_t& ssrc : ticket.ssrcs) ssrc = in.fixed<uint32_t>();
  ticket.candidates.resize(in.varint_up_to(kMaxCandidates));
  for (Candidate& candidate : ticket.candidates) {
    candidate = {.kind = in.fixed<Candidate::Kind>(),
                 .priority = in.fixed<uint32_t>(),
                 .host = std::string(in.text()),
                 .port = in.fixed<uint16_t>()};
  }
  if (!in.ok() || ticket.number == 0 || !is_well_formed(ticket)) return std::nullopt;
  return ticket;
}

}  // namespace lanternhall::gateway
