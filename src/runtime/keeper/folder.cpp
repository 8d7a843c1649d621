#include "runtime/keeper/folder.h"

#include <fmt/format.h>

#include "runtime/net/addresses.h"
#include "runtime/os/files.h"

namespace lanternhall::keeper {
namespace {

namespace fs = std::filesystem;

constexpr uintmax_t kLeastFreeBytes = 256'000'000;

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

bool Folder::is_nearly_full() const {
  std::error_code unknown;
  const fs::space_info space = fs::space(path_, unknown);
  return !unknown && space.available < std::min(kLeastFreeBytes, space.capacity / 20);
}

void Folder::set_to_be_restored(bool ordered) const {
  if (ordered) return write_private_file(restore_mark(), "", IfPresent::kReplace, Lasting::kYes);
  if (fs::remove(restore_mark())) sync_to_disk(path_);
}

}  // namespace lanternhall::keeper
