#include "core/log/replication/rules_in_common.h"

#include <utility>

namespace lanternhall::control {

std::optional<Rules> rules_to_raise_to(const Replica& replica, const Replication& replication) {
  // A link leads to the page of the release at which the servers were finalised. That page must be
  // able to join, and until then the operator may go back to the earlier release.
  Release oldest = std::min(this_release(), replication.keeper().view().finalised);
  const Ledger& ledger = replica.ledger();
  // With nothing uncommitted, no join is on its way, and members() has every member and voter.
  if (rules_of(oldest) <= ledger.rules() || ledger.applied() < replica.store.last())
    return std::nullopt;
  for (const Progress& member : replication.members()) oldest = std::min(oldest, member.release);
  // Whoever has only gone silent may be meeting out of reach, and would be told to upgrade on its
  // return. So it is waited for as long as its meeting's orders are, unless it knows the new rules.
  const auto may_return = [&](const auto& each) {
    const Device& device = each.second;
    const bool is_long_gone =
        device.gone_ms != 0
            ? std::cmp_greater((replica.wall_clock() - keeper::kOrdersEndAfter) / 1ms,
                               device.gone_ms)
            : replica.now() - replica.started > keeper::kOrdersEndAfter;
    return ledger.is_only_silent(device) && device.known_rules < rules_of(oldest) && !is_long_gone;
  };
  if (rules_of(oldest) <= ledger.rules() || std::ranges::any_of(ledger.devices(), may_return))
    return std::nullopt;
  return rules_of(oldest);
}

}  // namespace lanternhall::control
