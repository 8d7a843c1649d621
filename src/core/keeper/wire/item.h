#pragma once

#include "core/keeper/wire/authority.h"
#include "core/keeper/wire/encoding.h"

// A record's log is a chain of items. Most are the call's entries, but snapshots and the openings
// of histories are items too, so that one mechanism stores, copies and serves them all.
namespace lanternhall::keeper {

// An encoded item, with its text, fits in any message that carries items.
inline constexpr size_t kMaxItemBytes = 1006;
inline constexpr size_t kMaxChangesPerEntry = 6;
inline constexpr size_t kMaxChangesPerListing = kMaxItemBytes / sizeof(MemberId);

// Names an item and, by its hash, all that came before it. The empty chain has index 0.
struct Link {
  uint64_t index = 0;
  Digest hash{};

  friend auto operator<=>(const Link&, const Link&) = default;
  static void fields(auto& self, auto& codec) { codec(self.index, self.hash); }
};

// Where a chain ends, and in whose reign that item was written. The greater one is the newer.
struct Tip {
  Reign reign;
  Link link;

  friend auto operator<=>(const Tip&, const Tip&) = default;
  static void fields(auto& self, auto& codec) { codec(self.reign, self.link); }
};

// Who began a history, and by what right. Servers check it against the certificate.
struct Founding {
  Run era = 0;  // see Meta::era
  MemberId by = kNobody;
  std::optional<Tip> proof;    // the newest log that the founder is known to have had access to
  std::optional<Title> title;  // the founder's, if the call has an owner

  friend bool operator==(const Founding&, const Founding&) = default;
  // Without a title, these are the bytes that earlier releases stored and hashed.
  static void fields(auto& self, auto& codec) {
    codec(self.era, self.by);
    bool has_proof = self.proof.has_value();
    bool has_title = self.title.has_value();
    codec.flags(has_proof, has_title);
    if constexpr (requires { self.proof.emplace(); }) {
      if (has_proof) self.proof.emplace();
      if (has_title) self.title.emplace();
    }
    if (self.proof) codec(*self.proof);
    if (self.title) codec(*self.title);
  }
};

struct Item {
  enum class Kind : uint8_t {
    kEntry,
    kSnapshotPart,
    kBegin,    // of an opening. It empties the access list
    kListing,  // part of an opening's access list; outside an opening, only recalls count
    kOpened,   // the end of an opening, before which the chain is only a draft
    kClaim,    // empty; once it is stored, every later reign builds on what came before it
    kGap,      // within an opening: nobody had the entries up to its end. A snapshot follows
    kSpent,    // fills the place of a part of a snapshot that a later one has replaced
  };

  Kind kind = Kind::kEntry;
  LogEnd end;  // the entry's own, what the snapshot covers, or what the opening's entries follow
  uint32_t part = 0;
  uint32_t parts = 0;
  Founding founding;
  std::vector<Change> changes;
  Bytes sealed;
  Digest hash{};  // of a spent part's link

  static void fields(auto& self, auto& codec) {
    codec(self.kind, self.end);
    if (self.kind == Kind::kSnapshotPart) codec(self.part, self.parts);
    if (self.kind == Kind::kBegin) codec(self.founding);
    if (self.kind == Kind::kEntry) list(codec, self.changes, kMaxChangesPerEntry);
    if (self.kind == Kind::kListing) list(codec, self.changes, kMaxChangesPerListing);
    if (self.kind <= Kind::kSnapshotPart) blob(codec, self.sealed);
    if (self.kind == Kind::kSpent) codec(self.hash);
    codec.require(self.kind <= Kind::kSpent);
  }
};

// An encoded item, as it travels and is stored.
struct Stamped {
  Reign reign;
  Bytes item;
  Bytes text;  // sealed. No link covers it, so a server can withhold or erase it

  static void fields(auto& self, auto& codec) {
    codec(self.reign);
    blob(codec, self.item);
    blob(codec, self.text);
    codec.require(self.item.size() + self.text.size() <= kMaxItemBytes);
  }
};

// The bytes that a message has for items. Each item takes at most cost_of() of them.
inline constexpr size_t kItemsBudget = kMaxItemBytes + 20;
inline size_t cost_of(const Stamped& stamped) {
  return stamped.item.size() + stamped.text.size() + 20;
}
inline constexpr size_t kMaxItemsPerMessage = kItemsBudget / 20;

inline Link next_link(const CipherSuite& suite, const Link& previous, const Stamped& stamped) {
  if (Reader(stamped.item).fixed<Item::Kind>() == Item::Kind::kSpent)
    return {previous.index + 1, decode<Item>(stamped.item).value_or(Item{}).hash};
  return {previous.index + 1,
          Reader(suite.hash({}, encode(previous, stamped.reign, ByteView(stamped.item))))
              .fixed<Digest>()};
}

}  // namespace lanternhall::keeper
