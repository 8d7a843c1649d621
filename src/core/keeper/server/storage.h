#pragma once

#include <memory>
#include <vector>

#include "core/keeper/wire/types.h"

// What a server keeps on disk: a journal of numbered rows, the head of each record, and one blob
// about the whole. Drivers store the blobs and never look inside.
namespace lanternhall::keeper {

// Counts from 1.
using RowId = uint64_t;

// One atomic, durable change.
struct Batch {
  RowId after = 0;  // the last row before these
  std::vector<Bytes> rows;
  std::vector<std::pair<RecordId, Bytes>> heads;  // replace the stored ones
  // Replace stored rows, leaving no trace of the old.
  std::vector<std::pair<RowId, Bytes>> rewritten;
  Bytes meta;  // likewise
};

class Storage {
 public:
  virtual ~Storage() = default;

  // Each gives nothing if the disk cannot be read, and an empty blob if it holds no such thing.
  virtual std::optional<Bytes> meta() = 0;
  virtual std::optional<Bytes> row(RowId row) = 0;
  virtual std::optional<Bytes> head(const RecordId& record) = 0;
  // The next record that has a stored head, in the order of their ids.
  virtual std::optional<RecordId> record_after(const RecordId& record) = 0;
  // Server::handle_write_done reports the outcome later. Only one write is under way at a time, and
  // a batch that has failed is written again.
  virtual void write(std::shared_ptr<const Batch> batch) = 0;
};

}  // namespace lanternhall::keeper
