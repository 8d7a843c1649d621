#include "runtime/state/state_folder.h"

#include <fmt/format.h>
#include <isa-l/crc.h>

#include <algorithm>

#include "runtime/os/descriptor.h"
#include "runtime/os/files.h"
#include "runtime/state/call_note.h"
#include "runtime/state/journal_check.h"
#include "runtime/state/switch_file.h"
#include "session/text.h"

namespace lanternhall {
namespace {

constexpr int64_t kApplicationId = 0x4c4e484c;  // "LNHL"
// Each version only adds to what a folder may hold: 2 a snapshot, 3 and 5 to 7 more kinds of entry,
// and 4 more in the header. So an older folder is read as it is, and the number keeps older
// programs out once it is written to.
constexpr int64_t kFormatVersion = 7;
constexpr int64_t kFirstWithSwitchFile = 4;
constexpr const char* kFileName = "state.db";

// Records take positions from 0.
constexpr int64_t kHeaderPosition = -1;
constexpr int64_t kProfilePosition = -2;
constexpr int64_t kSnapshotPosition = -3;
constexpr int64_t kCoveredPosition = -4;
// Less what it covers, for each of StoredState::starts.
constexpr int64_t kStartsPosition = -16;

// FULL syncs the WAL at each commit; NORMAL could lose acknowledged events in a power cut.
constexpr const char* kSettings = R"(
  PRAGMA cache_size = 16;
  PRAGMA synchronous = FULL;
  PRAGMA journal_mode = WAL;
  PRAGMA wal_autocheckpoint = 256;)";

constexpr const char* kRecordsFrom =
    "SELECT bytes, checksum, position FROM entries WHERE position >= ? ORDER BY position";

constexpr const char* kRowsBelow =
    "SELECT bytes, checksum, position FROM entries WHERE position < ? ORDER BY position DESC";

// Without it, SQLite would read the table as one with no rows at any position.
constexpr const char* kHasItsKey =
    "SELECT count(*) FROM pragma_table_info('entries') WHERE name = 'position' AND pk = 1 AND "
    "type = 'INTEGER' AND cid = 0";

// SQLite checks its own structure but not what a row holds.
int64_t checksum(int64_t position, ByteView bytes) {
  return crc32_gzip_refl(static_cast<uint32_t>(position), bytes.data(), bytes.size());
}

bool is_intact(int64_t position, const Database::Statement& row) {
  return row.integer(1) == checksum(position, row.blob(0));
}

Bytes verified(int64_t position, const Database::Statement& row) {
  if (!is_intact(position, row)) {
    throw Damaged(fmt::format("entry {} fails its checksum", position));
  }
  const ByteView bytes = row.blob(0);
  return {bytes.begin(), bytes.end()};
}

int64_t position_of_start(uint64_t covers) {
  return kStartsPosition - static_cast<int64_t>(covers);
}

size_t as_count(const Bytes& bytes) { return Reader(bytes).fixed<uint64_t>(); }

// It appears with its table, so a file that lacks one is damaged and never passes for new.
void create_database(const std::filesystem::path& file) {
  Database draft;
  draft.execute(fmt::format(R"(
      PRAGMA page_size = 1024;
      PRAGMA application_id = {};
      PRAGMA user_version = {};
      CREATE TABLE entries (
        position INTEGER PRIMARY KEY, bytes BLOB NOT NULL, checksum INTEGER NOT NULL))",
                            kApplicationId, kFormatVersion)
                    .c_str());
  write_private_file(file, draft.as_file(), IfPresent::kKeep, Lasting::kYes);
}

}  // namespace

template <class Work>
auto StateFolder::guarded(std::string_view doing, Work work) {
  try {
    return work();
  } catch (const std::runtime_error& error) {
    if (database_) database_->roll_back();
    // Its user is about to delete the database, and an earlier release has kept all else in it.
    if (dynamic_cast<const Damaged*>(&error) != nullptr) {
      failure_of([&] {
        if (!SwitchFile::read(folder_)) SwitchFile::switch_all_off(folder_);
      });
      failure_of([&] { write_call_note(folder_, {}); });
    }
    throw std::runtime_error(fmt::format("cannot {} the state folder {}: {}", doing,
                                         printable(folder_.native()), printable(error.what())));
  }
}

template <class Work>
void StateFolder::change(Work work) {
  guarded("write to", [&] {
    database_->execute("BEGIN");
    const int64_t changes = database_->integer("SELECT total_changes()");
    work();
    // So every write holds the first page, which check_journal() counts. No change needs no room.
    if (version_ != kFormatVersion || database_->integer("SELECT total_changes()") != changes) {
      database_->execute(fmt::format("PRAGMA user_version = {}", kFormatVersion).c_str());
    }
    database_->execute("COMMIT");
    version_ = kFormatVersion;
  });
}

// The application may change its working folder later.
StateFolder::StateFolder(const std::filesystem::path& folder)
    : folder_(std::filesystem::absolute(folder)) {
  guarded("open", [&] {
    make_private_folder(folder_);
    const std::filesystem::path file = folder_ / kFileName;
    if (!std::filesystem::exists(file)) {
      check_journal(file);
      create_database(file);
    }
    if (!std::filesystem::is_regular_file(file)) throw DatabaseError("state.db is not a file");
    if (std::filesystem::is_empty(file)) throw Damaged("state.db is empty");
    // SQLite gives its other files this one's permissions.
    make_private(file);
    lock_.emplace(file);
    check_journal(file);
    database_.emplace(file);
    database_->execute(kSettings);
    check_tables();
  });
}

void StateFolder::check_tables() {
  database_->execute("BEGIN EXCLUSIVE");
  version_ = database_->integer("PRAGMA user_version");
  if (database_->integer("PRAGMA application_id") != kApplicationId) {
    throw Damaged("or state.db was not written by Lanternhall");
  }
  if (version_ < 1 || version_ > kFormatVersion) {
    throw DatabaseError(fmt::format("its format is version {}, and this program reads version {}",
                                    version_, kFormatVersion));
  }
  if (database_->integer(kHasItsKey) == 0 ||
      database_->integer("SELECT quick_check = 'ok' FROM pragma_quick_check") == 0) {
    throw Damaged("it fails SQLite's integrity check");
  }
  database_->execute("COMMIT");
}

StoredState StateFolder::load() {
  return guarded("read", [&] {
    const size_t covers = as_count(get(kCoveredPosition));
    StoredState state{.header = get(kHeaderPosition),
                      .snapshot = {covers, get(kSnapshotPosition)},
                      .missing = last_gap_within(covers),
                      .left_out = covers};
    auto position = static_cast<int64_t>(covers);
    auto rows = database_->prepare(kRecordsFrom);
    for (rows.bind(position); rows.step();) state.records.push_back(verified(position++, rows));
    auto starts = database_->prepare(kRowsBelow);
    for (starts.bind(kStartsPosition); starts.step();) {
      if (const int64_t at = starts.integer(2); is_intact(at, starts))
        state.starts.push_back({static_cast<uint64_t>(kStartsPosition - at), verified(at, starts)});
    }
    return state;
  });
}

// A damaged record that the snapshot covers counts as never stored, so that it is fetched again.
size_t StateFolder::last_gap_within(size_t records) {
  damaged_records_ = 0;
  size_t gap = 0;
  size_t intact_through = 0;
  auto rows = database_->prepare(kRecordsFrom);
  for (rows.bind(0); rows.step() && std::cmp_less(rows.integer(2), records);) {
    const auto position = static_cast<size_t>(rows.integer(2));
    if (!is_intact(rows.integer(2), rows)) {
      ++damaged_records_;
    } else if (std::exchange(intact_through, position + 1) != position) {
      gap = position;
    }
  }
  return intact_through == records ? gap : records;
}

Records StateFolder::read(const DiskRead& read) {
  return guarded("read", [&] {
    Records found{read.after};
    auto position = static_cast<int64_t>(read.after);
    auto rows = database_->prepare(kRecordsFrom);
    rows.bind(position);
    for (size_t bytes = 0; bytes < read.bytes && rows.step() && rows.integer(2) == position;) {
      // Readers overlap by one record, so the next read is the one that fails.
      if (found.blobs.size() > 1 && !is_intact(position, rows)) break;
      bytes += found.blobs.emplace_back(verified(position++, rows)).size();
    }
    return found;
  });
}

void StateFolder::apply(std::span<const DiskWrite> writes) {
  change([&] {
    for (const DiskWrite& write : writes) stage(write);
  });
}

bool StateFolder::is_of_earlier_release() const { return version_ < kFirstWithSwitchFile; }

size_t StateFolder::stored_or_covered() {
  const int64_t stored = database_->integer("SELECT max(max(position) + 1, 0) FROM entries");
  return std::max<size_t>(stored, as_count(get(kCoveredPosition)));
}

void StateFolder::stage_start(const DiskWrite& write) {
  // Release 0.5.0 kept no start, so its latest snapshot has to serve.
  const size_t covered = as_count(get(kCoveredPosition));
  if (covered > 0 && !database_->prepare(kRowsBelow).bind(kStartsPosition).step() &&
      !database_->prepare("SELECT 1 FROM entries WHERE position = 0").step())
    put(position_of_start(covered), get(kSnapshotPosition));
  if (write.skip == 0 || !write.snapshot) return;
  database_->prepare("DELETE FROM entries WHERE position < ?")
      .bind(position_of_start(write.keep))
      .step();
  put(position_of_start(write.snapshot->covers), write.snapshot->bytes);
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
    stage_start(write);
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

Bytes StateFolder::profile() {
  return guarded("read", [&] { return get(kProfilePosition); });
}

void StateFolder::set_profile(ByteView profile) {
  change([&] {
    if (!holds(kProfilePosition, profile)) put(kProfilePosition, profile);
  });
}

std::filesystem::path StateFolder::keep_copy(ByteView profile) {
  return guarded("write to", [&] {
    std::filesystem::path copy;
    for (int number = 1; copy.empty() || exists(copy / kFileName); ++number)
      copy = folder_ / fmt::format("forked-{}", number);
    make_private_folder(copy);
    write_private_file(copy / kFileName, database_->as_file(), IfPresent::kKeep, Lasting::kYes);
    StateFolder(copy).set_profile(profile);
    return copy;
  });
}

void StateFolder::start_over(ByteView profile) {
  change([&] {
    database_->execute("DELETE FROM entries");
    put(kProfilePosition, profile);
  });
}

Bytes StateFolder::get(int64_t position) {
  auto row = database_->prepare("SELECT bytes, checksum FROM entries WHERE position = ?");
  return row.bind(position).step() ? verified(position, row) : Bytes{};
}

bool StateFolder::holds(int64_t position, ByteView bytes) {
  auto row = database_->prepare("SELECT bytes, checksum FROM entries WHERE position = ?");
  return row.bind(position).step() && is_intact(position, row) &&
         std::ranges::equal(row.blob(0), bytes);
}

void StateFolder::put(int64_t position, ByteView bytes) {
  database_->prepare("REPLACE INTO entries VALUES (?, ?, ?)")
      .bind(position)
      .bind(bytes)
      .bind(checksum(position, bytes))
      .step();
}

}  // namespace lanternhall
