#pragma once

#include "core/crypto/cipher_suite.h"
#include "core/keeper/wire/types.h"

namespace lanternhall::keeper {

// A moderator's signature on one change. A server accepts each endorsement only once.
struct Endorsement {
  PublicKey moderator{};
  uint64_t nonce = 0;
  Signature signature{};

  static void fields(auto& self, auto& codec) {
    codec.fixed(self.moderator, self.nonce, self.signature);
  }
};

// The key that seals a record's entries, readable with one of the call's secrets.
struct WrappedKey {
  uint64_t tag = 0;  // names the secret
  Secret masked{};

  friend bool operator==(const WrappedKey&, const WrappedKey&) = default;
  static void fields(auto& self, auto& codec) { codec.fixed(self.tag, self.masked); }
};

// What an entry does to the meeting, for the operator's webhook. It has no bearing on access.
struct Presence {
  bool started = false;
  bool joined = false;
  bool left = false;
  bool ended = false;
  uint64_t time_ms = 0;  // by the host's clock, or 0

  static void fields(auto& self, auto& codec) {
    codec.flags(self.started, self.joined, self.left, self.ended);
    codec(self.time_ms);
  }
};

// The part of an entry that servers can read, which says what it does to the call's access list. If
// a change lacks an endorsement that it needs, a server stores the entry but ignores the change.
struct Change {
  enum class Kind : uint8_t {
    kAdmit,    // a join
    kLeave,    // a goodbye. One who is dropped for silence stays a guest
    kBan,      // also shuts strangers out until the next kCode. Endorsed, if of a moderator
    kPromote,  // endorsed
    kUnban,    // endorsed
    kDoor,     // endorsed, if it opens the door further. An open one needs no code
    kLink,     // a new secret. Endorsed
    kCode,     // a new code, which strangers need beside the secret
    kMeeting,  // whoever is first admitted from here on gets no earlier text
    kDelete,   // deletes the text up to `position`, or all if that is 0. Endorsed
    kForget,   // a guest of long ago, who is a stranger again
    kRecall,   // a former guest whom an opening of release 0.5.0 left out, or at last nobody.
               // Endorsed by any member, whose word counts only as far back as it may read itself
    kPresence,
    kDemote,  // endorsed
    kNoCode,  // after a ban, in a call whose hosts admit nobody without a grant
    // The owner starts or stops demanding grants. Both are endorsed. See
    // AccessList::demands_grants.
    kDemandGrants,
    kWaiveGrants,
  };

  Kind kind = Kind::kAdmit;
  MemberId member = kNobody;
  Door door = Door::kOpen;
  PublicKey key{};     // made from the secret or the code
  WrappedKey wrapped;  // for kLink. The host's client fills it in, and no endorsement covers it
  std::optional<Endorsement> endorsement;
  Secret secret{};        // for kLink. It is never sent
  Position position = 0;  // for kRecall and kDelete, and for kMeeting in an opening
  Presence presence;

  static Change admit(MemberId member) { return {Kind::kAdmit, member}; }
  static Change leave(MemberId member) { return {Kind::kLeave, member}; }
  static Change ban(MemberId member) { return {Kind::kBan, member}; }
  static Change promote(MemberId member) { return {Kind::kPromote, member}; }
  static Change demote(MemberId member) { return {Kind::kDemote, member}; }
  static Change unban(MemberId member) { return {Kind::kUnban, member}; }
  static Change forget(MemberId member) { return {Kind::kForget, member}; }
  static Change set_door(Door door) { return {.kind = Kind::kDoor, .door = door}; }
  static Change meeting(Position at = 0) { return {.kind = Kind::kMeeting, .position = at}; }
  static Change deletion(Position at = 0) { return {.kind = Kind::kDelete, .position = at}; }
  static Change recall(MemberId member, Position reads_after) {
    return {.kind = Kind::kRecall, .member = member, .position = reads_after};
  }
  static Change link(const CipherSuite& suite, const Secret& secret);
  static Change code(const CipherSuite& suite, const Secret& code);

  static void fields(auto& self, auto& codec) {
    codec(self.kind);
    if (self.kind <= Kind::kUnban || self.kind >= Kind::kForget) codec(self.member);
    if (self.kind == Kind::kDoor) codec(self.door);
    if (self.kind == Kind::kLink || self.kind == Kind::kCode) codec(self.key);
    if (self.kind == Kind::kMeeting || self.kind == Kind::kDelete || self.kind == Kind::kRecall)
      codec(self.position);
    if (self.kind == Kind::kLink) codec(self.wrapped);
    if (self.kind == Kind::kPresence) codec(self.presence);
    codec(self.endorsement);
    codec.require(self.kind <= Kind::kWaiveGrants && self.door <= Door::kLocked);
  }
};

// `nonce` must differ for each order that this moderator gives.
Endorsement endorse(const CipherSuite& suite, const SigningKey& moderator, const RecordId& record,
                    const Change& change, uint64_t nonce);
// Whether the signature is good. It says nothing of the signer's role.
bool is_endorsed(const CipherSuite& suite, const RecordId& record, const Change& change);

// `beacon` is any secret that all of a call's invites share.
RecordId record_of(const CipherSuite& suite, const Secret& beacon);
// Shows that whoever creates that record has the operator's token. 0 for no token.
uint64_t permit_for(const CipherSuite& suite, std::string_view token, const RecordId& record);
// With these a stranger proves that it holds the invite's secret, or its code.
SigningKey pass_key(const CipherSuite& suite, const Secret& secret_or_code);

}  // namespace lanternhall::keeper
