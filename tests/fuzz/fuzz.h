#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include "core/base/wire.h"

// Defines libFuzzer's entry point. The block that follows reads from `input`.
#define LANTERNHALL_FUZZ(input)                                             \
  static void fuzz(FuzzedDataProvider&);                                    \
  extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) { \
    FuzzedDataProvider provider(data, size);                                \
    fuzz(provider);                                                         \
    return 0;                                                               \
  }                                                                         \
  static void fuzz(FuzzedDataProvider&(input))

namespace lanternhall::fuzzing {

inline constexpr size_t kOverADatagram = 2047;

inline Bytes some_bytes(FuzzedDataProvider& input, size_t most) {
  return input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange<size_t>(0, most));
}

// Mostly a few bytes. One time in eight they are repeated to any length up to `most`, so that a
// short input reaches the limits of real sizes too.
inline Bytes stretched_bytes(FuzzedDataProvider& input, size_t few, size_t most) {
  Bytes pattern = some_bytes(input, few);
  if (pattern.empty() || input.ConsumeIntegralInRange(0, 7) != 7) return pattern;
  Bytes bytes(input.ConsumeIntegralInRange<size_t>(pattern.size(), most));
  for (size_t at = 0; at < bytes.size(); ++at) bytes[at] = pattern[at % pattern.size()];
  return bytes;
}

// Replaces a stretch of valid bytes, which reaches far deeper than random ones would.
struct Edit {
  explicit Edit(FuzzedDataProvider& input)
      : at(input.ConsumeIntegral<uint16_t>()),
        removed(input.ConsumeIntegral<uint8_t>()),
        inserted(stretched_bytes(input, 63, kOverADatagram)) {}

  // The first `head` and last `tail` bytes stay.
  void apply(Bytes& bytes, size_t head = 0, size_t tail = 0) const {
    if (bytes.size() < head + tail) return;
    const size_t room = bytes.size() - head - tail;
    const size_t from = at % (room + 1);
    // Half of all edits keep the length.
    const size_t count = std::min(removed % 2 == 0 ? inserted.size() : removed / 2, room - from);
    const auto start = bytes.begin() + head + from;
    bytes.insert(bytes.erase(start, start + count), inserted.begin(), inserted.end());
  }

  size_t at;
  size_t removed;
  Bytes inserted;
};

}  // namespace lanternhall::fuzzing
