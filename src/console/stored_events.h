#pragma once

#include <filesystem>

#include "json/json_events.h"

// What a state folder holds, while no member runs on it. These throw std::runtime_error.
namespace lanternhall {

bool holds_state(const std::filesystem::path& folder);
// See logged_lines().
std::vector<Json> logged_lines_in(const std::filesystem::path& path);
// Of the meeting that has the event with that index, or with 0 of the latest. With no `identity`,
// it is the folder's own.
std::string signed_minutes_in(const std::filesystem::path& path, std::filesystem::path identity,
                              uint64_t index);

}  // namespace lanternhall
