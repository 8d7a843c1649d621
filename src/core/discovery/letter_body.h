#pragma once

#include "core/link/identity.h"
#include "core/rendezvous/protocol.h"

namespace lanternhall::discovery {

// A letter is what a peer says, through the rendezvous, to one that holds the same secret but
// another code. A kicked person can read letters, so only an offer or an answer says where its
// sender is.
struct LetterBody {
  enum class Kind : uint8_t {
    kIdentity,  // "I am here"
    kOffer,     // "you have been a member, so this is my card"
    kAnswer,    // "and this is mine"
    kKicked,
    kKnock,    // "I am here, under this name", from one that the rendezvous does not list
    kGoodbye,  // "I no longer wait"
    // What a stranger is told at the door.
    kMustWait,
    kLocked,
    kLobbyFull,
    kNameWaits,
    kTurnedAway,
  };

  Kind kind = Kind::kIdentity;
  PublicKey key{};
  BootId boot{};
  uint64_t pass = 0;  // shows which code it holds to those who hold the same
  bool lacks_log = false;
  bool is_inside = false;  // its sender is in the call, and can answer a knock
  uint64_t to = 0;         // a handle, unless it is a sealed identity
  control::Position kicked_join = 0;
  Duration turn{};  // how often a visitor may knock, so that the server has room for other letters
  std::optional<link::Card> card;
  std::string name;
  uint8_t version = kWireVersion;  // if this differs, no other field can be relied on

  static void name_field(const LetterBody& self, Encoder& out) { out(std::string_view(self.name)); }
  static void name_field(LetterBody& self, Decoder& in) {
    std::string_view name;
    in(name);
    in.require(!name.empty() && name.size() <= kMaxNameBytes);
    self.name = name;
  }
  static void fields(auto& self, auto& codec) {
    codec.fixed(self.kind, self.key, self.boot, self.pass, self.to);
    codec.flags(self.lacks_log, self.is_inside);
    codec(self.card);
    if (self.kind == Kind::kKnock) name_field(self, codec);
    if (self.kind == Kind::kKicked) codec(self.kicked_join);
    if (self.kind == Kind::kMustWait) codec(self.turn);
    codec.require(self.kind <= Kind::kTurnedAway);
    codec.require(!self.card || self.card->credentials.key == self.key);
  }
};

// The letter is signed together with the handle of `token`, so that nobody else can pass it off as
// their own.
Bytes seal_letter(const CipherSuite& suite, link::Identity& identity, const InviteKey& invite,
                  uint64_t token, const LetterBody& letter);
// Returns nothing unless the owner of the letter's key sent it, under that handle.
std::optional<LetterBody> open_letter(const CipherSuite& suite, const InviteKey& invite,
                                      uint64_t handle, ByteView sealed);

}  // namespace lanternhall::discovery
