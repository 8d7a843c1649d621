#include "core/tree/referrals.h"

#include "core/tree/planning/planner.h"

namespace lanternhall::tree {
namespace {

constexpr Duration kMapServesFor = 100ms;
// By then a newcomer has reported its parent, or has asked again.
constexpr Duration kArrivesWithin = 1s;
constexpr ptrdiff_t kCrowd = 10;

// This many newcomers would all pick the same parents from the map, and ask for them through the
// root. So the root assigns them. A few do better by themselves, since they first try the members
// to which they are already connected.
bool is_crowded(const Transport& transport, const Survey& survey) {
  const auto waits = [&](const Contact& contact) {
    return contact.profile.page && contact.path != Path::kNone &&
           survey.parent_of(contact.id) == kNobody;
  };
  return std::ranges::count_if(transport.contacts(), waits) >= kCrowd;
}

}  // namespace

// Sometimes names the second best parent, so that children who were refused together do not compete
// again.
MemberId Referrals::refer(MemberId child) {
  const TreeMap map = survey_.map();
  const int node = map.index_of(child);
  if (node == TreeMap::kNone) return kNobody;
  std::vector<Candidate> ranked = rank_new_parents(map, child, {}, upstream_.root());
  std::erase_if(ranked, [&](const Candidate& other) {
    return !other.has_room || !other.trip || other.id == around_.self() ||
           map.index_of(other.id) == map[node].parent;
  });
  if (ranked.empty()) return kNobody;
  return ranked[ranked.size() > 1 && around_.context.random.chance(0.3) ? 1 : 0].id;
}

void Referrals::on(MemberId from, const Hail& hail) {
  const auto known = std::ranges::find(promised_, from, &Promised::child);
  const bool is_answered =
      known != promised_.end() && around_.now() - known->at < kArrivesWithin / 3;
  if (hail.position.label.epoch == Epoch{} && !is_answered) on(from, ReferralAsk{});
}

void Referrals::on(MemberId from, const ReferralAsk& ask) {
  if (!upstream_.is_root()) return;
  if (!around_.transport.is_large_call() && !around_.transport.is_crowded() &&
      std::ranges::count(promised_, from, &Promised::child) == 0 &&
      !is_crowded(around_.transport, survey_)) {
    return;
  }
  const MemberId adopter = adopter_for(from, ask.failed);
  if (adopter == kNobody) return;
  // With each other's cards they can connect even if no member relays between them.
  around_.transport.introduce(adopter, from);
  around_.transport.introduce(from, adopter);
  around_.send(from, Referral{adopter});
}

// A hundred newcomers may ask before the map shows the first of them, so the root counts the slots
// that it has promised.
MemberId Referrals::adopter_for(MemberId newcomer, MemberId failed) {
  const Time now = around_.now();
  std::erase_if(promised_, [&](const Promised& old) {
    return now - old.at >= kArrivesWithin || (old.child == newcomer && old.adopter == failed);
  });
  if (const auto known = std::ranges::find(promised_, newcomer, &Promised::child);
      known != promised_.end()) {
    known->at = now;
    return known->adopter;
  }
  if (now - map_read_at_ >= kMapServesFor || map_->index_of(newcomer) == TreeMap::kNone) read_map();
  TreeMap& map = *map_;
  const int node = map.index_of(newcomer);
  if (node == TreeMap::kNone) return kNobody;
  const int adopter = plan_arrival(map, node, map.index_of(failed));
  if (adopter == TreeMap::kNone) return kNobody;
  map.reserve(std::array{std::pair(node, adopter)});
  promised_.push_back({newcomer, map[adopter].id, now});
  return map[adopter].id;
}

void Referrals::read_map() {
  map_read_at_ = around_.now();
  TreeMap& map = map_.emplace(survey_.map());
  std::vector<std::pair<int, int>> moves;
  for (const Promised& referral : promised_) {
    const int child = map.index_of(referral.child);
    if (child != TreeMap::kNone && !map.attached(child))
      moves.emplace_back(child, map.index_of(referral.adopter));
  }
  map.reserve(moves);
}

}  // namespace lanternhall::tree
