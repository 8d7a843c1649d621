#pragma once

#include "core/log/replication/replication.h"

// How a call comes to use the Rules of a later release.
//
// Every call begins under rules that all releases since 0.6.0 know. Its host raises them, with a
// council entry, once everyone who takes part knows later ones. They are never lowered, so from
// then on a member of an earlier release is refused, and is told to upgrade.
namespace lanternhall::control {

// The rules that the host should name now, if they are later than those in force.
std::optional<Rules> rules_to_raise_to(const Replica& replica, const Replication& replication);

}  // namespace lanternhall::control
