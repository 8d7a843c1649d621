#include "runtime/session/call_lookup.h"

#include <deque>
#include <map>

#include "core/discovery/letter_body.h"
#include "runtime/net/udp_socket.h"
#include "runtime/os/entropy.h"

namespace lanternhall {
namespace {

constexpr Duration kAskEvery = 200ms;
// A server that has just restarted is empty until an anchor's next refresh, which is jittered.
constexpr Duration kListedWithin = rendezvous::kQuickRefresh * 5 / 4 + 500ms;
constexpr Duration kAnswerWithin = 2s;
// Where answers are lost, so may a member's word be.
constexpr Duration kListedDespiteLoss = 2 * kListedWithin;
// For a server that keeps forgetting its callers.
constexpr Duration kGiveUpAfter = kListedDespiteLoss + kListedWithin;
// Questions under replaced invites in one round, so that their answers fit in a socket's buffer.
constexpr size_t kGlancesAtOnce = 48;
// As many as the call itself asks under.
constexpr size_t kMostReplacedInvites = 1024;

// The member, as one who calls and holds no log, so that no restart waits for it. It has a room to
// itself at the rendezvous, and pushes nobody out of the call's.
class Caller {
 public:
  Caller(const Secret& call_secret, const Secret& identity)
      : member_(real_suite().member_id_of_identity(identity)),
        identity_({.suite = &real_suite(),
                   .call_secret = call_secret,
                   .identity = identity,
                   .entropy = random_secret()}) {
    identity_.revise({});
  }

  uint64_t token() const { return token_; }

  // With no cookie it only looks: the server stores nothing, and tells nobody.
  Bytes question(uint32_t serial, std::optional<uint64_t> cookie) {
    std::array<uint8_t, link::Identity::kMaxNoteBytes> storage;
    Writer note(storage);
    identity_.write_note(note, true);
    const Contact& self = identity_.contact();
    const Bytes sealed_identity =
        discovery::seal_letter(real_suite(), identity_, identity_.invite(), token_,
                               {.key = self.key, .boot = self.boot, .lacks_log = true});
    rendezvous::Request request{.call = identity_.call(),
                                .token = token_,
                                .serial = serial,
                                .cookie = cookie.value_or(0),
                                .seeking = cookie.has_value(),
                                .note = note.written(),
                                .warrant = rendezvous::Warrant{.sealed_identity = sealed_identity}};
    if (cookie) {
      request.warrant = {room_.key, real_suite().sign(room_, signed_part(request)), sealed_identity,
                         rendezvous::Warrant::Wish::kVisit};
    }
    Bytes bytes(rendezvous::kMaxBytes);
    Writer out(bytes);
    write(out, request);
    return bytes;
  }

  bool is_another(const rendezvous::Entry& entry) const {
    if (!is_known(entry.address)) return is_another(entry.origin, entry.note);
    const auto note = identity_.read_note(entry.note);
    return note && !is_own(note->version, note->card.credentials.key);
  }

  bool is_shown_another(const rendezvous::Reply& reply) const {
    return std::ranges::any_of(
        std::span(reply.entries).first(reply.count),
        [this](const rendezvous::Entry& entry) { return is_another(entry); });
  }

  // Whatever a member says to this caller, or another run of its own, shows that the call goes on.
  bool is_called_by(ByteView datagram) const {
    if (const auto delivery = rendezvous::read_delivery(datagram)) {
      return delivery->token == token_ && is_another(delivery->origin, delivery->body);
    }
    // A server of an earlier release passes on no letters.
    const auto introduction = rendezvous::read_introduction(datagram);
    return introduction && introduction->token == token_ && is_another(introduction->entry);
  }

 private:
  // The sealed identity of its own crashed run stays listed for a while.
  bool is_another(const rendezvous::Origin& origin, ByteView sealed) const {
    const auto letter =
        discovery::open_letter(real_suite(), identity_.invite(), origin.handle, sealed);
    if (!letter || letter->kind == discovery::LetterBody::Kind::kGone) return false;
    return !is_own(letter->version, letter->key) ||
           letter->kind != discovery::LetterBody::Kind::kIdentity;
  }

  // A run of another version could not say that it is alive, so it counts as anyone else.
  bool is_own(uint8_t version, const PublicKey& key) const {
    return version == kWireVersion && real_suite().member_id(key) == member_;
  }

  MemberId member_;
  link::Identity identity_;
  SigningKey room_ = real_suite().signing_key(random_secret());
  uint64_t token_ = Reader(random_secret()).fixed<uint64_t>();
};

// One caller's questions at one address.
struct Enquiry {
  Caller* caller = nullptr;
  size_t server = 0;
  Address address;
  uint64_t cookie = 0;
  Time answered_at = kLongAgo;
  Time listed_since = kNever;
};

class Search {
 public:
  Search(const StoredProfile& profile, const Secret& identity,
         std::span<const std::vector<Address>> servers, const Address& bound)
      : callers_{Caller(profile.invite.secret, identity),
                 Caller(beacon_of(profile.invite), identity)},
        servers_(servers.size()),
        socket_(buffers_, Address{bound.ip},
                [this](const Address&, ByteView datagram) { on_datagram(datagram); }) {
    for (size_t server = 0; server < servers.size(); ++server) {
      for (const Address& address : servers[server]) {
        for (Caller& caller : callers_) enquiries_.push_back({&caller, server, address});
      }
    }
  }

  Listing run() {
    timer_.set(began_);
    loop_.run();
    return listing_;
  }

  std::vector<Address> addresses_in_reach() const {
    std::vector<Address> addresses;
    for (const Enquiry& enquiry : enquiries_) {
      if (enquiry.caller == callers_.data() && counts(enquiry))
        addresses.push_back(enquiry.address);
    }
    return addresses;
  }

 private:
  void ask(uint32_t serial) {
    const Enquiry& enquiry = enquiries_[serial];
    socket_.send(enquiry.address, enquiry.caller->question(serial, enquiry.cookie));
  }

  void on_datagram(ByteView datagram) {
    for (const Caller& caller : callers_) {
      if (caller.is_called_by(datagram)) return end(Listing::kOthers);
    }
    const std::optional<rendezvous::Reply> reply = rendezvous::read_reply(datagram);
    if (!reply || reply->serial >= enquiries_.size()) return;
    Enquiry& enquiry = enquiries_[reply->serial];
    // A full server would not list the call even if it went on.
    if (reply->token != enquiry.caller->token() || reply->full) return;
    if (enquiry.caller->is_shown_another(*reply)) return end(Listing::kOthers);
    if (enquiry.cookie != 0 && loop_.now() - enquiry.answered_at > kAskEvery * 7 / 4)
      patience_ = kListedDespiteLoss;
    enquiry.answered_at = loop_.now();
    // A server that has restarted knows neither the cookie nor the call.
    enquiry.listed_since = reply->proven ? std::min(enquiry.listed_since, loop_.now()) : kNever;
    if (std::exchange(enquiry.cookie, reply->cookie) == 0) ask(reply->serial);
  }

  // A server need not listen, or be in reach, in both address families.
  bool counts(const Enquiry& enquiry) const {
    return std::ranges::any_of(enquiries_, [&](const Enquiry& other) {
      return other.server == enquiry.server && other.answered_at != kLongAgo &&
             is_v4(other.address) == is_v4(enquiry.address);
    });
  }

  void on_timer() {
    const Time now = loop_.now();
    std::vector<bool> answered(servers_);
    bool all_empty = true;
    bool all_answer = true;
    for (const Enquiry& enquiry : enquiries_) {
      if (!counts(enquiry)) continue;
      answered[enquiry.server] = true;
      all_answer &= enquiry.answered_at > now - kAnswerWithin;
      all_empty &= enquiry.listed_since <= enquiry.answered_at - patience_;
    }
    all_answer &= std::ranges::count(answered, false) == 0;
    if (all_answer && all_empty) return end(Listing::kNobodyElse);
    if (now - began_ >= (all_answer ? kGiveUpAfter : kAnswerWithin)) return end(Listing::kNoAnswer);
    for (uint32_t serial = 0; serial < enquiries_.size(); ++serial) ask(serial);
    timer_.set(now + kAskEvery);
  }

  void end(Listing listing) {
    listing_ = std::max(listing_, listing);
    loop_.stop();
  }

  std::array<Caller, 2> callers_;  // under the stored secret, and under the beacon
  size_t servers_;
  std::vector<Enquiry> enquiries_;
  Duration patience_ = kListedWithin;
  Listing listing_ = Listing::kNoAnswer;
  EventLoop loop_;
  Time began_ = boot_time();
  UdpBuffers buffers_{loop_};
  UdpSocket socket_;
  Timer timer_{loop_, [this] { on_timer(); }};
};

// A member who has missed a replacement waits under the invite that it has, and watches no beacon.
// It is unlisted for a while whenever one of its requests is lost, so each invite is looked under
// again and again, for as long as the call itself was.
class Glances {
 public:
  Glances(std::span<const Secret> secrets, const Secret& identity,
          std::span<const Address> addresses, const Address& bound)
      : socket_(buffers_, Address{bound.ip},
                [this](const Address&, ByteView datagram) { on_datagram(datagram); }) {
    for (const Secret& secret : secrets) {
      Caller& caller = callers_.emplace_back(secret, identity);
      for (const Address& address : addresses) all_.push_back({&caller, address});
    }
  }

  Listing run() {
    began_ = answered_at_ = boot_time();
    timer_.set(answered_at_);
    loop_.run();
    return listing_;
  }

 private:
  struct Glance {
    Caller* caller = nullptr;
    Address address;
  };

  void on_datagram(ByteView datagram) {
    const std::optional<rendezvous::Reply> reply = rendezvous::read_reply(datagram);
    const auto glance = reply ? open_.find(reply->serial) : open_.end();
    if (!reply || glance == open_.end()) return;
    const Caller& caller = *glance->second.caller;
    if (reply->token != caller.token() || reply->full) return;
    if (caller.is_shown_another(*reply)) return end(Listing::kOthers);
    answered_at_ = loop_.now();
    open_.erase(glance);
    if (open_.empty() && round_began_ - began_ >= kListedWithin) end(Listing::kNobodyElse);
  }

  void on_timer() {
    if (loop_.now() - answered_at_ >= kAnswerWithin) return end(Listing::kNoAnswer);
    if (open_.empty()) {
      round_began_ = loop_.now();
      for (const Glance& glance : all_) open_.emplace(next_serial_++, glance);
    }
    size_t asked = 0;
    for (const auto& [serial, glance] : open_) {
      if (++asked > kGlancesAtOnce) break;
      socket_.send(glance.address, glance.caller->question(serial, std::nullopt));
    }
    timer_.set(loop_.now() + kAskEvery);
  }

  void end(Listing listing) {
    listing_ = std::max(listing_, listing);
    loop_.stop();
  }

  std::deque<Caller> callers_;
  std::vector<Glance> all_;
  std::map<uint32_t, Glance> open_;  // in this round, by serial
  uint32_t next_serial_ = 0;
  Time began_;
  Time round_began_;
  Time answered_at_;
  Listing listing_ = Listing::kNoAnswer;
  EventLoop loop_;
  UdpBuffers buffers_{loop_};
  UdpSocket socket_;
  Timer timer_{loop_, [this] { on_timer(); }};
};

}  // namespace

Listing look_up_call(const StoredProfile& profile, const Secret& identity,
                     std::span<const std::vector<Address>> servers, const Address& bound) {
  Search search(profile, identity, servers, bound);
  const Listing listing = search.run();
  if (listing != Listing::kNobodyElse || profile.retired.empty()) return listing;
  const std::span replaced =
      std::span(profile.retired).last(std::min(profile.retired.size(), kMostReplacedInvites));
  return Glances(replaced, identity, search.addresses_in_reach(), bound).run();
}

}  // namespace lanternhall
