#pragma once

namespace lanternhall::demo {

// Puts a call through planned moves, an aborted move and two crashes, telling it on stdout.
// Returns whether every promise held.
bool run_story();

}  // namespace lanternhall::demo
