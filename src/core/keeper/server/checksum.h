#pragma once

#include <algorithm>
#include <optional>

#include "core/crypto/cipher_suite.h"
#include "core/keeper/wire/encoding.h"

// Each blob on a server's disk ends with a checksum. That also covers the name under which the blob
// is stored, so that one in the wrong place is noticed.
namespace lanternhall::keeper {

using Checksum = uint32_t;

inline Checksum checksum_of(const CipherSuite& suite, ByteView bytes, ByteView name) {
  Secret key{};
  std::ranges::copy(name.first(std::min(name.size(), key.size())), key.begin());
  return static_cast<Checksum>(suite.short_hash(key, bytes));
}

// The blob without its checksum, or nothing if it is damaged.
inline std::optional<ByteView> content_of(const CipherSuite& suite, ByteView blob, ByteView name) {
  if (blob.size() < sizeof(Checksum)) return std::nullopt;
  const ByteView content = blob.first(blob.size() - sizeof(Checksum));
  if (Reader(blob.last(sizeof(Checksum))).fixed<Checksum>() != checksum_of(suite, content, name))
    return std::nullopt;
  return content;
}

}  // namespace lanternhall::keeper
