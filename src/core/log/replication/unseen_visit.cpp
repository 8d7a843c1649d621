#include "core/log/replication/unseen_visit.h"

namespace lanternhall::control {

bool may_be_reopened_unseen(const Replica& replica, const Replication& replication) {
  constexpr Duration kReopensUnaskedWithin = 10s;
  const Ledger& ledger = replica.ledger();
  const Position arrived = replica.snapshots.arrival_of(replica.id());
  if (ledger.rules() >= Rules::kFourth || arrived <= ledger.meeting_began() ||
      !replica.store.is_kept() || replication.keeper().view().servers > 1)
    return false;
  // That reopening waits for the moderators whom it knows, but the owner may never have joined.
  const Device* host = ledger.device(replica.id());
  if (!host || (host->is_appointed() && host->reads_after < ledger.meeting_began())) return false;
  bool has_moderator = false;
  bool is_recent = false;
  for (const Progress& member : replication.members()) {
    const Device* device = ledger.device(member.run.member);
    if (!device || device->incarnation > ledger.meeting_began()) continue;
    if (member.commit >= arrived) return false;
    has_moderator |= device->is_appointed();
    is_recent |= member.absence(replica.now()) < kReopensUnaskedWithin;
  }
  return has_moderator && is_recent;
}

}  // namespace lanternhall::control
