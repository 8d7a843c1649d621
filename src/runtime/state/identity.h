#pragma once

#include <filesystem>

#include "core/base/ids.h"

namespace lanternhall {

// The seed of a member's signing key, kept as one line of text that only its owner can read.
// Creates the file if it is missing. Throws std::runtime_error, naming the file and the cause.
Secret load_identity(const std::filesystem::path& file);

}  // namespace lanternhall
