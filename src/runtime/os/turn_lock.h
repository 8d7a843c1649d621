#pragma once

#include <filesystem>

#include "core/base/time.h"
#include "runtime/os/descriptor.h"

namespace lanternhall {

// Of all the threads and processes of one user that give the same name, one holds this at a time.
// It is a lock on a temporary file, so a crash releases it.
class TurnLock {
 public:
  // Waits until the deadline, a boot_time(). Throws std::system_error if the file cannot be made.
  TurnLock(const std::string& name, Time deadline);
  TurnLock(const TurnLock&) = delete;
  ~TurnLock();

  explicit operator bool() const { return held_.get() >= 0; }

 private:
  std::filesystem::path path_;
  Descriptor held_;
};

}  // namespace lanternhall
