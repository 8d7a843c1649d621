#include "core/link/ticket_post.h"

#include "core/gateway/protocol.h"
#include "core/link/paths.h"

namespace lanternhall::link {
namespace {

// No other message uses this channel, so a signal cannot be mistaken for one of the link's
// datagrams, or the other way round.
constexpr uint8_t kSignalChannel = UINT8_MAX;
static_assert(gateway::Ticket::kMaxBytes + Session::kOverheadBytes <= gateway::kMaxSignalBytes);

}  // namespace

Address TicketPost::address_of(const Link& link) {
  const Address& outside = link.card.details.outside;
  return gateway::is_page(outside) ? outside
                                   : gateway::made_up_address(link.card.credentials.exchange);
}

Link* TicketPost::link_at(const Address& address) const {
  for (const auto& link : parts_.directory.links()) {
    if (link->stage != Stage::kGone && address_of(*link) == address) return link.get();
  }
  return nullptr;
}

void TicketPost::send_ticket(const Address& to, ByteView ticket) {
  Link* link = link_at(to);
  if (link == nullptr) return;
  // A ticket that asks for more tracks must not depend on the connection that lacks them.
  const bool is_full = link->route.direct() &&
                       parts_.sender.clear_at(link, Priority::kForwarded) > parts_.context.now;
  const bool went = parts_.sender.send_ticket(*link, ticket);
  if (went && !is_full && parts_.directory.in_touch(*link) && link->unanswered <= 1) return;

  std::array<uint8_t, gateway::kMaxSignalBytes> storage;
  Writer sealed(storage);
  link->session.seal(kSignalChannel, ticket, sealed);
  const Address& outside = link->card.details.outside;
  if (is_known(outside)) send_signal_(outside, sealed.written());
  // A newcomer's card has no address yet, and a symmetric NAT shows each server another.
  if (is_known(link->hint) && link->hint != outside && !gateway::is_page(link->hint)) {
    send_signal_(link->hint, sealed.written());
  }
}

void TicketPost::on_signal(ByteView sealed, gateway::Dialler& dialler) {
  if (sealed.size() < Session::kOverheadBytes) return;
  for (const auto& link : parts_.directory.links()) {
    if (tag_of(link->boot()) != Session::sender_of(sealed) || link->stage == Stage::kGone) continue;
    Bytes copy(sealed.begin(), sealed.end());
    const Session::Opened opened = link->session.open(copy);
    if (opened.verdict == Session::Verdict::kFresh && opened.text[0] == kSignalChannel) {
      if (!parts_.paths.dials().admit_ticket(*link)) return;
      return dialler.on_ticket(parts_.context.now, address_of(*link), opened.text.subspan(1));
    }
  }
}

void TicketPost::on_up(const Address& other) {
  if (Link* link = link_at(other)) parts_.paths.on_up(*link, other);
}

void TicketPost::on_down(const Address& other) { parts_.paths.on_down(other); }

}  // namespace lanternhall::link
