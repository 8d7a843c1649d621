#pragma once

#include <filesystem>
#include <optional>

#include "core/base/ids.h"

namespace lanternhall {

// A secret, kept after a label as one line of text. If everybody can read the file, it is made
// private where its mode can be changed. It may also be the seed of an Ed25519 key in PEM. Creates
// the file if it is missing, with `given` or a random one. Throws std::runtime_error, naming the
// file and the cause.
Secret load_secret(const std::filesystem::path& file, std::string_view label,
                   const std::string& noun, const std::optional<Secret>& given = {});

// The seed of a member's signing key.
inline Secret load_identity(const std::filesystem::path& file,
                            const std::optional<Secret>& given = {}) {
  return load_secret(file, "lanternhall-identity-1 ", "identity", given);
}

// A mistyped path would give a call to a key that its backend lacks, so making one must be told.
// Call this before the file is loaded. Empty if the file is there.
std::string notice_of_new_owner(const std::filesystem::path& file);

}  // namespace lanternhall
