#pragma once

#include <optional>
#include <vector>

#include "core/base/wire.h"

namespace lanternhall {

// What a peer keeps on disk. Drivers store the blobs and never look inside.
struct StoredState {
  Bytes header;
  std::vector<Bytes> records;
};

using WriteId = uint64_t;

// One atomic, durable change. Writes finish in order, and a failed one changes nothing.
struct DiskWrite {
  WriteId id = 0;
  std::optional<Bytes> header;  // replaces the stored one
  size_t keep = 0;              // records after the first `keep` go; fails if fewer are stored
  std::vector<Bytes> append;
};

}  // namespace lanternhall
