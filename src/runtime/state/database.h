#pragma once

#include <filesystem>
#include <memory>
#include <stdexcept>

#include "core/base/wire.h"
#include "runtime/state/database_files.h"

struct sqlite3;
struct sqlite3_stmt;

namespace lanternhall {

// A failure of SQLite, with its cause in words for a user.
class DatabaseError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class Damaged : public DatabaseError {
 public:
  explicit Damaged(const std::string& how) : DatabaseError("it is damaged (" + how + ")") {}
};

// One connection to an SQLite file that exists. It takes no lock: see FileLock. Every method may
// throw DatabaseError. Every write does so while the files are moved, replaced or overwritten.
class Database {
 public:
  class Statement {
   public:
    // Binds the next parameter. Bytes are not copied.
    Statement& bind(int64_t value);
    Statement& bind(ByteView value);
    // Makes it ready to be bound and run again.
    Statement& reset();
    // Runs up to the next row. False when there is none.
    bool step();
    int64_t integer(int column) const;
    ByteView blob(int column) const;

   private:
    friend class Database;
    Statement(Database& database, sqlite3_stmt* statement);

    Database& database_;
    std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_;
    int bound_ = 0;
  };

  // A writer shares its file with readers in other threads of this process.
  enum class Use : uint8_t { kAlone, kWriter, kReader };

  // An empty one in memory.
  Database();
  // The path is a path, even if it looks like a URI or ":memory:".
  explicit Database(const std::filesystem::path& file, Use use = Use::kAlone);
  Database(Database&&) = default;
  Database& operator=(Database&& other) noexcept;
  ~Database();

  void execute(const char* sql);
  Statement prepare(const char* sql);
  // The first column of the first row.
  int64_t integer(const char* sql);
  // The bytes of a file that holds all this.
  std::string as_file();
  // Undoes the open transaction, if SQLite has not done so itself.
  void roll_back() noexcept;
  sqlite3* connection() { return connection_.get(); }

 private:
  void open(const char* name, Use use = Use::kAlone);
  void check(int result) const;
  bool is_between_writes() const;
  template <class Call>
  int write(Call call);

  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
  std::optional<DatabaseFiles> files_;
};

}  // namespace lanternhall
