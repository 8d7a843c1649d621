#include "runtime/keeper/folder.h"

#include <fmt/format.h>

#include "runtime/net/addresses.h"
#include "runtime/os/files.h"
#include "runtime/state/identity.h"

namespace lanternhall::keeper {
namespace {

namespace fs = std::filesystem;

constexpr uintmax_t kLeastFreeBytes = 256'000'000;
constexpr const char* kInheritable = "any-port";

FileLock lock_in(const fs::path& folder) {
  make_private_folder(folder);
  const fs::path file = folder / "keeper.lock";
  if (!fs::exists(file)) write_private_file(file, "", IfPresent::kKeep);
  return FileLock(file, "Each rendezvous needs its own folder");
}

}  // namespace

Folder::Folder(fs::path path) : path_(std::move(path)), lock_(lock_in(path_)) {}

fs::path Folder::default_for(const Address& listen) {
  const char* state_home = std::getenv("XDG_STATE_HOME");
  const char* home = std::getenv("HOME");
  const bool has_state_home = state_home != nullptr && *state_home == '/';
  if (!has_state_home && (home == nullptr || *home == '\0')) {
    throw std::runtime_error("neither XDG_STATE_HOME nor HOME is set");
  }
  std::string name = fmt::format("{}-{}", ip_to_string(listen), listen.port);
  std::ranges::replace(name, ':', '_');
  return (has_state_home ? state_home : fs::path(home) / ".local/state") /
         "lanternhall-rendezvous" / name;
}

void Folder::inherit_default(const Address& bound) {
  const fs::path wanted = default_for(bound);
  const std::string of_any_port = wanted.native().substr(0, wanted.native().rfind('-') + 1);
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(wanted.parent_path(), error)) {
    const fs::path& earlier = entry.path();
    if (!earlier.native().starts_with(of_any_port) || !fs::exists(earlier / kInheritable, error))
      continue;
    try {
      const FileLock idle(earlier / "keeper.lock", "");
      return fs::rename(earlier, wanted);
    } catch (const std::runtime_error&) {
      continue;  // it is in use, or this port has a folder of its own
    }
  }
}

void Folder::set_inheritable(bool inheritable) const {
  if (inheritable) return write_private_file(path_ / kInheritable, "", IfPresent::kKeep);
  std::error_code ignored;
  fs::remove(path_ / kInheritable, ignored);
}

bool Folder::is_nearly_full(uint64_t free_in_database) const {
  std::error_code unknown;
  const fs::space_info space = fs::space(path_, unknown);
  return !unknown &&
         space.available + free_in_database < std::min(kLeastFreeBytes, space.capacity / 20);
}

void Folder::set_to_be_restored(bool ordered) const {
  if (ordered) return write_private_file(restore_mark(), "", IfPresent::kReplace, Lasting::kYes);
  if (fs::remove(restore_mark())) sync_to_disk(path_);
}

Secret load_key(const fs::path& file, const std::optional<Secret>& given) {
  return load_secret(file, "lanternhall-keeper-1 ", "key", given);
}

}  // namespace lanternhall::keeper
