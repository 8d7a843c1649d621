#pragma once

#include "core/boundary/requests.h"
#include "core/membership/ledger.h"

namespace lanternhall::control {

// Whom a moderator who has seen this ledger means by an order's name: the member who has that name
// or one like it, or else a visitor who has, or else whoever had it last. An unban means the last
// to join of the banned who had it. Empty if there is nobody.
Targets targets_of(const Request& order, const Ledger& ledger);
// Those who left muted under that name or one like it. A mute passes to whoever next has the name,
// so it has to end for all of them.
Targets muted_namesakes(std::string_view name, const Targets& besides, const Ledger& ledger);

// The member's own spelling of a name that it has or had. Its latest name, if it had none like it.
std::string_view name_as_held(const Member& member, std::string_view typed, const Ledger& ledger);

}  // namespace lanternhall::control
