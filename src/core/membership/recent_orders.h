#pragma once

#include <vector>

#include "core/log/store/entry.h"

namespace lanternhall::control {

// The latest orders that the ledger has judged. They show whether an order that turns up late would
// undo one that its author did not know of, in the cases that JudgedOrders has no verdict for.
//
// Snapshots of release 0.6.0 lack them, so no verdict rests on them. Instead, no member holds such
// an order, no host stores it, and its author has its number used up.
class RecentOrders {
 public:
  void note(const Entry& order, bool took_effect, Position position);
  void clear() { records_.clear(); }

  // Another moderator has since given an order of the kind that this one yields to.
  bool yields_to_another(const Entry& order) const;
  // Another run of its own author has since given such an order, or one on the same subject.
  bool yields_to_its_author(const Entry& order) const;

  Bytes encode() const;
  // False if the bytes are malformed.
  bool decode(ByteView bytes);

 private:
  struct Record {
    EntryKind kind{};
    bool took_effect = false;
    MemberId target = kNobody;
    RunId author;
    uint64_t id = 0;
    Position position = 0;

    bool is_rival_of(const Entry& order) const;
    static void fields(auto& self, auto& codec) {
      codec(self.kind, self.took_effect, self.target, self.author, self.id, self.position);
    }
  };

  // Whether any order matches that took effect, and that the author of `order` did not know of.
  bool any_unknown_to(const Entry& order, const auto& matches) const;

  std::vector<Record> records_;  // oldest first
};

}  // namespace lanternhall::control
