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
  enum class Kind : uint8_t { kStart, kFact, kRow, kHead };

  Kind kind = Kind::kStart;
  int64_t number = 0;  // the store's format, or the key of a fact or a row
  ByteView record;     // the key of a head
  ByteView body;       // at the start, the keeper's secret

  static void fields(auto& self, auto& codec) {
    codec(self.kind, self.record, self.body);
    codec.fixed(self.number);
  }
};

using BackupSink = std::function<void(const BackupPart& part)>;

// In the server's process, or with its folder's lock.
void read_backup(const std::filesystem::path& store, const Secret& secret, const BackupSink& sink);

// Makes a state folder of the parts. It has no keeper.db until that is whole, synced and marked.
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

  Folder folder_;
  std::optional<Database> store_;
  std::vector<Database::Statement> inserts_;  // of facts, rows and heads
  Secret secret_{};
};

}  // namespace lanternhall::keeper
