#pragma once

#include <filesystem>

#include "core/base/ids.h"

namespace lanternhall {

// A secret, kept after a label as one line of text that only its owner can read, unless its mode
// cannot be changed. Creates the file if it is missing. Throws std::runtime_error, naming the file
// and the cause.
Secret load_secret(const std::filesystem::path& file, std::string_view label,
                   const std::string& noun);

// The seed of a member's signing key.
inline Secret load_identity(const std::filesystem::path& file) {
  return load_secret(file, "lanternhall-identity-1 ", "identity");
}

}  // namespace lanternhall
