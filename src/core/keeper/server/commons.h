#pragma once

#include <atomic>
#include <unordered_map>

#include "core/base/rate_limit.h"
#include "core/base/release.h"
#include "core/base/shards.h"
#include "core/keeper/wire/types.h"

namespace lanternhall::keeper {

// What the shards of one run of a server share.
struct Commons {
  // What one address may still ask.
  struct Ration {
    RateLimit calls;
    RateLimit bytes;
    RateLimit work;
  };
  // There are many tables, so that two threads seldom want the same.
  struct Rations {
    Mutex mutex;
    std::unordered_map<uint32_t, Ration> by_hash;  // so that their number is bounded
  };

  std::array<Rations, 4 * kShards> rations;
  std::array<std::atomic<uint64_t>, kShards> records{};
  // All journals lie on one disk, so what one shard learns of its age holds for all. See Meta.
  std::array<std::atomic<Run>, kShards> eras{};
  std::array<std::atomic<Run>, kShards> outlived{};
  std::atomic<bool> distrusted = false;
  // The operator has given up going back to any release before this one, and the disk says so. A
  // later release stores and sends nothing that this one could not read.
  std::atomic<Release> finalised;
};

}  // namespace lanternhall::keeper
