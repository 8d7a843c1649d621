#pragma once

#include "core/base/release.h"
#include "core/keeper/server/pledge.h"
#include "core/keeper/server/record.h"
#include "core/keeper/server/server.h"

// What the three servers of a keeper say to each other.
namespace lanternhall::keeper {

// A message that has no purpose but to answer a challenge.
struct Greeting {
  static void fields(auto& /*self*/, auto& /*codec*/) {}
};

// Asks a partner what its journal has after a cursor.
struct Follow {
  Cursor after;
  Cursor seen;  // see Meta::Partner
  // This run of the third server cannot reach the one that is asked, which is to name no other.
  Run third = 0;
  uint64_t custody = 0;  // see ServerConfig
  uint64_t your_custody = 0;
  // The asker resumes a run, so it may be on a machine that the server has left.
  bool is_resuming = false;
  Release release;    // that the asker runs
  Release finalised;  // see Commons
  Duration uptime{};  // of the asker's run. See Calendar

  static void fields(auto& self, auto& codec) {
    codec(self.after, self.seen, self.third, self.is_resuming);
    codec.fixed(self.custody, self.your_custody);
    codec.extensions(extension<80>(self.release), extension<81>(self.finalised),
                     extension<90>(self.uptime));
  }
};

// The answer to Follow. It gives the present state of the records that some rows belong to.
struct Notices {
  struct Notice {
    RecordId record{};
    Reign promised;
    Copy copy;

    static void fields(auto& self, auto& codec) { codec(self.record, self.promised, self.copy); }
  };
  static constexpr size_t kMost = 12;

  Cursor asked;
  RowId after = 0;  // before `asked` if the journal has lost that row
  RowId through = 0;
  RowId synced = 0;  // the journal's end on disk
  RowId last = 0;    // and in memory
  bool more_follow = false;
  bool attests = false;  // the rows up to `last` have all that the asker confirmed with the third
  Run third = 0;         // see Follow
  std::vector<Notice> records;

  static void fields(auto& self, auto& codec) {
    codec(self.asked, self.after, self.through, self.synced, self.last, self.third);
    codec.flags(self.more_follow, self.attests);
    list(codec, self.records, kMost);
  }
};

struct Fetch {
  RecordId record{};
  Link target;
  Link after;

  static void fields(auto& self, auto& codec) { codec(self.record, self.target, self.after); }
};

struct Fetched {
  RecordId record{};
  Link previous;
  bool more_follow = false;
  std::vector<Stamped> items;
  std::vector<uint32_t> ages;  // of the texts, in minutes
  uint32_t idle = 0;           // the minutes since its log last grew

  static void fields(auto& self, auto& codec) {
    codec(self.record, self.previous, self.more_follow, self.idle);
    list(codec, self.items, kMaxItemsPerMessage);
    list(codec, self.ages, kMaxItemsPerMessage);
  }
};

struct Unfetched {
  Fetch asked;
  bool has_target = false;  // if so, the sender lacks only `after`
  Tip tip;

  static void fields(auto& self, auto& codec) { codec(self.asked, self.has_target, self.tip); }
};

// Asks which of some calls have been used within `idle`. See UsageCheck.
struct AskUsage {
  uint64_t number = 0;
  Duration idle{};
  std::vector<RecordId> records;

  static void fields(auto& self, auto& codec) {
    codec(self.number, self.idle);
    list(codec, self.records, Inquiry::kMostRecords);
  }
};

struct Usage {
  uint64_t number = 0;
  std::vector<RecordId> used;

  static void fields(auto& self, auto& codec) {
    codec(self.number);
    list(codec, self.used, Inquiry::kMostRecords);
  }
};

// What a server tells of itself in each message.
struct Posture {
  bool serves = false;
  bool is_restored = false;  // see Meta for these three
  bool is_distrusted = false;
  bool began_alone = false;
  bool misses_third = false;
  bool counts_you = false;  // its answers name the partner's run
  bool is_retiring = false;
  bool takes_pledge = false;  // it sees the need, and its disk has worked since
  bool is_copy = false;       // see Trust::is_copy()

  // As far as the server knows, its disk holds all that was ever confirmed in its place.
  bool is_sound() const { return !is_copy && !is_distrusted; }
  // It holds all that was confirmed in its era, since the other two have yet to go on without it.
  bool holds_all() const { return is_sound() && (is_restored || began_alone); }

  friend bool operator==(const Posture&, const Posture&) = default;
  static void fields(auto& self, auto& codec) {
    codec.flags(self.serves, self.is_restored, self.is_distrusted, self.began_alone,
                self.misses_third, self.counts_you, self.is_retiring, self.takes_pledge);
    codec.flags(self.is_copy);
  }
};

struct PartnerMessage {
  using Body = std::variant<Greeting, Follow, Notices, Fetch, Fetched, Unfetched, AskUsage, Usage>;

  Run run = 0;
  Run your_run = 0;
  // A run is believed only once it has echoed a challenge that is newer than the run before it.
  uint64_t challenge = 0;
  uint64_t echo = 0;
  uint64_t received = 0;  // the number of the other's newest datagram
  Run era = 0;
  Posture posture;
  Pledge::Number pledge = 0;
  Pledge::Number your_pledge = 0;
  bool holds_your_pledge = false;
  bool is_relayed = false;  // by a call's host
  Body body;
  uint64_t placement = 0;  // the sender's
  Placements placements;   // on its disk

  // Only these messages have room for the placements.
  bool has_placements() const {
    return std::holds_alternative<Greeting>(body) || std::holds_alternative<Follow>(body);
  }

  static void fields(auto& self, auto& codec) {
    codec(self.run, self.your_run);
    codec.fixed(self.challenge, self.echo);
    codec(self.received, self.era, self.posture, self.pledge, self.your_pledge, self.body);
    codec.flags(self.holds_your_pledge, self.is_relayed);
    if (self.has_placements()) codec(self.placement, self.placements);
  }
};

}  // namespace lanternhall::keeper
