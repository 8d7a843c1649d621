#include "core/link/sender.h"

#include "core/gateway/protocol.h"
#include "core/link/messages.h"
#include "core/link/pieces.h"

namespace lanternhall::link {
namespace {

constexpr size_t kForwardBytes =
    sizeof(Kind) + sizeof(MemberId) + sizeof(Passage) + Sender::kSealBytes;
constexpr size_t kHelloBytes = 3 + Identity::kMaxNoteBytes;
// The second leg of a relayed route is unknown, so it is assumed to have the smallest MTU and the
// largest headers.
constexpr size_t kRelayedBytes = flow::kIpv6AndUdpBytes + kForwardBytes;
constexpr size_t kMostForwardedBytes = flow::kLeastMtu - kRelayedBytes;
static_assert(kMaxMessageBytes / 2 + sizeof(Kind) + Piece::kMostHeaderBytes + Sender::kSealBytes <=
              kMostForwardedBytes);

// A relay is no better for having more uplink than this, so the work is spread over all that have
// enough.
constexpr uint32_t kAmpleUplinkKbps = 20'000;

// Control and audio that this peer relays for others are dropped at a queue this much shorter than
// the limit for its own control.
constexpr Duration kOwnFirst = 280ms;

// Control that a page relays for others gets a share of its uplink, counted as at most this.
constexpr uint32_t kCrossroadsOfAPageKbps = 4000;

constexpr Duration kAskCarrierAgain = 10ms;

// Up to the root and down again, with some to spare while a member has yet to link to the root.
constexpr uint8_t kMostRelays = 7;

constexpr Duration kBanNoticeCost = 50ms;
constexpr Duration kBanNoticeBurst = 200ms;

// What goes around a message's body on this route.
size_t overhead_of(const Route& route, Sender::Wrapping wrapping) {
  return (route.direct() ? ip_and_udp_bytes(route.address) : kRelayedBytes) + Sender::kSealBytes +
         (wrapping == Sender::Wrapping::kHello ? kHelloBytes : 0);
}

// WebRTC fills RTP packets up to 1,200 bytes on every path, without a probe.
constexpr size_t kLargestOnAConnection = 1180 + flow::kIpv6AndUdpBytes;

// As an IP packet.
size_t largest_on(const Link& link, const Route& route) {
  if (!route.direct() || route != link.route) return flow::kLeastMtu;
  return gateway::is_page(route.address) ? kLargestOnAConnection : link.size_limit.bytes();
}

bool is_link_message(const Message& message, Kind kind) {
  return message.channel() == Channel::kLink && Kind{message.written()[0]} == kind;
}

// Other control may be a step of a repair, or one of several copies that must not be lost together.
bool can_wait(const Message& message) {
  return message.priority() == Priority::kRoutine ||
         (message.priority() == Priority::kControl &&
          (is_link_message(message, Kind::kForward) || is_link_message(message, Kind::kForwarded)));
}

}  // namespace

void Sender::charge(const Address& to, size_t bytes, Priority priority) {
  uplink_.throttle.charge(context_.now, bytes + ip_and_udp_bytes(to), priority);
}

void Sender::send_raw(const Address& to, ByteView datagram, Priority priority, uint8_t hops) {
  charge(to, datagram.size(), priority);
  emit(to, datagram, priority, hops);
}

bool Sender::emit(const Address& to, ByteView datagram, Priority priority, uint8_t hops) {
  if (!carrier_.send(to, datagram, cargo_of(priority), hops)) return false;
  workload_.charge(context_.now);
  ++context_.counters.datagrams_sent;
  context_.counters.bytes_sent += datagram.size();
  return true;
}

bool Sender::passes_uplink(const Link& link) const {
  return link.stage != Stage::kCurrent || !directory_.contact(link).housemate;
}

Time Sender::clear_at(const Link* link, Priority priority) const {
  const Time now = context_.now;
  const bool shared = link == nullptr || passes_uplink(*link);
  const Time turn = priority == Priority::kControl
                        ? kLongAgo
                        : std::max(way_made_until_, workload_.clear_at(priority));
  const Time uplink = shared ? std::max(uplink_.throttle.clear_at(now, priority), turn) : kLongAgo;
  if (link == nullptr) return uplink;
  const auto path = [&](const Link* to) {
    return to != nullptr && to->bottleneck ? to->bottleneck->clear_at(now, priority) : kLongAgo;
  };
  const Link* relay = link->route.direct() ? nullptr : direct_link(link->route.relay);
  const Address& next = (relay != nullptr ? relay : link)->route.address;
  const bool waits = !carrier_.takes(next, priority);
  return std::max({uplink, path(link), path(relay), waits ? now + kAskCarrierAgain : kLongAgo});
}

Link* Sender::direct_link(MemberId member) const {
  Link* link = directory_.current(member);
  return link != nullptr && link->route.direct() ? link : nullptr;
}

bool Sender::send(Link& link, const Route& route, const Message& message, Wrapping wrapping,
                  uint8_t hops) {
  if (route.direct() ? !is_known(route.address) : direct_link(route.relay) == nullptr) return false;
  // Senders of media and bulk wait for their turn, so for them this is only a last bound.
  const Priority gate = is_control(message.priority()) ? message.priority() : Priority::kControl;
  if (clear_at(&link, gate) > context_.now) return true;
  const bool proven = route.direct() && route == link.route;
  const size_t limit = largest_on(link, route);
  const size_t size = message.size() + overhead_of(route, wrapping);
  if (size <= limit) [[likely]] {
    send_whole(link, route, message, {wrapping, hops, limit - size});
  } else {
    split(link, route, message, wrapping);
  }
  if (proven && (message.priority() == Priority::kVideo || size > limit)) probe_size(link);
  return true;
}

uint16_t Sender::largest_whole_message(const Link& link) {
  return static_cast<uint16_t>(largest_on(link, link.route) -
                               overhead_of(link.route, Wrapping::kPlain));
}

void Sender::split(Link& link, const Route& route, const Message& message, Wrapping wrapping) {
  const ByteView whole = message.written();
  const size_t half = (whole.size() + 1) / 2;
  ++link.messages_split;
  for (const bool second : {false, true}) {
    LinkMessage piece(Kind::kPiece, message.priority());
    Encoder{piece}(Piece{link.messages_split, message.channel(), second,
                         second ? whole.subspan(half) : whole.first(half)});
    send_whole(link, route, piece, {wrapping});
  }
}

void Sender::probe_size(Link& link) {
  const std::optional<size_t> size = link.size_limit.take_probe(context_.now);
  if (!size || *size > carrier_.largest_packet(link.route.address)) return;
  LinkMessage probe(Kind::kFeedbackAsk);
  std::ranges::fill(probe.extend(*size - overhead_of(link.route, Wrapping::kPlain) - probe.size()),
                    0);
  send_whole(link, link.route, probe, {});
}

void Sender::send_whole(Link& link, const Route& route, const Message& message,
                        const Manner& manner) {
  const bool may_share = gateway::is_page(route.address) && route.direct() && route == link.route &&
                         link.stage == Stage::kCurrent && manner.wrapping == Wrapping::kPlain;
  if (!may_share || !shares_datagram(link, message, manner))
    send_alone(link, route, message, manner);
}

// Probes and trains time the path, so they go alone.
bool Sender::shares_datagram(Link& link, const Message& message, const Manner& manner) {
  if (message.priority() == Priority::kTrain || is_link_message(message, Kind::kProbe))
    return false;
  const Time due = link.last_sent + Bundles::kLongestWait;
  if (can_wait(message) && context_.now < due &&
      bundles_.hold(link.id, link.boot(), message, due, largest_whole_message(link))) {
    return true;
  }
  LinkMessage bundle(Kind::kBundle, message.priority());
  const size_t riders = bundles_.board(link.boot(), message, manner.spare_bytes, bundle);
  if (riders == 0) return false;
  if (!is_control(message.priority())) other_bytes_ += riders;
  send_alone(link, link.route, bundle,
             {.spare_bytes = manner.spare_bytes - riders - Bundles::kWrappingBytes});
  return true;
}

void Sender::on_timer() {
  bundles_.send_due(context_.now, [this](MemberId member, BootId run, const Message& bundle) {
    Link* link = directory_.current(member);
    if (link == nullptr || link->boot() != run || !link->route.direct()) return;
    const size_t limit = largest_whole_message(*link);
    send_alone(*link, link->route, bundle, {.spare_bytes = limit - std::min(limit, bundle.size())});
  });
}

void Sender::send_alone(Link& link, const Route& route, const Message& message,
                        const Manner& manner) {
  const Priority priority = message.priority();
  std::array<uint8_t, kMaxDatagramBytes> buffer;
  Writer out(buffer);
  if (!route.direct()) Encoder{out}.fixed(Kind::kForward, link.id, Passage{priority, 0, 0});
  if (manner.wrapping == Wrapping::kHello) {
    std::array<uint8_t, Identity::kMaxNoteBytes> storage;
    Writer note(storage);
    const bool is_member = directory_.guests().of(link.id).is_present;
    identity_.write_note(note, is_member ? identity_.invite_of(link.card) : identity_.invite());
    out.fixed(DatagramKind::kHello);
    out.blob(note.written());
  }
  // The cars of a train must all be of one size, and a keepalive times the path itself.
  const bool keepalive = is_link_message(message, Kind::kProbe);
  const bool has_room =
      manner.spare_bytes >= sizeof(flow::Feedback) && priority != Priority::kTrain && !keepalive;
  seal(link, message.channel(), message.written(), has_room && route == link.route, out);
  charge_path(link, out.size() + ip_and_udp_bytes(route.address), priority);
  if (route.direct()) return put_on_wire(link, route.address, out.written(), priority, manner.hops);

  Link& relay = *direct_link(route.relay);
  Message outer(Channel::kLink, priority);
  outer.raw(out.written());
  const size_t spare = manner.spare_bytes - std::min(manner.spare_bytes, sizeof(flow::Feedback));
  send_whole(relay, relay.route, outer, {.spare_bytes = spare});
}

void Sender::seal(Link& link, Channel channel, ByteView body, bool with_feedback, Writer& out) {
  flow::Trailer trailer{.sent = flow::stamp_of(context_.now)};
  if (with_feedback && link.inflow.has_news(context_.now, downlink_)) {
    trailer.feedback = link.inflow.write_feedback(context_.now, downlink_);
  }
  std::array<uint8_t, flow::Trailer::kMostBytes> storage;
  Writer end(storage);
  trailer.write(end);
  link.session.seal(static_cast<uint8_t>(channel), body, out, end.written());
}

void Sender::charge_path(Link& link, size_t wire_bytes, Priority priority) {
  if (!link.bottleneck) {
    if (is_control(priority) || priority == Priority::kTrain) return;
    link.bottleneck = std::make_unique<flow::PathLimit>(context_.now, link.stated);
  }
  link.bottleneck->charge(context_.now, wire_bytes, priority);
}

void Sender::put_on_wire(Link& link, const Address& to, ByteView datagram, Priority priority,
                         uint8_t hops) {
  const size_t wire_bytes = datagram.size() + ip_and_udp_bytes(to);
  link.last_sent = context_.now;
  link.size_limit.on_sent(context_.now, wire_bytes);
  // A connection that is not up yet takes nothing.
  if (!emit(to, datagram, priority, hops) && to != link.route.address) return;
  if (passes_uplink(link)) uplink_.throttle.charge(context_.now, wire_bytes, priority);
  if (is_control(priority)) other_bytes_ += wire_bytes;
}

bool Sender::send_ticket(Link& link, ByteView ticket) {
  if (sizeof(Kind) + ticket.size() > kMaxMessageBytes) return false;
  // The way through other members leads through the hubs, so a server gets the first try.
  if (directory_.routes_along_tree() && !link.route.direct() &&
      context_.now - link.demand.dialled_at < Demand::kDialTakes * 3 / 4)
    return false;
  LinkMessage message(Kind::kTicket);
  message.raw(ticket);
  return send(link, link.route, message);
}

bool Sender::takes_padding(const Link& link, size_t datagrams) {
  const Link* next = link.route.direct() ? &link : direct_link(link.route.relay);
  return next == nullptr || carrier_.takes_padding(next->route.address, datagrams);
}

void Sender::tell_banned(Link& link, const Route& route) {
  // The notice of a ban ends the receiver's program, so it is sent only for a ban that is in the
  // log.
  const Ban* ban = directory_.ban_of(link.id);
  if (ban == nullptr || ban->ground != Ban::Ground::kLog) return;
  if (!directory_.guests().is_sure_of_ban(link.id, link.boot(), link.since)) return;
  if (!ban_notices_.take(context_.now, kBanNoticeCost, kBanNoticeBurst)) return;
  LinkMessage notice(Kind::kBanned);
  notice.varint(ban->join);
  send(link, route, notice);
}

Link* Sender::next_relay(MemberId to, MemberId from, uint8_t relays) {
  if (!directory_.is_sparse() || relays >= kMostRelays) return nullptr;
  if (directory_.routes_along_tree()) return direct_link(tree_routes_.next_hop(to, from));
  const Link* target = directory_.current(to);
  if (target == nullptr || relays > 0) return nullptr;
  return direct_link(target->rests() ? pick_relay(*target) : target->route.relay);
}

void Sender::on_forward(MemberId from, Reader& body) {
  const auto to = body.fixed<MemberId>();
  auto passage = body.fixed<Passage>();
  const Priority asked = passage.priority;
  const MemberId sender = passage.names_sender != 0 ? body.fixed<MemberId>()
                          : passage.relays == 0     ? from
                                                    : kNobody;
  const ByteView datagram = body.rest();
  if (datagram.size() > kMostForwardedBytes || asked > Priority::kTrain) body.fail();
  if (!body.ok() || context_.thawing()) return;
  const auto is_roots = [&](MemberId end) { return end == context_.place.root; };
  const bool learns = directory_.routes_along_tree() && sender != kNobody;
  if (learns) tree_routes_.learn(sender, from);
  Link* const target = direct_link(to);
  Link* const next = target != nullptr ? target : next_relay(to, from, passage.relays++);
  if (next == nullptr) return;
  const Time clear = asked <= Priority::kAudio ? clear_at(next, Priority::kControl) + kOwnFirst
                                               : clear_at(next, Priority::kForwarded);
  if (clear > context_.now) return;
  // However fast its link, a page pays for each datagram, and its audio waits behind them all.
  const bool is_page = identity_.details().profile.page;
  const uint32_t kbps =
      std::min(uplink_.throttle.kbps(), is_page ? kCrossroadsOfAPageKbps : kNoLimit);
  const bool rations = directory_.routes_along_tree() || (is_page && directory_.is_sparse());
  if (rations && is_control(asked) && !is_roots(sender) && !is_roots(to) &&
      !tree_routes_.has_room(datagram.size() + kRelayedBytes, kbps)) {
    return;
  }

  LinkMessage message(next == target ? Kind::kForwarded : Kind::kForward,
                      asked == Priority::kTrain ? Priority::kBulk : asked);
  if (next != target) {
    passage.names_sender = learns && datagram.size() + sizeof(sender) <= kMostForwardedBytes;
    Encoder{message}.fixed(to, passage);
    if (passage.names_sender != 0) message.fixed(sender);
  }
  message.raw(datagram);
  next->last_used = context_.now;
  if (cargo_of(asked) == Cargo::kMedia) other_bytes_ += datagram.size() + kRelayedBytes;
  send(*next, next->route, message);
}

bool Sender::is_linked(const Contact& relay, const Link& target) const {
  const Place& place = context_.place;
  return can_meet(relay.profile, target.profile()) &&
         (!directory_.is_on_demand(relay.profile, target.profile()) || place.is_hub(relay.id) ||
          place.is_hub(target.id) || relay.profile.partners.met(target.profile().partners));
}

bool Sender::may_time_trains(const Link& link) const {
  const Place& place = context_.place;
  // A page's first contact may be on a thin line, and be letting many others in.
  if (identity_.details().profile.page && place.epoch == Epoch{}) return false;
  if (!directory_.is_large() && !directory_.is_crowded()) return true;
  // Every newcomer has a link to the members that the rendezvous names.
  const bool is_everyones = place.is_hub(link.id) || link.listed_at != kLongAgo;
  return place.source != kNobody && link.route.direct() &&
         (!is_everyones || std::ranges::count(place.children, link.id) > 0);
}

MemberId Sender::pick_relay(const Link& target) {
  if (directory_.routes_along_tree()) {
    const MemberId next = tree_routes_.next_hop(target.id);
    if (next != kNobody && next != target.route.relay) return next;
  }
  MemberId best = kNobody;
  double best_score = 0;
  for (const auto& link : directory_.links()) {
    if (!directory_.in_touch(*link) || !link->route.direct()) continue;
    if (link->id == target.id || link->id == target.route.relay) continue;
    const Profile& profile = link->profile();
    const Contact& contact = directory_.contact(*link);
    double weight = 1 + 15.0 * std::min(profile.uplink_kbps, kAmpleUplinkKbps) / kAmpleUplinkKbps;
    if (profile.downlink_kbps != 0) weight *= 1. * profile.downlink_kbps / kAmpleUplinkKbps;
    if (profile.nat == Nat::kOpen) weight *= 2;
    if (profile.last_resort) weight /= profile.saves_data ? 256 : 16;
    // A housemate's datagrams pass this peer's own link.
    if (profile.lag_ms > 0 || contact.housemate) weight /= 16;
    // A resting link is mostly woken because the root or the parent has died, so those are poor
    // relays for it.
    if (target.rests() && (link->id == context_.place.root || link->id == context_.place.parent))
      weight /= 16;
    // The other hubs can do this as well, and have less else to do.
    if (directory_.is_sparse() && link->id == context_.place.root) weight /= 8;
    // A hub knows a way to everyone, if only through one more member.
    if (!is_linked(contact, target))
      weight /= directory_.is_sparse() && context_.place.is_hub(link->id) ? 4 : 100;
    weight /= (1 + link->unanswered * link->unanswered) * (50 + to_ms(contact.round_trip));
    const double score = weight * context_.random.unit();
    if (score > best_score) {
      best_score = score;
      best = link->id;
    }
  }
  return best;
}

}  // namespace lanternhall::link
