#pragma once

#include <utility>

#include "core/boundary/config.h"
#include "core/boundary/requests.h"
#include "core/log/replica/messages.h"
#include "core/membership/warrants.h"

// The messages with which members exchange committed entries, and pass requests on to the host.
namespace lanternhall::control {

// Whether all the packed entries decode, and have terms that never fall and lie within those
// bounds.
inline bool well_formed(ByteView entries, Term least, Term most) {
  for (Reader in(entries); in.remaining() > 0;) {
    const Term term = in.varint_up_to(most);
    if (!decode(in.blob()) || term < std::exchange(least, term)) return false;
  }
  return true;
}

// Marks a datagram as part of the answer to a Fetch.
struct InAnswer {
  uint64_t question = 0;  // 0 if nobody asked
  bool last = false;
  bool busy = false;  // the sender has those entries, but is serving too many others

  static void fields(auto& self, auto& codec) { codec(self.question, self.last, self.busy); }
};

// How far the sender's log is committed, and perhaps some of its entries.
struct News {
  static constexpr MessageType kType = MessageType::kNews;
  LogEnd commit;
  MemberId host = kNobody;
  uint32_t host_run = 0;  // see KnownHost
  Term host_term = 0;
  Duration host_age{};           // since that host was known to be able to acknowledge
  MemberId host_root = kNobody;  // the root that fed the host at that time
  bool wants_reply = false;
  InAnswer answer;
  LogEnd previous;  // its term is 0 if the sender no longer knows it
  ByteView entries;
  // The ids of those who are muted as of `commit`, for a member that cannot get the log that far.
  std::optional<ByteView> muted;
  bool sparing = false;  // a link above is overloaded, so nothing should be sent twice
  TermTag commit_tag{};
  TermTag earlier_tag{};  // the tag of `previous`, if that has another term than `commit`

  TermTag previous_tag() const { return previous.term == commit.term ? commit_tag : earlier_tag; }
  static void fields(auto& self, auto& codec) {
    codec(self.commit, self.host, self.host_run, self.host_term, self.host_age, self.host_root,
          self.wants_reply, self.answer, self.previous, self.entries, self.muted);
    const TermTag hosts_tag = tag_of(self.host_term, BootId{self.host_run});
    bool has_other_tag = self.commit_tag != hosts_tag;
    codec.flags(self.sparing, has_other_tag);
    if constexpr (std::is_same_v<decltype(codec), Decoder&>) self.commit_tag = hosts_tag;
    if (has_other_tag) codec(self.commit_tag);
    if (self.previous.term != self.commit.term) codec(self.earlier_tag);
  }
};

// Tells a member that is knocking how long ago, at least, its last mute ended. It cannot tell that
// from the entry, which has no time by its own clock.
struct Unmuted {
  static constexpr MessageType kType = MessageType::kUnmuted;
  Position position = 0;
  Duration age{};

  static void fields(auto& self, auto& codec) { codec(self.position, self.age); }
};

// From the leader to a member: its requests have arrived, and the next one is only waiting for that
// member's share of the log's rate.
struct Deferral {
  static constexpr MessageType kType = MessageType::kDeferral;
  static constexpr Duration kLongest = 1s;
  Duration wait{};

  static void fields(auto& self, auto& codec) {
    codec(self.wait);
    codec.require(self.wait <= kLongest);
  }
};

// Vouches for a restarted member that knocks while no host works, by saying that it is on the
// roster as of `commit`. Neighbours in the tree also send this to each other, to spread `hostless`.
struct Testimony {
  static constexpr MessageType kType = MessageType::kTestimony;
  LogEnd commit;            // only chat has been committed since
  bool mute_waits = false;  // a mute of the receiver is waiting, so it may only listen
  // These members have been without a host too, and had committed no more than the sender.
  ShortList<MemberId, 128> hostless;

  static void fields(auto& self, auto& codec) {
    codec(self.commit, self.mute_waits, self.hostless);
  }
};

// Moderators' orders that are yet to be committed. They pass through the tree.
struct SignedOrders {
  static constexpr MessageType kType = MessageType::kSignedOrders;

  uint64_t through = 0;  // identifies the last of these orders, for the answer
  ByteView entries;      // a blob for each

  static void fields(auto& self, auto& codec) { codec(self.through, self.entries); }
};

// The answer to SignedOrders: the sender holds those orders, or no longer needs them.
struct OrdersHeld {
  static constexpr MessageType kType = MessageType::kOrdersHeld;

  uint64_t through = 0;

  static void fields(auto& self, auto& codec) { codec(self.through); }
};

// A line of chat that is yet to be committed. It passes through the tree too.
struct SignedLine {
  static constexpr MessageType kType = MessageType::kSignedLine;

  RunId author;
  uint64_t ordinal = 0;  // among that run's lines, from 1
  // The author knew of the kicks in the log up to `after`, and of the waiting ones in `kicked`.
  Position after = 0;
  ShortList<MemberId, 12> kicked;
  std::string_view text;
  Signature signature{};
  uint64_t token = 0;  // of its request, which an earlier run may have made too

  static void fields(auto& self, auto& codec) {
    codec(self.author, self.ordinal, self.after, self.kicked, self.text, self.signature);
    codec.fixed(self.token);
    codec.require(self.text.size() <= kMaxChatBytes);
  }
};

// The answer to SignedLine: the sender holds, or has applied, that run's lines up to `through`.
struct LinesHeld {
  static constexpr MessageType kType = MessageType::kLinesHeld;

  RunId author;
  uint64_t through = 0;

  static void fields(auto& self, auto& codec) { codec(self.author, self.through); }
};

struct Stretch {
  Position after = 0;
  Position through = 0;

  static void fields(auto& self, auto& codec) { codec(self.after, self.through); }
};

inline constexpr size_t kMostStretches = 12;
using Stretches = ShortList<Stretch, kMostStretches>;
inline constexpr uint64_t kMostDatagramsInAnAnswer = 96;
inline constexpr uint64_t kMostSnapshotParts = 1024;

struct Fetch {
  static constexpr MessageType kType = MessageType::kFetch;
  enum class Purpose : uint8_t {
    kStart,            // parts of a snapshot, or else the first entries
    kFreshStart,       // the same, for a device that is owed nothing of earlier visits
    kCatchUp,          // entries that the asker waits to apply
    kOrder,            // the same, and an order may be among them
    kReentry,          // as kCatchUp, for a restarted member who could not join
    kBackfill,         // entries from before its snapshot
    kSalvage,          // to reopen the call with: any entries that Holdings has named
    kSalvageSnapshot,  // the same for the parts of one of its snapshots
  };
  uint64_t question = 0;
  Purpose purpose = Purpose::kCatchUp;
  uint64_t datagrams = 0;  // at most
  Stretches wanted;
  Position snapshot = 0;  // the position that the wanted snapshot covers

  static void fields(auto& self, auto& codec) {
    codec(self.question, self.purpose, self.datagrams, self.wanted);
    if (self.purpose == Purpose::kSalvageSnapshot) codec(self.snapshot);
    codec.require(!self.wanted.empty() && self.datagrams > 0 &&
                  self.datagrams <= kMostDatagramsInAnAnswer);
  }
};

struct SnapshotPart {
  static constexpr MessageType kType = MessageType::kSnapshotPart;
  InAnswer answer;
  Position covers = 0;
  uint64_t number = 0;
  uint64_t parts = 0;
  ByteView bytes;

  static void fields(auto& self, auto& codec) {
    codec(self.answer, self.covers, self.number, self.parts, self.bytes);
    codec.require(self.number < self.parts && self.parts <= kMostSnapshotParts);
  }
};

// A moderator's own promotion, then those of whoever promoted it, and then their unbans.
using Promotions = ShortList<Warrant, 8>;

// Asks every member what it holds of the log. A moderator sends it before reopening the call.
struct Canvass {
  static constexpr MessageType kType = MessageType::kCanvass;
  Duration stamp{};
  Promotions promotions;
  Release release;
  bool will_wait = false;  // for the absent, since this reopening is not forced

  static void after_history(auto& self, auto& codec) {
    codec.trailing_extensions(extension<120>(self.release), extension<121>(self.will_wait));
  }
  static void fields(auto& self, auto& codec) { codec(self.stamp, self.promotions); }
};

// The answer to Canvass, which says what parts of its log the sender will give.
struct Holdings {
  static constexpr MessageType kType = MessageType::kHoldings;
  Duration stamp{};  // echoed
  // The sender is in the meeting, and nobody but the last host that it knows of can have hosted
  // since.
  bool is_meeting = false;
  Position oldest = 0;    // it holds entries after this position
  Position last_gap = 0;  // it lacks no entry after this position
  // The positions that the snapshots after its gaps cover, newest first.
  ShortList<Position, 32> starts;
  Position settled = 0;
  LogEnd end;
  HistoryId history = 0;  // the history at `settled`
  Lineage lineage;
  // The sender's last join in that log was made from another state folder, which may hold more.
  bool joined_elsewhere = false;

  static void after_history(auto& self, auto& codec) {
    codec.trailing_extensions(extension<120>(self.joined_elsewhere));
  }
  static void fields(auto& self, auto& codec) {
    codec(self.stamp, self.is_meeting, self.oldest, self.last_gap, self.starts, self.settled,
          self.end, self.history, self.lineage);
    codec.require(self.settled <= self.end.position);
  }
};

// Packed entries for a moderator who is reopening the call. They may be uncommitted.
struct Salvage {
  static constexpr MessageType kType = MessageType::kSalvage;
  InAnswer answer;
  Position after = 0;
  ByteView entries;

  static void fields(auto& self, auto& codec) { codec(self.answer, self.after, self.entries); }
};

// Tells the host that a stranger has knocked at a member by letter, and is waiting. An empty name
// means that the stranger has given up.
struct Visit {
  std::string_view name;

  static void fields(auto& self, auto& codec) {
    codec(self.name);
    codec.require(self.name.size() <= kMaxNameBytes);
  }
};

// A message for the host from a peer that cannot reach it, which other members pass on.
struct Errand {
  static constexpr MessageType kType = MessageType::kErrand;
  RunId from;
  PublicKey key{};
  uint64_t hops = 0;
  std::variant<Knock, Submit, Visit> body;

  static void fields(auto& self, auto& codec) { codec(self.from, self.key, self.hops, self.body); }
};

}  // namespace lanternhall::control
