#pragma once

#include <functional>

#include "core/keeper/server/storage.h"
#include "runtime/os/loop_handle.h"
#include "runtime/os/workers.h"
#include "runtime/state/database.h"

namespace lanternhall::keeper {

// A keeper's journal and heads in one SQLite file. A thread of its own commits each batch with a
// full sync, while the loop reads through a second connection.
class SqliteStorage final : public Storage {
 public:
  static constexpr int kFormatVersion = 1;
  // Runs on the loop. `failure` is empty if the batch is durable.
  using OnWritten = std::function<void(const std::string& failure)>;

  // Creates the file if it is missing. The caller holds the folder's lock. Throws
  // std::runtime_error, naming the cause.
  SqliteStorage(const std::filesystem::path& file, EventLoop& loop, OnWritten on_written);
  ~SqliteStorage() override { loop_.close(); }

  // The key of the keeper that has used it, if any has.
  std::optional<PublicKey> owner();
  // Before the first write().
  void set_owner(const PublicKey& key);
  // Why a read gave nothing.
  const std::string& read_failure() const { return read_failure_; }

  std::optional<Bytes> meta() override;
  std::optional<Bytes> row(RowId row) override;
  std::optional<Bytes> head(const RecordId& record) override;
  void write(std::shared_ptr<const Batch> batch) override;

 private:
  template <class Key>
  std::optional<Bytes> read(Database::Statement& query, Key key);
  void commit(const Batch& batch);

  Database writer_;
  Database::Statement put_row_;
  Database::Statement put_head_;
  Database::Statement put_fact_;
  Database reader_;
  Database::Statement get_row_;
  Database::Statement get_head_;
  Database::Statement get_fact_;
  std::string read_failure_;
  LoopHandle loop_;
  OnWritten on_written_;
  Workers thread_{1};
};

}  // namespace lanternhall::keeper
