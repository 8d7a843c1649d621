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
  // How much one address may still ask of the server.
  struct Ration {
    RateLimit calls;
    RateLimit bytes;
    RateLimit work;
  };
  // There are many of these tables, so that two threads seldom need the same lock.
  struct Rations {
    Mutex mutex;
    std::unordered_map<uint32_t, Ration> by_hash;  // keyed by a hash, which bounds their number
  };

  std::array<Rations, 4 * kShards> rations;
  std::array<std::atomic<uint64_t>, kShards> records{};
  // All journals lie on one disk, so what one shard learns of its age holds for all. See Meta.
  std::array<std::atomic<Run>, kShards> eras{};
  std::array<std::atomic<Run>, kShards> outlived{};
  std::atomic<Run> own_era = 0;         // the latest that this disk began itself
  std::atomic<bool> found_old = false;  // in this run
  // The release at which the store was last finalised. The operator may still go back to it, so a
  // later release must store and send nothing that this one could not read.
  std::atomic<Release> finalised;
};

}  // namespace lanternhall::keeper
