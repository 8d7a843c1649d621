#pragma once

#include "core/boundary/requests.h"
#include "lanternhall/owner.h"

// The owner's errands. Each joins the call for a moment, and keeps nothing. They throw
// std::runtime_error, naming the cause. See lanternhall/owner.h.
namespace lanternhall {

OwnedCall create_as_owner(const NewCall& wishes);
void order_as_owner(const std::string& owner, const std::string& invite, const Request& order);

}  // namespace lanternhall
