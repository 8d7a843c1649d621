#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "core/keeper/client/client.h"
#include "core/log/store/log_store.h"

namespace lanternhall::control {

// Loads the entries that only the disk still holds, for a keeper that lacks them.
class OlderEntries {
 public:
  explicit OlderEntries(const LogStore& store) : store_(store) {}

  // Until this is true, it wants reads.
  bool load() {
    wanted_ = !failed_ && reached() < store_.base();
    return !wanted_;
  }
  // The disk lacks some too, so other members are asked for all after that one.
  void fetch_after(Position position) { needed_after_ = position; }
  Position needed_after() const { return needed_after_; }

  std::optional<DiskRead> next_read() {
    if (!std::exchange(wanted_, false) || std::exchange(reading_, true)) return std::nullopt;
    return DiskRead{reached(), kBytesInARead};
  }
  void on_read(const Records& records) {
    reading_ = false;
    if (records.after != reached()) return;
    failed_ = records.blobs.empty();
    for (auto blob = records.blobs.begin();
         blob != records.blobs.end() && !failed_ && reached() < store_.base(); ++blob) {
      Reader in(*blob);
      const Term term = in.varint();
      const ByteView body = in.rest();
      failed_ = !in.ok() || !decode(body);
      entries_.push_back({term, {body.begin(), body.end()}});
    }
  }
  // They end at the store's base. Empty if the disk could not give them all.
  std::vector<keeper::Entry> take() {
    if (std::exchange(failed_, false) || reached() != store_.base()) entries_.clear();
    return std::exchange(entries_, {});
  }

 private:
  static constexpr size_t kBytesInARead = 1'000'000;

  Position reached() const { return store_.oldest() + entries_.size(); }

  const LogStore& store_;
  std::vector<keeper::Entry> entries_;
  Position needed_after_ = UINT64_MAX;
  bool wanted_ = false;
  bool reading_ = false;
  bool failed_ = false;
};

}  // namespace lanternhall::control
