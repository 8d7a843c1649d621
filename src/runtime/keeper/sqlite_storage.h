#pragma once

#include <atomic>
#include <functional>

#include "core/base/rate_limit.h"
#include "core/keeper/server/storage.h"
#include "runtime/keeper/commit_mark.h"
#include "runtime/keeper/store_file.h"
#include "runtime/os/loop_handle.h"
#include "runtime/os/workers.h"

namespace lanternhall::keeper {

// The journals and heads of all of a server's shards, in one SQLite file. A thread of its own
// commits whatever batches are waiting, together and with one full sync.
class SqliteWriter {
 public:
  // Runs on that thread. `failure` is empty if the batch is durable.
  using OnWritten = std::function<void(const std::string& failure)>;

  // While one exists, purge_erased() does nothing. It would wait for the read to end, and so would
  // every commit.
  class LongRead {
   public:
    explicit LongRead(SqliteWriter& writer);
    LongRead(const LongRead&) = delete;
    ~LongRead() { --writer_.long_reads_; }

   private:
    SqliteWriter& writer_;
  };

  // See open_store(). The caller holds the folder's lock. `on_change` is told when the outcome of
  // commits changes.
  SqliteWriter(std::filesystem::path file, OnWritten on_change, bool is_restored = false);

  const std::filesystem::path& file() const { return file_; }
  // The key of the keeper that has used it, if any has. These are for before the first write().
  std::optional<PublicKey> owner();
  void set_owner(const PublicKey& key);
  bool holds_calls();
  // For a store that holds none. It is then as if no server had used it.
  void begin_afresh();
  bool is_copy() { return keeper::is_copy(database_, file_); }
  bool is_backup() { return keeper::is_backup(database_); }
  void adopt() { keeper::adopt(database_, file_); }
  Release finalised() { return finalised_at(database_); }
  void finalise(Release release) { keeper::finalise(database_, release); }
  // From any thread. `on_done` runs on the writer's, unless the disk fails.
  void finalise_soon(Release release, const std::function<void(Release)>& on_done) {
    run([this, release, on_done] {
      finalise(release);
      on_done(finalised());
    });
  }
  // If the disk fails, it is part of the first commit that succeeds.
  void adopt_soon();
  // A lone server has no partner to show it a loss. Throws Damaged if a marked commit is missing.
  void mark_commits_on_disk();
  // Gives ServerConfig::custody.
  uint64_t mark_commits_in_memory(uint64_t name);
  // That mark named a commit of this very file, which the store lacks.
  bool was_rolled_back() const { return was_rolled_back_; }

  // From any thread.
  void write(size_t shard, std::shared_ptr<const Batch> batch, OnWritten on_written);
  // Erased text stays in the file and in its write-ahead log until this is done.
  void purge_erased();
  // Within the file, which the disk's own figure lacks.
  uint64_t free_bytes() const { return free_bytes_; }
  // Names the work that the disk has yet to finish, if any.
  std::optional<uint64_t> work_under_way() const;

 private:
  struct Job {
    size_t shard = 0;
    std::shared_ptr<const Batch> batch;
    OnWritten on_written;
  };

  Bytes fact(int64_t fact);
  void run(std::function<void()> work);
  void commit_waiting();
  void add(size_t shard, const Batch& batch);

  std::filesystem::path file_;
  Database database_;
  // The upper half of each commit's tag, since a copy that runs on this machine shares its mark.
  const uint64_t fingerprint_ = fingerprint_of(file_);
  Database::Statement drop_row_;
  Database::Statement put_row_;
  Database::Statement put_head_;
  Database::Statement put_fact_;
  Commits commits_;
  std::optional<CommitMark> disk_mark_;
  std::optional<CommitMark> memory_mark_;
  uint64_t custody_ = 0;
  RateLimit commit_allowance_;
  OnWritten on_change_;
  std::string failure_;
  bool was_rolled_back_ = false;
  bool owes_adoption_ = false;
  bool holds_erased_ = true;  // an earlier run may have left some
  std::atomic<uint64_t> free_bytes_ = 0;
  std::atomic<uint64_t> steps_ = 0;  // odd during work
  std::atomic<int> long_reads_ = 0;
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
