#pragma once

#include "core/keeper/server/access_list.h"
#include "core/keeper/server/journal.h"

// How a record's chain of items is stored in the journal. Rows are never removed, and each item's
// row points back to its parent's. So a log that has been truncated or replaced is simply another
// branch of a tree.
namespace lanternhall::keeper {

// An item's place in that tree. The one with row 0 is the empty chain.
struct Node {
  RowId row = 0;
  Tip tip;
  LogEnd end;  // where the call's log ends after this item
  RowId parent = 0;
  // The ancestor whose index is this item's index with its lowest set bit cleared. Following these
  // finds any ancestor in a few dozen reads, although the journal has no index by record.
  RowId skip = 0;
  RowId notable = 0;  // the nearest ancestor that changed the Summary
  bool is_notable = false;

  RowId last_notable() const { return is_notable ? row : notable; }
  static void fields(auto& self, auto& codec) {
    codec(self.row, self.tip, self.end);
    for (auto* earlier : {&self.parent, &self.skip, &self.notable}) codec.below(*earlier, self.row);
    codec(self.is_notable);
  }
};

// What the public parts of a chain's items add up to.
struct Summary {
  struct Snapshot {
    uint64_t index = 0;  // of its first part; 0 if there is none
    LogEnd covers;
    uint32_t lacks = 0;  // how many of its parts are still missing

    static void fields(auto& self, auto& codec) { codec(self.index, self.covers, self.lacks); }
  };

  AccessList access;
  Founding founding;
  Position start = 0;  // the chain's entries follow this one
  bool opening = false;
  Snapshot snapshot;  // the last whole one
  Snapshot partial;

  static void fields(auto& self, auto& codec) {
    codec(self.access, self.founding, self.start, self.opening, self.snapshot, self.partial);
  }
};

struct Branch {
  Node node;
  Summary summary;

  static void fields(auto& self, auto& codec) { codec(self.node, self.summary); }
};

// The votes that a server has given for a record, and the newest host that it knows of.
struct Promises {
  struct Host {
    Reign reign;
    Holder holder;
    Tip base;
    bool opens = false;
    Founding founding;
    bool closes_backlog = false;  // see Certificate

    static void fields(auto& self, auto& codec) {
      codec(self.reign, self.holder, self.base, self.opens, self.founding, self.closes_backlog);
    }
  };

  Reign promised;  // the server accepts nothing from earlier reigns
  Holder voted;    // whom it voted for in that reign, if it knows
  // The newest reign that another server has promised. It becomes this server's promise at the next
  // start, because this server may have given the second vote and then lost that with its disk.
  Reign heard;
  Host host;  // of the newest certificate

  void raise_to(const Reign& reign) {
    if (reign <= promised) return;
    promised = reign;
    voted = {};
  }
  static void fields(auto& self, auto& codec) {
    codec(self.promised, self.voted, self.heard, self.host);
  }
};

struct ItemRow {
  Node node;
  Bytes item;
  bool is_tip = false;  // the record's log ends here from now on
  Bytes text;           // see Stamped. It is all that can change in a row
  uint64_t minute = 0;  // when the text was stored: see Meta
  RowId before = 0;     // the record's item before it in the journal, on whichever branch

  static void fields(auto& self, auto& codec) {
    codec(self.node, self.is_tip);
    blob(codec, self.item);
    blob(codec, self.text);
    if (!self.text.empty()) codec(self.minute);
    if constexpr (requires { self.before = 0; }) {
      if (!added(codec, self.before)) self.before = self.node.parent;
    } else if (self.before != self.node.parent) {
      added(codec, self.before);
    }
  }
};

// A quorum is known to have stored a deletion of chat, so the text may be erased.
struct Deletion {
  Position through = 0;
  RowId before = 0;  // and all text in earlier rows, on whichever branch

  static void fields(auto& self, auto& codec) { codec(self.through, self.before); }
};

// The operator has removed the record, or that removal is undone. A removal applies to the log that
// ended at one tip, and is void if the call has gone on from there without this server.
struct Fate {
  std::optional<Tip> removed;

  static void fields(auto& self, auto& codec) { codec(self.removed); }
};

// What is left of a removed record's item. In store 2, it was also the removal itself.
struct Removal {
  static void fields(auto& /*self*/, auto& /*codec*/) {}
};

// What a removed record had promised in store 2.
inline constexpr Reign kLastReign{uint64_t{1} << 56, uint64_t{1} << 56};  // the most that decodes

// Records that a host has begun to be heard, or has fallen silent. That spares the server from
// writing every heartbeat.
struct Hosting {
  Duration heard{};                 // see Calendar. 0 if never
  bool goes_on = false;             // until another such row, or the end of the server's run
  std::array<Duration, 2> dates{};  // only store 3 used these

  static void fields(auto& self, auto& codec) {
    codec(self.heard, self.goes_on, self.dates[0], self.dates[1]);
  }
};

// A host is heard again after a silence. It is only for the webhook.
struct Resumption {
  Duration heard{};  // see Calendar
  LogEnd at;

  static void fields(auto& self, auto& codec) { codec(self.heard, self.at); }
};

// The log has ended a meeting, or has been opened.
struct Vacancy {
  Duration since{};  // see Calendar. 0 if never

  friend bool operator==(const Vacancy&, const Vacancy&) = default;
  static void fields(auto& self, auto& codec) { codec(self.since); }
};

// While the operator has suspended a call, the server tells that to everyone and does nothing else
// for it. A server takes over a partner's higher count. Each command raises the count, even one
// that repeats the last, so that a partner which reports the new count has answered that very
// command.
struct Suspension {
  uint32_t changes = 0;

  bool is_on() const { return changes % 2 == 1; }
  Suspension next(bool on) const { return {changes + (on == is_on() ? 2 : 1)}; }
  friend auto operator<=>(const Suspension&, const Suspension&) = default;
  static void fields(auto& self, auto& codec) { codec(self.changes); }
};

struct Row {
  RecordId record{};
  std::variant<ItemRow, Promises, Removal, Fate, Deletion, EarlierRuns, Hosting, Suspension,
               Vacancy, Resumption>
      body;

  static void fields(auto& self, auto& codec) { codec(self.record, self.body); }
};

// Reads and grows the branches of one record.
class Chain {
 public:
  Chain(const CipherSuite& suite, Journal& journal, const RecordId& record)
      : suite_(suite), journal_(journal), record_(record) {}

  ItemRow row_at(RowId row) const;
  // The ancestor of `from` with that index, or `from` itself if its index is no greater.
  Node ancestor(Node from, uint64_t index) const;
  // The newest among `from` and its ancestors whose log ends at or before that position.
  Node last_within(Node from, Position position) const;
  bool holds(const Node& from, const Link& link) const {
    return ancestor(from, link.index).tip.link == link;
  }
  // The branch that ends at `node`. This is quick if that branch has the same summary as `near`.
  Branch branch_at(const Node& node, const Branch& near) const;
  // Returns the items after that index, divided into at most `pages` pages that each fit in a
  // message. Entries up to `blank_through` go without their text, and so do expired ones. If `ages`
  // is given, it gets the ages of the other texts in minutes, and the pages leave room for those.
  std::vector<std::vector<Stamped>> pages(const Node& from, uint64_t after, size_t pages,
                                          Position blank_through,
                                          std::vector<uint32_t>* ages = nullptr) const;

  static bool accepts(const Branch& branch, const Reign& reign, const Item& item);
  // Extends the branch by an item that accepts() has allowed, and that will be the journal's next
  // row.
  void grow(Branch& branch, const Tip& tip, const Item& item) const;
  // Extends the branch by a row that was read back from the journal.
  void follow(Branch& branch, const ItemRow& row) const;

 private:
  Node walk_back(Node from, const auto& is_too_late) const;
  void note(Summary& summary, const Link& link, const Item& item) const;

  const CipherSuite& suite_;
  Journal& journal_;
  RecordId record_;
};

}  // namespace lanternhall::keeper
