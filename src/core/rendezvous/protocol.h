#pragma once

#include "core/base/codec.h"
#include "core/base/datagram.h"
#include "core/base/time.h"
#include "core/crypto/invite_key.h"

namespace lanternhall::rendezvous {

// A member's description of itself, sealed under the invite. The server cannot read it.
inline constexpr size_t kMaxNoteBytes = 288;
inline constexpr size_t kMaxBytes = 1152;          // fits an MTU of 1,200 over IPv6
inline constexpr size_t kMaxAcceptedBytes = 1200;  // what peers of 0.1 pad their requests to

// A call's entries: anchors are members that keep it findable, seekers are looking for it.
inline constexpr size_t kAnchorsPerCall = 3;
inline constexpr size_t kSeekersPerCall = 2;
inline constexpr size_t kEntriesPerCall = kAnchorsPerCall + kSeekersPerCall;

// Each of a call's servers has one anchor that refreshes quickly, which bounds how long it stays
// empty after a restart. The rest need only keep a NAT mapping open for introductions.
inline constexpr Duration kQuickRefresh = 3200ms;
inline constexpr Duration kSlowRefresh = 15s;
// A page needs neither kind of refresh, since its socket stays open and tells it of a restart.
inline constexpr Duration kPagesRefresh = 23s;  // at most
inline constexpr Duration kAnchorLifetime = 25s;
inline constexpr Duration kSeekerLifetime = 5s;

// A note's least size makes every request longer than a reply without entries.
constexpr bool is_note(ByteView note) {
  return note.size() >= InviteKey::kOverheadBytes && note.size() <= kMaxNoteBytes;
}

// What a peer tells one that holds another invite to the same call. Sealed, like a note.
inline constexpr size_t kMaxLetterBytes = 768;

// The room that a member is moving to, and its token there.
struct Destination {
  CallId call{};
  PublicKey key{};
  uint64_t token = 0;

  static void fields(auto& self, auto& codec) { codec.fixed(self.call, self.key, self.token); }
};

// Proves a request's right to enter a room. Requests under one key are listed together, in a room
// that only the holders of that key can enter or see into. Earlier releases show no key, and share
// a room that anyone can enter.
struct Warrant {
  enum class Wish : uint8_t { kPlace, kIntroductionOnly, kWithdrawal };

  PublicKey key{};
  // These two may be left out only when a place is renewed.
  std::optional<Signature> signature;  // of signed_part()
  ByteView sealed_identity;            // all that other rooms are shown
  Wish wish = Wish::kPlace;
  std::optional<Destination> destination;  // of a withdrawal

  static void fields(auto& self, auto& codec) {
    codec(self.key, self.signature, self.sealed_identity, self.wish);
    if (self.wish == Wish::kWithdrawal) codec(self.destination);
    codec.require(self.sealed_identity.empty() || is_note(self.sealed_identity));
  }
};

struct Request {
  CallId call{};
  uint64_t token = 0;   // the client's secret, repeated in everything sent to it
  uint32_t serial = 0;  // repeated in the reply
  uint64_t cookie = 0;  // from an earlier reply; proves that the sender receives at its address
  bool anchor = false;
  // Asks to be introduced; it is padded, so that even an unproven address gets a full reply.
  bool seeking = false;
  ByteView note;
  std::optional<Warrant> warrant;  // follows the fields, where an earlier server ignores it
  // Set by a member that is searching under a replaced invite, to the call's present id. It follows
  // the warrant.
  std::optional<CallId> moved_to;

  static void fields(auto& self, auto& codec) {
    codec.fixed(self.call, self.token, self.serial, self.cookie);
    codec(self.anchor, self.seeking, self.note);
    codec.require(is_note(self.note));
  }
};

// Binds a signature to one server and, by the cookie, to one address.
std::array<uint8_t, sizeof(CallId) + 2 * sizeof(uint64_t)> signed_part(const Request& request);

// Lets its holder send letters to one client for a while. Only the server can read it.
using Ticket = std::array<uint8_t, 52 + InviteKey::kOverheadBytes>;

// A client, as it is shown without its address.
struct Origin {
  Ticket ticket{};
  uint64_t handle = 0;  // handle_of() its token, so nobody else can have it

  static void fields(auto& self, auto& codec) { codec.fixed(self.ticket, self.handle); }
};

uint64_t handle_of(const CipherSuite& suite, uint64_t token);

struct Entry {
  Address address;  // as the server saw it; unknown if it is in another room
  ByteView note;    // its note, or if it is in another room, its sealed identity
  Origin origin;    // set only if it is in another room

  static void fields(auto& self, auto& codec) {
    codec(self.address, self.note);
    if (!is_known(self.address)) codec(self.origin);
    codec.require(is_note(self.note));
  }
};

struct Reply {
  uint64_t token = 0;
  uint32_t serial = 0;
  uint64_t cookie = 0;
  bool proven = false;
  Address seen_at;
  size_t count = 0;
  std::array<Entry, kEntriesPerCall> entries;  // these follow, to the datagram's end
  bool full = false;  // the server has no room for this call; told by the datagram's kind

  static void fields(auto& self, auto& codec) {
    codec.fixed(self.token, self.serial, self.cookie);
    codec(self.proven, self.seen_at);
  }
};

struct Introduction {
  uint64_t token = 0;
  Entry entry;

  static void fields(auto& self, auto& codec) {
    codec.fixed(self.token);
    codec(self.entry);
  }
};

// Asks the server to pass a sealed body on.
struct Letter {
  uint64_t token = 0;
  uint64_t cookie = 0;
  Ticket to{};
  bool shows_address = false;
  ByteView body;

  static void fields(auto& self, auto& codec) {
    codec.fixed(self.token, self.cookie, self.to);
    codec(self.shows_address, self.body);
    codec.require(self.body.size() <= kMaxLetterBytes);
  }
};

// A letter's body, or the sealed identity of someone who is calling in another room.
struct Delivery {
  uint64_t token = 0;
  uint64_t cookie = 0;  // for an answer
  Address address;      // if the sender shows it
  Origin origin;
  ByteView body;

  static void fields(auto& self, auto& codec) {
    codec.fixed(self.token, self.cookie);
    codec(self.address, self.origin, self.body);
  }
};

void write(Writer& out, const Request& request);
// Leaves out the entries for which `out` has no room.
void write(Writer& out, const Reply& reply);
void write(Writer& out, const Introduction& introduction);
void write(Writer& out, const Letter& letter);
void write(Writer& out, const Delivery& delivery);

// One byte of a call's id names its shard, and so does the first of a ticket.
inline constexpr size_t kShardByte = 4;
inline constexpr size_t kShardInRequest = 1 + kShardByte;
inline constexpr size_t kShardInLetter = 1 + 2 * sizeof(uint64_t);
uint8_t shard_of(ByteView datagram);

bool is_reply(ByteView datagram);
// Each takes a whole datagram, and gives views into it.
std::optional<Request> read_request(ByteView datagram);
std::optional<Reply> read_reply(ByteView datagram);
std::optional<Introduction> read_introduction(ByteView datagram);
std::optional<Letter> read_letter(ByteView datagram);
std::optional<Delivery> read_delivery(ByteView datagram);

}  // namespace lanternhall::rendezvous
