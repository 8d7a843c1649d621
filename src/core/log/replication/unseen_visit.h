#pragma once

#include "core/log/replication/replication.h"

namespace lanternhall::control {

// This peer has come as the meeting fell silent, and hosts in its place. If a lone server lost the
// call now, a moderator there who runs release 0.6.0 would reopen it unasked, knowing nothing of
// this visit. So no request may be acknowledged until one of that meeting has seen this peer join,
// or it would be too late for that. Later releases ask the keeper who hosted last instead.
bool may_be_reopened_unseen(const Replica& replica, const Replication& replication);

}  // namespace lanternhall::control
