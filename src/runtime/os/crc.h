#pragma once

#include <isa-l/crc.h>

#include "core/base/processor.h"
#include "core/base/wire.h"

namespace lanternhall {

// gzip's CRC-32.
inline uint32_t crc_of(ByteView bytes, uint32_t seed = 0) {
  if (libraries_can_choose_their_code()) return crc32_gzip_refl(seed, bytes.data(), bytes.size());
  return crc32_gzip_refl_base(seed, const_cast<uint8_t*>(bytes.data()), bytes.size());
}

}  // namespace lanternhall
