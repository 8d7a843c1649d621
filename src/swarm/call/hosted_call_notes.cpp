#include "sim/engine/tap.h"
#include "swarm/call/hosted_call.h"

namespace lanternhall::swarm {
namespace {

// Of the steps that come with every packet, others hear each change and one in each such period.
// That shows them who originates, and which edges carry something.
constexpr Duration kOriginatedPeriod = 250ms;
constexpr Duration kAdmittedPeriod = 500ms;
constexpr Duration kReachedPeriod = 1s;
constexpr Duration kUntilHeard = 48h;

// The facts that a machine may state about its own nodes.
bool is_testimony(const Fact& fact, size_t events) {
  if (const auto* struck = std::get_if<Struck>(&fact)) return struck->event < events;
  return std::visit(
      []<class T>(const T&) {
        return NotedEvent<T> || std::is_same_v<T, Started> || std::is_same_v<T, Leaving> ||
               std::is_same_v<T, Stopped> || std::is_same_v<T, Paused> ||
               std::is_same_v<T, check::Access> || std::is_same_v<T, Request> ||
               std::is_same_v<T, Step> || std::is_same_v<T, check::LinkEnd> ||
               std::is_same_v<T, Reached>;
      },
      fact);
}

}  // namespace

void HostedCall::tell(const Note& note, bool urgent) {
  for (Neighbour* neighbour : neighbours_) neighbour->tell(number(), note, urgent);
}

void HostedCall::announce(NodeId node, Fact fact, bool urgent) {
  const Note note{now_, node, std::move(fact)};
  std::visit([&](const auto& each) { record(node, each); }, note.fact);
  judge_.follow(note);
  record_.add(note);
  tell(note, urgent);
}

void HostedCall::on_trace(NodeId node, Trace step) {
  // On a machine that is behind, a cue is stamped earlier than the peer's clock reads, and a lease
  // runs from that clock.
  if (step.lease > 0s && time_ > now_) step.lease += time_ - now_;
  if (!sim::is_per_packet(step.kind) && !sim::is_renewal(step.kind)) {
    announce(node, Step{step, {step.voters.begin(), step.voters.end()}}, has_saboteur_);
    director_.on_trace(now_, node, step);
    return arm();
  }
  record(node, step);
  const bool admitted = step.kind == TraceKind::kAdmitted;
  if (neighbours_.empty() || !(admitted || step.kind == TraceKind::kOriginated)) return;
  const std::tuple news{now_.time_since_epoch() / (admitted ? kAdmittedPeriod : kOriginatedPeriod),
                        step.generation, step.term};
  if (std::exchange(places_[node].last_told[admitted ? 1 : 0], news) != news) {
    tell({now_, node, Step{step}});
  }
}

// Every checker needs both directions to know that such a pair has a path.
void HostedCall::on_control(NodeId node, scenario::Station from) {
  record(node, GotControl{from});
  const scenario::Cast& cast = director_.cast();
  if (neighbours_.empty() || from >= cast.size()) return;
  const auto [kinder, harsher] = std::minmax(cast[node].access.nat, cast[from].access.nat);
  if (kinder != check::Nat::kCone || harsher != check::Nat::kSymmetric) return;
  Time& next = next_reached_[{from, node}];
  if (now_ < next) return;
  next = now_ + kReachedPeriod;
  announce(node, Reached{from});
}

void HostedCall::on_event(NodeId node, const Event& event) {
  const auto* applied = std::get_if<Applied>(&event);
  const bool moves_a_floor = applied != nullptr && !applied->target.empty();
  std::visit(
      [&]<class T>(const T& fact) {
        if constexpr (NotedEvent<T>) announce(node, fact, moves_a_floor);
      },
      event);
  director_.on_event(now_, node, event);
  arm();
}

void HostedCall::on_note(MachineIndex machine, Note note) {
  if (const auto* took = std::get_if<TookFloor>(&note.fact)) {
    if (took->floor >= truth_.floors) return;
  } else if (note.node != kNoNode && is_testimony(note.fact, plan_.scenario().incidents.size())) {
    if (note.node < places_.size() && places_[note.node].machine != machine) return;
    judge_.hear(note);
  } else {
    return;
  }
  const auto* step = std::get_if<Step>(&note.fact);
  if (has_ended() || (step != nullptr && sim::is_per_packet(step->trace.kind))) return;
  to_follow_.emplace(note.time, std::move(note));
  arm();
}

void HostedCall::follow(const Note& note) {
  scenario::Cast& cast = director_.cast();
  const NodeId node = note.node;
  if (node >= cast.size()) return;
  if (const auto* took = std::get_if<TookFloor>(&note.fact)) {
    claims_[took->floor] = std::max(claims_[took->floor], {note.time, node, took->changes});
    follow_claim(took->floor);
    return;
  }
  judge_.follow(note);
  std::visit(
      [&]<class T>(const T& fact) {
        if constexpr (NotedEvent<T>) {
          director_.on_event(now_, node, fact);
        } else if constexpr (std::is_same_v<T, Step>) {
          director_.on_trace(now_, node, fact.whole());
        } else if constexpr (std::is_same_v<T, Started>) {
          cast.start(node);
        } else if constexpr (std::is_same_v<T, Stopped> || std::is_same_v<T, Lost>) {
          cast.kill(node);
        }
      },
      note.fact);
}

// A machine that is itself cut off, or knows too little yet, must not move the others' floors.
bool HostedCall::may_claim() const {
  return !replaying_ && !stalled_ && now_ >= claims_from_ && facilities_.hears_most_neighbours();
}

void HostedCall::floor_passed(uint32_t floor, NodeId holder) {
  record(holder, TookFloor{floor});
  if (!following_claim_ && holder != kNoNode && may_claim()) claim(floor, holder);
}

void HostedCall::claim(uint32_t floor, NodeId holder) {
  Claim& newest = claims_[floor];
  newest = {std::max(now_, newest.time + 1us), holder, director_.floors().changes(floor)};
  tell({newest.time, holder, TookFloor{floor, newest.changes}}, true);
}

// A claim for a member who cannot speak would leave each machine with a holder of its own.
void HostedCall::settle_floor(uint32_t floor) {
  const NodeId holder = director_.floors().holder(floor);
  if (!follow_claim(floor) && holder != kNoNode) claim(floor, holder);
}

bool HostedCall::follow_claim(uint32_t floor) {
  const NodeId node = claims_[floor].node;
  if (node == kNoNode) return false;
  const scenario::Actor& actor = director_.cast()[node];
  if (!actor.is_active() || director_.cast().is_silenced(node) || actor.access.offline)
    return false;
  following_claim_ = true;
  director_.floors().give(floor, node);
  director_.floors().changes(floor) = claims_[floor].changes;
  following_claim_ = false;
  return true;
}

std::vector<NodeId> HostedCall::nodes_on(MachineIndex machine) const {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < director_.cast().size(); ++node) {
    if (places_[node].machine == machine) nodes.push_back(node);
  }
  return nodes;
}

// To the director, the members of a silent machine are asleep.
void HostedCall::on_suspicion(MachineIndex machine, bool suspected) {
  if (has_ended() || !placement_.uses(machine)) return;
  direct_until(time_);
  scenario::Cast& cast = director_.cast();
  for (const NodeId node : nodes_on(machine)) {
    judge_.follow({now_, node, Unheard{suspected}});
    if (suspected && cast[node].presence == scenario::Presence::kRunning) {
      places_[node].suspected = true;
      cast.pause(node, kUntilHeard);
    } else if (!suspected && std::exchange(places_[node].suspected, false)) {
      cast.resume(node);
    }
  }
  arm();
}

void HostedCall::on_silence(MachineIndex machine, Time from, Time until) {
  if (!placement_.uses(machine)) return;
  const std::vector<NodeId> nodes = nodes_on(machine);
  judge_.on_silence(nodes, from, until);
  if (until != kNever || has_ended()) return;
  for (const NodeId node : nodes) to_follow_.emplace(from, Note{from, node, Lost{}});
  arm();
}

}  // namespace lanternhall::swarm
