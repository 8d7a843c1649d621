#include "support/diary.h"

#include <algorithm>
#include <map>
#include <tuple>

namespace lanternhall::story {
namespace {

constexpr Duration kOnTime = 400ms;

auto name_of(const check::Stamp& stamp) {
  return std::tuple(stamp.floor, stamp.kind, stamp.number);
}

}  // namespace

Duration Diary::longest_gap(uint8_t floor, Time since, Time now) const {
  Duration longest{};
  const Arrival* newest = nullptr;
  for (const Arrival& arrival : arrivals) {
    const check::Stamp& stamp = arrival.stamp;
    if (stamp.floor != floor || stamp.kind != MediaKind::kAudio) continue;
    if (arrival.time - stamp.captured > kOnTime) continue;
    if (newest && stamp.number <= newest->stamp.number) continue;
    longest = std::max(longest,
                       arrival.time > since ? arrival.time - (newest ? newest->time : since) : 0us);
    newest = &arrival;
  }
  return std::max(longest, now - (newest ? newest->time : since));
}

size_t Diary::missed(const std::vector<check::Stamp>& captured) const {
  std::map<decltype(name_of({})), size_t> parts;
  for (const Arrival& arrival : arrivals) ++parts[name_of(arrival.stamp)];
  return std::ranges::count_if(
      captured, [&](const check::Stamp& stamp) { return parts[name_of(stamp)] < stamp.parts; });
}

}  // namespace lanternhall::story
