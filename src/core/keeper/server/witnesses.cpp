#include "core/keeper/server/witnesses.h"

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
  Tally tally;
  for (const auto& [member, lead] : leads_) {
    const Duration behind = calendar.date() - (now.time_since_epoch() + lead);
    // A date from before the stop is wrong in either case.
    if (behind <= calendar.doubted() + kWrongZone)
      ++(behind <= kWrongZone ? tally.agree : tally.disagree);
  }
  return tally;
}

}  // namespace lanternhall::keeper
