#include "swarm/call/hosted_call.h"

namespace lanternhall::swarm {
namespace {

using check::CallObserver;
using scenario::DiskFate;

// How long a machine that began late listens before it has a say in who holds a floor.
constexpr Duration kCatchUp = 3s;
// A backlog is checked a piece at a time, so that the live peers are not held up.
constexpr Duration kCheckedAtOnce = 4 * CallObserver::kTickInterval;

}  // namespace

HostedCall::HostedCall(const scenario::CallPlan& plan, Placement placement, Facilities& facilities)
    : facilities_(facilities),
      plan_(plan),
      truth_(plan.truth()),
      placement_(std::move(placement)),
      next_tick_(Random(truth_.number).between(0s, CallObserver::kTickInterval)),
      has_saboteur_(std::ranges::any_of(
          plan.scenario().incidents,
          [](const auto& incident) { return incident.action == scenario::Action::kSabotage; })),
      record_(truth_, placement_.machines()),
      judge_(truth_, record_.results, placement_.machines().size() > 1,
             plan.scenario().incidents.size()),
      network_(plan_),
      director_(plan_, network_, *this),
      servers_(plan.scenario().servers),
      claims_(truth_.floors) {
  for (const MachineIndex machine : placement_.founders()) add_place(machine);
  for (Member* member : members_) member->prepare();
}

void HostedCall::add_place(MachineIndex machine) {
  const auto node = static_cast<NodeId>(places_.size());
  Place& place = places_.emplace_back(Place{machine, &facilities_.bundler_for(machine)});
  if (machine != facilities_.machine.index) return;
  place.member = std::make_unique<Member>(*this, node, facilities_);
  members_.push_back(place.member.get());
}

void HostedCall::begin(Time now) {
  time_ = std::max(now, Time{});
  record_.open(*facilities_.notebook, facilities_.machine.began_late);
  judge_.listen(
      [this](check::Violation kind, std::string_view reason) { record_.add(kind, now_, reason); });
  for (const MachineIndex machine : placement_.machines()) {
    const auto neighbour = facilities_.neighbours.find(machine);
    if (neighbour != facilities_.neighbours.end()) neighbours_.push_back(&neighbour->second);
  }
  director_.follow_scenario();
  if (facilities_.machine.began_late) {
    replaying_ = true;
    direct_until(time_);
    replaying_ = false;
    claims_from_ = now_ + kCatchUp;
    for (NodeId node = 0; node < director_.cast().size(); ++node) {
      std::optional<PeerConfig> config = std::exchange(places_[node].held_back, std::nullopt);
      if (!config) continue;
      start(node, std::move(*config), DiskFate::kIntact);
    }
  }
  arm();
}

void HostedCall::prefetch() const {
  for (const Member* member : members_) member->prefetch_self();
  for (const Member* member : members_) member->prefetch_peer();
}

void HostedCall::run(Time from, Time until) {
  tasks_.prefetch_before(until);
  while (tasks_.next_due() < until) {
    const Task task = tasks_.take();
    time_ = std::max({time_, from, task.due});
    run(task);
  }
  // Other machines are about to be told that nothing more happened before then.
  now_ = time_ = std::max(time_, until);
}

void HostedCall::run(const Task& task) {
  if (has_ended()) {
    if (task.datagram != nullptr) facilities_.pool.release(task.datagram);
    return;
  }
  if (cue_ <= time_) direct_until(time_);
  now_ = time_;
  switch (task.kind) {
    case Task::Kind::kArrival:
      arrive(task.datagram, task.due);
      break;
    case Task::Kind::kDelivery:
      places_[task.node].member->receive(task.datagram);
      break;
    case Task::Kind::kMemberWakes:
      places_[task.node].member->wake(task.due);
      break;
    case Task::Kind::kCallWakes:
      if (task.due < wakes_at_) return;
      wakes_at_ = kNever;
      if (now_ >= next_tick_) tick();
      arm();
      break;
  }
}

// Each cue is stamped with the time that it was due, which is the same on every machine. Another
// machine's note counts only once this director has come as far, so both choose from the same call.
void HostedCall::direct_until(Time time) {
  while (true) {
    const Time cue = director_.next_deadline();
    const Time heard = to_follow_.empty() ? kNever : to_follow_.begin()->first + 2us;
    if (std::min(cue, heard) > time) break;
    now_ = std::max(now_, std::min(cue, heard));
    if (cue <= heard) {
      director_.run(now_);
    } else {
      follow(to_follow_.extract(to_follow_.begin()).mapped());
    }
  }
  now_ = std::max(now_, time);
  arm();
}

void HostedCall::arm() {
  cue_ = director_.next_deadline();
  if (!to_follow_.empty()) cue_ = std::min(cue_, to_follow_.begin()->first + 2us);
  const Time due = std::max(std::min(cue_, next_tick_), time_);
  if (due >= wakes_at_ || has_ended()) return;
  wakes_at_ = due;
  tasks_.add({.due = due});
}

void HostedCall::tick() {
  while (next_tick_ <= now_) next_tick_ += CallObserver::kTickInterval;
  for (Member* member : members_) member->outline();
  record(kNoNode, Tick{std::exchange(bytes_since_tick_, 0)});
  if (!neighbours_.empty()) {
    Time horizon = std::min(now_, judge_.checked_until() + kCheckedAtOnce);
    for (const Neighbour* neighbour : neighbours_) {
      horizon = std::min(horizon, neighbour->complete_until());
    }
    judge_.check_until(horizon);
    for (uint32_t floor = 0; may_claim() && floor < truth_.floors; ++floor) settle_floor(floor);
  }
  const Duration past_end = now_ - truth_.measured_until;
  if (past_end >= (judge_.settled() ? CallObserver::kRunOut : CallObserver::kLongestRunOut)) end();
}

void HostedCall::end() {
  ended_at_ = now_;
  to_follow_.clear();
}

void HostedCall::on_stall(Time from, Time until) {
  if (has_ended()) return;
  const auto mark_all = [&](bool paused) {
    for (NodeId node = 0; node < director_.cast().size(); ++node) {
      if (plays(node) && places_[node].member->is_awake()) announce(node, Paused{paused});
    }
  };
  now_ = std::max(now_, from);
  mark_all(true);
  stalled_ = true;
  time_ = std::max(time_, until);
  direct_until(time_);
  stalled_ = false;
  mark_all(false);
}

// The first machine that saw it all, or else the first that is left, counts what belongs to the
// call and not to one peer.
void HostedCall::finish() {
  const std::pair own(facilities_.machine.began_late, facilities_.machine.index);
  const bool outranked = std::ranges::any_of(neighbours_, [&](const Neighbour* neighbour) {
    return neighbour->is_present() &&
           std::pair(neighbour->began_late(), neighbour->machine()) < own;
  });
  judge_.finish(ended_at_, !outranked);
  record_.close(ended_at_);
}

void HostedCall::add_member(NodeId node, const scenario::MemberPlan& member,
                            const check::Access& access) {
  if (node == places_.size()) {
    // Housemates share the queues of one link, so they share a machine.
    const NodeId first = member.lives_with == kNoNode ? node : member.lives_with;
    add_place(placement_.machine_of(first, member.region));
  }
  // A moment early, to come before any machine's note of this node.
  Added added{plan_.truth(node, member, access),
              real_suite().member_id_of_identity(plan_.config(node, member, 0).identity)};
  added.member.local = places_[node].member != nullptr;
  const Time time = std::max(now_ - 2us, Time{});
  judge_.record(time, node, added);
  judge_.follow({time, node, added});
  record_.add({time, node, added});
}

void HostedCall::start(NodeId node, PeerConfig config, DiskFate disk) {
  Place& place = places_[node];
  if (!place.member) return;
  const Started started{disk};
  if (replaying_) {
    for (const Fact& fact : {Fact{started}, Fact{Lost{}}}) {
      std::visit([&](const auto& each) { record(node, each); }, fact);
      judge_.follow({now_, node, fact});
    }
    record_.add({now_, node, Lost{}});
    place.held_back = std::move(config);
    return;
  }
  announce(node, started, true);
  if (stalled_) announce(node, Paused{true});
  config.owner = scenario::kAbsentOwner;
  config.deed = plan_.deed(real_suite(), config.owner);
  place.member->start(std::move(config), director_.cast()[node].plan.drift_ppm);
}

void HostedCall::stop(NodeId node, DiskFate disk) {
  places_[node].held_back.reset();
  if (!plays(node)) return;
  announce(node, Stopped{}, true);
  places_[node].member->stop(disk);
}

void HostedCall::set_paused(NodeId node, bool paused) {
  if (!plays(node)) return;
  announce(node, Paused{paused || stalled_});
  places_[node].member->set_paused(paused);
}

void HostedCall::leave(NodeId node) {
  if (!plays(node)) return;
  announce(node, Leaving{});
  places_[node].member->feed([](Peer& peer, Time local) { peer.leave(local); });
}

void HostedCall::give_notice(NodeId node, scenario::Notice notice) {
  if (!plays(node)) return;
  places_[node].member->feed([&](Peer& peer, Time local) {
    if (notice == scenario::Notice::kAboutToSleep) return peer.prepare_to_sleep(local);
    peer.set_local_addresses({network_.socket_address(node)});
    peer.network_changed(local);
  });
}

void HostedCall::submit(NodeId node, const Request& request) {
  if (!plays(node)) return;
  places_[node].member->feed([&](Peer& peer, Time local) {
    announce(node, request);
    peer.submit(local, request);
  });
}

void HostedCall::publish(NodeId node, const MediaPacket& packet) {
  places_[node].member->feed([&](Peer& peer, Time local) { peer.publish(local, packet); });
}

void HostedCall::set_access(NodeId node, const check::Access& access) {
  if (places_[node].member) announce(node, access);
}

void HostedCall::bulk_measured(scenario::Occasion occasion, NodeId victim,
                               const scenario::BulkUse& use) {
  if (plays(victim)) use.add_to(check::grown(record_.results.events, occasion.incident));
}

void HostedCall::struck(scenario::Occasion occasion, NodeId victim, check::Blow blow) {
  if (replaying_ || (victim != kNoNode && !plays(victim))) return;
  const Struck fact{occasion.incident, occasion.round, blow};
  record(victim, fact);
  if (blow == check::Blow::kRemoves) record_.add_strike(now_, occasion.incident);
  // A moment early, so that the others' checkers see the call as it was before any blow.
  if (victim != kNoNode) tell({now_ - 1us, victim, fact});
}

}  // namespace lanternhall::swarm
