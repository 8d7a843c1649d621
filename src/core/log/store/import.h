#pragma once

#include <vector>

#include "core/log/store/entry.h"
#include "core/log/store/tenants.h"

// Reads the headers and marks of releases up to 0.4. Their entries and snapshots need no change.
namespace lanternhall::control {

// What such a folder proves about its log. It matters until a host of this release adds to that.
struct Imported {
  HistoryId history = 0;
  bool is_old = false;  // the log ends before the mark that the member left outside the folder
  // This member made the last entry. Only the host of one or two can have gone on unseen, so only
  // it knows that it has not.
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
  // `log` sums up the whole log that the header belongs to.
  Imported judge(const Summary& log, ByteView mark) const;

 private:
  struct PastHistory {
    HistoryId id = 0;
    LogEnd kept;  // what of it the later ones went on from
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
