#include "core/rendezvous/server.h"

#include <list>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "core/base/random.h"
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
// Checking a signature costs more than all the rest of a join, and so few crowd nobody out.
constexpr Duration kUncheckedSpacing = 200ms;
// A server that comes back, or stands in, gets a whole fleet's anchors within seconds. It checks
// their signatures at this pace, and sooner only for a room that somebody is waiting to enter.
constexpr Duration kCheckSpacing = 1ms;
constexpr Duration kCheckBurst = 2s;
// More than one, so that forgetting outruns the arrival of new calls.
constexpr size_t kExpiriesPerRequest = 4;
constexpr size_t kRefusalsRemembered = 16'384;
constexpr size_t kMovesRemembered = 16'384;
constexpr size_t kMovesFollowed = 16;
// A call has a second room just after a kick, or while someone calls with an earlier invite.
constexpr size_t kRoomsForEachCall = 2;
// Each in a room of its own: the words of a pair, and one who asks whether the call goes on.
constexpr size_t kVisitorsForEachCall = 3;
// Beyond those, so that even the smallest server can be asked whether a call goes on.
constexpr size_t kRoomsForVisitors = 64;
// Anyone can open a room, so only the oldest hear of callers in others.
constexpr size_t kRoomsInSight = 16;
constexpr size_t kOutsidersInSight = 2 * kEntriesPerCall;

// A signature that is yet to be checked.
struct Claim {
  uint64_t cookie = 0;
  Signature signature{};
};

struct Slot {
  Time expires = kLongAgo;
  uint64_t token = 0;
  Address address;
  bool anchor = false;
  Bytes note;
  Bytes sealed_identity;  // empty in the room of earlier releases
  // With one, its room neither lists it nor tells it of anyone. Other rooms may, since anyone can
  // have that by opening a room of its own.
  std::unique_ptr<Claim> claim;
  bool introduced = true;  // to its room, as a new anchor

  bool is_listed(Time now) const { return expires > now && !claim; }
};

using RoomKey = std::optional<PublicKey>;

struct Room {
  CallId call{};
  RoomKey key;
  bool is_visitors = false;
  std::list<Room*>::iterator place;                // among its call's
  std::optional<std::list<Room*>::iterator> turn;  // among those that never had an anchor
  Time stored_at;
  std::optional<std::pair<Address, uint64_t>> kept_for;  // and its token, until anyone is stored
  RateLimit introductions;
  RateLimit unchecked;  // of those
  std::array<Slot, kEntriesPerCall> slots;
};

struct Call {
  std::list<Room*> rooms;  // oldest first
  size_t own_rooms = 0;    // those that are no visitor's
  RateLimit crossings;     // from one room to another
};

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

RoomKey key_of(const Request& request) {
  return request.warrant ? RoomKey(request.warrant->key) : std::nullopt;
}

Warrant::Wish wish_of(const Request& request) {
  return request.warrant ? request.warrant->wish : Warrant::Wish::kPlace;
}

bool is_visit(const Request& request) { return wish_of(request) == Warrant::Wish::kVisit; }

bool wants_place(const Request& request) {
  return wish_of(request) == Warrant::Wish::kPlace || is_visit(request);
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
enum class Standing : uint8_t { kNone, kClaimant, kMember };

// How many of a room's claims must be checked before a request is answered.
enum class Urgency : uint8_t { kNone, kOne, kAll };

// A newcomer first tries its luck with one anchor, and then asks for a place. An anchor without
// its cookie asks again at once.
Urgency urgency_of(Room& room, Time now, const Address& from, const Request& request,
                   bool has_cookie) {
  if (!has_cookie || !request.warrant || !wants_place(request))
    return request.seeking && !request.anchor ? Urgency::kOne : Urgency::kNone;
  if (request.seeking) return Urgency::kAll;
  // No false claim may keep its place while a member loses one.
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

class RendezvousServer::Desk {
 public:
  Desk(const CipherSuite& suite, const Secret& entropy, Output& output, size_t max_calls)
      : suite_(suite),
        cookie_key_(suite.derive(entropy, "lanternhall 1 cookies")),
        ticket_key_(suite, suite.derive(entropy, "lanternhall 1 tickets")),
        random_(Reader(suite.derive(entropy, "lanternhall 1 samples")).fixed<uint64_t>()),
        output_(output),
        max_calls_(max_calls) {}

  void handle(Time now, const Address& from, ByteView datagram) {
    ++counters_.requests;
    counters_.bytes_received += datagram.size();
    expire(now, kExpiriesPerRequest);
    if (const auto request = read_request(datagram); request && is_known(from)) {
      ++(request->seeking ? counters_.lookups : counters_.refreshes);
      answer(now, from, *request, datagram.size());
    } else if (const auto letter = read_letter(datagram); letter && is_known(from)) {
      pass_on(now, from, *letter);
    } else {
      ++counters_.malformed_dropped;
    }
    counters_.calls = calls_held_;
  }

  void forget_ended_calls(Time now) {
    expire(now, rooms_.size());
    counters_.calls = calls_held_;
  }

  const RendezvousCounters& counters() const { return counters_; }

 private:
  using Rooms = std::list<Room>;

  void answer(Time now, const Address& from, const Request& request, size_t request_bytes) {
    const auto found = index_.find({request.call, key_of(request)});
    Room* const room = found == index_.end() ? nullptr : &*found->second;
    if (wish_of(request) == Warrant::Wish::kWithdrawal) {
      if (room != nullptr) withdraw(found->second, now, from, request);
      return;
    }
    Reply reply{request.token, request.serial, cookie(now, from)};
    const bool has_cookie = request.cookie == reply.cookie || proves(request.cookie, now, from);
    if (room != nullptr)
      check_claims(*room, now, urgency_of(*room, now, from, request, has_cookie));
    Slot* const own = own_slot(room, now, from, request);
    const Standing standing = has_cookie ? judge(room, own, now, from, request) : Standing::kNone;
    reply.proven = standing != Standing::kNone;
    reply.seen_at = from;
    // A new anchor may speak for a part of the call that has lost sight of the rest.
    const bool calls = request.seeking || (reply.proven && own == nullptr);
    // Members answer an introduction with many probes, so it must name an address that asked.
    // Earlier releases count on being introduced at once.
    const bool is_member = standing == Standing::kMember;
    const bool overdue = is_member && own != nullptr && !std::exchange(own->introduced, true);
    if (room != nullptr)
      list(*room, now, request, (calls || overdue) && (is_member || !room->key), reply);
    const auto call = calls_.find(request.call);
    if (call != calls_.end())
      list_other_rooms(call->second, now, request, calls && reply.proven, reply);
    // An empty list shows a visitor nothing while the call itself would be refused.
    const bool lacks_room = (room == nullptr || is_visit(request)) && is_full_for(request);
    reply.full = lacks_room && !may_take_turn(request);
    send(from, reply, reply.proven ? kMaxBytes : std::min(request_bytes, kMaxBytes));
    if (!reply.proven || !wants_place(request)) return;
    if (reply.full) return note_refusal(request);
    if (lacks_room) close_room(index_.at({waiting_.front()->call, waiting_.front()->key}));
    const auto place = room != nullptr ? found->second : open_room(request);
    if (room == nullptr && !is_visit(request))
      place->turn = waiting_.insert(waiting_.end(), &*place);
    Slot& slot = own != nullptr ? *own : slot_for(*place, now, from, request);
    store(place, slot, now, from, request);
    if (own != nullptr) return;
    slot.introduced = is_member;
    slot.claim.reset();
    if (const auto claim = claim_of(request); claim && !is_member)
      slot.claim = std::make_unique<Claim>(*claim);
  }

  // Under that id or a later one. A member that has missed a new invite calls under the old id.
  bool is_held(CallId id) const {
    for (size_t moves = 0; moves <= kMovesFollowed; ++moves) {
      const auto call = calls_.find(id);
      if (call != calls_.end() && call->second.own_rooms > 0) return true;
      const auto move = moved_to_.find(id);
      if (move == moved_to_.end()) break;
      id = move->second;
    }
    return false;
  }

  void note_move(const CallId& from, const CallId& to) {
    if (moved_to_.size() == kMovesRemembered) moved_to_.clear();
    if (from != to) moved_to_[from] = to;
  }

  bool is_full_for(const Request& request) const {
    const bool calls_have_no_room =
        rooms_.size() - visitors_rooms_ >= kRoomsForEachCall * max_calls_;
    const bool visitors_have_no_room =
        visitors_rooms_ >= kVisitorsForEachCall * max_calls_ + kRoomsForVisitors;
    return calls_have_no_room || (is_visit(request) && visitors_have_no_room) ||
           (calls_held_ >= max_calls_ && !is_held(request.call));
  }

  // A server cannot tell a member that has missed an invite from a stranger, so on a full server
  // those who wait at a call's door take turns in the rooms that no anchor needs.
  bool may_take_turn(const Request& request) const {
    return !is_visit(request) && !waiting_.empty() && is_held(request.call);
  }

  Standing judge(Room* room, const Slot* own, Time now, const Address& from,
                 const Request& request) {
    if (own != nullptr) return own->claim ? Standing::kClaimant : Standing::kMember;
    if (!request.warrant) return Standing::kMember;
    const bool passes = request.warrant->wish == Warrant::Wish::kIntroductionOnly;
    if (passes && room != nullptr &&
        room->unchecked.take(now, kUncheckedSpacing, kUncheckedSpacing))
      return Standing::kMember;
    const std::optional<Claim> claim = claim_of(request);
    if (!claim) return Standing::kNone;
    const bool can_wait = !passes && request.anchor && !request.seeking &&
                          (room == nullptr || !would_evict(*room, now, from, request));
    if (!has_time_to_check(now) && can_wait) return Standing::kClaimant;
    return holds(*claim, request.warrant->key, request.call, request.token) ? Standing::kMember
                                                                            : Standing::kNone;
  }

  // A false claim loses its place.
  void check_claims(Room& room, Time now, Urgency urgency) {
    const auto is_door = [now](const Slot& slot) { return slot.anchor && slot.is_listed(now); };
    for (Slot& slot : room.slots) {
      if (!slot.claim || slot.expires <= now || !room.key) continue;
      const bool needed = urgency == Urgency::kAll ||
                          (urgency == Urgency::kOne && std::ranges::none_of(room.slots, is_door));
      if (!has_time_to_check(now) && !needed) return;
      if (!holds(*std::exchange(slot.claim, {}), *room.key, room.call, slot.token)) slot = {};
    }
  }

  bool has_time_to_check(Time now) { return checks_.take(now, kCheckSpacing, kCheckBurst); }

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
    // Nobody is told of one who only looks, so it must be shown everyone sooner or later.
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
    ticket_key_.seal({.serial = ++tickets_}, text.written(), out);
    return made;
  }

  void pass_on(Time now, const Address& from, const Letter& letter) {
    Ticket scratch;
    const std::optional<ByteView> text = ticket_key_.open(letter.to, scratch);
    if (!text || !proves(letter.cookie, now, from)) return;
    Reader in(*text);
    const auto to = read_as<Addressee>(in);
    const auto call = calls_.find(to.call);
    if (Time(Duration(to.expires)) <= now || call == calls_.end() ||
        !take_turn(call->second.crossings, now))
      return;
    send(to.address,
         Delivery{to.token, cookie(now, to.address), letter.shows_address ? from : Address{},
                  origin(now, to.call, letter.token, from), letter.body},
         kMaxBytes);
  }

  Rooms::iterator open_room(const Request& request) {
    const auto room =
        rooms_.insert(rooms_.end(), Room{request.call, key_of(request), is_visit(request)});
    Call& call = calls_[request.call];
    room->place = call.rooms.insert(call.rooms.end(), &*room);
    if (room->is_visitors) {
      ++visitors_rooms_;
    } else if (call.own_rooms++ == 0) {
      ++calls_held_;
    }
    index_.emplace(std::pair(room->call, room->key), room);
    refused_.erase(request.call);
    return room;
  }

  void end_turn(Room& room) {
    if (const auto turn = std::exchange(room.turn, {})) waiting_.erase(*turn);
  }

  void close_room(Rooms::iterator room) {
    end_turn(*room);
    Call& call = calls_[room->call];
    call.rooms.erase(room->place);
    if (room->is_visitors) {
      --visitors_rooms_;
    } else if (--call.own_rooms == 0) {
      --calls_held_;
    }
    if (call.rooms.empty()) calls_.erase(room->call);
    index_.erase({room->call, room->key});
    rooms_.erase(room);
  }

  void store(Rooms::iterator room, Slot& slot, Time now, const Address& from,
             const Request& request) {
    rooms_.splice(rooms_.end(), rooms_, room);
    room->stored_at = now;
    room->kept_for.reset();
    if (request.anchor) end_turn(*room);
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
  void withdraw(Rooms::iterator room, Time now, const Address& from, const Request& request) {
    const std::optional<Destination>& to = request.warrant->destination;
    const bool opens = to && !room->is_visitors && !index_.contains({to->call, to->key});
    Slot* const own = own_slot(&*room, now, from, request);
    if (own == nullptr && room->kept_for != std::pair(from, request.token)) return;
    const std::unique_ptr<Claim> claim = own != nullptr ? std::move(own->claim) : nullptr;
    if (own != nullptr) *own = {};
    room->kept_for.reset();
    // No false claim may give a room away.
    if (opens && (!claim || holds(*claim, request.warrant->key, request.call, request.token))) {
      // The call was here first, so on a full server its new room takes the place of its old one.
      const Request next{.call = to->call, .warrant = Warrant{.key = to->key}};
      const bool gives_way = is_full_for(next);
      const auto kept = open_room(next);
      kept->stored_at = now;
      kept->kept_for = {from, to->token};
      note_move(room->call, to->call);
      if (gives_way) return close_room(room);
    }
    const auto is_live = [now](const Slot& slot) { return slot.expires > now; };
    if (std::ranges::none_of(room->slots, is_live) && calls_[room->call].own_rooms > 1)
      close_room(room);
  }

  // Its members keep asking, and it counts once. A visit is no call.
  void note_refusal(const Request& request) {
    if (is_visit(request)) return;
    if (refused_.size() == kRefusalsRemembered) refused_.clear();
    counters_.refused_full += refused_.insert(request.call).second ? 1 : 0;
  }

  void expire(Time now, size_t most) {
    for (size_t i = 0; i < most && !rooms_.empty(); ++i) {
      if (rooms_.front().stored_at + kAnchorLifetime > now) return;
      close_room(rooms_.begin());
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
  InviteKey ticket_key_;
  uint64_t tickets_ = 0;
  Random random_;
  RateLimit checks_;
  Output& output_;
  size_t max_calls_;
  Rooms rooms_;               // least recently stored first
  std::list<Room*> waiting_;  // those that never had an anchor, oldest first
  // Trees, because strangers choose the keys and could make those of a hash table collide.
  std::map<std::pair<CallId, RoomKey>, Rooms::iterator> index_;
  std::map<CallId, Call> calls_;
  size_t calls_held_ = 0;  // those that have a room of their own
  size_t visitors_rooms_ = 0;
  std::set<CallId> refused_;
  std::map<CallId, CallId> moved_to_;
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
