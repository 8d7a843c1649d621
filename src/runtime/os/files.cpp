#include "runtime/os/files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdlib>

#include "runtime/os/descriptor.h"

namespace lanternhall {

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

void write_private_file(const std::filesystem::path& file, std::string_view text, IfPresent rule) {
  const std::string failure = "cannot write " + file.native();
  std::string draft = file.native() + ".XXXXXX";
  const Descriptor fd(checked(mkostemp(draft.data(), O_CLOEXEC), failure));
  try {
    while (!text.empty()) {
      text.remove_prefix(checked(write(fd.get(), text.data(), text.size()), failure));
    }
    if (rule == IfPresent::kReplace) {
      checked(rename(draft.c_str(), file.c_str()), failure);
      return;
    }
    checked(fsync(fd.get()), failure);
    if (link(draft.c_str(), file.c_str()) < 0 && errno != EEXIST) checked(-1, failure);
  } catch (const std::system_error&) {
    unlink(draft.c_str());
    throw;
  }
  unlink(draft.c_str());
}

void sync_to_disk(const std::filesystem::path& path) {
  const Descriptor fd(checked(open(path.c_str(), O_RDONLY | O_CLOEXEC), path.native()));
  checked(fsync(fd.get()), path.native());
}

}  // namespace lanternhall
