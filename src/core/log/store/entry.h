#pragma once

#include <optional>

#include "core/base/deed.h"
#include "core/base/release.h"
#include "core/log/store/entry_kind.h"
#include "core/log/store/seating.h"

namespace lanternhall::control {

// Where a log ends. The greater one is the more up to date.
struct LogEnd {
  Term term = 0;
  Position position = 0;

  friend auto operator<=>(const LogEnd&, const LogEnd&) = default;
  static void fields(auto& self, auto& codec) { codec(self.term, self.position); }
};

// The first part of a snapshot. It has everything that Raft needs to know about the entries that
// the snapshot replaces.
struct Summary {
  LogEnd end;
  Position council_position = 0;
  Seating seating;
  Lineage lineage;

  static void fields(auto& self, auto& codec) {
    codec(self.end, self.council_position, self.seating);
    if (self.seating.tag != TermTag::kUnknown) codec(self.lineage);
  }
  static Summary of(ByteView snapshot) {
    Reader in(snapshot);
    return read_as<Summary>(in);
  }
};

// The version of the rules by which the ledger judges entries. A stored entry must keep the verdict
// that its own release gave it, or the indexes of later events would change.
enum class Rules : uint8_t {
  kFirst,   // up to release 0.5.0
  kSecond,  // release 0.5.1
  kThird,   // release 0.6.0
  kFourth,  // release 0.6.1
  kLatest = kFourth,
};

// The latest rules that a release knows, as far as this release can tell.
Rules rules_of(Release release);

inline constexpr Secret kDoorShut{};

using Targets = ShortList<MemberId, 8>;

// A moderator's signature on what an order changes at the keeper, which cannot read the order.
struct Consent {
  uint64_t nonce = 0;
  Signature signature{};

  static void fields(auto& self, auto& codec) { codec.fixed(self.nonce, self.signature); }
};

// What a run reports in its join when it comes back from a meeting that has ended.
struct Rejoin {
  Position ended = 0;  // the last end of a meeting that it has applied
  // The run was present until the meeting lapsed. Under Rules::kSecond, that restores the meeting's
  // orders.
  bool stayed = false;
  // The run has given up its requests, and its lines of chat, up to these numbers.
  uint64_t last_request = 0;
  uint64_t lines = 0;

  static void fields(auto& self, auto& codec) {
    codec(self.ended, self.stayed, self.last_request, self.lines);
  }
};

// One log entry without its term. Its views point into the bytes that it was decoded from.
struct Entry {
  EntryKind kind = EntryKind::kCouncil;
  Seating seating;        // in kSetCouncil, only its policy is used
  RunId author;           // in an entry that the host makes, the member that it is about
  uint64_t number = 0;    // for kJoin and kExpire, the incarnation that it ends
  std::string_view name;  // the newcomer's, or the target's
  std::string_view text;
  bool is_blank = false;  // the keeper has withheld or erased this line's text
  PublicKey key{};        // the newcomer's
  Secret secret{};
  Signature signature{};
  // In a council entry: its host does not know that the meeting has gone on. See Boundary.
  bool begins_meeting = false;
  // Only with `begins_meeting`: the meeting goes on after all, but its chat so far is kept from
  // newcomers.
  bool only_closes_backlog = false;
  Rules rules = Rules::kFirst;  // in a council entry: those that hold from here on
  uint8_t setting = 0;
  uint64_t time_ms = 0;  // Unix time at the host that took it in. No signature covers it
  uint64_t token = 0;    // its request's, or kRetry
  // In a kChatDays of release 0.5.1: `date_lag` for the rest of its term.
  uint32_t minutes_behind = 0;

  // What follows was added later. It comes last, after a byte of flags, and only if there is any.
  // So older entries stay as they are, and their verdicts stand.

  // The entry also concerns whoever last had its name and has gone: a join inherits its mute, and a
  // stored order falls on that member if nobody present has the name.
  bool follows_name = false;
  bool beyond_limit = false;  // a moderator's join, which a full call does not refuse
  // In a mute, or in a join that inherits one: the target can no longer be a stand-in, and cannot
  // lift the mute itself.
  bool binds = false;
  // In an order, the members that it applies to, whatever their names are now. If this is empty, it
  // applies to whoever has exactly that name. An unmute also lists those who left under that name
  // and share the mute.
  //
  // In a join, the absent member who last had this name or one like it. In kTransferred, the new
  // host, or nobody if the request was called off. In kCrowned, the successor.
  Targets targets;
  std::optional<Secret> first_secret;  // the one that the call's first kReplaceInvite replaces
  // In an unmute: further members who share the mute, but whom its author did not know of. The host
  // adds them, so the signature does not cover them.
  Targets unseen;
  std::optional<Consent> consent;
  std::optional<Rejoin> rejoin;

  // Every field since release 0.6 is an extension, which an entry of any kind may have. They stand
  // in the head, because a line's text must stay last for the keeper to erase it.

  uint64_t skipped_indexes = 0;  // in a council entry that reopens the call
  std::optional<Deed> deed;      // in a log's first entry

  // In an order: the last position that its author had applied, and in a deletion its index too.
  Position seen = 0;
  uint64_t seen_index = 0;
  // The order had to wait, and members held it meanwhile. It then counts even if its author has
  // gone, unless another moderator has since ordered the opposite. The signature does not cover
  // this.
  bool is_carried = false;
  // In an order: the id of the last one on its subject that its author knew to be waiting, or 0.
  uint64_t follows_order = 0;
  UnknownExtensions unknown_extensions;
  // In an entry with text: the minutes by which `time_ms` was behind the keeper's date.
  uint32_t date_lag = 0;
  bool ends_orders = false;    // with `begins_meeting`: the call has had no host for six hours
  bool relay_only = false;     // in a join
  std::optional<CallId> call;  // with the deed
  std::string_view grant;      // in a join
  std::string_view payload;    // a title, a Motion or a Ballot. Unlike text, it is never erased
  bool names_account = false;  // in an order: `name` is its target's account
  bool is_service = false;     // in a join
  // In a join: the latest rules that the run knows, if the call's are about to be raised.
  Rules known_rules = Rules::kFirst;
  // In an order: requests of its author were waiting that it may not pass. Only the author knows
  // when those are stored, so a host that holds the order leaves it to the author for a while.
  bool follows_requests = false;
  // In an order: the id of the last one of another run and the same lane that its author knew to be
  // waiting, or 0. It is unset in the orders of release 0.6.0.
  std::optional<uint64_t> last_known_order;

  static void extensions(auto& self, auto& codec) {
    codec.extensions(
        self.unknown_extensions, extension<1>(self.skipped_indexes), extension<2>(self.deed),
        extension<10>(self.date_lag), extension<15>(self.ends_orders), extension<25>(self.seen),
        extension<26>(self.seen_index), extension<27>(self.is_carried),
        extension<35>(self.follows_order), extension<55>(self.relay_only), extension<90>(self.call),
        extension<91>(self.grant), extension<92>(self.payload), extension<93>(self.names_account),
        extension<94>(self.is_service), extension<100>(self.known_rules),
        extension<110>(self.follows_requests), extension<111>(self.last_known_order));
  }

  bool raises_hand() const { return kind == EntryKind::kHand && setting != 0; }

  // A value of `token` that voids the request. Its author had already numbered it when it learned
  // that an earlier run's copy had taken effect.
  static constexpr uint64_t kRetry = 1;

  // The kind, the time, the token and the extensions.
  static void head(const Entry& self, Encoder& out);
  static void head(Entry& self, Decoder& in);
  static void fields(auto& self, auto& codec) {
    head(self, codec);
    if (self.kind == EntryKind::kCouncil) {
      codec(self.seating);
      if (self.seating.is_imported()) return;
      bool names_rules = self.rules != Rules::kFirst;
      codec.flags(self.begins_meeting, self.only_closes_backlog, names_rules);
      if (names_rules) codec(self.rules);
      return;
    }
    if (self.kind == EntryKind::kKeeperApproval) return codec(self.key, self.signature);
    if (self.kind == EntryKind::kInviteCode) return codec(self.secret);
    codec(self.author, self.number);
    if (self.kind == EntryKind::kJoin) codec(self.name, self.key);
    if (self.kind == EntryKind::kReplaceInvite) codec(self.secret);
    if (self.kind == EntryKind::kSetCouncil) codec(self.seating.policy);
    if (self.kind == EntryKind::kWaiting) codec(self.name);
    if (self.kind == EntryKind::kChatDays) codec(self.minutes_behind);
    if (settings_of(self.kind) > 0) {
      codec(self.setting);
      codec.require(self.setting < settings_of(self.kind));
    }
    if (is_order(self.kind)) codec(self.name, self.signature);
  }
};

// Whether the entry may change who can give an order, or whom an order applies to.
bool bears_on_orders(const Entry& entry);

Bytes encode(const Entry& entry);
// Nothing unless the bytes are exactly one entry, within the limits on its fields.
std::optional<Entry> decode(ByteView bytes);
// Whether bytes that decode() refuses name rules that only a later release knows.
bool names_later_rules(ByteView bytes);
// Decodes bytes that decode() has accepted before.
Entry decode_trusted(ByteView bytes);
// Compares two encoded entries, either of which may lack its text. The text comes last.
inline bool is_same_entry(ByteView one, ByteView other) {
  const size_t shared = std::min(one.size(), other.size());
  return std::ranges::equal(one.first(shared), other.first(shared));
}
// What an order's signature covers.
Bytes signed_part(Entry order);

}  // namespace lanternhall::control
