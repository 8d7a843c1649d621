#include "core/link/dials.h"

#include <algorithm>

namespace lanternhall::link {

namespace {

constexpr uint32_t kFewest = 3;
constexpr int kRoundTripsOfADial = 6;
constexpr Duration kLongestDial = 5s;

}  // namespace

bool Dials::is_under_way(const Link& link) const {
  const bool is_up = directory_.in_touch(link) && link.route.direct();
  const Duration lasted = context_.now - link.demand.dialled_at;
  if (is_up || lasted >= kLongestDial) return false;
  // Behind a queue each of its round trips takes longer, and its checks are repeated meanwhile.
  const bool is_slow = link.stage == Stage::kCurrent &&
                       lasted < kRoundTripsOfADial * directory_.contact(link).round_trip;
  return lasted < Demand::kDialTakes || is_slow;
}

size_t Dials::under_way() const {
  return std::ranges::count_if(directory_.links(),
                               [this](const auto& link) { return is_under_way(*link); });
}

size_t Dials::most() const {
  constexpr uint32_t kKbpsForADial = 150;
  const Profile& own = identity_.details().profile;
  const uint32_t most = !own.page ? kNoLimit : context_.last_resort ? 8 : 16;
  const uint32_t kbps = std::min(own.uplink_kbps != 0 ? own.uplink_kbps : kNoLimit,
                                 own.downlink_kbps != 0 ? own.downlink_kbps : kNoLimit);
  return std::clamp(kbps / kKbpsForADial, kFewest, most);
}

bool Dials::admit(Link& link) {
  const bool is_dear = link.profile().page || identity_.details().profile.page;
  const bool was_up = link.stage == Stage::kCurrent && link.route.direct();
  if (!is_dear || was_up || is_under_way(link)) return true;
  const bool lags = identity_.details().profile.lag_ms > 0;
  if (!directory_.needs_direct(link) && under_way() >= (lags ? kFewest : most())) return false;
  link.demand.dialled_at = context_.now;
  return true;
}

bool Dials::admit_ticket(Link& link) {
  last_ticket_at_ = context_.now;
  return admit(link);
}

}  // namespace lanternhall::link
