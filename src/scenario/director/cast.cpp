#include "scenario/director/cast.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "core/crypto/members_code.h"
#include "core/membership/ledger.h"
#include "scenario/file/words.h"

namespace lanternhall::scenario {
namespace {

// A process that was told to leave is ended after this long, whatever it says.
constexpr Duration kLongestFarewell = 22s;
constexpr NodeId kMostNodes = 5000;
constexpr Duration kBetweenLooksAtLinks = 100ms;
// A host obeys a mute or a kick as soon as it has it. One that is answered sooner than this is left
// to take its course, so that the speaker still talks into it.
constexpr Duration kPromptAnswer = 200ms;

}  // namespace

std::string_view Cast::name(NodeId node) const {
  return node < size() ? std::string_view(actors_[node].plan.name) : "nobody";
}

NodeId Cast::named(std::string_view name) const {
  return pick_one(0, [&](NodeId node) { return actors_[node].plan.name == name; });
}

std::vector<NodeId> Cast::pick(uint64_t draw, size_t count,
                               const std::function<bool(NodeId)>& eligible) const {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < size(); ++node) {
    if (eligible(node)) nodes.push_back(node);
  }
  std::ranges::sort(nodes, {}, [&](NodeId node) { return derive(draw, {node}); });
  nodes.resize(std::min(count, nodes.size()));
  return nodes;
}

NodeId Cast::pick_one(uint64_t draw, const std::function<bool(NodeId)>& eligible) const {
  const std::vector<NodeId> nodes = pick(draw, 1, eligible);
  return nodes.empty() ? kNoNode : nodes.front();
}

NodeId Cast::add(const MemberPlan& newcomer) {
  const NodeId node = size();
  if (node == kMostNodes) {
    throw std::runtime_error(fmt::format("at most {} people may join one call", kMostNodes));
  }
  const MemberPlan member = households_.house(node, newcomer);
  network_.add_member(member, agenda_.now());
  actors_.push_back({.plan = member, .access = network_.access(node)});
  stage_.add_member(node, member, actors_.back().access);
  const Scenario& scenario = plan_.scenario();
  const LinkKind& link = scenario.links[member.link];
  stage_.narrate(fmt::format("{} arrives: region {}, link {}, NAT {}, uplink {} kbit/s, claims {}",
                             member.name, scenario.regions[member.region].name, link.name,
                             word(kNatWords, link.nat), link.up_kbps, member.claimed_kbps));
  if (member.lives_with != kNoNode) {
    stage_.narrate(fmt::format("{} lives with {}", member.name, name(member.lives_with)));
  }
  watch_links();
  return node;
}

void Cast::start(NodeId node) {
  Actor& actor = actors_[node];
  if (actor.is_up()) return;
  if (actor.runs > 0) {
    stage_.narrate(fmt::format("{} restarts, disk {}", name(node), word(kDiskWords, actor.disk)));
  }
  PeerConfig config = plan_.config(node, actor.plan, actor.runs++);
  config.may_retry = true;
  config.wall_clock = agenda_.now().time_since_epoch() + actor.plan.date_ahead;
  config.call_secret = actor.secret.value_or(config.call_secret);
  config.invite_code = config.folders_code = actor.code = code_for(actor);
  config.rendezvous = Network::rendezvous_addresses();
  config.rendezvous.resize(plan_.scenario().servers);
  config.local_addresses = {network_.socket_address(node)};
  actor.presence = Presence::kRunning;
  actor.has_connected = actor.turned_away = actor.moved_asleep = false;
  actor.waits = actor.kept_out = false;
  actor.last_applied = 0;
  actor.unanswered = 0;
  ++revision_;
  stage_.start(node, std::move(config), actor.disk);
}

void Cast::kill(NodeId node, DiskFate disk, std::optional<Duration> restart_after) {
  Actor& actor = actors_[node];
  if (!actor.is_up()) return;
  stage_.narrate(fmt::format("{} stops", name(node)));
  const bool returns = restart_after && actor.presence != Presence::kLeaving;
  actor.presence = returns ? Presence::kRestarting : Presence::kGone;
  actor.disk = disk;
  ++revision_;
  stage_.stop(node, disk);
  if (returns) agenda_.after(*restart_after, [this, node] { start(node); });
}

void Cast::pause(NodeId node, Duration length) {
  if (actors_[node].presence != Presence::kRunning) return;
  stage_.narrate(fmt::format("{} is paused for {:.3f} s", name(node), to_seconds(length)));
  actors_[node].presence = Presence::kPaused;
  ++revision_;
  stage_.set_paused(node, true);
  in_this_run(node, agenda_.now() + length, [this, node, pause = ++actors_[node].pauses] {
    if (actors_[node].pauses == pause) resume(node);
  });
}

void Cast::resume(NodeId node) {
  if (actors_[node].presence != Presence::kPaused) return;
  stage_.narrate(fmt::format("{} wakes", name(node)));
  actors_[node].presence = Presence::kRunning;
  ++revision_;
  stage_.set_paused(node, false);
  if (std::exchange(actors_[node].moved_asleep, false)) give_notice(node, Notice::kNetworkChanged);
}

void Cast::leave(NodeId node) {
  if (actors_[node].presence != Presence::kRunning) return;
  stage_.narrate(fmt::format("{} is told to leave", name(node)));
  actors_[node].presence = Presence::kLeaving;
  actors_[node].unwanted = true;
  ++revision_;
  stage_.leave(node);
  stop_later(node, agenda_.now() + kLongestFarewell);
}

void Cast::give_notice(NodeId node, Notice notice) {
  const bool sleeps = notice == Notice::kAboutToSleep;
  actors_[node].moved_asleep |= !sleeps && actors_[node].presence == Presence::kPaused;
  if (!actors_[node].is_active()) return;
  stage_.narrate(fmt::format("{} is told that {}", name(node),
                             sleeps ? "it is about to sleep" : "its network has changed"));
  stage_.give_notice(node, notice);
}

void Cast::in_this_run(NodeId node, Time when, std::function<void()> task) {
  agenda_.at(when, [this, node, run = actors_[node].runs, task = std::move(task)] {
    if (actors_[node].runs == run) task();
  });
}

void Cast::stop_later(NodeId node, Time when) {
  in_this_run(node, when, [this, node] { kill(node); });
}

RequestId Cast::submit(NodeId node, Request request) {
  if (node == kNoNode || !actors_[node].is_active()) return 0;
  request.id = ++actors_[node].last_request;
  ++actors_[node].unanswered;
  const NodeId target = request.kind == RequestKind::kKick ? named(request.target) : kNoNode;
  if (target != kNoNode) actors_[target].unwanted = true;
  if (request.kind == RequestKind::kMute || request.kind == RequestKind::kKick)
    note_order(node, request);
  stage_.submit(node, request);
  return request.id;
}

void Cast::note_order(NodeId node, const Request& request) {
  const NodeId target = named(request.target);
  if (target == kNoNode) return;
  const Time binds_at = agenda_.now() + (stage_.has_able_host() ? kPromptAnswer : 0ms);
  open_orders_.push_back({node, actors_[node].runs, request.id, target, binds_at});
  agenda_.at(binds_at, [this, target] { revision_ += is_silenced(target) ? 1 : 0; });
}

void Cast::on_answered(NodeId node, RequestId request) {
  --actors_[node].unanswered;
  const auto is_answered = [&](const OpenOrder& order) {
    return order.from == node && order.request == request;
  };
  revision_ += std::erase_if(open_orders_, is_answered);
}

bool Cast::is_silenced(NodeId node) const {
  return actors_[node].muted || std::ranges::any_of(open_orders_, [&](const OpenOrder& order) {
           return order.target == node && order.binds_at <= agenda_.now();
         });
}

void Cast::impair(NodeId node, TroubleId id, const Impairment& impairment, Duration length) {
  network_.impair(node, id, impairment, agenda_.now());
  trouble_began(
      node, id,
      fmt::format("is impaired (loss {:.3}, delay {:.0f} ms, duplicate {:.3}, uplink {:.0f})",
                  impairment.loss.share, impairment.delay_ms, impairment.duplicate,
                  impairment.up_kbps),
      length);
}

void Cast::partition(NodeId node, TroubleId id, bool one_way, Duration length, bool keeps_servers,
                     uint8_t lost_servers) {
  network_.partition(node, id, one_way, keeps_servers, lost_servers);
  trouble_began(node, id, one_way ? "hears but is not heard" : "is partitioned", length);
}

void Cast::block(NodeId node, TroubleId id, NodeId receiver, Duration length) {
  network_.block(node, id, receiver);
  trouble_began(node, id, fmt::format("is not heard by {}", name(receiver)), length);
}

void Cast::stop_turn(Duration length) {
  const std::optional<size_t> server = network_.busiest_turn();
  if (!server) return;
  const auto set_up = [this, server = *server](bool up) {
    stage_.narrate(fmt::format("TURN server {} {}", server, up ? "comes back" : "stops"));
    network_.set_turn_up(server, up);
    for (NodeId node = 0; node < size(); ++node) report_access(node);
  };
  set_up(false);
  agenda_.after(length, [set_up] { set_up(true); });
}

void Cast::roam(NodeId node, TroubleId id, Duration length) {
  const auto left =
      pick(0, size(), [&](NodeId other) { return network_.are_housemates(node, other); });
  network_.begin_roaming(node, id, agenda_.now());
  if (!left.empty()) report_access(left.front());
  trouble_began(node, id, "roams", length);
}

void Cast::start_bulk(NodeId node, TroubleId id, Direction direction, Duration length,
                      Occasion occasion) {
  network_.begin_bulk(node, id, direction, agenda_.now());
  watch_links();
  const Time measured_until = std::max(plan_.scenario().end(), agenda_.now());
  agenda_.at(std::min(agenda_.now() + length, measured_until), [=, this] {
    const BulkUse use = network_.bulk_use(node, id, agenda_.now());
    stage_.narrate(fmt::format("{}'s flow has had {:.0f} of {:.0f} bytes", name(node), use.bytes,
                               use.capacity_bytes));
    stage_.bulk_measured(occasion, node, use);
  });
  trouble_began(node, id, direction == Direction::kUp ? "uploads" : "downloads", length);
}

void Cast::trouble_began(NodeId node, TroubleId id, std::string_view what, Duration length) {
  stage_.narrate(fmt::format("{} {} for {:.3f} s", name(node), what, to_seconds(length)));
  report_access(node);
  agenda_.after(length, [this, node, id, over = fmt::format("{} no longer {}", name(node), what)] {
    stage_.narrate(over);
    end_trouble(node, id);
  });
}

void Cast::end_trouble(NodeId node, TroubleId id) {
  network_.end_trouble(node, id, agenda_.now());
  report_access(node);
}

void Cast::report_access(NodeId node) {
  ++revision_;
  for (NodeId other = 0; other < size(); ++other) {
    if (other != node && !network_.are_housemates(node, other)) continue;
    const check::Waits waits = actors_[other].access.waits;
    actors_[other].access = network_.access(other);
    actors_[other].access.waits = waits;
    stage_.set_access(other, actors_[other].access);
  }
}

void Cast::watch_links() {
  if (std::exchange(watches_links_, true)) return;
  agenda_.after(kBetweenLooksAtLinks, [this] {
    watches_links_ = false;
    for (NodeId node = 0; node < size(); ++node) {
      const AccessLink& link = network_.link(node);
      if (link.has_changing_waits()) watch_links();
      const check::Waits waits = link.waits(agenda_.now());
      check::Access& access = actors_[node].access;
      if (std::exchange(access.waits, waits) != waits) stage_.set_access(node, access);
    }
  });
}

void Cast::on_event(Time now, NodeId node, const Event& event) {
  if (const auto* applied = std::get_if<Applied>(&event)) {
    actors_[node].last_applied = applied->index;
    actors_[node].was_member |= applied->kind == EventKind::kJoin && applied->from == name(node);
    on_applied(*applied);
  }
  if (const auto* acked = std::get_if<Acked>(&event)) on_answered(node, acked->request);
  if (const auto* refused = std::get_if<Refused>(&event)) on_answered(node, refused->request);
  const auto* invite = std::get_if<InviteReplaced>(&event);
  if (invite != nullptr) actors_[node].code = invite->code;
  if (invite != nullptr && actors_[node].last_applied >= invite_index_) {
    invite_index_ = actors_[node].last_applied;
    invite_code_ = invite->code;
  }
  if (const auto* refused = std::get_if<JoinRefused>(&event))
    on_turned_away(node, now, refused->cause);
  if (const auto* changed = std::get_if<StateChanged>(&event)) {
    ++revision_;
    actors_[node].has_connected |= changed->state == PeerState::kConnected;
    actors_[node].waits = changed->state == PeerState::kWaiting;
    if (actors_[node].waits) on_waiting(node, now);
    actors_[node].kicked |= changed->state == PeerState::kKicked;
    if (changed->state == PeerState::kLeft || changed->state == PeerState::kKicked) {
      stop_later(node, now);
    }
  }
}

void Cast::on_turned_away(NodeId node, Time now, Cause cause) {
  Actor& actor = actors_[node];
  actor.kept_out =
      !actor.was_member && plan_.group().chairing_per_min > 0 && cause == Cause::kKeptOut;
  actor.turned_away = true;
  stop_later(node, now);
}

// With nobody to answer the lobby, a newcomer whose invite a kick has just replaced asks for the
// new one.
void Cast::on_waiting(NodeId node, Time now) {
  constexpr Duration kAskingTime = 1s;
  if (plan_.group().chairing_per_min > 0 || plan_.group().first_invite ||
      is_members_code(invite_code_))
    return;
  in_this_run(node, now, [=, this] { kill(node, DiskFate::kIntact, kAskingTime); });
}

std::optional<Secret> Cast::code_for(const Actor& actor) const {
  if (!plan_.group().first_invite && !is_members_code(invite_code_)) return invite_code_;
  return actor.disk == DiskFate::kEmpty ? std::nullopt : actor.code;
}

// An order counts from the moment that any peer applies it.
void Cast::on_applied(const Applied& applied) {
  if (applied.index <= newest_applied_) return;
  newest_applied_ = applied.index;
  // The log goes on, so the orders of those who are gone have been applied or lost.
  revision_ += std::erase_if(open_orders_, [&](const OpenOrder& order) {
    return !actors_[order.from].is_up() || actors_[order.from].runs != order.run;
  });
  const NodeId target = applied.target.empty() ? kNoNode : named(applied.target);
  if (target == kNoNode) return;
  if (applied.kind == EventKind::kMute) actors_[target].muted = true;
  if (applied.kind == EventKind::kUnmute) actors_[target].muted = false;
  if (applied.kind == EventKind::kKick) actors_[target].kicked = true;
  ++revision_;
}

}  // namespace lanternhall::scenario
