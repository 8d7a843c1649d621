#include "core/rendezvous/server.h"

#include <utility>
#include <vector>

#include "core/rendezvous/rooms.h"

namespace lanternhall {

using namespace rendezvous;

namespace {

// A cookie holds for one to two of these.
constexpr Duration kCookiePeriod = 10min;
// Enough for a whole call to restart at once, and no use for flooding its members.
constexpr Duration kIntroductionSpacing = 10ms;
constexpr Duration kIntroductionBurst = 2s;
// Claims that come this seldom are accepted unchecked. Checking a signature costs more than all the
// rest of a join, and so few claims crowd nobody out.
constexpr Duration kUncheckedSpacing = 200ms;
// A server that comes back, or replaces one, gets a whole fleet's anchors within seconds. Each
// shard checks their signatures at this pace, and sooner only for a room that somebody is waiting
// to enter.
constexpr Duration kCheckSpacing = 1ms;
constexpr Duration kCheckBurst = 2s;
// Each request removes up to this many expired calls. It is more than one, so that they are removed
// faster than new calls arrive.
constexpr size_t kExpiriesPerRequest = 4;
// Anyone can open a room, so only the oldest hear of callers in others.
constexpr size_t kRoomsInSight = 16;
constexpr size_t kOutsidersInSight = 2 * kEntriesPerCall;

// What a ticket holds.
struct Addressee {
  CallId call{};
  uint64_t token = 0;
  Duration::rep expires = 0;
  Address address;

  static void fields(auto& self, auto& codec) {
    codec.fixed(self.call, self.token, self.expires);
    codec.fixed(self.address.ip, self.address.port, self.address.socket);
  }
};

// A wish that this release does not know also counts as asking for a place.
bool wants_place(const Request& request) {
  return wish_of(request) != Warrant::Wish::kIntroductionOnly &&
         wish_of(request) != Warrant::Wish::kWithdrawal;
}

bool only_looks(const Request& request) { return key_of(request) == PublicKey{}; }

bool take_turn(RateLimit& limit, Time now) {
  return limit.take(now, kIntroductionSpacing, kIntroductionBurst);
}

bool belongs_to(const Slot& slot, const Address& from, const Request& request) {
  return slot.address == from || slot.token == request.token;
}

// Newcomers always get a slot, so that the dead never keep out the living. Each class has its own
// share, so that seekers never push out the anchors.
Slot& slot_for(Room& room, Time now, const Address& from, const Request& request) {
  size_t alike = 0;
  for (Slot& slot : room.slots) {
    if (belongs_to(slot, from, request)) return slot;
    alike += slot.anchor == request.anchor;
  }
  const bool has_share = alike >= (request.anchor ? kAnchorsPerCall : kSeekersPerCall);
  const bool evict_anchor = has_share == request.anchor;
  return *std::ranges::min_element(room.slots, {}, [&](const Slot& slot) {
    return std::tuple(slot.expires > now, slot.anchor != evict_anchor, slot.expires);
  });
}

Slot* own_slot(Room* room, Time now, const Address& from, const Request& request) {
  if (room == nullptr) return nullptr;
  for (Slot& slot : room->slots) {
    if (slot.expires > now && slot.address == from && slot.token == request.token) return &slot;
  }
  return nullptr;
}

bool would_evict(const Room& room, Time now, const Address& from, const Request& request) {
  const auto is_live = [now](const Slot& slot) { return slot.expires > now; };
  return std::ranges::all_of(room.slots, is_live) ||
         std::ranges::any_of(room.slots, [&](const Slot& slot) {
           return is_live(slot) && belongs_to(slot, from, request);
         });
}

std::optional<Claim> claim_of(const Request& request) {
  if (!request.warrant || !request.warrant->signature || request.warrant->sealed_identity.empty())
    return std::nullopt;
  return Claim{request.cookie, *request.warrant->signature};
}

// What the sender of a request has shown: nothing, its address, or its room's key too.
enum class Proof : uint8_t { kNone, kClaimant, kMember };

// How many of a room's claims must be checked before a request is answered.
enum class Urgency : uint8_t { kNone, kOne, kAll };

// A newcomer first tries its luck with one anchor, and then asks for a place. An anchor without
// its cookie asks again at once.
Urgency urgency_of(Room& room, Time now, const Address& from, const Request& request,
                   bool has_cookie) {
  if (!has_cookie || !request.warrant || !wants_place(request))
    return request.seeking && !request.anchor ? Urgency::kOne : Urgency::kNone;
  if (request.seeking) return Urgency::kAll;
  // All claims are checked before a member is evicted, so that no false claim keeps its place
  // instead.
  const bool is_new = own_slot(&room, now, from, request) == nullptr;
  return is_new && would_evict(room, now, from, request) ? Urgency::kAll : Urgency::kNone;
}

// Anchors first.
std::vector<const Slot*> outsiders(const Call& call, Time now, const Address& from,
                                   const Request& request) {
  std::vector<const Slot*> found;
  for (const bool anchors : {true, false}) {
    size_t rooms = 0;
    for (const Room* room : call.rooms) {
      if (++rooms > kRoomsInSight) break;
      if (room->key == key_of(request)) continue;
      for (const Slot& slot : room->slots) {
        if (slot.anchor == anchors && slot.expires > now && !belongs_to(slot, from, request))
          found.push_back(&slot);
      }
    }
  }
  return found;
}

}  // namespace

// Answers for one shard, under a hold on that.
class RendezvousServer::Desk {
 public:
  Desk(const CipherSuite& suite, const Secret& entropy, Rooms& rooms, size_t shard)
      : suite_(suite),
        cookie_key_(suite.derive(entropy, "lanternhall 1 cookies")),
        ticket_key_(suite, suite.derive(entropy, "lanternhall 1 tickets")),
        random_(Reader(suite.derive(entropy, "lanternhall 1 samples")).fixed<uint64_t>()),
        rooms_(rooms),
        shard_(shard) {}

  void handle(Time now, const Address& from, ByteView datagram, Output& output, Pace pace) {
    Rooms::Hold hold(rooms_, shard_);
    ++counters_.requests;
    counters_.bytes_received += datagram.size();
    rooms_.expire(shard_, now, kExpiriesPerRequest);
    const std::optional<Request> request = read_request(datagram);
    if (request) hold.widen_for(*request);
    output_ = &output;
    is_behind_ = pace == Pace::kBehind;
    if (request && is_known(from)) {
      ++(request->seeking ? counters_.lookups : counters_.refreshes);
      answer(hold, now, from, *request, datagram.size());
    } else if (const auto letter = read_letter(datagram); letter && is_known(from)) {
      pass_on(now, from, *letter);
    } else {
      ++counters_.malformed_dropped;
    }
  }

  void forget_ended_calls(Time now) {
    const Rooms::Hold hold(rooms_, shard_);
    rooms_.expire(shard_, now, SIZE_MAX);
  }

  void add_to(RendezvousCounters& total) const {
    using Counters = RendezvousCounters;
    const Rooms::Hold hold(rooms_, shard_);
    for (const auto counter :
         {&Counters::requests, &Counters::lookups, &Counters::refreshes, &Counters::introductions,
          &Counters::malformed_dropped, &Counters::refused_full, &Counters::shed,
          &Counters::bytes_received, &Counters::bytes_sent}) {
      total.*counter += counters_.*counter;
    }
  }

 private:
  void answer(const Rooms::Hold& hold, Time now, const Address& from, const Request& request,
              size_t request_bytes) {
    Room* const room = rooms_.find(request.call, key_of(request));
    if (wish_of(request) == Warrant::Wish::kWithdrawal) {
      if (room != nullptr) withdraw(hold, *room, now, from, request);
      return;
    }
    // A server that has restarted knows of no earlier move.
    if (request.moved_to && rooms_.was_refused(request.call))
      rooms_.note_move(request.call, *request.moved_to);
    Reply reply{request.token, request.serial, cookie(now, from)};
    const bool has_cookie = request.cookie == reply.cookie || proves(request.cookie, now, from);
    if (room != nullptr &&
        !check_claims(*room, now, urgency_of(*room, now, from, request, has_cookie)))
      return void(++counters_.shed);
    Slot* const own = own_slot(room, now, from, request);
    const auto proof = has_cookie ? judge(room, own, now, from, request) : Proof::kNone;
    if (!proof) return void(++counters_.shed);
    reply.proven = proof != Proof::kNone;
    reply.seen_at = from;
    // A new anchor may speak for a part of the call that has lost sight of the rest.
    const bool calls = request.seeking || (reply.proven && own == nullptr);
    // Members answer an introduction with many probes, so it must name an address that asked.
    // Earlier releases count on being introduced at once.
    const bool is_member = proof == Proof::kMember;
    const bool overdue = is_member && own != nullptr && !std::exchange(own->introduced, true);
    if (room != nullptr)
      list(*room, now, request, (calls || overdue) && (is_member || !room->key), reply);
    if (Call* call = rooms_.find_call(request.call))
      list_other_rooms(*call, now, request, calls && reply.proven, reply);
    const bool lacks_room = room == nullptr && hold.is_full_for(request);
    Room* const taken_over = lacks_room ? hold.room_to_take_over(request) : nullptr;
    reply.full = lacks_room && taken_over == nullptr;
    send(from, reply, reply.proven ? kMaxBytes : std::min(request_bytes, kMaxBytes));
    if (!reply.proven || !wants_place(request)) return;
    if (reply.full) {
      if (rooms_.note_refusal(request.call)) ++counters_.refused_full;
      return;
    }
    if (taken_over != nullptr) rooms_.close(*taken_over);
    Room& place = room != nullptr ? *room : rooms_.open(request, true);
    Slot& slot = own != nullptr ? *own : slot_for(place, now, from, request);
    store(place, slot, now, from, request);
    if (own != nullptr) return;
    slot.introduced = is_member;
    slot.claim.reset();
    if (const auto claim = claim_of(request); claim && !is_member)
      slot.claim = std::make_unique<Claim>(*claim);
  }

  // Returns nothing if a signature would have to be checked and there is no time for that.
  std::optional<Proof> judge(Room* room, const Slot* own, Time now, const Address& from,
                             const Request& request) {
    if (own != nullptr) return own->claim ? Proof::kClaimant : Proof::kMember;
    if (!request.warrant) return Proof::kMember;
    const bool passes = request.warrant->wish == Warrant::Wish::kIntroductionOnly;
    if (passes && room != nullptr &&
        room->unchecked.take(now, kUncheckedSpacing, kUncheckedSpacing))
      return Proof::kMember;
    const std::optional<Claim> claim = claim_of(request);
    if (!claim) return Proof::kNone;
    const bool can_wait = !passes && request.anchor && !request.seeking &&
                          (room == nullptr || !would_evict(*room, now, from, request));
    if (!has_time_to_check(now) && can_wait) return Proof::kClaimant;
    if (is_behind_) return std::nullopt;
    return holds(*claim, request.warrant->key, request.call, request.token) ? Proof::kMember
                                                                            : Proof::kNone;
  }

  // A false claim loses its place. False if there is no time for a check that is needed.
  bool check_claims(Room& room, Time now, Urgency urgency) {
    const auto is_door = [now](const Slot& slot) { return slot.anchor && slot.is_listed(now); };
    for (Slot& slot : room.slots) {
      if (!slot.claim || slot.expires <= now || !room.key) continue;
      const bool needed = urgency == Urgency::kAll ||
                          (urgency == Urgency::kOne && std::ranges::none_of(room.slots, is_door));
      if (!has_time_to_check(now) && !needed) break;
      if (is_behind_) return false;
      if (!holds(*std::exchange(slot.claim, {}), *room.key, room.call, slot.token)) slot = {};
    }
    return true;
  }

  bool has_time_to_check(Time now) {
    return !is_behind_ && checks_.take(now, kCheckSpacing, kCheckBurst);
  }

  bool holds(const Claim& claim, const PublicKey& key, const CallId& call, uint64_t token) const {
    return suite_.verify(key, signed_part({.call = call, .token = token, .cookie = claim.cookie}),
                         claim.signature);
  }

  bool proves(uint64_t shown, Time now, const Address& from) const {
    return shown == cookie(now, from) || shown == cookie(now - kCookiePeriod, from);
  }

  void list(Room& room, Time now, const Request& request, bool calls, Reply& reply) {
    const Address& from = reply.seen_at;
    const bool introduce = calls && take_turn(room.introductions, now);
    for (const bool anchors : {true, false}) {
      for (const Slot& slot : room.slots) {
        if (slot.anchor != anchors || !slot.is_listed(now)) continue;
        if (belongs_to(slot, from, request)) continue;
        reply.entries[reply.count++] = {slot.address, slot.note};
        if (!introduce) continue;
        ++counters_.introductions;
        send(slot.address, Introduction{slot.token, {from, request.note}}, kMaxBytes);
      }
    }
  }

  // An earlier release knows no tickets, and reads only a sealed identity's version. It is shown
  // its own address in place of the other's.
  void list_other_rooms(Call& call, Time now, const Request& request, bool calls, Reply& reply) {
    const Address& from = reply.seen_at;
    std::vector<const Slot*> others = outsiders(call, now, from, request);
    // Nobody is told of a peer that only looks, so it must be shown every member sooner or later.
    if (only_looks(request)) shuffle(others);
    others.resize(std::min(others.size(), kOutsidersInSight));
    for (const Slot* slot : others) {
      if (reply.count == kEntriesPerCall) break;
      const ByteView sealed_identity =
          slot->sealed_identity.empty() ? slot->note : slot->sealed_identity;
      reply.entries[reply.count++] =
          request.warrant
              ? Entry{{}, sealed_identity, origin(now, request.call, slot->token, slot->address)}
              : Entry{from, sealed_identity};
    }
    if (!calls || others.empty() || !take_turn(call.crossings, now)) return;
    const ByteView sealed_identity =
        request.warrant ? request.warrant->sealed_identity : request.note;
    if (sealed_identity.empty()) return;
    const Origin caller = origin(now, request.call, request.token, from);
    for (const Slot* slot : others) {
      if (slot->sealed_identity.empty()) {
        send(slot->address, Introduction{slot->token, {slot->address, sealed_identity}}, kMaxBytes);
      } else {
        send(slot->address,
             Delivery{slot->token, cookie(now, slot->address), {}, caller, sealed_identity},
             kMaxBytes);
      }
    }
  }

  void shuffle(std::vector<const Slot*>& slots) {
    for (size_t left = slots.size(); left > 1; --left)
      std::swap(slots[left - 1], slots[random_.below(left)]);
  }

  Origin origin(Time now, const CallId& call, uint64_t token, const Address& address) {
    std::array<uint8_t, sizeof(Ticket) - InviteKey::kOverheadBytes> storage;
    Writer text(storage);
    const Time expires = now + kSeekerLifetime;
    Encoder{text}(Addressee{call, token, expires.time_since_epoch().count(), address});
    Origin made{.handle = handle_of(suite_, token)};
    Writer out(made.ticket);
    ticket_key_.seal({BootId{shard_}, ++tickets_}, text.written(), out);
    return made;
  }

  void pass_on(Time now, const Address& from, const Letter& letter) {
    Ticket scratch;
    const std::optional<ByteView> text = ticket_key_.open(letter.to, scratch);
    if (!text || !proves(letter.cookie, now, from)) return;
    Reader in(*text);
    const auto to = read_as<Addressee>(in);
    Call* const call = rooms_.find_call(to.call);
    if (Time(Duration(to.expires)) <= now || call == nullptr || !take_turn(call->crossings, now))
      return;
    send(to.address,
         Delivery{to.token, cookie(now, to.address), letter.shows_address ? from : Address{},
                  origin(now, to.call, letter.token, from), letter.body},
         kMaxBytes);
  }

  void store(Room& room, Slot& slot, Time now, const Address& from, const Request& request) {
    rooms_.renew(room, now, request.anchor);
    room.kept_for.reset();
    slot.expires = now + (request.anchor ? kAnchorLifetime : kSeekerLifetime);
    slot.token = request.token;
    slot.address = from;
    slot.anchor = request.anchor;
    slot.note.assign(request.note.begin(), request.note.end());
    if (request.warrant && !request.warrant->sealed_identity.empty())
      slot.sealed_identity.assign(request.warrant->sealed_identity.begin(),
                                  request.warrant->sealed_identity.end());
  }

  // A call's last room stays, so that a full server keeps its place between two meetings.
  void withdraw(const Rooms::Hold& hold, Room& room, Time now, const Address& from,
                const Request& request) {
    const std::optional<Destination>& to = request.warrant->destination;
    const bool opens = to && rooms_.find(to->call, to->key) == nullptr;
    Slot* const own = own_slot(&room, now, from, request);
    if (own == nullptr && room.kept_for != std::pair(from, request.token)) return;
    const std::unique_ptr<Claim> claim = own != nullptr ? std::move(own->claim) : nullptr;
    // The call has left this room, as when its door closes. A member who is offline cannot take its
    // own address back, and any other is listed again at its next request.
    if (to && own != nullptr && own->anchor && !claim) room.slots = {};
    if (own != nullptr) *own = {};
    room.kept_for.reset();
    // No false claim may give a room away.
    if (opens && (!claim || holds(*claim, request.warrant->key, request.call, request.token))) {
      // The call was here first, so on a full server its new room takes the place of its old one.
      const Request next{.call = to->call, .warrant = Warrant{.key = to->key}};
      const bool gives_way = hold.is_full_for(next);
      Room& kept = rooms_.open(next, false);
      kept.stored_at = now;
      kept.kept_for = {from, to->token};
      rooms_.note_move(room.call, to->call);
      if (gives_way) return rooms_.close(room);
    }
    const auto is_live = [now](const Slot& slot) { return slot.expires > now; };
    if (std::ranges::none_of(room.slots, is_live) && rooms_.find_call(room.call)->rooms.size() > 1)
      rooms_.close(room);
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
    output_->send(to, out.written());
  }

  const CipherSuite& suite_;
  Secret cookie_key_;
  InviteKey ticket_key_;
  uint64_t tickets_ = 0;
  Random random_;
  RateLimit checks_;
  Rooms& rooms_;
  size_t shard_;
  RendezvousCounters counters_;
  // For the datagram at hand.
  Output* output_ = nullptr;
  bool is_behind_ = false;
};

RendezvousServer::RendezvousServer(const CipherSuite& suite, const Secret& entropy, Output& output,
                                   size_t max_calls, size_t shards)
    : output_(output),
      rooms_(std::make_unique<Rooms>(shards, max_calls, suite.short_hash(entropy, {}))) {
  for (size_t shard = 0; shard < shards; ++shard)
    desks_.push_back(std::make_unique<Desk>(suite, entropy, *rooms_, shard));
}

RendezvousServer::~RendezvousServer() = default;

void RendezvousServer::handle_datagram(Time now, const Address& from, ByteView datagram,
                                       Output& output, Pace pace) {
  desks_[shard_of(datagram) % desks_.size()]->handle(now, from, datagram, output, pace);
}

void RendezvousServer::forget_ended_calls(Time now) {
  for (const auto& desk : desks_) desk->forget_ended_calls(now);
}

RendezvousCounters RendezvousServer::counters() const {
  RendezvousCounters total{.calls = rooms_->calls_held()};
  for (const auto& desk : desks_) desk->add_to(total);
  return total;
}

}  // namespace lanternhall
