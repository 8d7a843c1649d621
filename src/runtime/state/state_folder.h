#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <span>

#include "core/boundary/storage.h"
#include "runtime/state/database.h"
#include "runtime/state/file_lock.h"

namespace lanternhall {

// The cause if the work throws, and otherwise empty.
template <class Work>
std::string failure_of(Work work) {
  try {
    work();
    return {};
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

// One member's durable state: an SQLite file that only its owner can read, held against every
// other user of it until this object goes. Its calls block on the disk: see Store for a live peer.
// All throw std::runtime_error, naming the folder and the cause.
class StateFolder {
 public:
  // Creates what is missing.
  explicit StateFolder(const std::filesystem::path& folder);

  // Leaves out the records that the snapshot covers.
  StoredState load();
  // How many of those load() found to be damaged.
  size_t damaged_records() const { return damaged_records_; }
  Records read(const DiskRead& read);
  // All or none, and on disk when it returns.
  void apply(std::span<const DiskWrite> writes);

  // The driver's own note of who this is and in which call. Empty in a new folder.
  Bytes profile();
  void set_profile(ByteView profile);
  // Copies the database into a new folder inside this one, with that profile. Gives that folder.
  std::filesystem::path keep_copy(ByteView profile);
  // Leaves nothing but this profile.
  void start_over(ByteView profile);

  // A release up to 0.3 was the last to write the database.
  bool is_of_earlier_release() const;
  const std::filesystem::path& path() const { return folder_; }

 private:
  template <class Work>
  auto guarded(std::string_view doing, Work work);
  template <class Work>
  void change(Work work);
  void check_tables();
  size_t last_gap_within(size_t records);
  Bytes get(int64_t position);
  bool holds(int64_t position, ByteView bytes);
  void put(int64_t position, ByteView bytes);
  size_t stored_or_covered();
  void stage(const DiskWrite& write);
  void stage_start(const DiskWrite& write);

  std::filesystem::path folder_;
  std::optional<FileLock> lock_;  // outlives the database, which writes as it closes
  std::optional<Database> database_;
  int64_t version_ = 0;
  size_t damaged_records_ = 0;
};

}  // namespace lanternhall
