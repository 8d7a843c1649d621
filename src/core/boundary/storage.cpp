#include "core/boundary/storage.h"

#include <algorithm>

namespace lanternhall {

bool StoredState::apply(DiskWrite write) {
  LANTERNHALL_REQUIRE(left_out == 0);
  if (write.keep > records.size()) return false;
  if (write.header) header = std::move(*write.header);
  // Release 0.5.0 kept no start, so its latest snapshot has to serve.
  if (write.snapshot && starts.empty() && missing > 0) starts.push_back(snapshot);
  std::erase_if(starts, [&](const StoredSnapshot& start) { return start.covers > write.keep; });
  if (write.snapshot && write.skip > 0) starts.push_back(*write.snapshot);
  if (write.snapshot) snapshot = std::move(*write.snapshot);
  records.resize(write.keep);
  records.resize(write.keep + write.skip);
  std::ranges::move(write.append, std::back_inserter(records));
  for (Bytes& blob : write.older.blobs) {
    if (write.older.after < records.size()) records[write.older.after++] = std::move(blob);
  }
  missing = records.rend() - std::ranges::find_if(records.rbegin(), records.rend(), &Bytes::empty);
  return true;
}

Records StoredState::read(const DiskRead& read) const {
  Records found{read.after};
  for (size_t at = read.after, bytes = 0;
       at < records.size() && bytes < read.bytes && !records[at].empty(); ++at) {
    bytes += found.blobs.emplace_back(records[at]).size();
  }
  return found;
}

}  // namespace lanternhall
