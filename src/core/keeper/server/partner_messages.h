#pragma once

#include "core/keeper/server/record.h"

// What the three servers of a keeper say to each other.
namespace lanternhall::keeper {

// It only answers a challenge.
struct Greeting {
  static void fields(auto& /*self*/, auto& /*codec*/) {}
};

// Asks what the journal has after a cursor.
struct Follow {
  Cursor after;
  Cursor seen;  // see Meta::Partner

  static void fields(auto& self, auto& codec) { codec(self.after, self.seen); }
};

// How the records of some rows stand now.
struct Notices {
  struct Notice {
    RecordId record{};
    Reign promised;
    Copy copy;

    static void fields(auto& self, auto& codec) { codec(self.record, self.promised, self.copy); }
  };
  static constexpr size_t kMost = 12;

  Cursor asked;
  RowId after = 0;  // short of `asked` if the journal has lost that row
  RowId through = 0;
  RowId synced = 0;  // the journal's end on disk
  RowId last = 0;    // and in memory
  bool more_follow = false;
  std::vector<Notice> records;

  static void fields(auto& self, auto& codec) {
    codec(self.asked, self.after, self.through, self.synced, self.last, self.more_follow);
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
  std::vector<uint32_t> ages;  // see Chain::pages()

  static void fields(auto& self, auto& codec) {
    codec(self.record, self.previous, self.more_follow);
    list(codec, self.items, kMaxItemsPerMessage);
    list(codec, self.ages, kMaxItemsPerMessage);
  }
};

struct Unfetched {
  Fetch asked;
  bool has_target = false;  // then it lacks only `after`
  Tip tip;

  static void fields(auto& self, auto& codec) { codec(self.asked, self.has_target, self.tip); }
};

struct PartnerMessage {
  using Body = std::variant<Greeting, Follow, Notices, Fetch, Fetched, Unfetched>;

  Run run = 0;
  Run your_run = 0;
  // A run is believed only once it has echoed a challenge that is newer than the run before it.
  uint64_t challenge = 0;
  uint64_t echo = 0;
  Run era = 0;
  bool serves = false;
  bool is_restored = false;  // and no other server has begun to serve since
  Body body;

  static void fields(auto& self, auto& codec) {
    codec(self.run, self.your_run);
    codec.fixed(self.challenge, self.echo);
    codec(self.era, self.serves, self.is_restored, self.body);
  }
};

}  // namespace lanternhall::keeper
