#include "core/tree/seeker.h"

#include <algorithm>
#include <utility>

namespace lanternhall::tree {
namespace {

// Audio counts as late from this average age on, since jitter then already takes packets past their
// deadline.
constexpr Duration kLateAge = media::kPlayable - kHeartbeatInterval;
// The map understates a very slow path, so no parent might seem to gain all that is needed. One
// that gains this much is tried anyway.
constexpr Duration kGainWorthATry = media::kPlayable / 2;
constexpr uint32_t kRefusalsToDespair = 3;
// A needless claim of the standby uses up its lease, so two lost datagrams must not cause one.
constexpr Duration kSoonestClaim = scaled(kBriskInterval, 3.2);
constexpr Duration kPlannedGap = 300ms;
// A new parent may still be a little behind the old one, or be easing.
constexpr Duration kSoonestRollback = 4 * kHeartbeatInterval;
constexpr size_t kMostOpenAsks = 3;
constexpr Duration kTurnOfALeaf = 1500ms;

Duration backoff(uint32_t failures) {
  return std::min<Duration>(failures * kHeartbeatInterval, media::kPlayable);
}

}  // namespace

void Seeker::start(MemberId adopter, const Plea& plea) {
  if (adopter == kNobody) return;
  // An optional move is dropped while the link is still opening. Whoever wants it will ask again,
  // and the link is open by then.
  if (around_.is_connecting_to(adopter) && plea.planned() && !plea.desperate) return;
  // There is one planned move at a time, and one attempt at each member.
  const auto supersede = [&](const Attempt* old) {
    if (old != nullptr) handoff_.abort(old->generation, AbortReason::kSuperseded);
  };
  if (plea.planned()) supersede(handoff_.planned_attempt());
  supersede(handoff_.attempt_at(adopter));
  handoff_.begin(adopter, plea);
}

void Seeker::tick(bool seeks) {
  const Time now = around_.now();
  if (!seeks) {
    search_.reset();
    last_parent_ = kNobody;
    return;
  }
  // A root that yields has a feed of its own, but too little time to wait out a lease.
  if (const Attempt* move = upstream_.is_root() ? handoff_.planned_attempt() : nullptr) {
    if (!handoff_.is_stuck(*move)) return fall_back_on_winner(*move);
    handoff_.abort(move->generation, AbortReason::kSuperseded);
  }
  if (!search_) {
    if (const Time due = trouble_at(); now < due) {
      around_.alarm.no_later_than(due);
      return improve();
    }
    begin_search();
  }
  if (upstream_.epoch() == Epoch{} && arrival_.has_ushers() && ask_ushers()) return;
  if (upstream_.epoch() == Epoch{} && arrival_.is_guided()) {
    const MemberId adopter = arrival_.tick();
    if (adopter != kNobody && around_.call.is_present() && handoff_.attempt_at(adopter) == nullptr)
      ask({adopter, true});
    if (around_.call.is_present() && handoff_.attempts().empty()) ask_at_door();
    return;
  }
  // The anchors of a large call may have been too busy to answer, so that this peer knows only
  // other newcomers. A page does not call those.
  if (upstream_.epoch() == Epoch{} && around_.transport.is_large_call() &&
      !around_.transport.self().profile.page && now - search_->began >= 2 * kLongWait) {
    around_.transport.seek_members();
  }
  // A newcomer is an orphan that has no generation to ask under yet.
  if (around_.call.generations_after != Generation{}) ask_next();
  if (around_.has_come(search_->next_hail)) hail();
}

// Those who let a page in have mostly a slot for it, and any other costs a further connection. So
// the root is asked only once they have none. False if it is time to ask anyone.
bool Seeker::ask_ushers() {
  const Time now = around_.now();
  around_.alarm.no_later_than(now + kHeartbeatInterval);
  std::vector<Candidate> ushers;
  for (const Contact* contact : around_.transport.neighbours()) ushers.push_back({contact->id});
  if (ushers.empty()) return true;
  const auto is_new = [&](const Candidate& one) { return leads_.of(one.id).hails == 0; };
  if (around_.has_come(search_->next_hail) || std::ranges::any_of(ushers, is_new)) {
    leads_.hail(upstream_.hail(), ushers, false);
    search_->next_hail = now + 4 * kHeartbeatInterval;
  }
  // Sound comes first, and a slot for that alone will do until the root finds a better one.
  const auto merit = [&](const Candidate& one) {
    const HailReply reply = leads_.of(one.id).reply;
    return !reply.ahead || !untried(one.id) ? 0 : reply.has_room ? 2 : int{reply.has_audio_room};
  };
  const Candidate best = std::ranges::max(ushers, {}, merit);
  if (merit(best) > 0 && around_.call.is_present() && handoff_.attempts().empty())
    ask({best.id, merit(best) == 2});
  return arrival_.waits_for_ushers(merit(best) > 0 || !handoff_.attempts().empty());
}

// A page takes over a second to connect to its assigned parent. Meanwhile it asks the members that
// let it in, which may have room too.
void Seeker::ask_at_door() {
  if (!around_.transport.self().profile.page) return;
  for (const Contact* contact : around_.transport.neighbours()) {
    if (contact->id != around_.call.likely_host && leads_.of(contact->id).asked_at == kLongAgo) {
      start(contact->id, {.approach = Approach::kRescue, .spare = slots_.room().most});
      return leads_.on_asked(contact->id);
    }
  }
}

// The planned move goes on as well, and whichever feed comes first wins.
void Seeker::fall_back_on_winner(const Attempt& move) {
  if (move.is_commit_overdue() && usable(upstream_.rival()))
    start(upstream_.rival(), {Approach::kBooking, true});
}

// ---- While the peer is fed ----

bool Seeker::usable(MemberId candidate) const {
  return untried(candidate) && around_.is_in_reach(candidate);
}

// The map shows the hops that a move adds, but only a measurement shows how late the audio already
// is.
bool Seeker::can_afford(const TreeMap& map, int trip) const {
  const int self = map.index_of(around_.self());
  return !map.attached(self) ||
         1ms * (trip - map[self].trip) <= std::max(around_.media.slack() - kSlackKept, Duration{});
}

Duration Seeker::lateness() const { return around_.media.audio_age().smoothed() - kLateAge; }

MemberId Seeker::choose(Urgency urgency, MemberId gone, MemberId root) const {
  const TreeMap map = survey_.map();
  const TreeMap::Node& self = map[map.index_of(around_.self())];
  const int in_time = std::max(self.trip, map.longest_playable_trip() - self.reach);
  const int early_enough = self.trip - static_cast<int>((lateness() + kHeartbeatInterval) / 1ms);
  // 2 for an adopter that has all that is wanted, and 1 for one that will do.
  const auto merit = [&](const Candidate& adopter) -> int {
    if (!untried(adopter.id)) return 0;
    // A path that has been down may be back, and asking is what finds that out.
    const bool direct = around_.is_in_reach(adopter.id);
    if (urgency == Urgency::kPressed)
      return map.has_slot(map.index_of(adopter.id)) ? 1 + int{direct} : 0;
    if (!adopter.trip || (!direct && gone == kNobody)) return 0;
    if (urgency == Urgency::kOptional) {
      const bool fits = adopter.has_room && *adopter.trip <= in_time &&
                        can_afford(map, *adopter.trip) && !slots_.draws_in(map, adopter.id);
      return fits ? 1 + int{direct} : 0;
    }
    if (!map.has_slot(map.index_of(adopter.id))) return 0;
    if (leaves_to_others(map, adopter.id)) return 0;
    if (*adopter.trip > early_enough) {
      return adopter.has_room && 1ms * (self.trip - *adopter.trip) >= kGainWorthATry ? 1 : 0;
    }
    return *adopter.trip + self.reach <= early_enough ? 2 : 1;
  };
  const std::vector<Candidate> ranked =
      rank_new_parents(map, self.id, {&gone, 1}, root != kNobody ? root : upstream_.root());
  const auto best = std::ranges::max_element(ranked, {}, merit);
  if (best != ranked.end() && merit(*best) > 0) return best->id;
  return urgency == Urgency::kLate ? relayed_adopter(map, early_enough) : kNobody;
}

// When the root's audio is late, hundreds would ask for the same few slots next to it, and their
// asks would make it later still. So those slots are left to the members that many others hang
// from.
bool Seeker::leaves_to_others(const TreeMap& map, MemberId adopter) const {
  constexpr int kLargestStep = 16;
  return (around_.transport.is_large_call() || around_.transport.is_crowded()) &&
         map[map.index_of(adopter)].weight >
             kLargestStep * map[map.index_of(around_.self())].weight;
}

// The map knows nothing of paths through a third member, so they go by their round trip.
MemberId Seeker::relayed_adopter(const TreeMap& map, int longest_trip) const {
  const int self = map.index_of(around_.self());
  MemberId best = kNobody;
  for (int node = 0; node < map.size(); ++node) {
    const MemberId id = map[node].id;
    if (around_.path_to(id) != Path::kRelayed || !untried(id) || !map.attached(node) ||
        !map.has_slot(node) || map.within(node, self) || leaves_to_others(map, id)) {
      continue;
    }
    const int trip = map[node].trip + static_cast<int>(around_.round_trip(id) / 2ms);
    if (trip <= longest_trip) std::tie(best, longest_trip) = std::tie(id, trip);
  }
  return best;
}

void Seeker::move_to(MemberId adopter, Urgency urgency) {
  start(adopter, {Approach::kMove, urgency == Urgency::kPressed});
}

// Moves only if some other parent is good enough, and no transfer depends on the present one.
void Seeker::move_on() {
  if (idle() && !survey_.in_transfer()) start(choose(Urgency::kOptional), {Approach::kMove});
}

void Seeker::on(MemberId from, const Advice& advice) {
  const TreeMap map = survey_.map();
  const int self = map.index_of(around_.self());
  if (advice.kind == Advice::kMakeWay) {
    const bool current = from == upstream_.root() && advice.from == upstream_.parent();
    if (current && idle() && usable(advice.to)) move_to(advice.to, Urgency::kPressed);
    return;
  }
  if (advice.kind != Advice::kOptional) {
    const bool above = from == upstream_.parent() || map.within(self, map.index_of(from));
    // The map may be behind a move that this peer has made since.
    const bool heir =
        advice.kind == Advice::kBook && map[self].parent == map.index_of(upstream_.parent());
    if (from == advice.from && (from == upstream_.parent() || (above && heir))) follow_plan(advice);
    return;
  }
  if (advice.from != upstream_.parent()) return;
  if (from == advice.from && advice.to == kNobody) return move_on();
  // Both feeds flow during a move, and the root cannot know what a shared downlink has left.
  const uint32_t downlink_kbps = around_.transport.self().profile.downlink_kbps;
  if (downlink_kbps != 0 && downlink_kbps < 2 * around_.media.audio_kbps()) return;
  const int to = map.index_of(advice.to);
  if (from == upstream_.root() && !upstream_.pinned() && idle() && usable(advice.to) &&
      !slots_.draws_in(map, advice.to) &&
      (to == TreeMap::kNone || can_afford(map, map.trip_under(to, self)))) {
    start(advice.to, {Approach::kMove});
  }
}

// The plan may be based on a map that is one move out of date. If the parent that it names is not
// usable, this peer chooses one itself.
void Seeker::follow_plan(const Advice& advice) {
  const bool books = advice.kind == Advice::kBook;
  if (!idle() && !(books && upstream_.parent() != kNobody && usable(advice.to))) return;
  const MemberId to = usable(advice.to)
                          ? advice.to
                          : choose(Urgency::kPressed, advice.from, upstream_.newest_root());
  start(to, books ? Plea{Approach::kBooking, true, advice.from} : Plea{Approach::kMove, true});
}

// Looks for a better parent. The map can be wrong, and an orphan takes what it can get. Audio may
// then come too late, or over a relayed edge, which uses a third member's uplink that no slot
// accounts for.
void Seeker::improve() {
  const Time now = around_.now();
  const bool late = lateness() > Duration{} && !upstream_.pinned();
  if (!upstream_.fed() || !(late || around_.path_to(upstream_.parent()) == Path::kRelayed)) {
    content_at_ = now;
    return;
  }
  // The later the audio, the longer the wait. So the top of a late subtree moves first, and takes
  // the rest along.
  const Duration wait =
      late ? 4 * (kHeartbeatInterval + std::min(lateness(), 6 * kHeartbeatInterval))
           : 3 * kLongWait;
  // Among hundreds of pages, each move costs a connection and its asks cross the root. So those
  // with few below them give the rest time to move first.
  const bool is_one_of_many =
      around_.transport.is_large_call() && around_.transport.self().profile.page;
  const Duration turn = is_one_of_many ? kTurnOfALeaf / (1 + slots_.descendants()) : Duration{};
  const Time settled = upstream_.attached_at() + media::kLongestTrip;
  if (now < std::max(content_at_, settled) + wait + turn || !idle()) return;
  if (!late) {
    content_at_ = now;
    move_on();
  } else if (around_.media.audio_age().steady(now)) {
    const MemberId adopter = choose(Urgency::kLate);
    if (adopter != kNobody) return start(adopter, {Approach::kBooking, true});
    content_at_ = now;
    ask_for_trade();
  }
}

// The root decides by its own map, as it does for an orphan that has room.
void Seeker::ask_for_trade() {
  const TreeMap map = survey_.map();
  const uint32_t room = slots_.room().most;
  if (room > slots_.active_count() && usable(upstream_.root()) && !survey_.in_transfer() &&
      plan_trade(map, map.index_of(around_.self())) != kNobody) {
    start(upstream_.root(), {Approach::kRescue, true, kNobody, room - slots_.active_count()});
  }
}

// ---- Without a feed ----

// Late datagrams that trickle in do not end a search that the parent's lag has caused. A root that
// lags is not left, since every other feed passes its link too, and it hands over instead. Nor is a
// parent that the application chose.
bool Seeker::leaves_lagging_parent() const {
  if (upstream_.parent() == upstream_.root() || upstream_.pinned()) return false;
  if (!search_) return standby_.outpaces_parent();
  return search_->blames_parent && upstream_.lag().is_likely(around_.now()) &&
         around_.now() - search_->began < kLongWait;
}

Time Seeker::trouble_at() const {
  const MemberId parent = upstream_.parent();
  if (parent == kNobody || standby_.has_outlived_parent() || leaves_lagging_parent())
    return kLongAgo;
  const Duration limit = upstream_.silence_limit();
  // The short silence limit of a brisk feed is safe only if the standby is heard meanwhile.
  Time silent = std::max(upstream_.suspect_at(), upstream_.heard_at() + limit);
  if (const Time alone = standby_.heard_alone_at(); alone != kNever) {
    // The parent has the claim's round trip in which to speak again.
    silent = std::max({upstream_.time_to_call(standby_.member()), alone + kHeartbeatInterval / 4,
                       upstream_.heard_at() + kSoonestClaim});
  }
  // A parent that is heard but has no feed is repairing its own. Only the top of a severed subtree
  // should move, so its children give it time, and more time while they know of no feed elsewhere.
  const Time fed_at = std::max(upstream_.fed_at(), upstream_.attached_at());
  Time starved = fed_at + limit + (standby_.is_ahead() ? limit : 2 * media::kPlayable);
  if (upstream_.rival() != kNobody) {
    starved = std::min(starved, std::max(fed_at, upstream_.rival_known_at()) + 2 * limit);
  }
  return std::min({silent, starved + 2 * around_.round_trip(parent), rollback_at()});
}

// A gap just after a planned move is blamed on the move, even if loss could explain it. So the new
// parent gets only so long that the old one still has time to answer.
Time Seeker::rollback_at() const {
  const MemberId old_parent = handoff_.rollback_parent();
  if (old_parent == kNobody) return kNever;
  const Duration wait = kPlannedGap - kBeaconInterval - around_.answer_time(old_parent);
  const Duration soonest = upstream_.idle() ? upstream_.silence_limit() : kSoonestRollback;
  return std::max(upstream_.fed_at(), upstream_.attached_at()) + std::max(wait, soonest);
}

// With sound alone there are too few pulses to show whose fault a silence is.
bool Seeker::standby_would_help() const {
  return standby_.member() != kNobody &&
         (upstream_.parent() == kNobody || around_.media.is_fed_sparsely() ||
          standby_.heard_alone_at() != kNever || standby_.is_ahead() || standby_.outpaces_parent());
}

Urgency Seeker::urgency() const {
  const bool long_search =
      search_->refusals >= kRefusalsToDespair || around_.now() - search_->began >= kLongWait;
  return long_search ? Urgency::kDesperate : Urgency::kOrphan;
}

void Seeker::begin_search() {
  if (upstream_.epoch() != Epoch{}) leads_.clear();
  search_ = Search{.began = around_.now(),
                   .ask_first = handoff_.rollback_parent(),
                   .blames_parent = standby_would_help()};
  // With the standby silent too, the fault is probably this peer's own, and hails cost nothing.
  if (standby_.member() != kNobody && !standby_would_help()) {
    search_->next_hail = around_.now();
    search_->next_guess += turn(standby_.member());
  } else if (standby_.member() == kNobody && upstream_.parent() != kNobody) {
    search_->next_hail = around_.now();
  }
}

void Seeker::on_heard() {
  if (!search_ || around_.now() >= trouble_at()) return;
  search_.reset();
  handoff_.abort_unplanned(AbortReason::kParentRecovered);
  leads_.clear();
}

void Seeker::on_swapped() {
  search_.reset();
  leads_.clear();
  last_parent_ = upstream_.parent();
}

void Seeker::on(MemberId from, const HailReply& reply) {
  leads_.on_reply(from, reply);
  if (!search_ || !reply.ahead) return;
  search_->next_step = around_.now();
  around_.run_soon();
}

void Seeker::on_aborted(const Attempt& attempt, AbortReason reason, const Refusal* refusal) {
  const Time now = around_.now();
  leads_.on_failed(attempt.candidate, search_ && refusal != nullptr ? refusal->wait : kLongWait);
  // A new root's map is better than the old one's, to which fewer and fewer report.
  if (!search_ && attempt.planned() && attempt.plea.desperate && refusal != nullptr && idle() &&
      usable(refusal->try_instead)) {
    start(refusal->try_instead, attempt.plea);
  }
  if (!search_ || reason == AbortReason::kSuperseded) return;
  arrival_.on_failed(attempt.candidate);
  if (refusal != nullptr) {
    ++search_->refusals;
    search_->ask_first = refusal->try_instead;
  }
  const uint32_t excess = std::max(search_->refusals, kRefusalsToDespair) - kRefusalsToDespair;
  search_->next_guess = now + around_.context.random.between(Duration{}, backoff(excess));
  search_->next_hail = std::min(search_->next_hail, now + kHeartbeatInterval);
  search_->next_step = now;
  around_.run_soon();
}

void Seeker::on_sent_away(MemberId parent, MemberId adopter) {
  if (around_.path_to(adopter) != Path::kNone && handoff_.attempt_at(adopter) == nullptr) {
    start(adopter, {Approach::kRescue, true, parent});
  }
}

// What was learnt about candidates under the last root no longer holds, except which of them are
// dead.
void Seeker::on_rival_known() {
  if (!search_ || upstream_.epoch() == Epoch{}) return;
  leads_.forget_the_living();
  search_ = Search{.began = search_->began, .asks = search_->asks > 0};
  // No further candidate is asked while an attempt is open, since its first datagram may be on the
  // way.
  if (!handoff_.attempts().empty()) search_->next_step = around_.now() + turn(upstream_.rival());
  if (search_->asks > 0) search_->next_hail = search_->next_step;
}

// How long a candidate is the only one asked. On a long path the turn is cut short, or too few
// would fit in the promised gap.
Duration Seeker::turn(MemberId candidate) const {
  const Duration answer = around_.answer_time(candidate);
  return answer <= media::kLongestTrip ? answer : media::kLongestTrip / 2;
}

// The first ask is a guess from the map, which costs no round trip. If it does not bring media,
// hails find out who can really help.
void Seeker::ask_next() {
  const Time now = around_.now();
  Search& search = *search_;
  if (search.asks == 0 && search.ask_first == kNobody && standby_would_help() &&
      untried(standby_.member())) {
    ask({.id = standby_.member()});
  }
  if (!around_.has_come(std::min(search.next_step, search.next_hail))) return;
  const std::vector<Candidate> ranked = rank();
  // A candidate that holds a slot for us but has no feed yet is usually about to get one.
  const bool holds_slot = std::ranges::any_of(
      handoff_.attempts(), [](const Attempt& attempt) { return attempt.holds_slot(); });
  // One offer is tried at a time, so that an orphan does not take slots from the others.
  std::optional<Candidate> candidate;
  if (now >= search.next_offer) candidate = best_offer(ranked);
  if (candidate) {
    search.next_offer = now + turn(candidate->id);
  } else if (now >= search.next_guess) {
    candidate = best_guess(ranked);
    if (holds_slot && candidate && candidate->id != upstream_.rival()) candidate.reset();
  }
  if (candidate && make_way()) {
    ask(*candidate);
  } else if (now >= search.next_guess) {
    search.next_guess = now + around_.context.random.jittered(backoff(search.asks + 1));
    search.next_hail = std::min(search.next_hail, now + backoff(search.hails));
  }
  search.next_step = search.next_guess;
  around_.alarm.no_later_than(search.next_step);
}

void Seeker::hail() {
  // A root that is yielding accepts a relayed path, since the call stays split for as long as it
  // holds out for a direct one.
  leads_.hail(upstream_.hail(), rank(), urgency() == Urgency::kDesperate || upstream_.is_root());
  search_->next_hail =
      around_.now() + around_.context.random.jittered(backoff(++search_->hails + 1));
  around_.alarm.no_later_than(search_->next_hail);
  handoff_.release_unheard_parent();
}

void Seeker::ask(const Candidate& candidate) {
  const uint32_t room = slots_.room().most;
  start(candidate.id, {.approach = Approach::kRescue,
                       .desperate = !candidate.has_room || urgency() == Urgency::kDesperate,
                       .parent_gone = last_parent_,
                       .spare = room - std::min(room, slots_.active_count())});
  leads_.on_asked(candidate.id);
  Search& search = *search_;
  search.ask_first = kNobody;
  search.next_step = search.next_guess =
      around_.now() + turn(candidate.id) + around_.context.random.jittered(backoff(search.asks++));
  search.next_hail = std::min(search.next_hail, search.next_guess);
}

// Ends the least promising ask if too many are open. The first that was granted is kept, and so is
// one at a new root, which may be the only member with a feed.
bool Seeker::make_way() {
  const auto attempts = handoff_.attempts();
  const bool long_search = around_.now() - search_->began >= kLongWait;
  if (attempts.size() < (long_search ? 2 : 1) * kMostOpenAsks) return true;
  const Attempt& victim = *std::ranges::min_element(attempts, {}, [&](const Attempt& attempt) {
    return std::tuple(attempt.candidate == upstream_.rival(), attempt.answered || attempt.planned(),
                      attempt.answered && &attempt == attempts.data());
  });
  if (around_.now() - victim.began < 2 * around_.answer_time(victim.candidate)) return false;
  handoff_.abort(victim.generation, AbortReason::kSuperseded);
  return true;
}

MemberId Seeker::likely_root(std::span<const MemberId> dead) const {
  const auto lives = [&](MemberId member) { return std::ranges::count(dead, member) == 0; };
  const MemberId known = upstream_.newest_root();
  const MemberId root = known != kNobody ? known : around_.call.host;
  if (root != around_.self() && lives(root)) return root;
  const std::vector<MemberId> line = survey_.line();
  const auto next = std::ranges::find_if(line, lives);
  return next != line.end() ? *next : kNobody;
}

// The presumed dead come last, since they may only have stalled.
std::vector<Candidate> Seeker::rank() const {
  std::vector<MemberId> dead = leads_.silent();
  // A parent that dropped us is alive, and may be the only one there is.
  if (upstream_.parent() != kNobody) dead.push_back(upstream_.parent());
  const MemberId root = likely_root(dead);
  const TreeMap map = survey_.map();
  auto ranked = rank_new_parents(map, around_.self(), dead, root);
  // A child that has just moved here, or is about to, is not on the map yet.
  std::erase_if(ranked, [&](const Candidate& other) {
    return other.id != root && (slots_.feeds(other.id) || slots_.draws_in(map, other.id));
  });
  // The map may be wrong about our subtree, too.
  IdIndex index;
  index.extend(ranked, &Candidate::id);
  for (const Contact& contact : around_.transport.contacts()) {
    if (index.find(ranked, contact.id, &Candidate::id) == nullptr) {
      ranked.push_back({.id = contact.id, .unlikely = true});
    }
  }
  std::erase_if(ranked, [&](const Candidate& other) { return other.id == upstream_.parent(); });
  return ranked;
}

bool Seeker::untried(MemberId member) const {
  return member != upstream_.parent() && handoff_.attempt_at(member) == nullptr &&
         !leads_.rests(member);
}

// A full member may yet make room. Taking turns keeps the best placed from being asked for ever.
std::optional<Candidate> Seeker::best_offer(std::span<const Candidate> ranked) const {
  std::optional<Candidate> best;
  std::tuple<bool, bool, Time> best_order;
  for (const Candidate& candidate : ranked) {
    const Leads::Lead lead = leads_.of(candidate.id);
    const bool room = lead.reply.has_room;
    if (!lead.reply.ahead || lead.hails == 0 || !untried(candidate.id)) continue;
    const bool direct = around_.is_in_reach(candidate.id);
    // For a member that was listening, audio now is better than a search for video.
    const bool audio = direct && lead.reply.has_audio_room && upstream_.epoch() != Epoch{};
    if (!room && !audio && urgency() != Urgency::kDesperate) continue;
    const std::tuple order(!room, room ? !direct : !lead.reply.has_audio_room,
                           room ? kLongAgo : lead.asked_at);
    if (best && order >= best_order) continue;
    best = Candidate{candidate.id, room};
    best_order = order;
  }
  return best;
}

std::optional<Candidate> Seeker::best_guess(std::span<const Candidate> ranked) const {
  if (usable(search_->ask_first)) return Candidate{search_->ask_first, true};
  auto guess = std::ranges::find_if(ranked, [&](const Candidate& candidate) {
    return !candidate.unlikely && usable(candidate.id);
  });
  // A member that was listening first tries whoever is connected already, and has room.
  if (guess != ranked.end() && around_.path_to(guess->id) != Path::kDirect &&
      upstream_.epoch() != Epoch{}) {
    const auto nearer = std::find_if(guess, ranked.end(), [&](const Candidate& other) {
      return other.has_room && other.trip && usable(other.id) &&
             around_.path_to(other.id) == Path::kDirect;
    });
    if (nearer != ranked.end()) guess = nearer;
  }
  return guess != ranked.end() ? std::optional(*guess) : std::nullopt;
}

}  // namespace lanternhall::tree
