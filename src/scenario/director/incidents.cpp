#include "scenario/director/incidents.h"

#include <fmt/format.h>

#include <algorithm>

#include "scenario/file/words.h"

namespace lanternhall::scenario {
namespace {

enum Draw : uint8_t { kShare, kOffset, kRank, kVictim, kTrouble };

check::Blow blow_of(Action action) {
  switch (action) {
    case Action::kImpair:
    case Action::kBulk:
    case Action::kTransferHost:
    case Action::kChat:
      return check::Blow::kDisturbs;
    case Action::kMove:
      return check::Blow::kMoves;
    default:
      return check::Blow::kRemoves;
  }
}

bool strikes_the_link(Action action) {
  return action == Action::kImpair || action == Action::kPartition || action == Action::kRoam ||
         action == Action::kBulk;
}

// A bit for each that a partition leaves out of those that it keeps.
uint8_t servers_lost_in(const Incident& incident, uint64_t seed) {
  const size_t first = Random(derive(seed, {kVictim})).below(kRendezvousServers);
  uint8_t lost = 0;
  for (size_t n = incident.servers.value_or(kRendezvousServers); n < kRendezvousServers; ++n)
    lost |= 1U << (first + n) % kRendezvousServers;
  return lost;
}

std::optional<Time> time_of_round(const Scenario& scenario, const Incident& incident,
                                  uint32_t number) {
  const Time when =
      scenario.measured_from() + from_seconds(incident.at_s + incident.every_s * number);
  if (number > 0 && (incident.every_s <= 0 || when >= scenario.end())) return std::nullopt;
  return when;
}

Duration offset_in(const Incident& incident, uint64_t seed, uint64_t turn) {
  return Random(derive(seed, {kOffset, turn})).between(0s, from_seconds(incident.over_s));
}

Outage draw_outage(const Scenario& scenario, const Incident& incident, uint64_t seed, Time from) {
  Random draws(derive(seed, {kVictim}));
  Outage outage{from, from + from_seconds(incident.for_s.draw(draws)), {}, incident.disk};
  const uint32_t all = scenario.servers;
  const uint32_t count = std::min(incident.servers.value_or(all), all);
  const size_t first = count == all ? 0 : draws.below(all);
  for (size_t n = first; n < first + count; ++n) outage.servers.push_back(n % all);
  return outage;
}

std::optional<uint64_t> common_seed(const Scenario& scenario, uint32_t position, uint32_t number) {
  const Incident& incident = scenario.incidents[position];
  if (!scenario.shares_servers || incident.action != Action::kRendezvousDown || incident.group ||
      incident.share < 1)
    return std::nullopt;
  return derive(scenario.seed, {position, number});
}

}  // namespace

std::vector<Outage> common_outages(const Scenario& scenario) {
  std::vector<Outage> outages;
  for (uint32_t position = 0; position < scenario.incidents.size(); ++position) {
    const Incident& incident = scenario.incidents[position];
    for (uint32_t number = 0;; ++number) {
      const std::optional<Time> when = time_of_round(scenario, incident, number);
      const std::optional<uint64_t> seed = common_seed(scenario, position, number);
      if (!when || !seed) break;
      outages.push_back(
          draw_outage(scenario, incident, *seed, *when + offset_in(incident, *seed, 0)));
    }
  }
  return outages;
}

void Incidents::schedule() {
  const std::vector<Incident>& incidents = plan_.scenario().incidents;
  for (uint32_t position = 0; position < incidents.size(); ++position) {
    const std::optional<size_t>& group = incidents[position].group;
    if (!group || *group == plan_.id().group) schedule_round(position, 0);
  }
}

void Incidents::schedule_round(uint32_t position, uint32_t number) {
  const Incident& incident = plan_.scenario().incidents[position];
  const std::optional<Time> when = time_of_round(plan_.scenario(), incident, number);
  if (!when) return;
  agenda_.at(*when, [=, this, &incident] {
    const uint64_t seed = common_seed(plan_.scenario(), position, number)
                              .value_or(plan_.random(Purpose::kIncident, position, number).next());
    if (Random(derive(seed, {kShare})).chance(incident.share)) {
      begin_round(std::make_shared<Round>(Round{{position, number}, incident, seed}));
    }
    schedule_round(position, number + 1);
  });
}

void Incidents::begin_round(const std::shared_ptr<Round>& round) {
  const Incident& incident = round->incident;
  stage_.narrate(
      fmt::format("event {:?}: {}", incident.label, word(kActionWords, incident.action)));
  const auto spread = [&](uint64_t turn, std::function<void()> task) {
    agenda_.after(offset_in(incident, round->seed, turn), std::move(task));
  };
  if (incident.action == Action::kRendezvousDown) {
    spread(0, [this, round] { take_rendezvous_down(*round); });
  } else if (incident.action == Action::kTurnDown) {
    spread(0, [this, round] { take_turn_down(*round); });
  } else if (incident.action == Action::kJoin) {
    for (uint32_t n = 0; n < incident.count; ++n) {
      spread(n, [this, round] { bring_newcomer(*round); });
    }
  } else if (incident.over_s <= 0) {
    strike(*round, incident.who == Who::kAll ? cast_.size() : incident.count, kNoNode);
  } else if (incident.who == Who::kAll) {
    for (NodeId node = 0; node < cast_.size(); ++node) {
      spread(node, [this, round, node] { strike(*round, 1, node); });
    }
  } else {
    for (uint32_t n = 0; n < incident.count; ++n) {
      spread(n, [this, round] { strike(*round, 1, kNoNode); });
    }
  }
}

void Incidents::bring_newcomer(const Round& round) {
  const Incident& incident = round.incident;
  MemberPlan member = incident.link ? plan_.draw_member(cast_.size(), *incident.link)
                                    : plan_.draw_member(cast_.size());
  member.region = incident.region.value_or(member.region);
  member.keeps_region = incident.region.has_value();
  const NodeId node = cast_.add(member);
  stage_.struck(round.occasion, node, check::Blow::kJoins);
  cast_.start(node);
}

void Incidents::take_rendezvous_down(const Round& round) {
  stage_.struck(round.occasion, kNoNode, check::Blow::kDisturbs);
  const Outage outage = draw_outage(plan_.scenario(), round.incident, round.seed, agenda_.now());
  for (const size_t server : outage.servers) {
    ++outages_[server];
    stage_.set_server_up(server, false, outage.disk);
  }
  agenda_.at(outage.until, [=, this] {
    for (const size_t server : outage.servers) {
      if (--outages_[server] > 0) continue;
      stage_.narrate(fmt::format("server {} comes back", server));
      stage_.set_server_up(server, true, DiskFate::kIntact);
    }
  });
}

void Incidents::take_turn_down(const Round& round) {
  stage_.struck(round.occasion, kNoNode, check::Blow::kDisturbs);
  Random draws(derive(round.seed, {kVictim}));
  cast_.stop_turn(from_seconds(round.incident.for_s.draw(draws)));
}

void Incidents::put_to_sleep(NodeId node, Duration length) {
  cast_.give_notice(node, Notice::kAboutToSleep);
  agenda_.after(kNoticeOfSleep, [=, this] {
    cast_.pause(node, length);
    tell_of_new_network(node, length);
  });
}

void Incidents::tell_of_new_network(NodeId node, Duration after) {
  agenda_.after(after, [=, this] { cast_.give_notice(node, Notice::kNetworkChanged); });
}

NodeId Incidents::newest() const {
  for (NodeId node = cast_.size(); node-- > 0;) {
    if (cast_[node].is_active()) return node;
  }
  return kNoNode;
}

void Incidents::on_trace(Time now, NodeId node, const Trace& step) {
  if (step.kind == TraceKind::kVotersChanged) note_voters(now, step.voters);
  saboteur_.on_trace(now, node, step);
}

void Incidents::note_voters(Time now, std::span<const MemberId> voters) {
  const NodeId lone = voters.size() == 1 ? stage_.node_of(voters.front()) : kNoNode;
  lone_voters_[now] = lone;
  const bool shrank = lone != kNoNode && voters_.size() == 2;
  deserter_ = shrank ? voters_[voters_[0] == lone ? 1 : 0] : kNoNode;
  voters_.clear();
  for (const MemberId voter : voters) voters_.push_back(stage_.node_of(voter));
}

// A set of voters is on disk a little before it is traced, and some disks get it a little after.
bool Incidents::was_lone_voter(NodeId node, Time when) const {
  constexpr Duration kMargin = 500ms;
  auto change = lone_voters_.upper_bound(when - kMargin);
  if (change != lone_voters_.begin()) --change;
  return std::any_of(change, lone_voters_.upper_bound(when + kMargin),
                     [&](const auto& lone) { return lone.second == node; });
}

DiskFate Incidents::fate_of_disk(const Incident& incident, NodeId node) const {
  const Time now = agenda_.now();
  // A voter that was deserted must acknowledge nothing from its disk alone.
  const bool deserted = deserter_ != kNoNode && !cast_[deserter_].unwanted;
  const bool alone = (was_lone_voter(node, now) && !deserted) ||
                     (incident.disk == DiskFate::kOld && was_lone_voter(node, now - kOldDiskAge));
  return incident.spare_lone_voter && alone ? DiskFate::kIntact : incident.disk;
}

NodeId Incidents::head() const { return stage_.host() != kNoNode ? stage_.host() : stage_.root(); }

bool Incidents::plays_role(Who who, NodeId node) const {
  const bool hosts = node == head();
  switch (who) {
    case Who::kHost:
      return hosts;
    case Who::kRelay:
      return !hosts && node != stage_.root() && stage_.has_children(node);
    case Who::kLeaf:
      return !hosts && !stage_.has_children(node);
    case Who::kSpeaker:
      return floors_.is_speaker(node);
    case Who::kVoter:
      // Where the servers hold the only seat, any member stores the log and may host next.
      return node != stage_.host() &&
             (stage_.is_voter(node) || plan_.scenario().council == CouncilPolicy::kServers);
    default:
      return true;
  }
}

bool Incidents::is_eligible(const Round& round, NodeId node) const {
  const Incident& incident = round.incident;
  const Actor& actor = cast_[node];
  if (incident.region && *incident.region != actor.plan.region) return false;
  if (std::ranges::find(round.struck, node) != round.struck.end()) return false;

  // An outage takes the sleeping too, and a link stays in trouble while its machine restarts.
  if (incident.who == Who::kAll && incident.action == Action::kKill) return actor.is_up();
  if (incident.who == Who::kAll && strikes_the_link(incident.action)) {
    return actor.presence != Presence::kGone;
  }
  if (!actor.is_active()) return false;
  if (incident.action == Action::kTransferHost) return node == stage_.host();

  const bool moves = incident.action == Action::kMove ||
                     (incident.action == Action::kSabotage && incident.who != Who::kHost);
  if (moves && (node == stage_.host() || node == stage_.root())) return false;
  if (incident.action == Action::kMove && incident.to == MoveTarget::kNewest) {
    if (node == newest() || stage_.parent_of(node) == newest()) return false;
  }
  return plays_role(incident.who, node);
}

void Incidents::strike(Round& round, size_t count, NodeId only) {
  const std::vector<NodeId> victims = cast_.pick(
      derive(round.seed, {kRank}), count,
      [&](NodeId node) { return (only == kNoNode || node == only) && is_eligible(round, node); });
  // The checker sees the tree as it was before any of these blows.
  for (const NodeId victim : victims) {
    round.struck.push_back(victim);
    if (round.incident.action == Action::kSabotage || !cast_[victim].is_up()) continue;
    stage_.struck(round.occasion, victim, blow_of(round.incident.action));
  }
  for (const NodeId victim : victims) hit(round, victim);
}

void Incidents::hit(const Round& round, NodeId victim) {
  const Incident& incident = round.incident;
  Random draws(derive(round.seed, {kVictim, victim}));
  const TroubleId trouble = derive(round.seed, {kTrouble});
  const Duration length = from_seconds(incident.for_s.draw(draws));
  switch (incident.action) {
    case Action::kKill: {
      std::optional<Duration> restart;
      if (incident.restart_after_s) restart = from_seconds(incident.restart_after_s->draw(draws));
      return cast_.kill(victim, fate_of_disk(incident, victim), restart);
    }
    case Action::kPause:
      return incident.told ? put_to_sleep(victim, length) : cast_.pause(victim, length);
    case Action::kLeave:
      return cast_.leave(victim);
    case Action::kImpair:
      return cast_.impair(victim, trouble, incident.impairment, length);
    case Action::kPartition:
      return cast_.partition(victim, trouble, incident.one_way, length, incident.keeps_servers,
                             servers_lost_in(incident, round.seed));
    case Action::kBulk:
      return cast_.start_bulk(victim, trouble, incident.direction, length, round.occasion);
    case Action::kRoam:
      cast_.roam(victim, trouble, length);
      // With no NAT, the new address is that of the peer's own interface.
      if (incident.told || cast_[victim].access.nat == NatKind::kNone) {
        tell_of_new_network(victim, length);
      }
      return;
    case Action::kTransferHost:
      cast_.submit(victim, {.kind = RequestKind::kTransferHost});
      return;
    case Action::kMove: {
      const std::string_view target = incident.to == MoveTarget::kAny ? "" : cast_.name(newest());
      cast_.submit(victim, {.kind = RequestKind::kMove, .target = std::string(target)});
      return;
    }
    case Action::kSabotage:
      return saboteur_.begin(round.occasion, incident, victim, draws);
    case Action::kChat:
      for (uint32_t n = 0; n < incident.messages; ++n) routine_.chat(victim);
      return;
    case Action::kJoin:
    case Action::kRendezvousDown:
    case Action::kTurnDown:
      return;
  }
}

}  // namespace lanternhall::scenario
