#pragma once

#include <string>

#include "core/base/time.h"

namespace lanternhall::room {

// The date and time at the page, which a room learns from it.
class WallClock {
 public:
  WallClock() = default;
  WallClock(Time now, uint64_t unix_ms, int utc_offset_minutes)
      : set_at_(now), unix_ms_(unix_ms), offset_(utc_offset_minutes) {}

  uint64_t unix_ms(Time time) const { return unix_ms_ + (time - set_at_) / 1ms; }
  // As "2027-01-08 19:30:05", in the page's time zone.
  std::string local(uint64_t unix_ms) const;
  // As "2027-01-08-19-30-05".
  std::string for_file_name(uint64_t unix_ms) const;
  // As "UTC+01:00".
  std::string zone() const;

 private:
  Time set_at_{};
  uint64_t unix_ms_ = 0;
  std::chrono::minutes offset_{};
};

}  // namespace lanternhall::room
