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

}  // namespace lanternhall::control
