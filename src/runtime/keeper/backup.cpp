#include "runtime/keeper/backup.h"

#include <fmt/format.h>

#include "core/keeper/server/checksum.h"
#include "core/keeper/server/journal.h"
#include "core/keeper/server/server.h"
#include "runtime/keeper/store_file.h"
#include "runtime/os/files.h"
#include "runtime/state/journal_check.h"

namespace lanternhall::keeper {
namespace {

namespace fs = std::filesystem;
using enum BackupPart::Kind;

constexpr const char* kDraft = "unfinished.db";
constexpr const char* kDamaged =
    "the store is damaged, so no server could rely on a copy of it. Keep the earlier backups";

const fs::path& checked_empty(const fs::path& folder) {
  if (!fs::exists(folder)) return folder;
  if (!fs::is_directory(folder)) throw std::runtime_error("--to names a file");
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const fs::path name = entry.path().filename();
    // An attempt that failed may have left the first two.
    if (name != kDraft && name != "keeper.lock" && name != "lost+found")
      throw std::runtime_error("the folder of --to is not empty. Each backup needs a new one");
  }
  return folder;
}

}  // namespace

void read_backup(const fs::path& store, const Secret& secret, const BackupSink& sink) {
  Database source(store, Database::Use::kReader);
  source.execute("BEGIN");
  sink({.number = check_format(source, store), .body = secret});
  Database::Statement owner = source.prepare("SELECT body FROM facts WHERE fact = ?");
  if (owner.bind(kOwnerFact).step() &&
      !std::ranges::equal(owner.blob(0), key_of(real_suite(), secret)))
    throw std::runtime_error("the key is another keeper's. Give the right one with --key-file");
  check_heads(source);
  for (const auto& [kind, sql] : {std::pair{kFact, "SELECT fact, body FROM facts"},
                                  std::pair{kRow, "SELECT row, body FROM journal ORDER BY row"},
                                  std::pair{kHead, "SELECT record, body FROM heads"}}) {
    for (Database::Statement query = source.prepare(sql); query.step();) {
      sink(kind == kHead ? BackupPart{kind, 0, query.blob(0), query.blob(1)}
                         : BackupPart{kind, query.integer(0), {}, query.blob(1)});
    }
  }
}

void read_stopped(const fs::path& path, const fs::path& key_file, const BackupSink& sink) {
  const Folder folder(path);
  const fs::path key = key_file.empty() ? folder.default_key() : key_file;
  if (!fs::exists(key))
    throw std::runtime_error(key.native() + " is missing. Give the server's key with --key-file");
  check_journal(folder.database());
  Database store(folder.database(), Database::Use::kReader);
  check_format(store, folder.database());
  check_commits(store, folder.database());
  read_backup(folder.database(), load_key(key), sink);
  read_former_key(key, sink);
}

void read_former_key(const fs::path& key_file, const BackupSink& sink) {
  const fs::path file = former_key_beside(key_file);
  if (!fs::exists(file)) return;
  const Secret former = load_key(file);
  sink({.kind = kFormerKey, .body = former});
}

BackupWriter::BackupWriter(const fs::path& folder) : folder_(checked_empty(folder)) {}

BackupWriter::~BackupWriter() {
  inserts_.clear();
  store_.reset();
  std::error_code ignored;
  fs::remove(draft(), ignored);
}

fs::path BackupWriter::draft() const { return folder_.path() / kDraft; }

void BackupWriter::check(const BackupPart& part) {
  if (part.kind == kFact && part.number < 0) return;  // it is no shard's, and has no checksum
  const Bytes row = part.kind == kRow ? encode(row_of_key(part.number)) : Bytes{};
  const auto content = content_of(real_suite(), part.body, part.kind == kHead ? part.record : row);
  if (!content) throw std::runtime_error(kDamaged);
  if (part.kind == kRow) ++rows_;
  if (part.kind != kFact) return;
  const std::optional<Meta> meta = decode<Meta>(*content);
  if (!meta) throw std::runtime_error(kDamaged);
  if (meta->distrusted) {
    throw std::runtime_error(
        "the server has yet to catch up with the other two, so its copy may lack calls. Back up "
        "one of those, or wait");
  }
  rows_expected_ += meta->last;
}

void BackupWriter::add(const BackupPart& part) {
  if (part.kind > kFormerKey || (part.kind == kStart) == store_.has_value())
    throw std::runtime_error("the server's answer makes no sense");
  if (part.kind == kFormerKey) {
    former_secret_ = Reader(part.body).fixed<Secret>();
    return;
  }
  if (part.kind != kStart) {
    check(part);
    Database::Statement& insert = inserts_[static_cast<size_t>(part.kind) - 1].reset();
    (part.kind == kHead ? insert.bind(part.record) : insert.bind(part.number))
        .bind(part.body)
        .step();
    return;
  }
  secret_ = Reader(part.body).fixed<Secret>();
  write_private_file(draft(), "", IfPresent::kReplace);
  Database& store = store_.emplace(draft());
  // A draft that is not finished is thrown away, so it needs no journal.
  store.execute("PRAGMA journal_mode = OFF; PRAGMA auto_vacuum = INCREMENTAL");
  create_tables(store, part.number);
  for (const char* table : {"facts", "journal", "heads"})
    inserts_.push_back(store.prepare(fmt::format("INSERT INTO {} VALUES(?, ?)", table).c_str()));
  store.execute("BEGIN");
}

void BackupWriter::finish() {
  if (!store_) throw std::runtime_error("the server sent nothing");
  if (rows_ != rows_expected_) throw std::runtime_error(kDamaged);
  mark_as_backup(*store_);
  store_->execute("COMMIT");
  inserts_.clear();
  store_.reset();
  sync_to_disk(draft());
  load_key(folder_.default_key(), secret_);
  if (former_secret_) load_key(former_key_beside(folder_.default_key()), former_secret_);
  // If the backup is copied over a server's files, SQLite must not apply their journal to it.
  write_private_file(folder_.database().native() + "-wal", "", IfPresent::kKeep, Lasting::kYes);
  fs::rename(draft(), folder_.database());
  sync_to_disk(folder_.path());
}

}  // namespace lanternhall::keeper
