#pragma once

#include <filesystem>
#include <optional>

#include "runtime/os/descriptor.h"
#include "session/stored_profile.h"

namespace lanternhall {

// Holds a member's switches in a file of constant size that is overwritten in place. So a change
// needs no room on the disk, and does not queue behind the log. All throw std::system_error.
class SwitchFile {
 public:
  // Nothing if the folder has no such file. Whatever a file does not clearly call on is off.
  static std::optional<Switches> read(const std::filesystem::path& folder);
  // For a folder whose newest copy of them may be lost.
  static void switch_all_off(const std::filesystem::path& folder);

  // Stores `switches` durably.
  SwitchFile(const std::filesystem::path& folder, Switches switches);

  // From then on they outlast this process.
  void write(Switches switches) const;
  // From then on they outlast a power cut.
  void sync() const;

 private:
  void overwrite(Switches switches) const;

  std::filesystem::path path_;
  std::string failure_;
  Descriptor fd_;
};

}  // namespace lanternhall
