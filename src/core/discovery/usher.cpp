#include "core/discovery/usher.h"

#include <algorithm>
#include <cmath>

namespace lanternhall::discovery {
namespace {

// Time for one request to each server.
constexpr Duration kTurnLasts = 300ms;
// So many newcomers at once are a crowd.
constexpr size_t kManyCallers = 6;
// Once a newcomer has been turned away twice, all but so many are taken by lot.
constexpr Duration kBacklog = 1500ms;
constexpr size_t kTakenForCertain = 2;
constexpr Duration kTellOfCrowdEvery = 1s;
// Everyone who waits has called again by then.
constexpr Duration kWaitRememberedFor = 1s;
// Some pages can reach nobody, and must not keep the whole call dialling.
constexpr Duration kTellOfStrandedEvery = 10s;
constexpr Duration kBetweenTurnsForStranded = 60ms;

}  // namespace

// This also counts those whose dials begin a moment later.
size_t Usher::callers() const {
  return std::ranges::count_if(directory_.links(), [this](const auto& link) {
    return link->stage == link::Stage::kStranger && link->profile().page &&
           context_.now - link->listed_at < link::Demand::kDialTakes;
  });
}

// The longer a newcomer has waited, the more of this peer's dials are open to it.
bool Usher::takes(const link::Identity::Note& newcomer) {
  const Time now = context_.now;
  if (!newcomer.card.details.profile.page && !identity_.details().profile.page) return true;
  if (std::ranges::count(directory_.tags(), tag_of(newcomer.card.credentials.boot)) > 0)
    return true;
  const size_t busy = callers();
  if (busy + 1 >= kManyCallers &&
      directory_.members() + busy >= link::Directory::kLargestMeshOfAPage)
    on_crowd(link::Crowd::kArriving);
  const Duration waited = newcomer.standing.waited();
  if (waited >= longest_wait_ || now - longest_wait_seen_at_ > kWaitRememberedFor) {
    longest_wait_ = waited;
    longest_wait_seen_at_ = now;
  }
  const double share = to_ms(waited + 1s) / to_ms(longest_wait_ + 1s);
  if (static_cast<double>(busy) >= share * static_cast<double>(dials_.most())) {
    on_crowd(link::Crowd::kQueueing);
    return false;
  }
  // All who are listed would fill up with the same newcomers. Both servers' introductions get the
  // same answer.
  Random lot(static_cast<uint64_t>(newcomer.card.credentials.boot) +
             static_cast<uint64_t>(identity_.contact().boot) + newcomer.standing.ticks);
  return !directory_.has_queue() || longest_wait_ < kBacklog || context_.place.is_root ||
         busy < kTakenForCertain || lot.chance(0.5);
}

// Probes carry the news.
void Usher::on_crowd(link::Crowd crowd) {
  const bool is_news = crowd > directory_.crowd_seen();
  directory_.on_crowd_seen(crowd);
  if (directory_.is_large() || (!is_news && context_.now - told_of_crowd_at_ < kTellOfCrowdEvery))
    return;
  told_of_crowd_at_ = context_.now;
  for (const auto& link : directory_.links()) {
    if (directory_.in_touch(*link) && link->route.direct()) paths_.probe_now(*link);
  }
}

void Usher::on_caller(const link::Link& caller) {
  const Profile& own = identity_.details().profile;
  const bool is_in_vain =
      !can_meet(own, caller.profile()) ||
      (context_.now - caller.since >= kStrandedAfter && !directory_.is_crowded());
  if (caller.stage == link::Stage::kStranger && (caller.profile().page || own.page) && is_in_vain)
    on_stranded();
}

void Usher::on_stranded() {
  const Time now = context_.now;
  if (now - told_of_stranded_at_ < kTellOfStrandedEvery || directory_.is_large() ||
      context_.place.source == kNobody) {
    return;
  }
  told_of_stranded_at_ = now;
  for (const auto& link : directory_.links()) {
    if (directory_.in_touch(*link) && link->route.direct())
      sender_.send(*link, link->route, link::LinkMessage(link::Kind::kStranded));
  }
  const Duration round = kBetweenTurnsForStranded * static_cast<int>(directory_.members());
  strandeds_turn_ = now + kTurnLasts + context_.random.between({}, round);
}

// The whole call takes some twenty turns a second, whatever its size. Most go to members who are
// near the root and have the strength to relay.
Duration Usher::between_turns() const {
  constexpr Duration kForEachMember = 15ms;
  constexpr double kUsualChildren = 5;
  constexpr double kRarerForEachHop = 4;
  constexpr double kRarerIfFrail = 3;
  const auto members = static_cast<double>(directory_.members());
  const double usual_depth = std::log(members) / std::log(kUsualChildren);
  const double rarity = std::pow(kRarerForEachHop, context_.place.depth - usual_depth) *
                        std::pow(kRarerIfFrail, frailty_of(identity_.details().profile));
  return scaled(kForEachMember, members * rarity);
}

bool Usher::is_wanted_by_crowd(bool is_host) {
  const Time now = context_.now;
  const Place& place = context_.place;
  const bool has_other_work = place.is_root || is_host || place.backup == identity_.contact().id;
  // While others queue, a newcomer that has a connection need not wait for its feed. That will have
  // come before a further connection is up.
  const bool may_be_unfed = directory_.has_queue() && place.epoch == Epoch{};
  if (!directory_.is_crowded() || (place.source == kNobody && !may_be_unfed) || has_other_work ||
      context_.saves_data() || identity_.details().profile.lag_ms > 0) {
    crowds_turn_ = kNever;
    return false;
  }
  if (crowds_turn_ == kNever)
    crowds_turn_ = now - kTurnLasts + context_.random.between({}, between_turns());
  if (directory_.has_queue())
    crowds_turn_ = std::min(crowds_turn_, turn_began_ + link::Demand::kDialTakes);
  // A newcomer calls several members, and needs a slot at only one.
  if (now < crowds_turn_ || callers() >= std::min(size_t{2} * place.vacancies, dials_.most() / 2)) {
    return false;
  }
  crowds_turn_ = now + context_.random.jittered(between_turns());
  return true;
}

bool Usher::begins_turn(bool is_host) {
  const bool is_for_stranded = context_.now >= strandeds_turn_;
  if (!is_for_stranded && !is_wanted_by_crowd(is_host)) return false;
  if (is_for_stranded) strandeds_turn_ = kNever;
  is_for_stranded_ = is_for_stranded;
  turn_began_ = context_.now;
  return true;
}

bool Usher::has_turn() const { return context_.now - turn_began_ < kTurnLasts; }

}  // namespace lanternhall::discovery
