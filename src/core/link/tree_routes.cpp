#include "core/link/tree_routes.h"

namespace lanternhall::link {
namespace {

// Several reports in a row may be lost.
constexpr Duration kRouteHoldsFor = 4500ms;
constexpr double kShareForCrossings = 0.25;
constexpr Duration kBurst = 300ms;

}  // namespace

void TreeRoutes::learn(MemberId member, MemberId neighbour) {
  if (came_by_.size() > Directory::kMaxLinks) {
    came_by_.erase(
        std::ranges::min_element(came_by_, {}, [](const auto& each) { return each.second.at; }));
  }
  came_by_[member] = {neighbour, context_.now};
}

bool TreeRoutes::has_room(size_t bytes, uint32_t uplink_kbps) {
  const double kbps = kShareForCrossings * std::max(uplink_kbps, 1U);
  return crossings_.take(context_.now, scaled(8ms, static_cast<double>(bytes) / kbps), kBurst);
}

MemberId TreeRoutes::next_hop(MemberId to, MemberId from) const {
  const Place& place = context_.place;
  const bool is_fed = place.source != kNobody;
  const auto will_do = [&](MemberId member) {
    const Contact* contact = directory_.contact_of(member);
    return contact != nullptr && contact->path == Path::kDirect && member != from && member != to &&
           (is_fed || member != place.parent);
  };
  const auto learned = [&](MemberId member) {
    const auto known = came_by_.find(member);
    const bool holds = known != came_by_.end() && context_.now - known->second.at < kRouteHoldsFor;
    return holds && will_do(known->second.neighbour) ? known->second.neighbour : kNobody;
  };
  // The way to the root follows the tree as it is now, and so renews all the ways back.
  if (const MemberId next = learned(to); next != kNobody && to != place.root) return next;
  // A datagram that came from above is not sent back up, since it would only come down again.
  if (from != kNobody && (from == place.source || from == place.parent)) return kNobody;
  for (const MemberId above : {place.source, place.parent, place.standby}) {
    if (will_do(above)) return above;
  }
  if (const MemberId next = learned(to); next != kNobody && place.epoch == Epoch{}) return next;
  // A newcomer's other neighbours may be newcomers too.
  const auto links = directory_.links();
  const auto link = std::ranges::find(links, to, [](const auto& each) { return each->id; });
  if (link == links.end() || place.is_root) return kNobody;
  const MemberId introducer = (*link)->introducer;
  return will_do(introducer) ? introducer : learned(introducer);
}

}  // namespace lanternhall::link
