#pragma once

#include <functional>

#include "core/keeper/wire/encoding.h"
#include "runtime/keeper/folder.h"
#include "runtime/state/database.h"

// A backup is made row by row, from one read of the store, so the server goes on meanwhile and the
// copy has no trace of erased text. Reading and writing are apart, since only the server may open
// its store, and only the operator's process may be allowed to write where the backup goes.
// Everything here may throw std::runtime_error, naming the cause.
namespace lanternhall::keeper {

struct BackupPart {
  enum class Kind : uint8_t { kStart, kFact, kRow, kHead, kFormerKey };

  Kind kind = Kind::kStart;
  int64_t number = 0;  // the store's format, or the key of a fact or a row
  ByteView record;     // the key of a head
  ByteView body;       // a blob, or the keeper's secret at the start, or its former one

  static void fields(auto& self, auto& codec) {
    codec(self.kind, self.record, self.body);
    codec.fixed(self.number);
  }
};

using BackupSink = std::function<void(const BackupPart& part)>;

// In the server's process, or with its folder's lock.
void read_backup(const std::filesystem::path& store, const Secret& secret, const BackupSink& sink);
// Reads the store and the keys of a stopped server. `key_file` is empty if the key is in the
// folder.
void read_stopped(const std::filesystem::path& folder, const std::filesystem::path& key_file,
                  const BackupSink& sink);
// A server that has gone on alone needs its former key to tell its former partners to stop.
void read_former_key(const std::filesystem::path& key_file, const BackupSink& sink);

// Makes a state folder of the parts. It has no keeper.db until that is whole, synced and marked.
// An operator restores the latest backup, so none is made of a store that is damaged, or whose
// server knows that it lacks what its partners have.
class BackupWriter {
 public:
  // The folder must be new or empty, so that no earlier backup is lost to one that fails.
  explicit BackupWriter(const std::filesystem::path& folder);
  BackupWriter(const BackupWriter&) = delete;
  ~BackupWriter();

  void add(const BackupPart& part);
  void finish();

 private:
  std::filesystem::path draft() const;
  void check(const BackupPart& part);

  Folder folder_;
  std::optional<Database> store_;
  std::vector<Database::Statement> inserts_;  // of facts, rows and heads
  Secret secret_{};
  std::optional<Secret> former_secret_;
  uint64_t rows_expected_ = 0;  // by the shards' own counts
  uint64_t rows_ = 0;
};

}  // namespace lanternhall::keeper
