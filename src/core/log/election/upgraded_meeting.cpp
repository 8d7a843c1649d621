#include "core/log/election/upgraded_meeting.h"

namespace lanternhall::control {
namespace {

using keeper::kMeetingEndsAfter;

constexpr Duration kLongestLull = 6h;

}  // namespace

Carryover carryover_at_upgrade(Replica& replica) {
  const Ledger& ledger = replica.whole_ledger();
  const LogStore& store = replica.store;
  if (ledger.rules() != Rules::kFirst || store.imported()) return Carryover::kNothing;
  Duration last_entry{};
  Position ended = 0;  // by an order, which marked no boundary in that release
  for (Position at = std::max(store.base(), ledger.meeting_began()) + 1; at <= store.last(); ++at) {
    const Entry entry = store.entry_at(at);
    if (entry.time_ms != 0) last_entry = entry.time_ms * 1ms;
    if (entry.kind == EntryKind::kEnd) ended = at;
  }
  const auto is_within = [&](Duration time, Duration date) {
    return std::chrono::abs(replica.wall_clock() - date) < time;
  };
  const Account* own = ledger.account(replica.id());
  const bool had_host = is_within(kMeetingEndsAfter, last_entry);
  if (!own || own->presence != Presence::kPresent || own->incarnation < ended)
    return had_host && ended == 0 ? Carryover::kOrders : Carryover::kNothing;
  const bool servers_are_new = replica.keeper.open().view().uptime < kMeetingEndsAfter;
  if (had_host) return ended == 0 ? Carryover::kOrdersAndChat : Carryover::kOrders;
  // A quiet meeting whose members were killed left the same files as one that had ended.
  return servers_are_new && is_within(kLongestLull, last_entry) ? Carryover::kOrders
                                                                : Carryover::kNothing;
}

}  // namespace lanternhall::control
