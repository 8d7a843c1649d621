#include "runtime/state/database.h"

#include <fmt/format.h>
#include <sqlite3.h>

#include <system_error>

namespace lanternhall {

namespace {

constexpr const char* kDisplaced =
    "another program has moved or replaced its files, so nothing more is saved. Put them back, or "
    "start again";

}  // namespace

Database::Database() : connection_(nullptr, sqlite3_close) { open(":memory:"); }

Database::Database(const std::filesystem::path& file, Use use)
    : connection_(nullptr, sqlite3_close) {
  const std::filesystem::path path = std::filesystem::absolute(file);
  open(path.c_str(), use);
  if (use != Use::kReader) files_.emplace(connection_.get(), path);
}

Database& Database::operator=(Database&& other) noexcept {
  std::swap(connection_, other.connection_);
  std::swap(files_, other.files_);
  return *this;
}

Database::~Database() {
  if (connection_ && files_ && !files_->may_be_folded())
    sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
}

void Database::open(const char* name, Use use) {
  sqlite3* connection = nullptr;
  const int result = sqlite3_open_v2(name, &connection, SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOMUTEX,
                                     use == Use::kAlone ? "unix-none" : "unix-excl");
  connection_.reset(connection);
  check(result);
  if (use != Use::kAlone) return check(sqlite3_busy_timeout(connection, 10'000));
  execute("PRAGMA locking_mode = EXCLUSIVE");  // or WAL would need shared memory, and its locks
}

void Database::check(int result) const {
  const int cause = errno;
  switch (result) {
    case SQLITE_OK:
    case SQLITE_ROW:
    case SQLITE_DONE:
      return;
    case SQLITE_FULL:
      throw DatabaseError("the disk is full");
    case SQLITE_IOERR:
    case SQLITE_CANTOPEN: {
      const int recorded = sqlite3_system_errno(connection_.get());
      throw DatabaseError(
          fmt::format("{} ({})", sqlite3_errstr(result),
                      std::generic_category().message(recorded ? recorded : cause)));
    }
    case SQLITE_CORRUPT:
    case SQLITE_NOTADB:
    case SQLITE_ERROR:  // our statements are fixed, so the tables are not what we made
      throw Damaged(sqlite3_errmsg(connection_.get()));
    default:
      throw DatabaseError(sqlite3_errmsg(connection_.get()));
  }
}

bool Database::is_between_writes() const {
  return files_ && sqlite3_get_autocommit(connection_.get()) != 0 &&
         sqlite3_txn_state(connection_.get(), nullptr) != SQLITE_TXN_WRITE;
}

// The files are looked at before a transaction, so that it spoils nobody's copy, and after it.
template <class Call>
int Database::write(Call call) {
  if (is_between_writes()) {
    if (!files_->are_as_left()) throw DatabaseError(kDisplaced);
    files_->before_write();
  }
  const int result = call();
  check(result);
  if (is_between_writes()) {
    files_->after_write();
    if (!files_->are_in_place()) throw DatabaseError(kDisplaced);
  }
  return result;
}

void Database::execute(const char* sql) {
  write([&] { return sqlite3_exec(connection_.get(), sql, nullptr, nullptr, nullptr); });
}

Database::Statement Database::prepare(const char* sql) {
  sqlite3_stmt* statement = nullptr;
  check(sqlite3_prepare_v2(connection_.get(), sql, -1, &statement, nullptr));
  return {*this, statement};
}

int64_t Database::integer(const char* sql) {
  Statement statement = prepare(sql);
  return statement.step() ? statement.integer(0) : 0;
}

std::string Database::as_file() {
  sqlite3_int64 size = 0;
  const std::unique_ptr<unsigned char, void (*)(void*)> bytes(
      sqlite3_serialize(connection_.get(), "main", &size, 0), sqlite3_free);
  if (!bytes) check(SQLITE_NOMEM);
  return {bytes.get(), bytes.get() + size};
}

void Database::roll_back() noexcept {
  sqlite3_exec(connection_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
}

Database::Statement::Statement(Database& database, sqlite3_stmt* statement)
    : database_(database), statement_(statement, sqlite3_finalize) {}

Database::Statement& Database::Statement::reset() {
  sqlite3_reset(statement_.get());
  bound_ = 0;
  return *this;
}

Database::Statement& Database::Statement::bind(int64_t value) {
  database_.check(sqlite3_bind_int64(statement_.get(), ++bound_, value));
  return *this;
}

Database::Statement& Database::Statement::bind(ByteView value) {
  const void* bytes = value.empty() ? static_cast<const void*>("") : value.data();  // never NULL
  database_.check(
      sqlite3_bind_blob64(statement_.get(), ++bound_, bytes, value.size(), SQLITE_STATIC));
  return *this;
}

bool Database::Statement::step() {
  const auto step = [this] { return sqlite3_step(statement_.get()); };
  const bool is_query =
      sqlite3_stmt_readonly(statement_.get()) != 0 && sqlite3_column_count(statement_.get()) > 0;
  const int result = is_query ? step() : database_.write(step);
  database_.check(result);
  return result == SQLITE_ROW;
}

int64_t Database::Statement::integer(int column) const {
  return sqlite3_column_int64(statement_.get(), column);
}

ByteView Database::Statement::blob(int column) const {
  const auto* bytes = static_cast<const uint8_t*>(sqlite3_column_blob(statement_.get(), column));
  return {bytes, static_cast<size_t>(sqlite3_column_bytes(statement_.get(), column))};
}

}  // namespace lanternhall
