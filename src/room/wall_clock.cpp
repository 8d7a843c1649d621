#include "room/wall_clock.h"

#include <fmt/format.h>

#include <algorithm>

namespace lanternhall::room {

std::string WallClock::local(uint64_t unix_ms) const {
  using namespace std::chrono;
  constexpr uint64_t kEndOfYear9999 = 253'402'214'400;
  const sys_seconds time{seconds(std::min(unix_ms / 1000, kEndOfYear9999)) + offset_};
  const sys_days day = floor<days>(time);
  const year_month_day date(day);
  const hh_mm_ss clock(time - day);
  return fmt::format("{:04}-{:02}-{:02} {:02}:{:02}:{:02}", int{date.year()},
                     unsigned{date.month()}, unsigned{date.day()}, clock.hours().count(),
                     clock.minutes().count(), clock.seconds().count());
}

std::string WallClock::for_file_name(uint64_t unix_ms) const {
  std::string date = local(unix_ms);
  std::ranges::replace_if(
      date, [](char letter) { return letter == ' ' || letter == ':'; }, '-');
  return date;
}

std::string WallClock::zone() const {
  const std::chrono::hh_mm_ss offset(offset_);
  return fmt::format("UTC{}{:02}:{:02}", offset.is_negative() ? '-' : '+', offset.hours().count(),
                     offset.minutes().count());
}

}  // namespace lanternhall::room
