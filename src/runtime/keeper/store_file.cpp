#include "runtime/keeper/store_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "core/keeper/server/checksum.h"
#include "core/keeper/server/journal.h"
#include "core/keeper/wire/encoding.h"
#include "runtime/keeper/page_scrubber.h"
#include "runtime/os/files.h"
#include "runtime/state/journal_check.h"

namespace lanternhall::keeper {
namespace {

namespace fs = std::filesystem;

constexpr int kApplicationId = 0x4c484b50;  // "LHKP"
constexpr int kOldestFormat = 2;
// In place of a file's identity, so release 0.5.1 too takes a backup for a copy.
constexpr std::string_view kBackupMark = "backup";

struct statx status_of(const fs::path& file) {
  struct statx status {};
  checked(statx(AT_FDCWD, file.c_str(), 0, STATX_BTIME | STATX_INO, &status), file.native());
  return status;
}

// Copying keeps neither of these, but a new file often gets the inode of one that was just deleted.
Bytes identity_of(const fs::path& file) {
  const struct statx status = status_of(file);
  const std::string text =
      (status.stx_mask & STATX_BTIME) != 0
          ? fmt::format("born {}.{:09}", status.stx_btime.tv_sec, status.stx_btime.tv_nsec)
          : fmt::format("inode {}", status.stx_ino);
  return {text.begin(), text.end()};
}

// Store 2 never gave room back, and kept pieces of erased text between its rows.
void rebuild_if_old(Database& store, const fs::path& file) {
  std::error_code unknown;
  if (store.integer("PRAGMA auto_vacuum") != 0 ||
      fs::space(file, unknown).available / 3 < fs::file_size(file)) {
    return;
  }
  try {
    store.execute("PRAGMA auto_vacuum = INCREMENTAL; VACUUM");
  } catch (const Damaged&) {
    throw;
  } catch (const DatabaseError&) {
    return;  // it works as it is, and the next start tries again
  }
}

void set_fact(Database& store, int64_t fact, ByteView body) {
  store
      .prepare(
          "INSERT INTO facts VALUES(?, ?) "
          "ON CONFLICT DO UPDATE SET body = excluded.body WHERE body != excluded.body")
      .bind(fact)
      .bind(body)
      .step();
}

std::optional<Bytes> fact_in(Database& store, int64_t fact) {
  Database::Statement query = store.prepare("SELECT body FROM facts WHERE fact = ?");
  if (!query.bind(fact).step()) return std::nullopt;
  return Bytes(query.blob(0).begin(), query.blob(0).end());
}

// Release 0.5.0 did not note its file. But the numbers of its runs are their dates, and a copy is
// born after them.
bool was_used_before_its_birth(Database& store, const fs::path& file) {
  const std::optional<Bytes> blob = fact_in(store, 0);
  const auto content = blob ? content_of(real_suite(), *blob, {}) : std::nullopt;
  const std::optional<Meta> meta = content ? decode<Meta>(*content) : std::nullopt;
  if (!meta || meta->runs.empty()) return false;
  const struct statx status = status_of(file);
  return (status.stx_mask & STATX_BTIME) == 0 ||
         status.stx_btime.tv_sec * 1s > Duration(meta->runs.front().run);
}

void set_format(Database& store, int64_t format) {
  store.execute(fmt::format("PRAGMA user_version = {}", format).c_str());
}

}  // namespace

// No release since 0.6.0 has changed it. One that does must give earlier releases theirs here.
int64_t format_of(Release /*release*/) { return 4; }

// Rows are only appended, so a commit touches a few pages however many calls it is for.
void create_tables(Database& store, int64_t format) {
  store.execute(fmt::format(R"(
      BEGIN;
      PRAGMA application_id = {};
      PRAGMA user_version = {};
      CREATE TABLE journal(row INTEGER PRIMARY KEY, body BLOB NOT NULL);
      CREATE TABLE heads(record BLOB PRIMARY KEY, body BLOB NOT NULL);
      CREATE TABLE facts(fact INTEGER PRIMARY KEY, body BLOB NOT NULL);
      COMMIT)",
                            kApplicationId, format)
                    .c_str());
}

int64_t check_format(Database& store, const fs::path& file) {
  if (store.integer("PRAGMA application_id") != kApplicationId)
    throw std::runtime_error(fmt::format("{} is not a keeper's", file.filename().native()));
  if (const Release needed = finalised_at(store); needed > this_release()) {
    throw std::runtime_error(
        fmt::format("it was finalised at release {}, and this is {}. Install the later one again",
                    to_string(needed), to_string(this_release())));
  }
  const int64_t version = store.integer("PRAGMA user_version");
  if (version < kOldestFormat || version > format_of(this_release())) {
    throw std::runtime_error(fmt::format(
        "it has format {}, and this release reads only {} to {}. Use the release that wrote it",
        version, kOldestFormat, format_of(this_release())));
  }
  return version;
}

// A blob's checksum cannot tell that the way to it is lost, and a record may rightly have no head.
void check_heads(Database& store) {
  if (store.integer("SELECT integrity_check = 'ok' FROM pragma_integrity_check('heads')") == 0)
    throw Damaged("the index of its calls does not match them");
}

Commits commits_in(Database& store) {
  return decode<Commits>(fact_in(store, kCommitsFact).value_or(Bytes{})).value_or(Commits{});
}

void check_commits(Database& store, const fs::path& file) {
  if (!fs::exists(CommitMark::path_beside(file)) || is_backup(store)) return;
  const auto note = CommitMark::beside(file).read();
  if (note && note->commit.number > commits_in(store).last.number)
    throw Damaged(file.filename().native() + "-wal lacks commits that were synced");
}

Database open_store(const fs::path& file, bool is_restored) {
  if (!is_restored) check_journal(file);
  if (!fs::exists(file)) write_private_file(file, "", IfPresent::kKeep, Lasting::kYes);
  Database store(file, Database::Use::kWriter);
  const bool is_new = store.integer("SELECT count(*) FROM sqlite_schema") == 0;
  if (is_new) store.execute("PRAGMA auto_vacuum = INCREMENTAL");
  if (!is_new) check_format(store, file);
  store.execute("PRAGMA synchronous = FULL; PRAGMA journal_mode = WAL; PRAGMA secure_delete = ON");
  scrub_written_pages(store);
  if ((is_restored || is_new || is_backup(store)) && fs::remove(CommitMark::path_beside(file)))
    sync_to_disk(file.parent_path());
  if (is_new) create_tables(store, format_of(Release{}));
  if (is_restored) store.execute("REINDEX heads");
  check_heads(store);
  // Releases before 0.6.0 cannot work beside this one, so their stores wait for no finalising.
  if (store.integer("PRAGMA user_version") < format_of(Release{}))
    set_format(store, format_of(Release{}));
  rebuild_if_old(store, file);
  return store;
}

Release finalised_at(Database& store) {
  const std::optional<Bytes> fact = fact_in(store, kReleaseFact);
  const std::optional<Release> release = fact ? decode<Release>(*fact) : Release{};
  if (!release) throw Damaged("its release cannot be read");
  return *release;
}

void finalise(Database& store, Release release) {
  if (release <= finalised_at(store)) return;
  store.execute("BEGIN IMMEDIATE");
  set_fact(store, kReleaseFact, encode(release));
  set_format(store, format_of(release));
  store.execute("COMMIT");
}

uint32_t fingerprint_of(const fs::path& file) {
  return static_cast<uint32_t>(real_suite().short_hash({}, identity_of(file)));
}

bool is_copy(Database& store, const fs::path& file) {
  const std::optional<Bytes> fact = fact_in(store, kFileFact);
  return fact ? fact != identity_of(file) : was_used_before_its_birth(store, file);
}

bool is_backup(Database& store) {
  return std::ranges::equal(fact_in(store, kFileFact).value_or(Bytes{}), kBackupMark);
}

void mark_as_backup(Database& store) {
  set_fact(store, kFileFact, Bytes(kBackupMark.begin(), kBackupMark.end()));
}

void adopt(Database& store, const fs::path& file) { set_fact(store, kFileFact, identity_of(file)); }

}  // namespace lanternhall::keeper
