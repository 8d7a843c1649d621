#include "core/rendezvous/server.h"

#include <list>
#include <map>
#include <set>

#include "core/base/rate_limit.h"
#include "core/rendezvous/protocol.h"

namespace lanternhall {

using namespace rendezvous;

namespace {

// A cookie holds for one to two of these.
constexpr Duration kCookiePeriod = 10min;
// Enough for a whole call to restart at once, and no use for flooding its members.
constexpr Duration kIntroductionSpacing = 10ms;
constexpr Duration kIntroductionBurst = 2s;
// More than one, so that forgetting outruns the arrival of new calls.
constexpr size_t kExpiriesPerRequest = 4;
constexpr size_t kRefusalsRemembered = 16'384;

struct Slot {
  Time expires = kLongAgo;
  uint64_t token = 0;
  Address address;
  bool anchor = false;
  Bytes note;
};

struct Call {
  CallId id{};
  Time stored_at;
  RateLimit introductions;
  std::array<Slot, kEntriesPerCall> slots;
};

bool belongs_to(const Slot& slot, const Address& from, const Request& request) {
  return slot.address == from || slot.token == request.token;
}

// Newcomers always get a slot, so that the dead never keep out the living. Each class has its own
// share, so that seekers never push out the anchors.
Slot& slot_for(Call& call, Time now, const Address& from, const Request& request) {
  size_t alike = 0;
  for (Slot& slot : call.slots) {
    if (belongs_to(slot, from, request)) return slot;
    alike += slot.anchor == request.anchor;
  }
  const bool has_share = alike >= (request.anchor ? kAnchorsPerCall : kSeekersPerCall);
  const bool evict_anchor = has_share == request.anchor;
  return *std::ranges::min_element(call.slots, {}, [&](const Slot& slot) {
    return std::tuple(slot.expires > now, slot.anchor != evict_anchor, slot.expires);
  });
}

}  // namespace

class RendezvousServer::Desk {
 public:
  Desk(const CipherSuite& suite, const Secret& entropy, Output& output, size_t max_calls)
      : suite_(suite),
        cookie_key_(suite.derive(entropy, "lanternhall 1 cookies")),
        output_(output),
        max_calls_(max_calls) {}

  void handle(Time now, const Address& from, ByteView datagram) {
    ++counters_.requests;
    counters_.bytes_received += datagram.size();
    expire(now, kExpiriesPerRequest);
    if (const auto request = read_request(datagram); request && is_known(from)) {
      ++(request->seeking ? counters_.lookups : counters_.refreshes);
      answer(now, from, *request, datagram.size());
    } else {
      ++counters_.malformed_dropped;
    }
    counters_.calls = calls_.size();
  }

  void forget_ended_calls(Time now) {
    expire(now, calls_.size());
    counters_.calls = calls_.size();
  }

  const RendezvousCounters& counters() const { return counters_; }

 private:
  using Calls = std::list<Call>;

  void answer(Time now, const Address& from, const Request& request, size_t request_bytes) {
    Reply reply{request.token, request.serial, cookie(now, from)};
    reply.proven =
        request.cookie == reply.cookie || request.cookie == cookie(now - kCookiePeriod, from);
    reply.seen_at = from;
    const auto found = index_.find(request.call);
    const auto call = found == index_.end() ? calls_.end() : found->second;
    if (call != calls_.end()) list_and_introduce(*call, now, request, reply);
    reply.full = call == calls_.end() && calls_.size() >= max_calls_;
    send(from, reply, reply.proven ? kMaxBytes : std::min(request_bytes, kMaxBytes));
    if (!reply.proven) return;
    if (reply.full) {
      note_refusal(request.call);
    } else {
      store(call, now, from, request);
    }
  }

  void list_and_introduce(Call& call, Time now, const Request& request, Reply& reply) {
    const Address& from = reply.seen_at;
    const bool listed = std::ranges::any_of(call.slots, [&](const Slot& slot) {
      return slot.expires > now && slot.address == from && slot.token == request.token;
    });
    // A new anchor may speak for a part of the call that has lost sight of the rest.
    const bool introduce = (request.seeking || (reply.proven && !listed)) &&
                           call.introductions.take(now, kIntroductionSpacing, kIntroductionBurst);
    for (const bool anchors : {true, false}) {
      for (const Slot& slot : call.slots) {
        if (slot.anchor != anchors || slot.expires <= now) continue;
        if (belongs_to(slot, from, request)) continue;
        reply.entries[reply.count++] = {slot.address, slot.note};
        if (!introduce) continue;
        ++counters_.introductions;
        send(slot.address, Introduction{slot.token, {from, request.note}}, kMaxBytes);
      }
    }
  }

  void store(Calls::iterator call, Time now, const Address& from, const Request& request) {
    if (call == calls_.end()) {
      call = calls_.insert(calls_.end(), Call{request.call});
      index_.emplace(request.call, call);
      refused_.erase(request.call);
    }
    calls_.splice(calls_.end(), calls_, call);
    call->stored_at = now;
    Slot& slot = slot_for(*call, now, from, request);
    slot.expires = now + (request.anchor ? kAnchorLifetime : kSeekerLifetime);
    slot.token = request.token;
    slot.address = from;
    slot.anchor = request.anchor;
    slot.note.assign(request.note.begin(), request.note.end());
  }

  // Its members keep asking, and it counts once.
  void note_refusal(const CallId& call) {
    if (refused_.size() == kRefusalsRemembered) refused_.clear();
    counters_.refused_full += refused_.insert(call).second ? 1 : 0;
  }

  void expire(Time now, size_t most) {
    for (size_t i = 0; i < most && !calls_.empty(); ++i) {
      if (calls_.front().stored_at + kAnchorLifetime > now) return;
      index_.erase(calls_.front().id);
      calls_.pop_front();
    }
  }

  uint64_t cookie(Time now, const Address& address) const {
    std::array<uint8_t, sizeof(int64_t) + kMaxAddressBytes> bytes;
    Writer out(bytes);
    out.fixed<int64_t>(now.time_since_epoch() / kCookiePeriod);
    Encoder{out}(address);
    return suite_.short_hash(cookie_key_, out.written());
  }

  template <class Answer>
  void send(const Address& to, const Answer& answer, size_t most_bytes) {
    std::array<uint8_t, kMaxBytes> bytes;
    Writer out({bytes.data(), most_bytes});
    write(out, answer);
    counters_.bytes_sent += out.size();
    output_.send(to, out.written());
  }

  const CipherSuite& suite_;
  Secret cookie_key_;
  Output& output_;
  size_t max_calls_;
  Calls calls_;  // least recently stored first
  // A tree, because strangers choose the keys and could make those of a hash table collide.
  std::map<CallId, Calls::iterator> index_;
  std::set<CallId> refused_;
  RendezvousCounters counters_;
};

RendezvousServer::RendezvousServer(const CipherSuite& suite, const Secret& entropy, Output& output,
                                   size_t max_calls)
    : desk_(std::make_unique<Desk>(suite, entropy, output, max_calls)) {}

RendezvousServer::~RendezvousServer() = default;

void RendezvousServer::handle_datagram(Time now, const Address& from, ByteView datagram) {
  desk_->handle(now, from, datagram);
}

void RendezvousServer::forget_ended_calls(Time now) { desk_->forget_ended_calls(now); }

const RendezvousCounters& RendezvousServer::counters() const { return desk_->counters(); }

}  // namespace lanternhall
