#pragma once

#include "core/boundary/requests.h"
#include "core/log/ledger.h"

namespace lanternhall::control {

// Whom a moderator who has seen this ledger means by an order's name: the member who has that name
// or one like it, or else whoever had it last. Empty if nobody has had it.
Targets targets_of(const Request& order, const Ledger& ledger);

}  // namespace lanternhall::control
