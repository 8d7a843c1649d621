#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "core/base/wire.h"

// Keys, ids and signatures as text.
namespace lanternhall {

std::string to_hex(ByteView bytes);
std::optional<Bytes> from_hex(std::string_view text);
// That of RFC 4648, with no padding.
std::string to_base64url(ByteView bytes);
std::optional<Bytes> from_base64url(std::string_view text);

// False unless there are exactly enough.
inline bool fill(std::span<uint8_t> block, const std::optional<Bytes>& bytes) {
  if (!bytes || bytes->size() != block.size()) return false;
  std::ranges::copy(*bytes, block.begin());
  return true;
}

}  // namespace lanternhall
