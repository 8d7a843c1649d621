#include "core/link/neighbours.h"

#include <algorithm>
#include <utility>

namespace lanternhall::link {
namespace {

// A browser takes up to a second at 20% loss, and a hidden one a second more.
constexpr Duration kConnectWithin = 2500ms;
constexpr Duration kFailureHoldsFor = 1min;
// After this many failures in a row, this peer's own network is probably the cause.
constexpr uint32_t kFailuresToGiveUp = 3;
constexpr Duration kIdleAfter = 1s;

}  // namespace

// A page leaves room for two more, so that it holds no more than in its largest full mesh.
Neighbours::Bounds Neighbours::bounds() const {
  // Even an idle connection costs a megabyte an hour.
  if (context_.saves_data()) return {2, 4};
  return identity_.details().profile.page ? Bounds{6, Directory::kLargestMeshOfAPage - 3}
                                          : Bounds{12, 24};
}

void Neighbours::review() {
  if (!std::exchange(was_sparse_, directory_.is_sparse()) && !was_sparse_) return;
  size_t needed = 0;
  size_t hopeful = 0;
  std::vector<Link*> spares;
  std::vector<Link*> unreached;
  for (const auto& link : directory_.links()) {
    if (link->stage == Stage::kCurrent) note_outcome(*link);
    follow_demand(*link);
    if (link->stage > Stage::kCurrent) continue;
    const bool in_demand = directory_.is_in_demand(*link);
    const Time unmet_since = link->demand.unmet_since;
    hopeful +=
        is_direct(*link) || (unmet_since != kNever && context_.now - unmet_since < kConnectWithin);
    if (!directory_.is_on_demand(*link)) continue;
    needed += in_demand;
    if (in_demand || link->stage != Stage::kCurrent) continue;
    if (link->route.direct()) {
      spares.push_back(link.get());
    } else if (paths_.is_called_in_vain(*link) && !directory_.is_crowded()) {
      unreached.push_back(link.get());
    }
  }
  const auto [fewest, kept] = bounds();
  // No relay may be left between the two, as in a part of the call that has lost the hubs.
  for (; !unreached.empty() && needed < kept - 2; ++needed) {
    std::swap(unreached.back(), unreached[context_.random.below(unreached.size())]);
    paths_.need_direct(*unreached.back());
    unreached.pop_back();
  }
  if (const size_t held = needed + spares.size(); held > kept) {
    close_spares(std::move(spares), held - kept);
  } else if (hopeful < fewest && !is_arriving()) {
    open_spares(std::min(fewest - hopeful, kept - held));
  }
}

// Each new link costs the hubs some relaying, which a crowd of newcomers needs for getting in.
bool Neighbours::is_arriving() const {
  if (identity_.details().profile.page && directory_.waits_for_crowd()) return true;
  return directory_.routes_along_tree() && directory_.contacts().size() < directory_.members() / 2;
}

void Neighbours::follow_demand(Link& link) {
  Demand& demand = link.demand;
  if (link.stage > Stage::kCurrent) demand.until = kLongAgo;
  if (!directory_.in_touch(link)) demand.there = false;
  // A page can take few newcomers at a time, so they keep their anchors only until they are fed.
  if ((directory_.routes_along_tree() || directory_.is_crowded()) && link.listed_at != kLongAgo &&
      is_direct(link) &&
      (context_.place.epoch == Epoch{} || demand.until == link.listed_at + Demand::kLasts)) {
    demand.until = context_.now + kIdleAfter / 2;
  }
  // A port hunt goes by the two cards, which must therefore be kept up to date.
  if (identity_.details().profile.partners.names(link.boot()) && link.stage <= Stage::kCurrent)
    paths_.need_direct(link);
  if (link.stage == Stage::kCurrent) paths_.tell_demand(link);
  const bool has_route = link.stage == Stage::kCurrent && link.route.direct();
  if (!has_route && !directory_.is_in_demand(link) && std::exchange(demand.sought, false))
    carrier_.disconnect(link);
}

void Neighbours::note_outcome(Link& link) {
  const Time now = context_.now;
  Demand& demand = link.demand;
  Contact& contact = directory_.contact(link);
  if (is_direct(link)) {
    if (std::exchange(demand.unmet_since, kNever) != kNever) failures_in_a_row_ = 0;
    demand.failed_at = kLongAgo;
  } else if (demand.unmet_since <= now - kConnectWithin) {
    // A member that is not heard through a relay either may simply be gone, so it does not count as
    // a failure to connect.
    if (contact.last_heard > demand.unmet_since && now - demand.failed_at >= kFailureHoldsFor) {
      demand.failed_at = now;
      ++failures_in_a_row_;
    }
    if (!directory_.needs_direct(link)) demand.unmet_since = kNever;
  }
  contact.connectable = paths_.is_connectable(link) && failures_in_a_row_ < kFailuresToGiveUp &&
                        now - demand.failed_at >= kFailureHoldsFor;
}

void Neighbours::close_spares(std::vector<Link*> spares, size_t count) {
  std::ranges::sort(spares, {}, [&](const Link* link) {
    return std::tuple(is_direct(*link), context_.now - link->last_used < kIdleAfter,
                      link->demand.until, link->id);
  });
  for (Link* link : std::span(spares).first(std::min(count, spares.size()))) paths_.close(*link);
}

// Spare links are chosen at random, so that no member is everybody's choice.
void Neighbours::open_spares(size_t count) {
  std::vector<Link*> choice;
  for (const auto& link : directory_.links()) {
    if (paths_.is_connectable(*link) && !directory_.is_in_demand(*link) &&
        !link->profile().saves_data && context_.now - link->demand.failed_at >= kFailureHoldsFor) {
      choice.push_back(link.get());
    }
  }
  for (; count > 0 && !choice.empty(); --count) {
    std::swap(choice.back(), choice[context_.random.below(choice.size())]);
    paths_.need_direct(*choice.back());
    choice.pop_back();
  }
}

}  // namespace lanternhall::link
