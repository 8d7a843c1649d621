#pragma once

#include <filesystem>

#include "json/json_events.h"

// What a state folder holds, while no member runs on it. These throw std::runtime_error.
namespace lanternhall {

bool holds_state(const std::filesystem::path& folder);
// See logged_lines().
std::vector<Json> logged_lines_in(const std::filesystem::path& path);
// See sign_minutes(). With no `identity`, it is the folder's own.
std::string signed_minutes_in(const std::filesystem::path& path, std::filesystem::path identity);

}  // namespace lanternhall
