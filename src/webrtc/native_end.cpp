#include "webrtc/native_end.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <charconv>

#include "core/gateway/candidate_address.h"
#include "core/link/address_scope.h"

namespace lanternhall::webrtc {
namespace {

using gateway::Candidate;
using gateway::Ticket;

// The first rounds open a home's router, then a carrier's NAT too, and reach nobody. By the time
// that one goes all the way, the page has opened its own.
constexpr std::array<uint8_t, 4> kOpeningHops{2, 2, 4, 4};
constexpr Duration kPunchEvery = 150ms;
constexpr size_t kMostPunches = 20;
constexpr size_t kMostTargets = 6;
constexpr Duration kDtlsPollEvery = 25ms;
constexpr size_t kPasswordBytes = 16;
// RFC 8445, section 5.1.2.
constexpr uint32_t kHostPriority = 126U << 24 | 0xffffff;
constexpr uint32_t kReflexivePriority = 100U << 24 | 0xffffff;
constexpr uint32_t kPriorityStep = 256;

std::string text_of(const Address& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  const bool v4 = is_ipv4(address);
  return inet_ntop(v4 ? AF_INET : AF_INET6, &address.ip[v4 ? kV4PrefixBytes : 0], text.data(),
                   text.size());
}

}  // namespace

NativeEnd::NativeEnd(gateway::ConnectionId id, Driver& driver, const link::Details& ours,
                     const DtlsContext& dtls, const Secret& secret)
    : End(id),
      driver_(driver),
      ours_(ours),
      own_{.is_native = true,
           .ice_user = fmt::format("{:08x}", id),
           .ice_password =
               fmt::format("{:02x}", fmt::join(ByteView(secret).first(kPasswordBytes), "")),
           .fingerprint = dtls.fingerprint(),
           .ssrcs = {Srtp::kSsrc}},
      random_(Reader(ByteView(secret).subspan(kPasswordBytes)).fixed<uint64_t>()),
      dtls_(dtls, Dtls::Role::kServer,
            [this](ByteView datagram) { driver_.send(page_, datagram, Cargo::kControl); }) {}

gateway::ConnectionId NativeEnd::named_in(const Check& check) {
  gateway::ConnectionId id = 0;
  std::from_chars(check.receiver.data(), check.receiver.data() + check.receiver.size(), id, 16);
  return id;
}

std::optional<Ticket> NativeEnd::ticket(Time /*now*/) {
  Ticket ticket = own_;
  ticket.tracks_known = theirs_ ? Ticket::kMaxTracks : 0;
  const auto offer = [&](const Address& address, Candidate::Kind kind, uint32_t priority) {
    if (!is_known(address)) return;
    priority -= kPriorityStep * ticket.candidates.size();
    ticket.candidates.push_back({kind, priority, text_of(address), address.port});
  };
  // A router with no firewall would take a check that came before the punch, and the port with it.
  if (ours_.profile.nat == Nat::kOpen) {
    offer(ours_.outside, Candidate::Kind::kHost, kHostPriority);
  } else if (!targets_.empty() || punches_ >= kOpeningHops.size()) {
    offer(ours_.outside, Candidate::Kind::kReflexive, kReflexivePriority);
  }
  for (const Address& local : ours_.locals) offer(local, Candidate::Kind::kHost, kHostPriority);
  return ticket;
}

bool NativeEnd::pair(Time now, const Ticket& theirs) {
  if (!theirs_) {
    theirs_ = theirs;
    punch_due_ = now + kPunchEvery;
    take_keys();
  }
  const bool had_targets = !targets_.empty();
  for (const Candidate& candidate : theirs.candidates) {
    // A page that gives an mDNS name is on this network, and its own checks get here.
    const Address address = address_of(candidate);
    const bool is_outside = candidate.kind == Candidate::Kind::kHost
                                ? link::is_public(address)
                                : is_known(address) && !link::is_own_machines(address);
    if (!is_outside || is_up() || targets_.size() == kMostTargets ||
        std::ranges::count(targets_, address) > 0)
      continue;
    if (targets_.empty()) {
      punches_ = 0;
      punch_due_ = now + kPunchEvery;
    }
    punch(targets_.emplace_back(address));
  }
  return !had_targets && !targets_.empty();
}

// It is a true check, so that a page learns the port of a symmetric NAT from one that gets through.
void NativeEnd::punch(const Address& to) {
  if (!theirs_ || (page_goes_first_ && punches_ < kOpeningHops.size())) return;
  const Bytes check =
      make_check(theirs_->ice_user + ':' + own_.ice_user, theirs_->ice_password, random_);
  if (punches_ < kOpeningHops.size()) return driver_.send_near(to, check, kOpeningHops[punches_]);
  driver_.send(to, check, Cargo::kControl);
}

bool NativeEnd::on_timer(Time now) {
  if (dtls_due_ <= now) {
    dtls_due_ = now + kDtlsPollEvery;
    dtls_.poll();
  }
  if (punch_due_ > now) return false;
  punch_due_ = kNever;
  if (is_known(page_) || ++punches_ == kMostPunches) return false;
  punch_due_ = now + kPunchEvery;
  for (const Address& target : targets_) punch(target);
  return targets_.empty() && punches_ == kOpeningHops.size();
}

bool NativeEnd::on_check(const Address& from, const Check& check) {
  if (!is_signed_with(check, own_.ice_password)) return false;
  if (!is_known(page_)) page_ = from;
  driver_.send(from, answer_check(check, from, own_.ice_password), Cargo::kControl);
  return true;
}

void NativeEnd::on_dtls(Time now, const Address& from, ByteView datagram) {
  if (!is_up()) page_ = from;
  dtls_due_ = now + kDtlsPollEvery;
  dtls_.receive(datagram);
  take_keys();
}

void NativeEnd::take_keys() {
  const auto keys =
      theirs_ && !is_up() ? dtls_.keys_shared_with(theirs_->fingerprint) : std::nullopt;
  if (!keys) return;
  srtp_ = Srtp::make(*keys);
  if (!srtp_)
    driver_.warn("libsrtp cannot load its ciphers, so browsers cannot connect to this peer");
}

std::span<uint8_t> NativeEnd::unwrap(const Address& from, ByteView packet, Srtp::Buffer& buffer) {
  if (!srtp_) return {};
  const std::span<uint8_t> datagram = srtp_->unwrap(packet, buffer);
  if (!datagram.empty()) page_ = from;
  return datagram;
}

bool NativeEnd::send(ByteView datagram, Cargo cargo) {
  Srtp::Buffer buffer;
  const ByteView packet = srtp_ ? srtp_->wrap(datagram, buffer) : ByteView{};
  if (!packet.empty()) driver_.send(page_, packet, cargo);
  return !packet.empty();
}

}  // namespace lanternhall::webrtc
