#pragma once

#include <cstddef>

#include "packet_queue.h"

namespace impair {

inline constexpr size_t kHosts = 256;

// A host is the last byte of its address in 127.1.0.0/24. Any other address is host 0.
constexpr size_t host_of(uint32_t address) {
  const uint32_t offset = address - 0x7f010000;
  return offset < kHosts ? offset : 0;
}

}  // namespace impair
