#include "runtime/os/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cstdio>
#include <cstdlib>

#include "runtime/os/descriptor.h"

namespace lanternhall {
namespace {

// FAT has no hard links, NFS no renaming that spares its target, and FUSE drives may have neither.
// There a lock on the folder keeps out another run of this program.
int name_unless_taken(const std::string& draft, const std::filesystem::path& file) {
  if (link(draft.c_str(), file.c_str()) == 0 || errno == EEXIST) return 0;
  if (renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, file.c_str(), RENAME_NOREPLACE) == 0 ||
      errno == EEXIST)
    return 0;
  const Descriptor folder(
      open(std::filesystem::absolute(file).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  flock(folder.get(), LOCK_EX);
  return std::filesystem::exists(file) ? 0 : rename(draft.c_str(), file.c_str());
}

}  // namespace

void make_private_folder(const std::filesystem::path& folder) {
  std::filesystem::path path;
  for (const auto& part : std::filesystem::absolute(folder)) {
    path /= part;
    std::error_code unreadable;
    if (std::filesystem::is_directory(path, unreadable)) continue;
    if (mkdir(path.c_str(), S_IRWXU) < 0) {
      if (errno != EEXIST) checked(-1, path.native());
      if (!std::filesystem::is_directory(path, unreadable)) {
        throw std::system_error(std::make_error_code(std::errc::not_a_directory), path);
      }
    }
    sync_to_disk(path.parent_path());
  }
}

void write_private_file(const std::filesystem::path& file, std::string_view text, IfPresent rule,
                        Lasting lasting) {
  const std::string failure = "cannot write " + file.native();
  std::string draft = file.native() + ".XXXXXX";
  const Descriptor fd(checked(mkostemp(draft.data(), O_CLOEXEC), failure));
  try {
    while (!text.empty()) {
      text.remove_prefix(checked(write(fd.get(), text.data(), text.size()), failure));
    }
    if (lasting == Lasting::kYes) checked(fsync(fd.get()), failure);
    checked(rule == IfPresent::kReplace ? rename(draft.c_str(), file.c_str())
                                        : name_unless_taken(draft, file),
            failure);
  } catch (const std::system_error&) {
    unlink(draft.c_str());
    throw;
  }
  if (rule == IfPresent::kKeep) unlink(draft.c_str());
  if (lasting == Lasting::kYes) sync_to_disk(std::filesystem::absolute(file).parent_path());
}

void make_private(const std::filesystem::path& file) { chmod(file.c_str(), S_IRUSR | S_IWUSR); }

bool is_named(const Descriptor& file, const std::filesystem::path& path) {
  struct stat opened {};
  struct stat named {};
  return fstat(file.get(), &opened) == 0 && stat(path.c_str(), &named) == 0 &&
         opened.st_dev == named.st_dev && opened.st_ino == named.st_ino;
}

void sync_to_disk(const std::filesystem::path& path) {
  const Descriptor fd(checked(open(path.c_str(), O_RDONLY | O_CLOEXEC), path.native()));
  const int result = fsync(fd.get());
  // Some drives have no such call for a folder, and so nothing to wait for.
  if (result < 0 && (errno == EINVAL || errno == ENOTSUP || errno == ENOSYS) &&
      std::filesystem::is_directory(path))
    return;
  checked(result, path.native());
}

}  // namespace lanternhall
