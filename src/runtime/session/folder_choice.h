#pragma once

#include "runtime/state/migrate/any_release.h"
#include "session/stored_profile.h"

// Which state folder a command means, and so which call. All throw std::runtime_error.
namespace lanternhall {

// For a folder with no log: the name and invite that it had before its database was deleted.
// Nothing if it has been in no call.
std::optional<StoredProfile> former_profile(StateFolder& folder);

ChosenFolder default_folder(uint64_t call, const std::string& name);

// For `start` with no folder: that of the last such command under this name, unless this member
// was kicked from its call. Then a new one for `new_call`, with the same switches.
ChosenFolder default_folder_to_start(uint64_t new_call, const std::string& name);
// Makes that call's default folder the one that the next such command considers.
void note_start(uint64_t call, const std::string& name);

// Where release 0.4 kept the member's mark, whichever folder the member uses. A log that was set
// aside is another branch, neither older nor newer than the call's, so it has a mark of its own.
std::filesystem::path path_of_mark(uint64_t call, MemberId member, const StateFolder& folder);

}  // namespace lanternhall
