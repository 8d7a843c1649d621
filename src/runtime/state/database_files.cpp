#include "runtime/state/database_files.h"

#include <sqlite3.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

// The layout is that of "The WAL File Format" in SQLite's description of its files. Times of change
// would not do: network drives and sync programs set those without changing a byte.
namespace lanternhall {
namespace {

constexpr int kFileHeaderBytes = 100;
constexpr int kJournalHeaderBytes = 32;
constexpr int kFrameHeaderBytes = 24;

// One of the connection's own files, which needs no further descriptor.
class OpenFile {
 public:
  OpenFile(sqlite3* connection, int which) {
    sqlite3_file_control(connection, "main", which, static_cast<void*>(&file_));
  }

  bool is_open() const { return file_ != nullptr && file_->pMethods != nullptr; }
  int64_t size() const {
    sqlite3_int64 bytes = 0;
    if (is_open()) file_->pMethods->xFileSize(file_, &bytes);
    return bytes;
  }
  // With zeros for what is not there.
  Bytes read(int64_t at, int count) const {
    Bytes bytes(count);
    if (is_open()) file_->pMethods->xRead(file_, bytes.data(), count, at);
    return bytes;
  }

 private:
  sqlite3_file* file_ = nullptr;
};

}  // namespace

DatabaseFiles::DatabaseFiles(sqlite3* connection, std::filesystem::path file)
    : connection_(connection),
      file_(std::move(file)),
      journal_(sqlite3_filename_wal(sqlite3_db_filename(connection, "main"))),
      file_id_(id_of(file_)) {}

std::optional<DatabaseFiles::FileId> DatabaseFiles::id_of(const std::filesystem::path& file) {
  struct stat status {};
  if (stat(file.c_str(), &status) != 0) return std::nullopt;
  return FileId(status.st_dev, status.st_ino);
}

bool DatabaseFiles::are_in_place() const {
  return file_id_ && id_of(file_) == file_id_ && (!journal_id_ || id_of(journal_) == journal_id_);
}

void DatabaseFiles::after_write() {
  const OpenFile journal(connection_, SQLITE_FCNTL_JOURNAL_POINTER);
  if (journal.is_open() && !journal_id_) journal_id_ = id_of(journal_);
  if (!journal_id_) return;
  const Bytes header = journal.read(0, kJournalHeaderBytes);
  if (std::exchange(journal_header_, header) != header) last_frame_ = 0;
  const int64_t frame_bytes = kFrameHeaderBytes + (header[9] << 16 | header[10] << 8);
  const auto is_current = [&](int64_t frame) {
    return std::ranges::equal(journal.read(frame + 8, 8), ByteView(header).subspan(16, 8));
  };
  const int64_t size = journal.size();
  for (int64_t next = last_frame_ > 0 ? last_frame_ + frame_bytes : kJournalHeaderBytes;
       next + frame_bytes <= size && is_current(next); next += frame_bytes) {
    last_frame_ = next;
  }
  left_ = sample();
}

// The checksum in the journal's last frame covers every frame before it.
Bytes DatabaseFiles::sample() const {
  const OpenFile file(connection_, SQLITE_FCNTL_FILE_POINTER);
  const OpenFile journal(connection_, SQLITE_FCNTL_JOURNAL_POINTER);
  Bytes bytes(2 * sizeof(uint64_t) + kFileHeaderBytes + kJournalHeaderBytes + kFrameHeaderBytes);
  Writer out(bytes);
  out.fixed<uint64_t>(file.size());
  out.fixed<uint64_t>(journal.size());
  out.raw(file.read(0, kFileHeaderBytes));
  out.raw(journal.read(0, kJournalHeaderBytes));
  out.raw(journal.read(last_frame_, kFrameHeaderBytes));
  return bytes;
}

}  // namespace lanternhall
