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

// The facts that a machine may state about its own seats.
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

void HostedCall::announce(Seat seat, Fact fact, bool urgent) {
  const Note note{now_, seat, std::move(fact)};
  std::visit([&](const auto& each) { record(seat, each); }, note.fact);
  witness_.follow(note);
  record_.add(note);
  tell(note, urgent);
}

void HostedCall::on_trace(Seat seat, Trace step) {
  // On a machine that is behind, a cue is stamped earlier than the peer's clock reads, and a lease
  // runs from that clock.
  if (step.lease > 0s && time_ > now_) step.lease += time_ - now_;
  if (!sim::is_per_packet(step.kind) && !sim::is_renewal(step.kind)) {
    announce(seat, Step{step, {step.voters.begin(), step.voters.end()}}, has_saboteur_);
    director_.on_trace(now_, seat, step);
    return arm();
  }
  record(seat, step);
  const bool admitted = step.kind == TraceKind::kAdmitted;
  if (neighbours_.empty() || !(admitted || step.kind == TraceKind::kOriginated)) return;
  const std::tuple news{now_.time_since_epoch() / (admitted ? kAdmittedPeriod : kOriginatedPeriod),
                        step.generation, step.term};
  if (std::exchange(places_[seat].last_told[admitted ? 1 : 0], news) != news) {
    tell({now_, seat, Step{step}});
  }
}

// Every checker needs both directions to know that such a pair has a path.
void HostedCall::on_control(Seat seat, scenario::Station from) {
  record(seat, GotControl{from});
  const scenario::Cast& cast = director_.cast();
  if (neighbours_.empty() || from >= cast.size()) return;
  const auto [kinder, harsher] = std::minmax(cast[seat].access.nat, cast[from].access.nat);
  if (kinder != check::Nat::kCone || harsher != check::Nat::kSymmetric) return;
  Time& next = next_reached_[{from, seat}];
  if (now_ < next) return;
  next = now_ + kReachedPeriod;
  announce(seat, Reached{from});
}

void HostedCall::on_event(Seat seat, const Event& event) {
  const auto* applied = std::get_if<Applied>(&event);
  const bool moves_a_floor = applied != nullptr && !applied->target.empty();
  std::visit(
      [&]<class T>(const T& fact) {
        if constexpr (NotedEvent<T>) announce(seat, fact, moves_a_floor);
      },
      event);
  director_.on_event(now_, seat, event);
  arm();
}

void HostedCall::on_note(MachineIndex machine, Note note) {
  if (const auto* took = std::get_if<TookFloor>(&note.fact)) {
    if (took->floor >= truth_.floors) return;
  } else if (note.seat != kNoSeat && is_testimony(note.fact, plan_.scenario().incidents.size())) {
    if (note.seat < places_.size() && places_[note.seat].machine != machine) return;
    witness_.hear(note);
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
  const Seat seat = note.seat;
  if (seat >= cast.size()) return;
  if (const auto* took = std::get_if<TookFloor>(&note.fact)) {
    claims_[took->floor] = std::max(claims_[took->floor], {note.time, seat, took->changes});
    follow_claim(took->floor);
    return;
  }
  witness_.follow(note);
  std::visit(
      [&]<class T>(const T& fact) {
        if constexpr (NotedEvent<T>) {
          director_.on_event(now_, seat, fact);
        } else if constexpr (std::is_same_v<T, Step>) {
          director_.on_trace(now_, seat, fact.whole());
        } else if constexpr (std::is_same_v<T, Started>) {
          cast.start(seat);
        } else if constexpr (std::is_same_v<T, Stopped> || std::is_same_v<T, Lost>) {
          cast.kill(seat);
        }
      },
      note.fact);
}

// A machine that is itself cut off, or knows too little yet, must not move the others' floors.
bool HostedCall::may_claim() const {
  return !replaying_ && !stalled_ && now_ >= claims_from_ && facilities_.hears_most_neighbours();
}

void HostedCall::floor_passed(uint32_t floor, Seat holder) {
  record(holder, TookFloor{floor});
  if (!following_claim_ && holder != kNoSeat && may_claim()) claim(floor, holder);
}

void HostedCall::claim(uint32_t floor, Seat holder) {
  Claim& newest = claims_[floor];
  newest = {std::max(now_, newest.time + 1us), holder, director_.floors().changes(floor)};
  tell({newest.time, holder, TookFloor{floor, newest.changes}}, true);
}

// A claim for a member who cannot speak would leave each machine with a holder of its own.
void HostedCall::settle_floor(uint32_t floor) {
  const Seat holder = director_.floors().holder(floor);
  if (!follow_claim(floor) && holder != kNoSeat) claim(floor, holder);
}

bool HostedCall::follow_claim(uint32_t floor) {
  const Seat seat = claims_[floor].seat;
  if (seat == kNoSeat) return false;
  const scenario::Actor& actor = director_.cast()[seat];
  if (!actor.is_active() || director_.cast().is_silenced(seat) || actor.access.offline)
    return false;
  following_claim_ = true;
  director_.floors().give(floor, seat);
  director_.floors().changes(floor) = claims_[floor].changes;
  following_claim_ = false;
  return true;
}

std::vector<Seat> HostedCall::seats_on(MachineIndex machine) const {
  std::vector<Seat> seats;
  for (Seat seat = 0; seat < director_.cast().size(); ++seat) {
    if (places_[seat].machine == machine) seats.push_back(seat);
  }
  return seats;
}

// To the director, the members of a silent machine are asleep.
void HostedCall::on_suspicion(MachineIndex machine, bool suspected) {
  if (has_ended() || !placement_.uses(machine)) return;
  direct_until(time_);
  scenario::Cast& cast = director_.cast();
  for (const Seat seat : seats_on(machine)) {
    witness_.follow({now_, seat, Unheard{suspected}});
    if (suspected && cast[seat].presence == scenario::Presence::kRunning) {
      places_[seat].suspected = true;
      cast.pause(seat, kUntilHeard);
    } else if (!suspected && std::exchange(places_[seat].suspected, false)) {
      cast.resume(seat);
    }
  }
  arm();
}

void HostedCall::on_silence(MachineIndex machine, Time from, Time until) {
  if (!placement_.uses(machine)) return;
  const std::vector<Seat> seats = seats_on(machine);
  witness_.on_silence(seats, from, until);
  if (until != kNever || has_ended()) return;
  for (const Seat seat : seats) to_follow_.emplace(from, Note{from, seat, Lost{}});
  arm();
}

}  // namespace lanternhall::swarm
