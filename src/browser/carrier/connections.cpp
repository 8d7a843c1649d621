#include "browser/carrier/connections.h"

#include <algorithm>

namespace lanternhall::browser {
namespace {

constexpr Duration kFirstTicketRepeat = 250ms;
constexpr uint32_t kTicketDoublings = 3;
// A ticket that nobody has taken goes stale, since a NAT may forget the port that it names.
constexpr Duration kAwaitTicketFor = 10s;
// Connecting takes up to 1 s at 20% loss. Each failure adds as much again, for a slow machine.
constexpr Duration kConnectWithin = 5s;
constexpr uint32_t kMostExtensions = 3;
constexpr Duration kFirstBackOff = 2s;
constexpr uint32_t kBackOffDoublings = 6;
// A browser takes up to 30 s to call a connection failed, as after a change of address.
constexpr Duration kReplaceAfterDoubt = 1500ms;
// A page that connects and then sends nothing is not helped by ever more connections.
constexpr uint32_t kDoubtDoublings = 4;
constexpr Duration kBlanksWithin = 3s;
// The links keep every path alive far more often than this.
constexpr Duration kForgetAfter = 40s;

bool is(const std::unique_ptr<Connection>& connection, ConnectionId id) {
  return connection && connection->id() == id;
}

}  // namespace

Connections::Page* Connections::enter(Time now, const Address& address) {
  if (address == own_ || (pages_.size() == kMostPages && !pages_.contains(address))) return nullptr;
  Page& page = pages_[address];
  page.last_used = now;
  return &page;
}

Connections::Pages::iterator Connections::owner_of(ConnectionId id) {
  return std::ranges::find_if(pages_, [&](const auto& entry) {
    return is(entry.second.live, id) || is(entry.second.attempt, id);
  });
}

void Connections::want(Time now, const Address& address, bool urgent) {
  Page* page = enter(now, address);
  if (page == nullptr || page->attempt) return;
  page->doubted_since = std::min(page->doubted_since, now);
  const Duration patience = kReplaceAfterDoubt * (1 << std::min(page->unheard, kDoubtDoublings));
  if (page->live && now - page->doubted_since < patience) return;
  if (urgent || now >= page->next_attempt) begin_attempt(now, address, *page);
}

void Connections::begin_attempt(Time now, const Address& address, Page& page) {
  end_attempt(page);
  page.attempt = std::make_unique<Connection>(web_rtc_, ++last_id_, stun_port_, own_ < address);
  page.attempt_ends = now + kAwaitTicketFor;
}

void Connections::end_attempt(Page& page) {
  page.attempt.reset();
  page.tickets_sent = 0;
  page.ticket_due = page.attempt_ends = kNever;
}

void Connections::give_up_attempt(Time now, Page& page) {
  const std::optional<Ticket> ticket = page.attempt->ticket();
  had_candidates_ = ticket && !ticket->candidates.empty();
  if (page.attempt->paired_with() != 0) ++page.failures;
  page.next_attempt = now + kFirstBackOff * ((1 << std::min(page.failures, kBackOffDoublings)) - 1);
  end_attempt(page);
}

void Connections::send_ticket(Time now, const Address& address, Page& page,
                              const Connection& connection) {
  const std::optional<Ticket> ticket = connection.ticket();
  if (!ticket) return;
  page.ticket_due = now + kFirstTicketRepeat * (1 << std::min(page.tickets_sent, kTicketDoublings));
  listener_.send_ticket(address, encode(*ticket));
}

void Connections::on_ticket(Time now, const Address& from, ByteView bytes) {
  const std::optional<Ticket> ticket = decode_ticket(bytes);
  Page* page = ticket ? enter(now, from) : nullptr;
  if (page == nullptr) return;
  for (Connection* connection : {page->live.get(), page->attempt.get()}) {
    if (connection == nullptr || connection->paired_with() != ticket->number) continue;
    if (ticket->tracks_known < connection->blanks().tracks()) {
      send_ticket(now, from, *page, *connection);
    }
    return connection->pair(*ticket);
  }
  if (ticket->number <= page->newest_ticket) return;
  const bool is_free = page->attempt && page->attempt->paired_with() == 0;
  // Its sender has paired it with a connection that is gone or taken here. A fresh ticket from this
  // end will have the sender start again too.
  if (ticket->answers != 0 && !(is_free && ticket->answers == page->attempt->id())) {
    page->newest_ticket = ticket->number;
    if (!is_free) begin_attempt(now, from, *page);
    return;
  }
  if (!is_free) begin_attempt(now, from, *page);
  page->newest_ticket = ticket->number;
  page->attempt->pair(*ticket);
  page->attempt_ends = now + kConnectWithin * (1 + std::min(page->failures, kMostExtensions));
  page->tickets_sent = 0;
  if (ticket->answers == 0) send_ticket(now, from, *page, *page->attempt);
}

void Connections::on_offer(Time now, ConnectionId id, std::string_view sdp) {
  const auto owner = owner_of(id);
  if (owner == pages_.end()) return;
  auto& [address, page] = *owner;
  Connection& connection = is(page.live, id) ? *page.live : *page.attempt;
  page.tickets_sent = 0;
  if (connection.on_offer(sdp)) send_ticket(now, address, page, connection);
}

void Connections::on_connected(Time now, ConnectionId id) {
  const auto owner = owner_of(id);
  if (owner == pages_.end() || !is(owner->second.attempt, id)) return;
  auto& [address, page] = *owner;
  page.live = std::move(page.attempt);
  end_attempt(page);
  first_up_at_ = std::min(first_up_at_, now);
  ++page.unheard;
  page.failures = 0;
  page.next_attempt = kLongAgo;
  page.doubted_since = kNever;
  page.last_used = now;
  listener_.on_up(address);
}

void Connections::on_failed(ConnectionId id) {
  const auto owner = owner_of(id);
  if (owner == pages_.end()) return;
  auto& [address, page] = *owner;
  // An attempt runs out its time, so that a browser which refuses at once is not asked in a loop.
  if (!is(page.live, id)) return;
  page.live.reset();
  listener_.on_down(address);
}

void Connections::on_blank(ConnectionId id, size_t track) {
  has_had_blanks_ = true;
  const auto owner = owner_of(id);
  if (owner == pages_.end()) return;
  Page& page = owner->second;
  (is(page.live, id) ? page.live : page.attempt)->on_blank(track);
}

bool Connections::is_attempt(ConnectionId id) const {
  return std::ranges::any_of(pages_,
                             [&](const auto& entry) { return is(entry.second.attempt, id); });
}

std::optional<Address> Connections::on_received(ConnectionId id) {
  const auto owner = owner_of(id);
  if (owner == pages_.end()) return std::nullopt;
  owner->second.doubted_since = kNever;
  owner->second.unheard = 0;
  return owner->first;
}

bool Connections::send(Time now, const Address& to, ByteView datagram) {
  const auto found = pages_.find(to);
  if (found == pages_.end() || !found->second.live) return false;
  found->second.last_used = now;
  return found->second.live->blanks().send(datagram);
}

bool Connections::takes_padding(const Address& to, size_t datagrams) {
  const auto found = pages_.find(to);
  return found != pages_.end() && found->second.live &&
         found->second.live->blanks().spare(datagrams);
}

void Connections::on_timer(Time now) {
  for (auto& [address, page] : pages_) {
    if (page.attempt_ends <= now) give_up_attempt(now, page);
    if (page.ticket_due > now) continue;
    ++page.tickets_sent;
    page.ticket_due = kNever;
    if (page.attempt) send_ticket(now, address, page, *page.attempt);
    if (page.live && page.live->awaits_tracks()) send_ticket(now, address, page, *page.live);
  }
  std::erase_if(pages_,
                [&](const auto& entry) { return now - entry.second.last_used >= kForgetAfter; });
}

Time Connections::deadline() const {
  Time deadline = kNever;
  for (const auto& [address, page] : pages_) {
    deadline =
        std::min({deadline, page.ticket_due, page.attempt_ends, page.last_used + kForgetAfter});
  }
  return deadline;
}

bool Connections::lacks_blanks(Time now) const {
  return !has_had_blanks_ && now - kBlanksWithin > first_up_at_;
}

std::string_view Connections::trouble() const {
  const auto is_up = [](const auto& entry) { return bool{entry.second.live}; };
  if (std::ranges::any_of(pages_, is_up)) return {};
  if (!had_candidates_) return "this browser has no network that it may use for WebRTC";
  if (std::ranges::none_of(pages_, [](const auto& entry) { return entry.second.failures > 0; })) {
    return {};
  }
  return "members were found, but this network or theirs lets no direct connection through";
}

}  // namespace lanternhall::browser
