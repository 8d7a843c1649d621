#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/keeper/client/client.h"
#include "core/log/store/log_store.h"

namespace lanternhall::control {

// Parts of a log, by position, for a keeper that has lost them.
struct Salvaged {
  std::map<Position, keeper::Entry> entries;
  std::map<Position, StoredSnapshot> snapshots;

  // For entries with which a folder begins, and after which it has a gap.
  void add_beginning(std::map<Position, keeper::Entry> beginning);
};

// Loads the entries that only the disk still holds, for a keeper that lacks them.
class OlderEntries {
 public:
  explicit OlderEntries(const LogStore& store) : store_(store) {}

  // Until these are true, it wants reads. The second is for a stretch that ends in a gap.
  bool load() { return load(store_.oldest(), store_.base()); }
  bool load_before_gap(Position after) { return load(after, store_.oldest()); }
  // The disk lacks some too, so other members are asked for all after that one.
  void fetch_after(Position position) { needed_after_ = position; }
  Position needed_after() const { return needed_after_; }

  std::optional<DiskRead> next_read();
  void on_read(const Records& records);
  // They end at the store's base. Empty if the disk could not give them all.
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
