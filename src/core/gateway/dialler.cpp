#include "core/gateway/dialler.h"

#include <algorithm>

#include "core/base/random.h"

namespace lanternhall::gateway {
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
// The links keep every path alive far more often than this.
constexpr Duration kForgetAfter = 40s;

bool is(const std::unique_ptr<End>& end, ConnectionId id) { return end && end->id() == id; }

// Made-up addresses are random, so pairs that failed together do not try again together.
Duration jittered(Duration mean, const Address& address, uint32_t draw) {
  return Random(Reader(ByteView(address.ip).last(8)).fixed<uint64_t>() + draw).jittered(mean);
}

}  // namespace

Dialler::Other* Dialler::enter(Time now, const Address& address) {
  if (others_.size() == most_others_ && !others_.contains(address)) {
    const auto closed = std::ranges::find_if(
        others_, [](const auto& entry) { return !entry.second.live && !entry.second.attempt; });
    if (closed == others_.end()) return nullptr;
    others_.erase(closed);
  }
  Other& other = others_[address];
  other.last_used = now;
  return &other;
}

Dialler::Others::iterator Dialler::owner_of(ConnectionId id) {
  return std::ranges::find_if(others_, [&](const auto& entry) {
    return is(entry.second.live, id) || is(entry.second.attempt, id);
  });
}

End* Dialler::find(ConnectionId id) {
  const auto owner = owner_of(id);
  if (owner == others_.end()) return nullptr;
  return (is(owner->second.live, id) ? owner->second.live : owner->second.attempt).get();
}

End* Dialler::use(Time now, const Address& address) {
  const auto found = others_.find(address);
  if (found == others_.end() || !found->second.live) return nullptr;
  found->second.last_used = now;
  return found->second.live.get();
}

void Dialler::want(Time now, const Address& address, bool urgent) {
  Other* other = enter(now, address);
  if (other == nullptr) return;
  other->is_urgent = urgent;
  if (other->attempt) return;
  other->doubted_since = std::min(other->doubted_since, now);
  const Duration patience = kReplaceAfterDoubt * (1 << std::min(other->unheard, kDoubtDoublings));
  if (other->live && now - other->doubted_since < patience) return;
  if (urgent || now >= other->next_attempt) begin_attempt(now, address, *other);
}

// Its entry stays for a while, so that a late copy of an old ticket opens nothing.
void Dialler::close(const Address& address) {
  const auto found = others_.find(address);
  if (found == others_.end()) return;
  found->second.live.reset();
  end_attempt(found->second);
}

void Dialler::begin_attempt(Time now, const Address& address, Other& other) {
  end_attempt(other);
  other.attempt = open(now, address, other);
  other.attempt_ends = now + kAwaitTicketFor;
  send_ticket(now, address, other, *other.attempt);
}

void Dialler::begin_attempts_afresh(Time now) {
  for (auto& [address, other] : others_) {
    other.unanswered = 0;
    if (other.attempt) begin_attempt(now, address, other);
  }
}

void Dialler::end_attempt(Other& other) {
  other.attempt.reset();
  other.tickets_sent = 0;
  other.paired_at = other.attempt_ends = kNever;
}

void Dialler::give_up_attempt(Time now, const Address& address, Other& other) {
  ++(other.attempt->paired_with() != 0 ? other.failures : other.unanswered);
  const Duration wait = kFirstBackOff * ((1 << std::min(other.failures, kBackOffDoublings)) - 1);
  other.next_attempt = now + jittered(wait, address, other.attempt->id());
  end_attempt(other);
}

void Dialler::send_ticket(Time now, const Address& address, Other& other, End& end) {
  std::optional<Ticket> ticket = end.ticket(now);
  if (!ticket) return;
  ticket->number = end.id();
  ticket->answers = end.paired_with();
  // A fresh attempt does not begin the back-off again.
  const uint32_t doublings =
      other.unanswered > 0 ? kTicketDoublings : std::min(other.tickets_sent, kTicketDoublings);
  const Duration wait = kFirstTicketRepeat * (1 << doublings);
  other.ticket_due =
      now + (doublings == 0 ? wait : jittered(wait, address, end.id() + other.tickets_sent));
  listener_.send_ticket(address, encode(*ticket));
}

void Dialler::announce(Time now, ConnectionId id) {
  const auto owner = owner_of(id);
  if (owner == others_.end()) return;
  owner->second.tickets_sent = 0;
  send_ticket(now, owner->first, owner->second, *find(id));
}

void Dialler::on_ticket(Time now, const Address& from, ByteView bytes) {
  const std::optional<Ticket> ticket = decode_ticket(bytes);
  Other* other = ticket ? enter(now, from) : nullptr;
  if (other == nullptr) return;
  other->unanswered = 0;
  for (End* end : {other->live.get(), other->attempt.get()}) {
    if (end == nullptr || end->paired_with() != ticket->number) continue;
    if (end->pair(now, *ticket)) send_ticket(now, from, *other, *end);
    return;
  }
  const bool is_free = other->attempt && other->attempt->paired_with() == 0;
  const bool answers_attempt = is_free && ticket->answers == other->attempt->id();
  // A number can come again as an answer, if the attempt that first took it ended unseen. If that
  // were ignored, the two ends would take turns at waiting for each other.
  if (ticket->number < other->newest_ticket) return;
  if (ticket->number == other->newest_ticket && !answers_attempt) return;
  other->newest_ticket = ticket->number;
  // The ticket answers a connection that is gone or already in use here. A fresh ticket from this
  // end makes the sender start again too.
  if (ticket->answers != 0 && !answers_attempt) {
    if (!is_free) begin_attempt(now, from, *other);
    return;
  }
  if (!is_free) {
    // The other end has given up a moment before this one would.
    if (other->paired_at <= now - kConnectWithin / 2) ++other->failures;
    end_attempt(*other);
    other->attempt = open(now, from, *other);
  }
  const bool is_asked = other->attempt->pair(now, *ticket);
  other->paired_at = now;
  other->attempt_ends = now + kConnectWithin * (1 + std::min(other->failures, kMostExtensions));
  other->tickets_sent = 0;
  if (is_asked || ticket->answers == 0) send_ticket(now, from, *other, *other->attempt);
}

void Dialler::on_connected(Time now, ConnectionId id) {
  if (!is_attempt(id)) return;
  auto& [address, other] = *owner_of(id);
  other.live = std::move(other.attempt);
  end_attempt(other);
  ++other.unheard;
  other.failures = 0;
  other.next_attempt = kLongAgo;
  other.doubted_since = kNever;
  other.last_used = now;
  listener_.on_up(address);
}

void Dialler::on_failed(ConnectionId id) {
  const auto owner = owner_of(id);
  // An attempt runs out its time, so that a browser which refuses at once is not asked in a loop.
  if (owner == others_.end() || !is(owner->second.live, id)) return;
  owner->second.live.reset();
  listener_.on_down(owner->first);
}

bool Dialler::is_attempt(ConnectionId id) {
  const auto owner = owner_of(id);
  return owner != others_.end() && is(owner->second.attempt, id);
}

std::optional<Address> Dialler::on_received(ConnectionId id) {
  const auto owner = owner_of(id);
  if (owner == others_.end()) return std::nullopt;
  owner->second.doubted_since = kNever;
  owner->second.unheard = 0;
  return owner->first;
}

void Dialler::on_timer(Time now) {
  for (auto& [address, other] : others_) {
    if (other.attempt_ends <= now) give_up_attempt(now, address, other);
    const bool repeats = other.ticket_due <= now;
    if (repeats) {
      ++other.tickets_sent;
      other.ticket_due = kNever;
    }
    if (End* attempt = other.attempt.get()) {
      const bool has_news = attempt->deadline() <= now && attempt->on_timer(now);
      if (has_news || repeats) send_ticket(now, address, other, *attempt);
    }
    if (repeats && other.live && other.live->awaits_answer()) {
      send_ticket(now, address, other, *other.live);
    }
  }
  std::erase_if(others_,
                [&](const auto& entry) { return now - entry.second.last_used >= kForgetAfter; });
}

Time Dialler::deadline() const {
  Time deadline = kNever;
  for (const auto& [address, other] : others_) {
    deadline =
        std::min({deadline, other.ticket_due, other.attempt_ends, other.last_used + kForgetAfter,
                  other.attempt ? other.attempt->deadline() : kNever});
  }
  return deadline;
}

}  // namespace lanternhall::gateway
