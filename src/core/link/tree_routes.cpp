#include "core/link/tree_routes.h"

namespace lanternhall::link {
namespace {

// Several reports in a row may be lost.
constexpr Duration kRouteHoldsFor = 4500ms;

}  // namespace

void TreeRoutes::learn(MemberId member, MemberId neighbour) {
  if (came_by_.size() > Directory::kMaxLinks) {
    came_by_.erase(
        std::ranges::min_element(came_by_, {}, [](const auto& each) { return each.second.at; }));
  }
  came_by_[member] = {neighbour, context_.now};
}

MemberId TreeRoutes::next_hop(MemberId to, MemberId from) const {
  const Place& place = context_.place;
  const bool is_fed = place.source != kNobody;
  const auto will_do = [&](MemberId member) {
    const Contact* contact = directory_.contact_of(member);
    return contact != nullptr && contact->path == Path::kDirect && member != from && member != to &&
           (is_fed || member != place.parent);
  };
  // The way to the root follows the tree as it is now, and so renews all the ways back.
  if (const auto known = came_by_.find(to); known != came_by_.end() && to != place.root) {
    const auto [neighbour, at] = known->second;
    if (context_.now - at < kRouteHoldsFor && will_do(neighbour)) return neighbour;
  }
  // It would only come down again.
  if (from != kNobody && (from == place.source || from == place.parent)) return kNobody;
  for (const MemberId above : {place.source, place.parent, place.standby}) {
    if (will_do(above)) return above;
  }
  return kNobody;
}

}  // namespace lanternhall::link
