#pragma once

#include <bit>
#include <utility>

#include "core/keeper/wire/types.h"
#include "scenario/scenario.h"

namespace lanternhall::scenario {

// Which of a scenario's servers are up, and which of those the keeper can count on.
class ServerStatus {
 public:
  explicit ServerStatus(size_t servers)
      : all_((1U << servers) - 1), keepers_(servers == keeper::kMaxServers ? servers : 1) {}

  void set_up(size_t server, bool up, DiskFate disk) {
    const unsigned bit = 1U << server;
    down_ = up ? down_ & ~bit : down_ | bit;
    if (down_ == 0 || keepers_ == 1) bad_disks_ = 0;
    if (!up && disk != DiskFate::kIntact) bad_disks_ |= bit;
  }

  // Two servers make no quorum, so then only the first keeps logs.
  size_t keepers() const { return keepers_; }
  bool is_up(size_t server) const { return ((all_ & ~down_) >> server & 1U) != 0; }
  bool any_is_up() const { return down_ != all_; }
  // A bit for each that counts. One with a bad disk does once all have been up.
  uint8_t sound() const { return ((1U << keepers_) - 1) & ~down_ & ~bad_disks_; }
  // Enough count for the keeper to answer.
  bool keeper_is_up() const {
    return std::cmp_greater_equal(std::popcount(sound()), keeper::quorum_of(keepers_));
  }

 private:
  unsigned all_;
  size_t keepers_;
  unsigned down_ = 0;
  unsigned bad_disks_ = 0;
};

}  // namespace lanternhall::scenario
