#pragma once

#include <unistd.h>

#include <filesystem>

#include "runtime/os/descriptor.h"

namespace lanternhall {

// Holds a whole file against every other FileLock, and against SQLite's locks, which earlier
// releases use. Those belong to a process, and go when it closes any descriptor of the file, as an
// application does that backs up its own folder. This one belongs to its own descriptor.
class FileLock {
 public:
  // Throws std::runtime_error if the file is held or cannot be opened.
  explicit FileLock(const std::filesystem::path& file,
                    const std::string& advice = "Each member needs its own name and folder");
  FileLock(FileLock&&) = default;
  FileLock& operator=(FileLock&&) = default;
  ~FileLock();

 private:
  Descriptor file_;
  pid_t owner_ = getpid();
};

}  // namespace lanternhall
