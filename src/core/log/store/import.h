#pragma once

#include <vector>

#include "core/log/store/entry.h"
#include "core/log/store/tenants.h"

// Reads the headers and marks of releases up to 0.4. Their entries and snapshots need no change.
namespace lanternhall::control {

// What a folder of such a release proves about its log. This matters only until a host of this
// release has added to that log.
struct Imported {
  HistoryId history = 0;
  bool is_old = false;  // the log ends before the mark that the member left outside the folder
  // This member wrote the last entry. In a call of one or two, only the host can have added entries
  // that nobody else saw, so only the host knows that there are none.
  bool wrote_last = false;
  // Up to 0.3, a host of two sent entries before it wrote them. Its log had at least this many.
  std::optional<Position> writer_had;

  static void fields(auto& self, auto& codec) {
    codec(self.history, self.is_old, self.wrote_last, self.writer_had);
  }
};

class OldHeader {
 public:
  static constexpr uint64_t kLastVersion = 2;

  // Reads what follows the version, the term and the vote.
  OldHeader(uint64_t version, Reader& in);

  uint64_t join_offset() const { return join_offset_; }
  const Tenants& tenants() const { return tenants_; }
  // `log` is the summary of the whole log that this header belongs to.
  Imported judge(const Summary& log, ByteView mark) const;

 private:
  struct PastHistory {
    HistoryId id = 0;
    LogEnd kept;  // the part of it that later histories continued from
  };

  void read_histories(Reader& in);
  HistoryId history_that_wrote(const LogEnd& end) const;

  bool is_first_version_;
  Imported said_;
  uint64_t join_offset_ = 0;
  Tenants tenants_ = Tenants::unknown();
  std::vector<PastHistory> past_;  // oldest first
  std::optional<Term> led_two_in_;
  Position known_commit_ = 0;
};

}  // namespace lanternhall::control
