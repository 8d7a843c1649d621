#pragma once

#include <ctime>

#include "room/room.h"

namespace meet {

// It counts the machine's sleep.
inline lanternhall::Time now() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  const auto since = std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  return lanternhall::Time{std::chrono::floor<lanternhall::Duration>(since)};
}

}  // namespace meet
