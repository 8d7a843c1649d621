#pragma once

#include "core/boundary/storage.h"
#include "core/log/store/entry.h"

namespace lanternhall::control {

// The servers keep that call's events, so it outlasts its meetings.
inline bool is_kept(const StoredState& stored) {
  if (stored.snapshot.covers > 0) return is_kept(Summary::of(stored.snapshot.bytes).council);
  if (stored.records.empty()) return false;
  Reader first(stored.records.front());
  first.varint();  // its term
  const std::optional<Entry> entry = decode(first.rest());
  return entry && is_kept(entry->council);
}

}  // namespace lanternhall::control
