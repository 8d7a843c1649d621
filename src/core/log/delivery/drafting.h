#pragma once

#include "core/log/replica/replica.h"

// Turns the application's requests into log entries.
namespace lanternhall::control {

// Returns nothing for a request that does not go through the log.
std::optional<EntryKind> entry_kind(const Request& request);
// Why the request is malformed, or empty.
std::string fault_in(const Request& request);
// The entry for a well-formed request, without an author, a number or a target.
Entry draft(const Request& request);

// Signs this member's choice in the vote that is open, for the text of its request.
Result<std::string> ballot_for(const Request& request, const Replica& replica);

// How sure this peer is that its ledger has everything that was committed when an order was given.
enum class Knowledge : uint8_t {
  kUnsure,
  kOfNeighbour,  // it has all that a neighbour has, and no host can say more
  kOfHost,       // it has all that the host had
};

// Fixes the identity that the order applies to, because a name can pass to someone else before the
// order is stored. `meant` is whoever had the name when the order was given, and is filled in here
// if that was not known. Returns kAccepted, or the reason for refusing the order, or nothing if the
// ledger may be too old to tell.
std::optional<Verdict> aim(Entry& order, const Request& request, Targets& meant,
                           Knowledge knowledge, const Ledger& ledger);

}  // namespace lanternhall::control
