#include "scenario/plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <numeric>
#include <optional>

#include "core/keeper/wire/authority.h"

namespace lanternhall::scenario {
namespace {

// A position drawn by weight among those that `allowed` passes, if any of them has a weight.
template <class Item, class Allowed>
std::optional<size_t> draw_weighted(const std::vector<Item>& items, Random& random,
                                    Allowed allowed) {
  std::optional<size_t> drawn;
  double total = 0;
  for (size_t i = 0; i < items.size(); ++i) {
    if (!allowed(i) || items[i].weight <= 0) continue;
    total += items[i].weight;
    if (random.chance(items[i].weight / total)) drawn = i;
  }
  return drawn;
}

// Up to `count` of the nodes, in order.
std::vector<NodeId> draw_some(std::vector<NodeId> nodes, size_t count, Random random) {
  while (nodes.size() > count) nodes.erase(nodes.begin() + random.below(nodes.size()));
  return nodes;
}

std::string name_of(NodeId node) { return fmt::format("p{}", node); }

}  // namespace

check::RunPlan run_plan(const Scenario& scenario, std::string mode, double scale) {
  check::RunPlan plan{.mode = std::move(mode),
                      .scenario = scenario.name,
                      .seed = scenario.seed,
                      .scale = scale,
                      .duration_s = scenario.duration_s,
                      .inputs = scenario.digest};
  for (const CallGroup& group : scenario.groups) plan.groups.push_back(group.name);
  for (const Incident& incident : scenario.incidents) plan.events.push_back(incident.label);
  return plan;
}

CallPlan::CallPlan(const Scenario& scenario, CallId id)
    : scenario_(scenario), id_(id), seed_(derive(scenario.seed, {id.group, id.index})) {
  Random draws = random(Purpose::kCall);
  home_ = draw_weighted(scenario.regions, draws, [](size_t) { return true; }).value_or(0);
  arrivals_.resize(group().size.draw_whole(draws));
  for (size_t i = 1; i < arrivals_.size(); ++i)
    arrivals_[i] += draws.between(0s, scenario.join_window());
  std::ranges::sort(arrivals_);
  const double begins_s = scenario.calls_begin_over_s * random(Purpose::kCall, 1).unit();
  for (Time& arrival : arrivals_) arrival += from_seconds(begins_s);

  std::vector<NodeId> everyone(founders());
  std::iota(everyone.begin(), everyone.end(), 0);
  std::erase_if(everyone, [this](NodeId node) { return data_use(node) != DataUse::kNormal; });
  cameras_ = draw_some(everyone, group().cameras.draw_whole(draws), random(Purpose::kCameras));
}

bool CallPlan::has_camera(NodeId node) const {
  if (node < founders()) return std::ranges::binary_search(cameras_, node);
  return node != kNoNode && group().newcomers_have_cameras && data_use(node) == DataUse::kNormal &&
         random(Purpose::kCameras, node, 3).below(founders()) < cameras_.size();
}

std::vector<NodeId> CallPlan::pins_of(NodeId node) const {
  std::vector<NodeId> others = cameras_;
  std::erase(others, node);
  return draw_some(others, group().pins, random(Purpose::kCameras, node, 2));
}

DataUse CallPlan::data_use(NodeId node) const {
  const double saving = group().savers + group().listeners;
  if (saving == 0 || draw_member(node).client != Client::kPhone) return DataUse::kNormal;
  const double draw = random(Purpose::kDataUse, node).unit();
  if (draw >= saving) return DataUse::kNormal;
  return draw < group().savers ? DataUse::kSaver : DataUse::kSoundOnly;
}

Watching CallPlan::watching(NodeId node) const {
  Watching watching{.tiles = group().tiles, .data = data_use(node)};
  for (const NodeId pin : pins_of(node)) watching.pins.push_back(name_of(pin));
  return watching;
}

check::MemberTruth CallPlan::truth(NodeId node, const MemberPlan& member,
                                   const check::Access& access) const {
  return {.name = member.name,
          .access = access,
          .camera = has_camera(node),
          .pins = pins_of(node),
          .max_children = member.max_children,
          .data_use = data_use(node),
          .is_service = member.is_service || member.relay_only};
}

check::CallTruth CallPlan::truth() const {
  return {
      .number = number_of(id_, scenario_.groups.size()),
      .group = static_cast<uint32_t>(id_.group),
      .floors = group().speakers,
      .audio_kbps = group().audio_kbps,
      .video_kbps = group().layers_kbps.empty() ? group().video_kbps : group().layers_kbps.front(),
      .layered = !group().layers_kbps.empty(),
      .tiles = group().tiles,
      .fps = group().fps,
      .max_children = group().max_children,
      .council = scenario_.council,
      .measured_from = scenario_.measured_from(),
      .measured_until = scenario_.end()};
}

MemberPlan CallPlan::draw_member(NodeId node) const {
  Random draws = random(Purpose::kMember, node, 1);
  const std::vector<size_t>& listed = group().links;
  const auto allowed = [&](size_t link) {
    return listed.empty() || std::ranges::find(listed, link) != listed.end();
  };
  return draw_member(node, draw_weighted(scenario_.links, draws, allowed).value_or(0));
}

MemberPlan CallPlan::draw_member(NodeId node, size_t link) const {
  Random draws = random(Purpose::kMember, node);
  MemberPlan member{.name = name_of(node), .region = home_, .link = link};
  if (!draws.chance(group().home_share)) {
    const auto away = [&](size_t region) { return region != home_; };
    member.region = draw_weighted(scenario_.regions, draws, away).value_or(home_);
  }
  const LinkKind& kind = scenario_.links[link];
  const double claim =
      std::min<double>(kind.up_kbps * kind.claim.draw(draws), std::numeric_limits<uint32_t>::max());
  member.claimed_kbps = scenario_.told.uplink ? static_cast<uint32_t>(claim) : 0;
  member.max_children = group().max_children;
  member.drift_ppm = Range{-scenario_.clock_drift_ppm, scenario_.clock_drift_ppm}.draw(draws);
  member.household = kind.household.draw_whole(draws);
  if (draws.chance(group().pages)) {
    member.client = draws.chance(group().phones)   ? Client::kPhone
                    : draws.chance(group().hidden) ? Client::kHiddenTab
                                                   : Client::kTab;
  }
  return member;
}

PeerConfig CallPlan::config(NodeId node, const MemberPlan& member, uint32_t run) const {
  return {.call_secret = draw_secret(random(Purpose::kSecret)),
          .beacon = draw_secret(random(Purpose::kSecret, 1)),
          .identity = draw_secret(random(Purpose::kIdentity, node)),
          .entropy = draw_secret(random(Purpose::kEntropy, node, run)),
          .creates_call = node == 0 && run == 0,
          .council = scenario_.council,
          .relay_only = member.relay_only,
          .is_service = member.is_service,
          .name = member.name,
          .region = scenario_.told.region ? scenario_.regions[member.region].name : "",
          .uplink_kbps = member.claimed_kbps,
          .max_children = member.max_children};
}

DeedId CallPlan::deed(const CipherSuite& suite, const std::optional<PublicKey>& owner) const {
  const PublicKey founder = suite.signing_key(draw_secret(random(Purpose::kIdentity, 0))).key;
  return keeper::id_of(suite, {owner.value_or(founder), suite.member_id(founder)});
}

MemberPlan Households::house(NodeId node, MemberPlan member) {
  Vacancy& vacancy = check::grown(by_link_, member.link);
  if (vacancy.rooms == 0 || (member.keeps_region && member.region != vacancy.region)) {
    vacancy = {node, member.region, member.household - 1};
    return member;
  }
  --vacancy.rooms;
  member.region = vacancy.region;
  member.lives_with = vacancy.founder;
  return member;
}

}  // namespace lanternhall::scenario
