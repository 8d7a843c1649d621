#pragma once

#include "core/boundary/requests.h"
#include "lanternhall/owner.h"

// The owner's errands. Each joins the call for a moment, and keeps nothing. They throw
// std::runtime_error, naming the cause. See lanternhall/owner.h.
namespace lanternhall {

OwnedCall create_as_owner(const NewCall& wishes);
// Returns the call as it is afterwards. Its link is waited for only if the invite is replaced.
OwnedCall order_as_owner(const std::string& owner, const std::string& invite, const Request& order);

}  // namespace lanternhall
