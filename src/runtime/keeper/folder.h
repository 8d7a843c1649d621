#pragma once

#include <filesystem>
#include <optional>

#include "core/base/address.h"
#include "core/base/ids.h"
#include "runtime/state/file_lock.h"

namespace lanternhall::keeper {

// A keeper's state folder, held against other processes. Everything here may throw
// std::runtime_error, naming the cause.
class Folder {
 public:
  // Creates it if it is missing.
  explicit Folder(std::filesystem::path path);

  // Under the user's state home, and named for the address.
  static std::filesystem::path default_for(const Address& listen);
  // For a server on any free port. It takes over the folder of an earlier such server, if one is
  // idle, and names it for the port that it has got.
  static void inherit_default(const Address& bound);

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path database() const { return path_ / "keeper.db"; }
  std::filesystem::path default_key() const { return path_ / "keeper.key"; }
  bool is_nearly_full(uint64_t free_in_database) const;
  void set_inheritable(bool inheritable) const;

  // The operator's order lasts until a server has recorded it, so that it is obeyed just once.
  bool is_to_be_restored() const { return std::filesystem::exists(restore_mark()); }
  void set_to_be_restored(bool ordered) const;

 private:
  std::filesystem::path restore_mark() const { return path_ / "restore"; }

  std::filesystem::path path_;
  FileLock lock_;
};

// The keeper's secret. Creates the file if it is missing, with `given` or a random one.
Secret load_key(const std::filesystem::path& file, const std::optional<Secret>& given = {});
// Where one of three servers that has gone on alone keeps the key of the three.
inline std::filesystem::path former_key_beside(const std::filesystem::path& key_file) {
  return key_file.native() + ".former";
}

}  // namespace lanternhall::keeper
