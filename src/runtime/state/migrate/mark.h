#pragma once

#include <filesystem>

#include "core/base/wire.h"

namespace lanternhall {

// See StoredState::mark. Empty if the file holds none that can be read.
Bytes read_mark(const std::filesystem::path& file);

}  // namespace lanternhall
