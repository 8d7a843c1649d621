#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "core/base/wire.h"

struct sqlite3;

namespace lanternhall {

// Notices when another program moves, deletes, replaces or overwrites an open database or its
// journal. SQLite would go on committing, and the next run would not find those writes.
class DatabaseFiles {
 public:
  DatabaseFiles(sqlite3* connection, std::filesystem::path file);

  // Their names still lead to the files that the connection has open.
  bool are_in_place() const;
  // And nobody else has written to them since after_write().
  bool are_as_left() const { return are_in_place() && is_unchanged(); }
  // Closing folds the open journal into the open file, and deletes whichever journal has the name.
  bool may_be_folded() const { return id_of(file_) == file_id_ && is_unchanged(); }
  void before_write() { left_.reset(); }
  void after_write();

 private:
  using FileId = std::pair<dev_t, ino_t>;

  static std::optional<FileId> id_of(const std::filesystem::path& file);
  bool is_unchanged() const { return !left_ || left_ == sample(); }
  Bytes sample() const;

  sqlite3* connection_;
  std::filesystem::path file_;
  std::filesystem::path journal_;
  std::optional<FileId> file_id_;
  std::optional<FileId> journal_id_;  // nothing until SQLite has made it
  Bytes journal_header_;
  int64_t last_frame_ = 0;  // where it begins, or 0
  std::optional<Bytes> left_;
};

}  // namespace lanternhall
