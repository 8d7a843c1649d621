#pragma once

#include <functional>

#include "core/keeper/server/storage.h"
#include "runtime/os/loop_handle.h"
#include "runtime/os/workers.h"
#include "runtime/state/database.h"

namespace lanternhall::keeper {

// The journals and heads of all of a server's shards, in one SQLite file. A thread of its own
// commits whatever batches are waiting, together and with one full sync.
class SqliteWriter {
 public:
  static constexpr int kFormatVersion = 2;
  // Runs on that thread. `failure` is empty if the batch is durable.
  using OnWritten = std::function<void(const std::string& failure)>;

  // Creates the file if it is missing. The caller holds the folder's lock. Throws
  // std::runtime_error, naming the cause. `on_change` is told when the outcome of commits changes.
  SqliteWriter(std::filesystem::path file, OnWritten on_change);

  const std::filesystem::path& file() const { return file_; }
  // The key of the keeper that has used it, if any has. Both are for before the first write().
  std::optional<PublicKey> owner();
  void set_owner(const PublicKey& key);

  // From any thread.
  void write(size_t shard, std::shared_ptr<const Batch> batch, OnWritten on_written);
  // Erased text stays in the file and in its write-ahead log until this is done.
  void purge_erased();

 private:
  struct Job {
    size_t shard = 0;
    std::shared_ptr<const Batch> batch;
    OnWritten on_written;
  };

  void commit_waiting();
  void add(size_t shard, const Batch& batch);

  std::filesystem::path file_;
  Database database_;
  Database::Statement put_row_;
  Database::Statement put_head_;
  Database::Statement put_fact_;
  OnWritten on_change_;
  std::string failure_;
  bool holds_erased_ = true;  // an earlier run may have left some
  std::mutex mutex_;
  std::vector<Job> waiting_;
  Workers thread_{1};
};

// One shard's part of that file. It reads through a connection of its own.
class SqliteStorage final : public Storage {
 public:
  // `on_written` runs on the loop.
  SqliteStorage(SqliteWriter& writer, size_t shard, EventLoop& loop,
                std::function<void(bool durable)> on_written);
  ~SqliteStorage() override { loop_.close(); }

  // Why a read gave nothing.
  const std::string& read_failure() const { return read_failure_; }

  std::optional<Bytes> meta() override;
  std::optional<Bytes> row(RowId row) override;
  std::optional<Bytes> head(const RecordId& record) override;
  std::optional<RecordId> record_after(const RecordId& record) override;
  void write(std::shared_ptr<const Batch> batch) override;

 private:
  template <class Key>
  std::optional<Bytes> read(Database::Statement& query, Key key);

  SqliteWriter& writer_;
  size_t shard_;
  Database reader_;
  Database::Statement get_row_;
  Database::Statement get_head_;
  Database::Statement get_fact_;
  Database::Statement get_next_;
  std::string read_failure_;
  LoopHandle loop_;
  std::function<void(bool durable)> on_written_;
};

}  // namespace lanternhall::keeper
