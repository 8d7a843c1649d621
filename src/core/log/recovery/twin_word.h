#pragma once

#include "core/log/store/lineage.h"

namespace lanternhall::control {

// What two live runs of one identity tell each other. With one voter there is no third party whose
// log could say which of them is the member.
struct TwinWord {
  Reach shared;  // what it may have acknowledged
  Reach whole;   // its whole log
  // How much it has of the other history that a twin last named, or else of its own. Nothing, if it
  // does not know that history. A later history need not have all of an earlier one.
  Reach holds;
  uint32_t name = 0;  // a hash
  bool hosts = false;
  bool resumes = false;  // it is a restarted host of one or two

  // Nothing if the word does not say.
  std::optional<Reach> part_of(HistoryId history) const {
    for (const Reach& part : {holds, whole, shared}) {
      if (part.written_in == history) return part;
    }
    return std::nullopt;
  }
  bool answers(const TwinWord& other) const { return part_of(other.shared.written_in).has_value(); }
  bool has(const Reach& log) const { return part_of(log.written_in) >= log; }
  static void fields(auto& self, auto& codec) {
    codec(self.shared, self.whole, self.holds, self.name, self.hosts, self.resumes);
  }
};

// What a run leaves behind for a twin that cannot ask it anything.
struct LastWord {
  Reach shared;  // and on its disk
  Reach holds;   // as in a TwinWord
  // The histories that led to that of `shared`, newest first. Only as many are written as fit.
  std::vector<PastHistory> past;

  void write(Writer& out) const;
  static LastWord read(Reader& in);
  Excerpt lineage() const;
};

}  // namespace lanternhall::control
