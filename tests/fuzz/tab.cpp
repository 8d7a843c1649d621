// What only a page reads: another page's ticket, its browser's offer, and its own stored entries.

#include "browser/carrier/sdp.h"
#include "browser/page_store.h"
#include "fuzz/fuzz.h"
#include "tab/offers.h"

namespace {

using namespace lanternhall;
using namespace lanternhall::browser;

size_t lines_in(std::string_view text) {
  return std::ranges::count_if(text, [](char one) { return one == '\n' || one == '\r'; });
}

// Whatever a ticket holds, it adds no line to an answer and no word to a candidate.
void check_ticket(const Offer& ours, ByteView bytes) {
  const std::optional<Ticket> ticket = gateway::decode_ticket(bytes);
  if (!ticket) return;
  LANTERNHALL_REQUIRE(gateway::decode_ticket(encode(*ticket)) == ticket);
  LANTERNHALL_REQUIRE(lines_in(answer_to(ours, *ticket, true)) <=
                      lines_in(answer_to(ours, ours.ticket, true)));
  for (const Candidate& candidate : ticket->candidates) {
    const std::string line = candidate_line(candidate);
    const int spaces = candidate.kind == Candidate::Kind::kHost ? 7 : 11;
    LANTERNHALL_REQUIRE(lines_in(line) == 0 && std::ranges::count(line, ' ') == spaces);
  }
}

}  // namespace

LANTERNHALL_FUZZ(input) {
  Offer ours = read_offer(kFirefoxOffer).value_or(Offer{});
  ours.ticket.number = 1;
  Bytes ticket = encode(ours.ticket);
  fuzzing::Edit(input).apply(ticket);
  check_ticket(ours, ticket);

  Bytes sdp(kChromiumOffer.begin(), kChromiumOffer.end());
  fuzzing::Edit(input).apply(sdp, input.ConsumeIntegralInRange<size_t>(0, sdp.size()));
  if (std::optional<Offer> offer = read_offer(std::string(sdp.begin(), sdp.end()))) {
    offer->ticket.number = 1;
    LANTERNHALL_REQUIRE(gateway::decode_ticket(encode(offer->ticket)) == offer->ticket);
  }

  const std::vector<Bytes> entries{fuzzing::stretched_bytes(input, 200, fuzzing::kOverADatagram),
                                   fuzzing::stretched_bytes(input, 200, fuzzing::kOverADatagram)};
  check_ticket(ours, entries[0]);
  const Result<KeptMember> kept = read_entries(entries);
  LANTERNHALL_REQUIRE(kept ? kept->identity != Secret{} : !kept.why().empty());
}
