#include "runtime/os/turn_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <thread>

#include "runtime/os/event_loop.h"

namespace lanternhall {

TurnLock::TurnLock(const std::string& name, Time deadline)
    : path_(std::filesystem::temp_directory_path() / (name + '-' + std::to_string(geteuid()))) {
  constexpr Duration kLookEvery = 10ms;
  while (boot_time() < deadline) {
    Descriptor file(
        checked(open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, S_IRUSR | S_IWUSR),
                "cannot make a temporary file"));
    struct stat status {};
    // The last holder may have removed this file since it was opened.
    if (flock(file.get(), LOCK_EX | LOCK_NB) == 0 && fstat(file.get(), &status) == 0 &&
        status.st_nlink > 0) {
      held_ = std::move(file);
      return;
    }
    std::this_thread::sleep_for(kLookEvery);
  }
}

TurnLock::~TurnLock() {
  if (*this) unlink(path_.c_str());
}

}  // namespace lanternhall
