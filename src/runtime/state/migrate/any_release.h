#pragma once

#include "runtime/state/state_folder.h"
#include "session/stored_profile.h"

// Opens a state folder as any release has left it. Releases up to 0.3 kept the switches in the
// profile, and 0.3 made further state folders inside one. All throw std::runtime_error.
namespace lanternhall {

inline constexpr const char* kIdentityFile = "identity";

struct ChosenFolder {
  StateFolder folder;
  std::filesystem::path identity;  // unless the user names another file
  Switches switches;
};

ChosenFolder open_folder(const std::filesystem::path& path);
// The given folder, unless one that release 0.3 made inside it holds more of that call's log.
ChosenFolder given_folder_to_join(const std::filesystem::path& given, uint64_t call);
ChosenFolder given_folder_to_start(const std::filesystem::path& given);

// Nothing if it holds no log.
std::optional<uint64_t> call_in(StateFolder& folder);

// Release 0.3 made such a folder for a log that the call went on without.
bool is_set_aside(const std::filesystem::path& folder);
// It left the outer folder with no log of its own until that had joined again.
bool has_log_set_aside(const StateFolder& folder);

}  // namespace lanternhall
