#pragma once

#include "core/log/replica/replica.h"

// Turns the application's requests into log entries.
namespace lanternhall::control {

// Nothing for a request that does not go through the log.
std::optional<EntryKind> entry_kind(const Request& request);
// Why the request is malformed, or empty.
std::string fault_in(const Request& request);
// The entry for a well-formed request, without an author, a number or a target.
Entry draft(const Request& request);

// Signs this member's choice in the vote that is open, for the text of its request.
Result<std::string> ballot_for(const Request& request, const Replica& replica);

// How much the ledger is known to hold of what was committed when an order was given.
enum class Knowledge : uint8_t {
  kUnsure,
  kOfNeighbour,  // all that a neighbour has, at a time when no host can say more
  kOfHost,       // all of it
};

// Names the identity on which the order falls, since a name can pass on before it is stored.
// `meant` is whom the name led to when the order was given, if anyone, and it may learn that.
// Returns kAccepted, or why the order is refused, or nothing if the ledger may be too old to tell.
std::optional<Verdict> aim(Entry& order, const Request& request, Targets& meant,
                           Knowledge knowledge, const Ledger& ledger);

}  // namespace lanternhall::control
