#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "session/invite.h"

// The file `state.call`, by which a state folder still knows its call once its database has been
// deleted, as a damaged one has to be.
namespace lanternhall {

// Both are empty if the folder has been in a call, and cannot tell which.
struct CallNote {
  std::string invite;
  std::string name;
  friend bool operator==(const CallNote&, const CallNote&) = default;
};

std::filesystem::path path_of_call_note(const std::filesystem::path& folder);
// Nothing if there is no such file.
std::optional<CallNote> read_call_note(const std::filesystem::path& folder);
// Only its invite, and nothing if that is lost.
std::optional<Invite> noted_invite(const std::filesystem::path& folder);
// On disk when it returns. An empty one replaces no other, and a call that was noted as kept stays
// so. Throws std::system_error.
void write_call_note(const std::filesystem::path& folder, const CallNote& note);

}  // namespace lanternhall
