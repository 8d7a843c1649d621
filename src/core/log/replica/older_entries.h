#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/keeper/client/client.h"
#include "core/log/store/log_store.h"

namespace lanternhall::control {

// Entries and snapshots of a log, by position, that were collected for a keeper that has lost them.
struct Salvaged {
  std::map<Position, keeper::Entry> entries;
  std::map<Position, StoredSnapshot> snapshots;

  // Adds the entries with which a state folder begins, where the folder has a gap after them.
  void add_beginning(std::map<Position, keeper::Entry> beginning);
};

// Loads the entries that only the disk still holds, for a keeper that lacks them.
class OlderEntries {
 public:
  explicit OlderEntries(const LogStore& store) : store_(store) {}

  // These return false until the entries have been read, and next_read() then says what to read.
  // The second loads a stretch that ends in a gap.
  bool load() { return load(store_.oldest(), store_.base()); }
  bool load_before_gap(Position after) { return load(after, store_.oldest()); }
  // The disk lacks some entries too, so all entries after that position are fetched from other
  // members.
  void fetch_after(Position position) { needed_after_ = position; }
  Position needed_after() const { return needed_after_; }

  std::optional<DiskRead> next_read();
  void on_read(const Records& records);
  // Returns the loaded entries, which end at the store's base. It is empty if the disk could not
  // give them all.
  std::vector<keeper::Entry> take();
  void salvage_those_before_gaps();

  Salvaged salvaged;

 private:
  struct Run {
    std::vector<keeper::Entry> entries;
    bool has_ended = false;  // the disk has no more
  };

  bool load(Position after, Position through);

  const LogStore& store_;
  std::map<Position, Run> runs_;  // by the position that each follows
  std::optional<Position> wanted_;
  std::optional<Position> reading_;
  Position needed_after_ = UINT64_MAX;
};

}  // namespace lanternhall::control
