#include "core/link/courier.h"

#include "core/link/messages.h"

namespace lanternhall::link {
namespace {

constexpr size_t kForwardHeaderBytes = sizeof(Kind) + sizeof(MemberId) + sizeof(Cargo);
constexpr size_t kMostForwardedBytes = kMaxMessageBytes + Session::kOverheadBytes;
static_assert(kMostForwardedBytes + kForwardHeaderBytes + Session::kOverheadBytes <=
              kMaxDatagramBytes);
static_assert(kMessageBudget + kForwardHeaderBytes + 2 * Session::kOverheadBytes +
                  kIpv6AndUdpBytes <=
              1280);

// More uplink than this makes no better a relay, so the work is spread.
constexpr uint32_t kAmpleUplinkKbps = 20'000;

constexpr Duration kBanNoticeCost = 50ms;
constexpr Duration kBanNoticeBurst = 200ms;

constexpr auto kLinkChannel = static_cast<uint8_t>(Channel::kLink);

}  // namespace

void Courier::send_raw(const Address& to, ByteView datagram, Priority priority, uint8_t hops) {
  ++context_.counters.datagrams_sent;
  context_.counters.bytes_sent += datagram.size();
  forwarding_.on_sent(context_.now, datagram.size());
  if (pacer_.clear_at(context_.now, Priority::kAudio) <= context_.now) {
    pacer_.charge(context_.now, datagram.size() + kIpv6AndUdpBytes, priority);
  }
  if (hops != Puncher::kAllTheWay) return context_.driver.send_near(to, datagram, hops);
  context_.driver.send(to, datagram, cargo_of(priority));
}

Link* Courier::direct_link(MemberId member) const {
  Link* link = directory_.current(member);
  return link != nullptr && link->route.direct() ? link : nullptr;
}

bool Courier::send(Link& link, const Route& route, const Message& message, Wrapping wrapping,
                   uint8_t hops) {
  Link* relay = route.direct() ? nullptr : direct_link(route.relay);
  if (relay == nullptr && !is_known(route.address)) return false;
  std::array<uint8_t, kMaxDatagramBytes> buffer;
  Writer out(buffer);
  if (relay != nullptr) {
    out.fixed(Kind::kForward);
    out.fixed(link.id);
    out.fixed(cargo_of(message.priority()));
  }
  if (wrapping == Wrapping::kHello) {
    std::array<uint8_t, Identity::kMaxNoteBytes> storage;
    Writer note(storage);
    identity_.write_note(note);
    out.fixed(DatagramKind::kHello);
    out.blob(note.written());
  }
  link.session.seal(static_cast<uint8_t>(message.channel()), message.written(), out);
  if (relay == nullptr) {
    send_raw(route.address, out.written(), message.priority(), hops);
    return true;
  }
  std::array<uint8_t, kMaxDatagramBytes> outer_buffer;
  Writer outer(outer_buffer);
  relay->session.seal(kLinkChannel, out.written(), outer);
  send_raw(relay->route.address, outer.written(), message.priority());
  return true;
}

void Courier::tell_banned(Link& link, const Route& route) {
  if (!ban_notices_.take(context_.now, kBanNoticeCost, kBanNoticeBurst)) return;
  send(link, route, LinkMessage(Kind::kBanned));
}

void Courier::on_forward(Reader& body) {
  Link* target = direct_link(body.fixed<MemberId>());
  const Cargo cargo = body.flag() ? Cargo::kMedia : Cargo::kControl;
  const ByteView datagram = body.rest();
  if (datagram.size() > kMostForwardedBytes) body.fail();
  if (!body.ok() || target == nullptr) return;

  const uint32_t claimed =
      std::max(context_.config.uplink_kbps, identity_.details().profile.uplink_kbps);
  if (!forwarding_.admit(context_.now, datagram.size(), cargo, claimed)) return;

  std::array<uint8_t, kMaxDatagramBytes> text_buffer;
  Writer text(text_buffer);
  text.fixed(Kind::kForwarded);
  text.raw(datagram);
  std::array<uint8_t, kMaxDatagramBytes> buffer;
  Writer out(buffer);
  target->session.seal(kLinkChannel, text.written(), out);
  send_raw(target->route.address, out.written(),
           cargo == Cargo::kMedia ? Priority::kVideo : Priority::kControl);
}

MemberId Courier::pick_relay(const Link& target) {
  MemberId best = kNobody;
  double best_score = 0;
  for (const auto& link : directory_.links()) {
    if (!directory_.in_touch(*link) || !link->route.direct()) continue;
    if (link->id == target.id || link->id == target.route.relay) continue;
    const Profile& profile = link->profile();
    const Contact& contact = directory_.contact(*link);
    double weight = 1 + 15.0 * std::min(profile.uplink_kbps, kAmpleUplinkKbps) / kAmpleUplinkKbps;
    if (profile.nat == Nat::kOpen) weight *= 2;
    if (!can_meet(profile, target.profile())) weight /= 100;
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
