#include "core/tree/eviction.h"

#include <algorithm>
#include <utility>

#include "core/tree/succession.h"

namespace lanternhall::tree {
namespace {

constexpr Duration kDetourMargin = 60ms;
// Easing spends slack and lengthens the replay, so a shorter wait is better borne.
constexpr Duration kWaitWorthEasing = 150ms;
constexpr Duration kLongestPlannedGap = 250ms;
constexpr Duration kTimeToGo = 1200ms;
constexpr Duration kNewEvictionAfter = 1s;

}  // namespace

// Until the role has passed, media would go from the host to its successor and on from there.
bool Eviction::can_take_detour(MemberId seat, MemberId successor) const {
  const TreeMap map = survey_.map();
  const auto below_us = [&](MemberId member) {
    return map.within(map.index_of(member), map.index_of(around_.self()));
  };
  return !below_us(seat) && !below_us(successor) && !seeker_.leads().rests(seat) &&
         around_.media.slack() > scaled(around_.round_trip(seat), 1.5) + kDetourMargin;
}

// A peer that feeds the successor must not, since that would delay everyone who has already moved.
void Eviction::ease_towards(MemberId seat, MemberId successor) {
  TreeMap map = survey_.map();
  const int old_host = map.root();
  const int self = map.index_of(around_.self());
  const int next = map.index_of(successor);
  const int parent = map.index_of(seat);
  if (std::min({old_host, next, parent}) == TreeMap::kNone || map.within(next, self)) return;
  map.make_root(next);
  handoff_.ease(wait_for_next_term(map, old_host, parent, self) - kWaitWorthEasing);
}

void Eviction::follow_succession(const Evict& evict) {
  const bool as_planned =
      evict.seat != upstream_.parent() && around_.path_to(evict.seat) == Path::kDirect &&
      !(seeker_.leads().rests(evict.seat) && seeker_.leads().of(evict.seat).refused_a_reservation);
  const MemberId seat =
      as_planned ? evict.seat
                 : seeker_.choose(Urgency::kPressed, upstream_.parent(), evict.successor);
  if (seat == kNobody) return;
  if (can_take_detour(seat, evict.successor)) {
    handoff_.begin_move(seat);
  } else {
    handoff_.begin_rescue(seat, {.desperate = as_planned, .for_next_epoch = true});
    ease_towards(seat, evict.successor);
  }
}

// Audio from the host is better than a gap, and is never later than another parent's.
void Eviction::fall_back_on_host() {
  const MemberId host = upstream_.newest_root();
  if (host == upstream_.parent() || around_.path_to(host) != Path::kDirect) return;
  if (const Attempt* open = handoff_.attempt_at(host)) {
    if (open->rescue && (open->rescue->desperate || open->answered)) return;
    handoff_.abort(open->generation, AbortReason::kSuperseded);
  }
  handoff_.begin_rescue(host, {.desperate = true});
}

// A leaving parent does not wait for ever. True once the time for ordinary moves is over.
bool Eviction::watch_leaving_parent(const Evict& evict) {
  const Time now = around_.now();
  if (now - std::exchange(told_to_go_at_, now) > kNewEvictionAfter) fall_back_at_ = now + kTimeToGo;
  if (evict.successor != kNobody) return false;
  if (now >= fall_back_at_) {
    fall_back_at_ = kNever;
    fall_back_on_host();
  }
  return fall_back_at_ == kNever;
}

// The seat is the leaving parent's own, which a rescue takes over in one step, or one that opens
// when a sibling does that. It may carry no video.
void Eviction::take_named_seat(MemberId seat) {
  if (!seeker_.usable(seat)) return;
  handoff_.begin_rescue(seat, {.lost_parent = upstream_.parent(), .desperate = true});
}

// A seat that is too late is worse than waiting for the one that the relay names.
void Eviction::leave_relay(const Evict& evict) {
  const MemberId target =
      seeker_.idle() ? seeker_.choose(Urgency::kOptional, upstream_.parent()) : kNobody;
  if (target != kNobody) {
    handoff_.begin_move(target);
  } else if (handoff_.planned_attempt() == nullptr) {
    take_named_seat(evict.seat);
  }
}

// The named seat has not worked so far, so any other is reserved as well.
void Eviction::prepare_for_break(const Evict& evict) {
  const MemberId seat =
      seeker_.idle() ? seeker_.choose(Urgency::kPressed, upstream_.parent()) : kNobody;
  take_named_seat(evict.seat);
  if (seat != kNobody && handoff_.attempt_at(seat) == nullptr) handoff_.begin_rescue(seat, {});
}

// The host planned the reserved seat on a map that may have been a move behind.
void Eviction::tick() {
  const Time known_at = upstream_.rival_known_at();
  const bool reserved = std::ranges::any_of(handoff_.attempts(), [](const Attempt& attempt) {
    return attempt.rescue && attempt.rescue->for_next_epoch;
  });
  if (!reserved || upstream_.rival() == kNobody || known_at == fell_back_for_) return;
  // The old root's beacons go on for a while without its speakers.
  const Duration round_trip = around_.round_trip(upstream_.rival());
  const Time due = std::min(upstream_.fed_at(), known_at) + kLongestPlannedGap - round_trip;
  if (around_.now() < due) return around_.alarm.no_later_than(due);
  fell_back_for_ = known_at;
  fall_back_on_host();
}

void Eviction::on(MemberId from, const Evict& evict) {
  if (from != upstream_.parent() || evict.generation != upstream_.generation()) return;
  if (evict.closing && watch_leaving_parent(evict)) return prepare_for_break(evict);
  if (evict.closing && evict.successor == kNobody) return leave_relay(evict);
  if (!seeker_.idle()) return;
  if (evict.closing) return follow_succession(evict);
  seeker_.move_on();
}

}  // namespace lanternhall::tree
