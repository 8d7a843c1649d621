#pragma once

#include <vector>

#include "core/log/store/entry.h"

namespace lanternhall::control {

// How far a log reaches, in any history. The greater one is the newer.
struct Reach {
  HistoryId written_in = 0;  // the history that made its last entry
  LogEnd end;

  friend auto operator<=>(const Reach&, const Reach&) = default;
  static void fields(auto& self, auto& codec) { codec(self.written_in, self.end); }
};

struct PastHistory {
  HistoryId id = 0;
  LogEnd kept;  // what of it the later ones go on from

  static void fields(auto& self, auto& codec) { codec(self.id, self.kept); }
};

// As much of a lineage as fits in a datagram.
struct Excerpt {
  static constexpr size_t kMost = 32;
  HistoryId id = 0;
  ShortList<PastHistory, kMost> past;  // consecutive, oldest first
  HistoryId next = 0;                  // the one after those
  bool from_start = true;              // its sender knows of none before them
  HistoryId unelected = 0;             // see Lineage for these two
  HistoryId last_meeting = 0;

  bool to_end() const { return next == id; }
  static void fields(auto& self, auto& codec) {
    codec(self.id, self.past, self.next, self.from_start, self.unelected, self.last_meeting);
    const auto out_of_order =
        std::ranges::adjacent_find(self.past, std::greater_equal{}, &PastHistory::id);
    codec.require(out_of_order == self.past.end() && self.next <= self.id);
    codec.require(self.past.empty() ? self.to_end() && self.from_start
                                    : self.past[self.past.size() - 1].id < self.next);
  }
};

// Where two lineages part: what each made of the newest history that both know.
struct Parting {
  struct Branch {
    LogEnd kept{UINT64_MAX, UINT64_MAX};  // all, while it is still in that history
    HistoryId first = 0;                  // that it began after it
    HistoryId last_meeting = 0;
  };
  Branch own;
  Branch other;
  bool unelected = false;  // either branch has a history that began without an election

  // Whether a log of either branch can go on in the other, and lose nothing that may be committed.
  bool fits(const LogEnd& log) const { return log <= std::min(own.kept, other.kept); }
  // It orders all lineages, whatever their members' logs hold and whoever is awake. A branch that
  // kept less is a restored machine's, unless release 0.3 began one, as it did in plain use. Then
  // the call is where people met last.
  bool own_gives_way() const {
    if (unelected && own.last_meeting != other.last_meeting)
      return own.last_meeting < other.last_meeting;
    return own.kept != other.kept ? own.kept < other.kept : own.first > other.first;
  }
};

// A history, and all that it goes on from.
class Lineage {
 public:
  HistoryId id() const { return id_; }
  bool knows(HistoryId history) const;
  // The history that made the last entry of a log of this one.
  HistoryId written_in(const LogEnd& log) const;

  // What it goes on from of that history: all of its own, and nothing of one that it does not know.
  LogEnd kept_of(HistoryId history) const;

  // That history has had two voters or more. False if this is no news.
  bool note_meeting(HistoryId history);

  // A new history, of a greater id, that goes on from a log of this one.
  Lineage forked(HistoryId id, const LogEnd& log) const;

  // It begins no later than the newest history whose id is at most `around`.
  Excerpt excerpt(HistoryId around) const;
  // Nothing if the excerpt names no history that this lineage knows.
  std::optional<Parting> parting_from(const Excerpt& other) const;
  // The other's lineage, up to the excerpt's `next`.
  Lineage followed(const Excerpt& other) const;

  size_t most_bytes() const;
  void write(Writer& out) const;
  static Lineage read(Reader& in);
  // As releases up to 0.3 stored it. They began histories without an election.
  static Lineage read_unelected(Reader& in);

 private:
  std::optional<Parting::Branch> branch_from(HistoryId history) const;

  HistoryId id_ = 0;
  HistoryId unelected_ = 0;        // the last history that began without an election
  HistoryId last_meeting_ = 0;     // the last that has had two voters or more
  std::vector<PastHistory> past_;  // oldest first
};

}  // namespace lanternhall::control
