#pragma once

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// How much goes on of a meeting that release 0.5.0 began, whose servers stored nothing of its
// hosts.
enum class Carryover : uint8_t { kNothing, kOrders, kOrdersAndChat };

// For the winner of an election who would otherwise end that meeting.
Carryover carryover_at_upgrade(Replica& replica);

}  // namespace lanternhall::control
