#include "browser/carrier/connections.h"

#include <algorithm>
#include <utility>

#include "core/gateway/candidate_address.h"

namespace lanternhall::browser {
namespace {

constexpr Duration kBlanksWithin = 3s;
// Time for STUN's first two retries.
constexpr Duration kGatherFor = 900ms;
// A member with a public address is reached sooner, even from behind a symmetric NAT.
constexpr Duration kTryWithoutTurnFor = 1s;

// The lowest, since a browser finds them in any order. Each connection has a port of its own.
Address public_address(const Ticket& ticket) {
  Address lowest;
  for (const Candidate& candidate : ticket.candidates) {
    const Address address = address_of(candidate);
    if (candidate.kind != Candidate::Kind::kReflexive || !is_known(address)) continue;
    if (!is_known(lowest) || address.ip < lowest.ip) lowest = {address.ip, 1};
  }
  return lowest;
}

}  // namespace

std::unique_ptr<gateway::End> Connections::open(Time /*now*/, const Address& address,
                                                const Other& other) {
  const bool is_stranded = needs_turn_ && network_ != Network::kPlain && !has_live(false);
  const bool with_turn =
      !servers_.with_turn.empty() && (is_stranded || (other.is_urgent && other.failures > 0));
  auto made =
      std::make_unique<Connection>(web_rtc_, next_id(), with_turn ? probes_.best() : servers_.stun);
  if (with_turn) other.failures > 0 ? probes_.doubt() : probes_.prepare();
  made->assign(own_<address, other.failures> 0 && network_ == Network::kPlain);
  made->set_relayed(with_turn);
  needs_turn_ = is_stranded;
  return made;
}

void Connections::seek(Time now, const Address& address, bool urgent) {
  const auto other = others().find(address);
  if (other != others().end() && other->second.live && other->second.doubted_since == kNever &&
      static_cast<const Connection&>(*other->second.live).is_relayed()) {
    probes_.doubt();
  }
  want(now, address, urgent);
}

bool Connections::has_live(bool relayed) const {
  return std::ranges::any_of(others(), [&](const auto& entry) {
    const auto* live = static_cast<const Connection*>(entry.second.live.get());
    return live != nullptr && live->is_relayed() == relayed;
  });
}

Time Connections::turn_due() const {
  if (needs_turn_ || network_ == Network::kPlain || servers_.with_turn.empty() || has_live(false)) {
    return kNever;
  }
  Time paired_at = kNever;
  for (const auto& [address, other] : others()) paired_at = std::min(paired_at, other.paired_at);
  if (paired_at == kNever) return kNever;
  return std::max(paired_at + kTryWithoutTurnFor, probes_.awaited_until());
}

void Connections::on_timer(Time now) {
  if (gathered_by_ <= now) {
    network_ = std::exchange(gathered_, Network::kNone);
    gathered_by_ = kNever;
    if (network_ != Network::kPlain) probes_.prepare();
  }
  probes_.on_timer(now, [this] { return next_id(); });
  if (turn_due() <= now) {
    needs_turn_ = true;
    begin_attempts_afresh(now);
  }
  Dialler::on_timer(now);
}

// Candidates come one by one, so what an offer lacks counts only after a while.
void Connections::judge_network(Time now, const Offer& offer) {
  Network shown = offer.ticket.candidates.empty() ? Network::kNone : Network::kNoUdp;
  if (has_public_address(offer.ticket)) {
    shown = offer.is_behind_symmetric_nat ? Network::kSymmetric : Network::kPlain;
  }
  if (const Address seen = public_address(offer.ticket); is_known(seen)) {
    if (is_ipv4(seen) || !is_ipv4(seen_at_)) seen_at_ = seen;
  }
  network_ = std::max(network_, shown);
  if (network_ == Network::kSymmetric) probes_.prepare();
  gathered_ = std::max(gathered_, shown);
  gathered_by_ = now + kGatherFor;
}

void Connections::on_offer(Time now, ConnectionId id, std::string_view sdp) {
  probes_.on_offer(now, id, sdp);
  Connection* offering = connection(id);
  if (offering == nullptr || !offering->on_offer(now, sdp, servers_.relays)) return;
  if (const std::optional<Offer>& offer = offering->offer()) judge_network(now, *offer);
  announce(now, id);
}

void Connections::on_direct(ConnectionId id) {
  if (Connection* direct = connection(id)) direct->set_relayed(false);
}

void Connections::on_blank(ConnectionId id, size_t track) {
  has_had_blanks_ = true;
  if (Connection* owner = connection(id)) owner->on_blank(track);
}

void Connections::on_model(ConnectionId id) {
  has_had_blanks_ = true;
  if (Connection* owner = connection(id)) owner->blanks().on_model();
}

bool Connections::send(Time now, const Address& to, ByteView datagram) {
  auto* live = static_cast<Connection*>(use(now, to));
  if (live == nullptr) return false;
  first_sent_at_ = std::min(first_sent_at_, now);
  return live->blanks().send(datagram);
}

bool Connections::takes(const Address& to, Priority priority) const {
  const auto other = others().find(to);
  if (other == others().end() || !other->second.live) return true;
  return static_cast<const Connection&>(*other->second.live).blanks().takes(priority);
}

bool Connections::takes_padding(Time now, const Address& to, size_t datagrams) {
  auto* live = static_cast<Connection*>(use(now, to));
  return live != nullptr && live->blanks().spare(datagrams);
}

bool Connections::lacks_blanks(Time now) const {
  return !has_had_blanks_ && now - kBlanksWithin > first_sent_at_;
}

Reason Connections::trouble() const {
  const auto has_failed = [](const auto& entry) { return entry.second.failures > 0; };
  if (has_live(false) || has_live(true) || std::ranges::none_of(others(), has_failed)) return {};
  if (network_ == Network::kNone) return "this browser has no network that it may use for WebRTC";
  if (!servers_.with_turn.empty()) {
    return {Cause::kNetworkBlocks,
            "members were found, but no connection gets through, even by the server's TURN relay: "
            "use another network, or tell whoever runs the server"};
  }
  // A browser that is behind no NAT shows no reflexive candidate either.
  if (network_ == Network::kNoUdp) {
    return {Cause::kNetworkBlocks,
            "no member can be reached, perhaps because this network blocks UDP, and the meeting's "
            "server has no TURN relay: use another network"};
  }
  return {
      Cause::kNetworkBlocks,
      "members were found, but this network or theirs lets no direct connection through, and the "
      "meeting's server has no TURN relay"};
}

}  // namespace lanternhall::browser
