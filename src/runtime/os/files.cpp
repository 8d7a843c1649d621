#include "runtime/os/files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>
#include <cstdlib>

#include "runtime/os/descriptor.h"

namespace lanternhall {
namespace {

// FAT has no hard links, and NFS no renaming that spares its target.
int name_unless_taken(const char* draft, const char* file) {
  int result = link(draft, file);
  if (result < 0 && errno == EPERM) {
    result = renameat2(AT_FDCWD, draft, AT_FDCWD, file, RENAME_NOREPLACE);
  }
  return result < 0 && errno == EEXIST ? 0 : result;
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
                                        : name_unless_taken(draft.c_str(), file.c_str()),
            failure);
  } catch (const std::system_error&) {
    unlink(draft.c_str());
    throw;
  }
  if (rule == IfPresent::kKeep) unlink(draft.c_str());
  if (lasting == Lasting::kYes) sync_to_disk(std::filesystem::absolute(file).parent_path());
}

bool is_named(const Descriptor& file, const std::filesystem::path& path) {
  struct stat opened {};
  struct stat named {};
  return fstat(file.get(), &opened) == 0 && stat(path.c_str(), &named) == 0 &&
         opened.st_dev == named.st_dev && opened.st_ino == named.st_ino;
}

void sync_to_disk(const std::filesystem::path& path) {
  const Descriptor fd(checked(open(path.c_str(), O_RDONLY | O_CLOEXEC), path.native()));
  checked(fsync(fd.get()), path.native());
}

}  // namespace lanternhall
