#include "core/keeper/server/witnesses.h"

#include <algorithm>
#include <mutex>

namespace lanternhall::keeper {
namespace {

constexpr size_t kMostWitnesses = 32;
constexpr Duration kWrongZone = 14h;

}  // namespace

void Witnesses::hear(Time now, MemberId member, Duration date) {
  const std::lock_guard lock(mutex_);
  std::erase_if(leads_, [member](const auto& lead) { return lead.first == member; });
  if (leads_.size() == kMostWitnesses) leads_.erase(leads_.begin());
  leads_.emplace_back(member, date - now.time_since_epoch());
}

Witnesses::Tally Witnesses::tally(Time now, const Calendar& calendar) {
  const std::lock_guard lock(mutex_);
  std::vector<Duration> lags{Duration{}};  // with the server's own
  for (const auto& [member, lead] : leads_) {
    const Duration lag = calendar.date() - (now.time_since_epoch() + lead);
    // A date from long before the stop is wrong in either case.
    if (lag <= 2 * calendar.doubted() + kWrongZone)
      lags.push_back(lag <= kWrongZone ? Duration{} : lag);
  }
  if (lags.size() == 1) return {};
  std::ranges::sort(lags);
  return {lags[lags.size() / 2], lags[(lags.size() - 1) / 2]};
}

}  // namespace lanternhall::keeper
