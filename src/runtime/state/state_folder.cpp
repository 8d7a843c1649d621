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
constexpr int64_t kFormatVersion = 1;
constexpr const char* kFileName = "state.db";
constexpr mode_t kOwnerOnly = S_IRUSR | S_IWUSR;

// Records take positions from 0.
constexpr int64_t kHeaderPosition = -1;
constexpr int64_t kProfilePosition = -2;

// The exclusive lock is what keeps a second process out, and it spares WAL its shared memory.
// FULL syncs the WAL at each commit; NORMAL could lose acknowledged events in a power cut.
constexpr const char* kSettings = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA page_size = 1024;
  PRAGMA cache_size = 16;
  PRAGMA synchronous = FULL;
  PRAGMA journal_mode = WAL;
  PRAGMA wal_autocheckpoint = 256;)";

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
  const int64_t version = database_->integer("PRAGMA user_version");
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
  } else if (version != kFormatVersion) {
    throw DatabaseError(fmt::format("its format is version {}, and this program reads version {}",
                                    version, kFormatVersion));
  } else if (database_->integer("SELECT quick_check = 'ok' FROM pragma_quick_check") == 0) {
    throw DatabaseError("it is damaged (it fails SQLite's integrity check)");
  }
  database_->execute("COMMIT");
}

StoredState StateFolder::load() {
  return guarded("read", [&] {
    StoredState state{.header = get(kHeaderPosition)};
    auto rows = database_->prepare(
        "SELECT bytes, checksum FROM entries WHERE position >= 0 ORDER BY position");
    while (rows.step()) state.records.push_back(verified(std::ssize(state.records), rows));
    return state;
  });
}

void StateFolder::apply(std::span<const DiskWrite> writes) {
  guarded("write to", [&] {
    database_->execute("BEGIN");
    for (const DiskWrite& write : writes) stage(write);
    database_->execute("COMMIT");
  });
}

void StateFolder::stage(const DiskWrite& write) {
  auto position = static_cast<int64_t>(write.keep);
  const int64_t stored = database_->integer("SELECT max(position) + 1 FROM entries");
  if (position > std::max<int64_t>(stored, 0)) throw DatabaseError("an earlier write failed");
  if (position < stored) {
    database_->prepare("DELETE FROM entries WHERE position >= ?").bind(position).step();
  }
  if (write.header) put(kHeaderPosition, *write.header);
  for (const Bytes& record : write.append) put(position++, record);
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
