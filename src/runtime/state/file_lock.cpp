#include "runtime/state/file_lock.h"

#include <fcntl.h>

#include <stdexcept>

namespace lanternhall {
namespace {

int set_lock(const Descriptor& file, short type) {
  struct flock whole {
    .l_type = type, .l_whence = SEEK_SET
  };
  return fcntl(file.get(), F_OFD_SETLK, &whole);
}

}  // namespace

FileLock::FileLock(const std::filesystem::path& file, const std::string& advice)
    : file_(checked(open(file.c_str(), O_RDWR | O_CLOEXEC), file.filename().native())) {
  const int result = set_lock(file_, F_WRLCK);
  if (result < 0 && (errno == EAGAIN || errno == EACCES)) {
    throw std::runtime_error("it is in use by another process. " + advice);
  }
  checked(result, "cannot lock it");
}

// Closing would not do while a child has the descriptor too. The child shares the lock, and must
// leave it alone.
FileLock::~FileLock() {
  if (file_.get() >= 0 && owner_ == getpid()) set_lock(file_, F_UNLCK);
}

}  // namespace lanternhall
