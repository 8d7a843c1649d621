#include "runtime/state/state_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <isa-l/crc.h>
#include <sys/stat.h>

#include <fstream>

#include "runtime/os/descriptor.h"
#include "runtime/os/files.h"
#include "runtime/text/text.h"

namespace lanternhall {
namespace {

constexpr int64_t kApplicationId = 0x4c4e484c;  // "LNHL"
// Each version only adds to what a folder may hold: 2 a snapshot, 3 more kinds of entry, and 4 more
// in the header. So an older folder is read as it is, and the number keeps older programs out once
// it is written to.
constexpr int64_t kFormatVersion = 4;
constexpr const char* kFileName = "state.db";
constexpr mode_t kOwnerOnly = S_IRUSR | S_IWUSR;

// Records take positions from 0.
constexpr int64_t kHeaderPosition = -1;
constexpr int64_t kProfilePosition = -2;
constexpr int64_t kSnapshotPosition = -3;
constexpr int64_t kCoveredPosition = -4;

// The exclusive lock is what keeps a second process out, and it spares WAL its shared memory.
// FULL syncs the WAL at each commit; NORMAL could lose acknowledged events in a power cut.
constexpr const char* kSettings = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA page_size = 1024;
  PRAGMA cache_size = 16;
  PRAGMA synchronous = FULL;
  PRAGMA journal_mode = WAL;
  PRAGMA wal_autocheckpoint = 256;)";

constexpr const char* kRecordsFrom =
    "SELECT bytes, checksum, position FROM entries WHERE position >= ? ORDER BY position";

// SQLite checks its own structure but not what a row holds.
int64_t checksum(int64_t position, ByteView bytes) {
  return crc32_gzip_refl(static_cast<uint32_t>(position), bytes.data(), bytes.size());
}

Bytes verified(int64_t position, const Database::Statement& row) {
  const ByteView bytes = row.blob(0);
  if (row.integer(1) != checksum(position, bytes)) {
    throw DatabaseError(fmt::format("it is damaged (entry {} fails its checksum)", position));
  }
  return {bytes.begin(), bytes.end()};
}

size_t as_count(const Bytes& bytes) { return Reader(bytes).fixed<uint64_t>(); }

// SQLite gives its other files this one's permissions. The file is never opened here once it
// exists, because closing it would release the locks that this process holds on it.
void make_private_file(const std::filesystem::path& file) {
  const Descriptor created(open(file.c_str(), O_CREAT | O_EXCL | O_CLOEXEC, kOwnerOnly));
  if (errno != EEXIST) checked(created.get(), kFileName);
  if (!std::filesystem::is_regular_file(file)) throw DatabaseError("state.db is not a file");
  checked(chmod(file.c_str(), kOwnerOnly), kFileName);
}

// After a crash the newest writes are in the journal, and SQLite would silently start without one
// that is unreadable or has lost its database. It syncs both headers before it writes any page.
void vet_journal(const std::filesystem::path& file) {
  constexpr size_t kHeaderBytes = 32;
  constexpr std::string_view kMagic = "\x37\x7f\x06";
  const std::string journal = file.native() + "-wal";
  if (!std::filesystem::is_regular_file(journal)) return;
  checked(chmod(journal.c_str(), kOwnerOnly), journal);
  if (std::filesystem::file_size(journal) <= kHeaderBytes) return;
  std::string start(kMagic.size(), '\0');
  std::ifstream(journal).read(start.data(), std::ssize(start));
  if (start != kMagic) throw DatabaseError("it is damaged (state.db-wal is not a journal)");
  if (std::filesystem::is_empty(file)) throw DatabaseError("it is damaged (state.db is lost)");
}

}  // namespace

template <class Work>
auto StateFolder::guarded(std::string_view doing, Work work) {
  try {
    return work();
  } catch (const std::runtime_error& error) {
    if (database_) database_->roll_back();
    throw std::runtime_error(fmt::format("cannot {} the state folder {}: {}", doing,
                                         printable(folder_.native()), printable(error.what())));
  }
}

StateFolder::StateFolder(std::filesystem::path folder) : folder_(std::move(folder)) {
  guarded("open", [&] {
    make_private_folder(folder_);
    make_private_file(folder_ / kFileName);
    vet_journal(folder_ / kFileName);
    database_.emplace(folder_ / kFileName);
    database_->execute(kSettings);
    prepare_tables();
  });
}

void StateFolder::prepare_tables() {
  database_->execute("BEGIN EXCLUSIVE");
  version_ = database_->integer("PRAGMA user_version");
  if (database_->integer("SELECT count(*) FROM sqlite_schema") == 0) {
    database_->execute(fmt::format(R"(
      PRAGMA application_id = {};
      PRAGMA user_version = {};
      CREATE TABLE entries (
        position INTEGER PRIMARY KEY, bytes BLOB NOT NULL, checksum INTEGER NOT NULL))",
                                   kApplicationId, kFormatVersion)
                           .c_str());
  } else if (database_->integer("PRAGMA application_id") != kApplicationId) {
    throw DatabaseError("state.db was not written by Lanternhall");
  } else if (version_ < 1 || version_ > kFormatVersion) {
    throw DatabaseError(fmt::format("its format is version {}, and this program reads version {}",
                                    version_, kFormatVersion));
  } else if (database_->integer("SELECT quick_check = 'ok' FROM pragma_quick_check") == 0) {
    throw DatabaseError("it is damaged (it fails SQLite's integrity check)");
  }
  database_->execute("COMMIT");
}

StoredState StateFolder::load() {
  return guarded("read", [&] {
    const size_t covers = as_count(get(kCoveredPosition));
    StoredState state{.header = get(kHeaderPosition),
                      .snapshot = {covers, get(kSnapshotPosition)},
                      .missing = covers,
                      .left_out = covers};
    auto first = database_->prepare(
        "SELECT position FROM entries WHERE position >= 0 ORDER BY position LIMIT 1");
    if (first.step()) state.missing = std::min<size_t>(covers, first.integer(0));
    auto position = static_cast<int64_t>(covers);
    auto rows = database_->prepare(kRecordsFrom);
    for (rows.bind(position); rows.step();) state.records.push_back(verified(position++, rows));
    return state;
  });
}

Records StateFolder::read(const DiskRead& read) {
  return guarded("read", [&] {
    Records found{read.after};
    auto position = static_cast<int64_t>(read.after);
    auto rows = database_->prepare(kRecordsFrom);
    rows.bind(position);
    for (size_t bytes = 0; bytes < read.bytes && rows.step() && rows.integer(2) == position;) {
      bytes += found.blobs.emplace_back(verified(position++, rows)).size();
    }
    return found;
  });
}

void StateFolder::apply(std::span<const DiskWrite> writes) {
  guarded("write to", [&] {
    database_->execute("BEGIN");
    if (version_ != kFormatVersion) {
      database_->execute(fmt::format("PRAGMA user_version = {}", kFormatVersion).c_str());
    }
    for (const DiskWrite& write : writes) {
      // A copy that exists is from an earlier try of the same write.
      if (!write.sets_aside.empty() && !std::filesystem::exists(folder_ / write.sets_aside)) {
        database_->execute("COMMIT");
        copy_to(folder_ / write.sets_aside);
        database_->execute("BEGIN");
      }
      stage(write);
    }
    database_->execute("COMMIT");
    version_ = kFormatVersion;
  });
}

size_t StateFolder::stored_or_covered() {
  const int64_t stored = database_->integer("SELECT max(max(position) + 1, 0) FROM entries");
  return std::max<size_t>(stored, as_count(get(kCoveredPosition)));
}

void StateFolder::stage(const DiskWrite& write) {
  const size_t stored = stored_or_covered();
  if (write.keep > stored) throw DatabaseError("an earlier write failed");
  auto position = static_cast<int64_t>(write.keep);
  if (write.keep < stored) {
    database_->prepare("DELETE FROM entries WHERE position >= ?").bind(position).step();
  }
  if (write.header) put(kHeaderPosition, *write.header);
  if (write.snapshot) {
    std::array<uint8_t, sizeof(uint64_t)> covers{};
    Writer(covers).fixed<uint64_t>(write.snapshot->covers);
    put(kCoveredPosition, covers);
    put(kSnapshotPosition, write.snapshot->bytes);
  }
  position += static_cast<int64_t>(write.skip);
  for (const Bytes& record : write.append) put(position++, record);
  position = static_cast<int64_t>(write.older.after);
  for (const Bytes& record : write.older.blobs) put(position++, record);
}

// The copy is whole once it has its name.
void StateFolder::copy_to(const std::filesystem::path& aside) {
  const std::filesystem::path partial = folder_ / "partial-copy";
  std::filesystem::remove_all(partial);
  make_private_folder(partial);
  const std::string file = partial / kFileName;
  make_private_file(file);
  const Bytes target(file.begin(), file.end());
  database_->prepare("VACUUM INTO CAST(? AS TEXT)").bind(target).step();
  sync_to_disk(file);
  sync_to_disk(partial);
  std::filesystem::rename(partial, aside);
  sync_to_disk(folder_);
}

std::filesystem::path StateFolder::set_aside(std::string_view name) {
  std::filesystem::path aside = folder_ / name;
  guarded("keep the earlier call of", [&] {
    for (int copy = 2; std::filesystem::exists(aside); ++copy) {
      aside = folder_ / fmt::format("{}-{}", name, copy);
    }
    copy_to(aside);
    database_->execute("DELETE FROM entries");
  });
  return aside;
}

Bytes StateFolder::profile() {
  return guarded("read", [&] { return get(kProfilePosition); });
}

void StateFolder::set_profile(ByteView profile) {
  guarded("write to", [&] { put(kProfilePosition, profile); });
}

Bytes StateFolder::get(int64_t position) {
  auto row = database_->prepare("SELECT bytes, checksum FROM entries WHERE position = ?");
  return row.bind(position).step() ? verified(position, row) : Bytes{};
}

void StateFolder::put(int64_t position, ByteView bytes) {
  database_->prepare("REPLACE INTO entries VALUES (?, ?, ?)")
      .bind(position)
      .bind(bytes)
      .bind(checksum(position, bytes))
      .step();
}

}  // namespace lanternhall
