#pragma once

#include "core/boundary/requests.h"
#include "core/membership/ledger.h"

namespace lanternhall::control {

// Finds whom a moderator who has seen this ledger means by the name in an order. That is the member
// who has that name or one like it, or else such a visitor, or else whoever had the name last. For
// an unban, it is the banned member with that name who joined last. The result is empty if there is
// nobody.
Targets targets_of(const Request& order, const Ledger& ledger);
// Those who left muted under that name or one like it. A mute passes to whoever next has the name,
// so it has to end for all of them.
Targets muted_namesakes(std::string_view name, const Targets& besides, const Ledger& ledger);

// The member's own spelling of a name that it has or had. Its latest name, if it had none like it.
std::string_view name_as_held(const Member& member, std::string_view typed, const Ledger& ledger);

// The orders that its author must sign for this one, in their sequence. A kick or a demotion falls
// on the person, and the keeper takes the role from a promoted device only for a signature that
// names it. So each of those is demoted first. The last order's verdict is the request's answer.
std::vector<Entry> orders_for_person(const Entry& order, const Ledger& ledger);

// What a host logs before a kick that the ledger will accept. An entry has room for only a few
// changes at the keeper, so each of the person's other devices is barred by an entry of its own.
std::vector<Entry> refusals_before(const Entry& kick, const Ledger& ledger);

}  // namespace lanternhall::control
