#include "runtime/keeper/sqlite_storage.h"

#include <future>
#include <thread>

#include "core/keeper/wire/channel.h"
#include "runtime/os/entropy.h"
#include "runtime/os/event_loop.h"

namespace lanternhall::keeper {
namespace {

constexpr Duration kBetweenCommits = 15ms;
constexpr Duration kBurstOfCommits = 100 * kBetweenCommits;

uint64_t free_bytes_in(Database& database) {
  return database.integer("PRAGMA freelist_count") * database.integer("PRAGMA page_size");
}

uint64_t random_tag() { return Reader(random_secret()).fixed<uint64_t>() | 1; }

template <class Key>
void put(Database::Statement& statement, Key key, ByteView body) {
  statement.reset().bind(key).bind(body).step();
}

}  // namespace

SqliteWriter::SqliteWriter(std::filesystem::path file, OnWritten on_change, bool is_restored)
    : file_(std::move(file)),
      database_(open_store(file_, is_restored)),
      drop_row_(database_.prepare("DELETE FROM journal WHERE row = ?")),
      // A batch that failed after it was committed comes again.
      put_row_(database_.prepare("INSERT OR REPLACE INTO journal VALUES(?, ?)")),
      // An update leaves the index alone, where a replacement would write a page of it.
      put_head_(database_.prepare(
          "INSERT INTO heads VALUES(?, ?) ON CONFLICT DO UPDATE SET body = excluded.body")),
      put_fact_(database_.prepare("INSERT OR REPLACE INTO facts VALUES(?, ?)")),
      commits_(commits_in(database_)),
      on_change_(std::move(on_change)),
      free_bytes_(free_bytes_in(database_)) {}

SqliteWriter::LongRead::LongRead(SqliteWriter& writer) : writer_(writer) {
  const auto counted = std::make_shared<std::promise<void>>();
  const std::future<void> done = counted->get_future();
  // On the writer's thread, so that no purge is under way when the read begins.
  writer.run([&writer, counted] {
    ++writer.long_reads_;
    counted->set_value();
  });
  done.wait();
}

Bytes SqliteWriter::fact(int64_t fact) {
  Database::Statement query = database_.prepare("SELECT body FROM facts WHERE fact = ?");
  const ByteView body = query.bind(fact).step() ? query.blob(0) : ByteView{};
  return {body.begin(), body.end()};
}

std::optional<PublicKey> SqliteWriter::owner() {
  const Bytes key = fact(kOwnerFact);
  return key.empty() ? std::nullopt : std::optional(Reader(key).fixed<PublicKey>());
}

void SqliteWriter::mark_commits_on_disk() {
  check_commits(database_, file_);
  disk_mark_.emplace(CommitMark::beside(file_));
}

uint64_t SqliteWriter::mark_commits_in_memory(uint64_t name) {
  memory_mark_ = CommitMark::in_memory(name);
  const auto note = memory_mark_ ? memory_mark_->read() : std::nullopt;
  was_rolled_back_ =
      note && note->commit.tag >> 32 == fingerprint_ && note->commit.number > commits_.last.number;
  if (!note || (note->commit != commits_.last && note->commit != commits_.marked))
    return custody_ = random_tag();
  commits_.marked = note->commit;
  return custody_ = note->custody;
}

void SqliteWriter::set_owner(const PublicKey& key) { put(put_fact_, kOwnerFact, key); }

bool SqliteWriter::holds_calls() {
  return database_.integer("SELECT EXISTS(SELECT * FROM journal) OR EXISTS(SELECT * FROM heads)") !=
         0;
}

void SqliteWriter::begin_afresh() { database_.execute("DELETE FROM facts WHERE fact >= 0"); }

void SqliteWriter::adopt_soon() {
  run([this] {
    owes_adoption_ = true;
    adopt();
    owes_adoption_ = false;
  });
}

void SqliteWriter::write(size_t shard, std::shared_ptr<const Batch> batch, OnWritten on_written) {
  const std::lock_guard lock(mutex_);
  waiting_.push_back({shard, std::move(batch), std::move(on_written)});
  if (waiting_.size() == 1) run([this] { commit_waiting(); });
}

void SqliteWriter::run(std::function<void()> work) {
  thread_.add([this, work = std::move(work)] {
    ++steps_;
    try {
      work();
    } catch (const std::runtime_error&) {
      database_.roll_back();  // its owner sees to a repeat, and commits report a failing disk
    }
    ++steps_;
  });
}

std::optional<uint64_t> SqliteWriter::work_under_way() const {
  const uint64_t steps = steps_;
  return steps % 2 == 1 ? std::optional(steps) : std::nullopt;
}

void SqliteWriter::purge_erased() {
  run([this] {
    free_bytes_ = free_bytes_in(database_);
    if (!holds_erased_ || long_reads_ > 0) return;
    holds_erased_ = database_.integer("PRAGMA wal_checkpoint(TRUNCATE)") != 0;
    database_.execute("PRAGMA shrink_memory");  // its cached pages are not scrubbed
  });
  // Some 8 MB at a time, so that commits hardly wait. The next checkpoint shortens the file.
  run([this] {
    constexpr uint64_t kWorthGivingBack = 256'000;
    if (free_bytes_ < kWorthGivingBack || database_.integer("PRAGMA auto_vacuum") == 0) return;
    database_.execute("PRAGMA incremental_vacuum(2000)");
    holds_erased_ = true;
  });
}

void SqliteWriter::add(size_t shard, const Batch& batch) {
  holds_erased_ |= !batch.rewritten.empty();
  RowId row = batch.after;
  for (const Bytes& body : batch.rows) put(put_row_, key_of_row(shard, ++row), body);
  for (const auto& [record, body] : batch.heads) put(put_head_, ByteView(record), body);
  for (const auto& [id, body] : batch.rewritten) {
    // SQLite merges nearly empty pages after a deletion, but not after a replacement.
    drop_row_.reset().bind(key_of_row(shard, id)).step();
    put(put_row_, key_of_row(shard, id), body);
  }
  put(put_fact_, static_cast<int64_t>(shard), batch.meta);
}

void SqliteWriter::commit_waiting() {
  // A commit costs far more than a row in it, so a busy server lets a few rows gather.
  while (!commit_allowance_.take(boot_time(), kBetweenCommits, kBurstOfCommits))
    std::this_thread::sleep_for(commit_allowance_.ready_at() - boot_time());
  std::vector<Job> jobs;
  {
    const std::lock_guard lock(mutex_);
    jobs.swap(waiting_);
  }
  std::string failure;
  try {
    database_.execute("BEGIN IMMEDIATE");
    for (const Job& job : jobs) add(job.shard, *job.batch);
    if (owes_adoption_) adopt();
    commits_.last = {commits_.last.number + 1, fingerprint_ << 32 | random_tag() >> 32};
    put(put_fact_, kCommitsFact, encode(commits_));
    database_.execute("COMMIT");
    owes_adoption_ = false;
    if (disk_mark_) disk_mark_->write({commits_.last});
    if (memory_mark_) memory_mark_->write({commits_.last, custody_});
    commits_.marked = commits_.last;
  } catch (const std::runtime_error& error) {
    database_.roll_back();
    failure = error.what();
  }
  if (std::exchange(failure_, failure) != failure) on_change_(failure);
  for (const Job& job : jobs) job.on_written(failure);
}

SqliteStorage::SqliteStorage(SqliteWriter& writer, size_t shard, EventLoop& loop,
                             std::function<void(bool)> on_written)
    : writer_(writer),
      shard_(shard),
      reader_(writer.file(), Database::Use::kReader),
      get_row_(reader_.prepare("SELECT body FROM journal WHERE row = ?")),
      get_head_(reader_.prepare("SELECT body FROM heads WHERE record = ?")),
      get_fact_(reader_.prepare("SELECT body FROM facts WHERE fact = ?")),
      get_next_(reader_.prepare("SELECT min(record) FROM heads WHERE record > ?")),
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

std::optional<Bytes> SqliteStorage::meta() { return read(get_fact_, static_cast<int64_t>(shard_)); }

std::optional<Bytes> SqliteStorage::row(RowId row) {
  return read(get_row_, key_of_row(shard_, row));
}

std::optional<Bytes> SqliteStorage::head(const RecordId& record) {
  return read(get_head_, ByteView(record));
}

std::optional<RecordId> SqliteStorage::record_after(const RecordId& record) {
  for (RecordId after = record;;) {
    const Bytes found = read(get_next_, ByteView(after)).value_or(Bytes{});
    if (found.size() != sizeof after) return std::nullopt;
    after = Reader(found).fixed<RecordId>();
    if (shard_of(after) == shard_) return after;
    std::fill(after.begin() + 1, after.end(), UINT8_MAX);  // the first byte names the shard
  }
}

void SqliteStorage::write(std::shared_ptr<const Batch> batch) {
  writer_.write(shard_, std::move(batch), [this, loop = loop_](const std::string& failure) {
    loop.post([this, durable = failure.empty()] { on_written_(durable); });
  });
}

}  // namespace lanternhall::keeper
