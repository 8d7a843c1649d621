#include "runtime/keeper/sqlite_storage.h"

#include <fmt/format.h>

#include "runtime/os/files.h"

namespace lanternhall::keeper {
namespace {

constexpr int kApplicationId = 0x4c484b50;  // "LHKP"
constexpr int64_t kMetaFact = 1;
constexpr int64_t kOwnerFact = 2;

Database open_for_writing(const std::filesystem::path& file) {
  if (!std::filesystem::exists(file)) write_private_file(file, "", IfPresent::kKeep, Lasting::kYes);
  Database database(file, Database::Use::kWriter);
  const bool is_new = database.integer("SELECT count(*) FROM sqlite_schema") == 0;
  if (!is_new && database.integer("PRAGMA application_id") != kApplicationId) {
    throw std::runtime_error(fmt::format("{} is not a keeper's", file.filename().native()));
  }
  const int64_t version = database.integer("PRAGMA user_version");
  if (!is_new && version != SqliteStorage::kFormatVersion) {
    throw std::runtime_error(fmt::format(
        "it has format {}, and this release reads only {}. Use the release that wrote it", version,
        SqliteStorage::kFormatVersion));
  }
  database.execute(
      "PRAGMA synchronous = FULL; PRAGMA journal_mode = WAL; PRAGMA secure_delete = ON");
  if (!is_new) return database;
  // Rows are only appended, so a commit touches a few pages however many calls it is for.
  database.execute(fmt::format(R"(
      BEGIN;
      PRAGMA application_id = {};
      PRAGMA user_version = {};
      CREATE TABLE journal(row INTEGER PRIMARY KEY, body BLOB NOT NULL);
      CREATE TABLE heads(record BLOB PRIMARY KEY, body BLOB NOT NULL);
      CREATE TABLE facts(fact INTEGER PRIMARY KEY, body BLOB NOT NULL);
      COMMIT)",
                               kApplicationId, SqliteStorage::kFormatVersion)
                       .c_str());
  return database;
}

template <class Key>
void put(Database::Statement& statement, Key key, ByteView body) {
  statement.reset().bind(key).bind(body).step();
}

}  // namespace

SqliteStorage::SqliteStorage(const std::filesystem::path& file, EventLoop& loop,
                             OnWritten on_written)
    : writer_(open_for_writing(file)),
      // A batch that failed after it was committed comes again.
      put_row_(writer_.prepare("INSERT OR REPLACE INTO journal VALUES(?, ?)")),
      put_head_(writer_.prepare("INSERT OR REPLACE INTO heads VALUES(?, ?)")),
      put_fact_(writer_.prepare("INSERT OR REPLACE INTO facts VALUES(?, ?)")),
      reader_(file, Database::Use::kReader),
      get_row_(reader_.prepare("SELECT body FROM journal WHERE row = ?")),
      get_head_(reader_.prepare("SELECT body FROM heads WHERE record = ?")),
      get_fact_(reader_.prepare("SELECT body FROM facts WHERE fact = ?")),
      loop_(loop),
      on_written_(std::move(on_written)) {}

template <class Key>
std::optional<Bytes> SqliteStorage::read(Database::Statement& query, Key key) {
  try {
    const ByteView body = query.reset().bind(key).step() ? query.blob(0) : ByteView{};
    Bytes copy(body.begin(), body.end());
    query.reset();  // or the open read would keep the write-ahead log from being folded
    return copy;
  } catch (const DatabaseError& error) {
    read_failure_ = error.what();
    return std::nullopt;
  }
}

std::optional<PublicKey> SqliteStorage::owner() {
  const std::optional<Bytes> stored = read(get_fact_, kOwnerFact);
  if (!stored) throw DatabaseError(read_failure_);
  return stored->empty() ? std::nullopt : std::optional(Reader(*stored).fixed<PublicKey>());
}

void SqliteStorage::set_owner(const PublicKey& key) { put(put_fact_, kOwnerFact, key); }

std::optional<Bytes> SqliteStorage::meta() { return read(get_fact_, kMetaFact); }

std::optional<Bytes> SqliteStorage::row(RowId row) {
  return read(get_row_, static_cast<int64_t>(row));
}

std::optional<Bytes> SqliteStorage::head(const RecordId& record) {
  return read(get_head_, ByteView(record));
}

void SqliteStorage::commit(const Batch& batch) {
  writer_.execute("BEGIN IMMEDIATE");
  auto row = static_cast<int64_t>(batch.after);
  for (const Bytes& body : batch.rows) put(put_row_, ++row, body);
  for (const auto& [record, body] : batch.heads) put(put_head_, ByteView(record), body);
  for (const auto& [id, body] : batch.rewritten) put(put_row_, static_cast<int64_t>(id), body);
  put(put_fact_, kMetaFact, batch.meta);
  writer_.execute("COMMIT");
}

void SqliteStorage::write(std::shared_ptr<const Batch> batch) {
  thread_.add([this, batch = std::move(batch)] {
    std::string failure;
    try {
      commit(*batch);
    } catch (const DatabaseError& error) {
      writer_.roll_back();
      failure = error.what();
    }
    loop_.post([this, failure] { on_written_(failure); });
  });
}

}  // namespace lanternhall::keeper
