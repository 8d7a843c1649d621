#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <mutex>

#include "core/base/random.h"

// A server divides its calls by their ids into shards, so that its driver can give each shard to
// another thread. The simulator gives a server one shard.
namespace lanternhall {

// The number of shards in a real server. Its store and its partners' journals depend on this.
inline constexpr size_t kShards = 16;

// A server that is behind on its input puts off the costly work that newcomers bring.
enum class Pace : uint8_t { kKeepingUp, kBehind };

// For the little that shards share.
#ifdef __wasm__
struct Mutex {
  void lock() {}
  void unlock() {}
};
#else
using Mutex = std::mutex;
#endif

// For tables whose keys strangers choose. It is multilinear, so which keys collide depends on the
// seed.
template <class Key>
class SeededHash {
 public:
  explicit SeededHash(uint64_t seed) {
    Random random(seed);
    for (uint64_t& factor : factors_) factor = random.next();
  }

  size_t operator()(const Key& key) const noexcept {
    const auto words = std::bit_cast<std::array<uint32_t, kWords>>(key);
    uint64_t sum = factors_.back();
    for (size_t i = 0; i < kWords; ++i) sum += factors_[i] * words[i];
    return static_cast<size_t>(sum >> 32);
  }

 private:
  static constexpr size_t kWords = sizeof(Key) / sizeof(uint32_t);

  std::array<uint64_t, kWords + 1> factors_{};
};

}  // namespace lanternhall
