#include "core/tree/repair.h"

#include <algorithm>
#include <utility>

namespace lanternhall::tree {
namespace {

// A parent that is heard but has no feed is repairing its own. Only the top of a cut subtree
// should move, so its children wait, but not for ever.
constexpr Duration kStarvedWait = 800ms;
constexpr Duration kNewTermWait = 200ms;
constexpr Duration kEarliestClaim = 2 * kHeartbeatInterval + 5ms;
constexpr size_t kMostOpenAttempts = 3;
// After kDesperateAfter. On a long path, answers are slow and most slots are held without a feed.
constexpr size_t kMostOpenAttemptsLater = 6;
constexpr Duration kAnswerMargin = 50ms;
constexpr Duration kLongestTurn = 250ms;
constexpr Duration kTurnOnLongPath = 120ms;
// A candidate that holds a slot for us but has no feed yet is usually about to get one.
constexpr Duration kHeldSlotWait = 300ms;
constexpr Duration kBackoffStep = 30ms;
constexpr Duration kLongestBackoff = 400ms;
constexpr Duration kSkipFor = 1200ms;
constexpr Duration kDesperateAfter = 1s;
constexpr uint32_t kDesperateRefusals = 3;
constexpr Duration kScoutAfter = 1s;
constexpr Duration kReleaseInterval = 400ms;

bool contains(std::span<const MemberId> members, MemberId member) {
  return std::find(members.begin(), members.end(), member) != members.end();
}

}  // namespace

Time Repair::trouble_at() const {
  if (upstream_.parent() == kNobody) return kLongAgo;
  const Duration round_trips = 2 * around_.round_trip(upstream_.parent());
  Time starved = std::max(upstream_.fed_at(), upstream_.attached_at()) + kStarvedWait;
  if (upstream_.rival() != kNobody) {
    const Time since =
        std::max({upstream_.rival_known_at(), upstream_.fed_at(), upstream_.attached_at()});
    starved = std::min(starved, since + kNewTermWait);
  }
  const Duration limit = upstream_.silence_limit();
  Time silent = upstream_.heard_at() + limit;
  if (const Time alone = standby_.heard_alone_at(); alone != kNever) {
    // The parent has the claim's round trip in which to speak again.
    const Duration early = std::max(limit - around_.round_trip(standby_.member()), kEarliestClaim);
    silent = std::max(upstream_.heard_at() + early, alone + kHeartbeatInterval / 4);
  }
  return std::min(silent, starved + round_trips);
}

void Repair::on_heard() {
  if (!episode_ || around_.now() >= trouble_at()) return;
  episode_.reset();
  handoff_.abort_rescues(AbortReason::kParentRecovered);
}

void Repair::on(MemberId from, const HailReply& reply) {
  if (!episode_) return scouting_.on(from, reply);
  episode_->hailing.on(from, reply);
  if (!reply.ahead) return;
  episode_->next_try = around_.now();
  around_.run_soon();
}

void Repair::on_swapped() {
  episode_.reset();
  last_parent_ = upstream_.parent();
}

void Repair::on_aborted(const Attempt& attempt, AbortReason reason, const Refusal* refusal) {
  if (!episode_) return;
  const Time now = around_.now();
  // An election may outlast the lease, and the winner is still the one to ask.
  if (reason != AbortReason::kLeaseEnded || attempt.candidate != next_root(*episode_)) {
    episode_->skipped.push_back({attempt.candidate,
                                 now + (refusal != nullptr ? refusal->wait : kSkipFor),
                                 refusal == nullptr && !attempt.answered});
  }
  if (refusal != nullptr) {
    ++episode_->refusals;
    episode_->ask_first = refusal->try_instead;
  }
  if (reason != AbortReason::kSuperseded) {
    const uint32_t excess = std::max(episode_->refusals, kDesperateRefusals) - kDesperateRefusals;
    episode_->next_guess = now + around_.context.random.between(
                                     Duration{}, std::min(kBackoffStep * excess, kLongestBackoff));
    episode_->next_try = episode_->hail_from = now;
    around_.run_soon();
  }
}

void Repair::on_rival_known() {
  if (!episode_ || upstream_.epoch() == Epoch{}) return;
  episode_->skipped.clear();
  episode_->hailing = {};
  episode_->tries = episode_->refusals = 0;
  episode_->next_try = episode_->next_guess = around_.now();
  // An open attempt needs no company: its first datagram may be on the way.
  if (!handoff_.attempts().empty()) episode_->next_try += patience(upstream_.rival());
  around_.run_soon();
}

void Repair::tick() {
  if (upstream_.is_root() && !upstream_.yielding()) {
    episode_.reset();
    scouting_ = {};
    last_parent_ = kNobody;
    return;
  }
  if (around_.log.incarnation() == 0) return scout();
  if (!episode_) {
    if (const Time due = trouble_at(); around_.now() < due) {
      around_.alarm.no_later_than(due);
      return;
    }
    episode_ = Episode{.began = around_.now(),
                       .lost_parent = last_parent_,
                       .ask_first = handoff_.rollback_parent(),
                       .next_try = around_.now(),
                       .next_guess = around_.now(),
                       .hailing = std::exchange(scouting_, {})};
    // With the standby silent too, the fault is probably this peer's own, and hails commit to
    // nothing.
    if (standby_.member() != kNobody && !standby_would_help()) {
      episode_->hail_from = around_.now();
      episode_->next_guess += turn(standby_.member());
    }
  }
  if (episode_->tries == 0 && episode_->ask_first == kNobody && standby_would_help() &&
      untried(*episode_, standby_.member())) {
    const MemberId standby = standby_.member();
    ask(*episode_, {.id = standby});
    episode_->next_try = episode_->next_guess = episode_->hail_from = around_.now() + turn(standby);
  }
  release_unheard_parent(*episode_);
  if (around_.now() >= episode_->next_try) try_next(*episode_);
  around_.alarm.no_later_than(episode_->next_try);
}

bool Repair::standby_would_help() const {
  return standby_.member() != kNobody &&
         (upstream_.parent() == kNobody || standby_.heard_alone_at() != kNever ||
          standby_.is_ahead());
}

// A join this slow has met an election or a long path. The map is then stale, and a refusal dear.
void Repair::scout() {
  if (around_.now() - started_ < kScoutAfter) return;
  const std::vector<Candidate> ranked = rank(Episode{.began = around_.now()});
  around_.alarm.no_later_than(scouting_.hail(around_, upstream_.hail(), ranked, true));
}

// It may still hear this peer, and would keep from others a slot that carries nothing.
void Repair::release_unheard_parent(Episode& episode) {
  const Time now = around_.now();
  const Contact* parent = around_.transport.find(upstream_.parent());
  if (parent == nullptr || now < episode.next_release ||
      now - std::max(parent->last_heard, episode.began) < kSilentEdge + parent->round_trip) {
    return;
  }
  episode.next_release = now + kReleaseInterval;
  around_.send(parent->id, Release{upstream_.generation()});
}

Duration Repair::patience(MemberId candidate) const {
  return around_.round_trip(candidate) + kAnswerMargin;
}

// How long a candidate is the only one asked. On a long path, too few turns would fit the promise.
Duration Repair::turn(MemberId candidate) const {
  return patience(candidate) <= kLongestTurn ? patience(candidate) : kTurnOnLongPath;
}

// The first ask is a guess from the map, which costs no round trip. If it does not bring media,
// hails find out who can really help.
void Repair::try_next(Episode& episode) {
  const Time now = around_.now();
  std::erase_if(episode.skipped, [&](const Skipped& skipped) { return now >= skipped.until; });
  const auto attempts = handoff_.attempts();
  const auto held = std::ranges::find_if(
      attempts, [](const Attempt& attempt) { return attempt.rescue && attempt.answered; });
  const bool waiting = held != attempts.end() && episode.tries > 0;
  if (waiting && now < held->began + kHeldSlotWait) {
    episode.next_try = held->began + kHeldSlotWait;
    return;
  }

  const std::vector<Candidate> ranked = rank(episode);
  // One offer is tried at a time, so that an orphan does not take slots from the others.
  std::optional<Candidate> candidate;
  if (now >= episode.next_offer) candidate = best_offer(episode, ranked);
  if (candidate) {
    episode.next_offer = now + turn(candidate->id);
  } else if (now >= episode.next_guess) {
    candidate = best_guess(episode, ranked);
    // A slot held by a member without a feed is no reason to keep the next host waiting.
    if (waiting && candidate && candidate->id != next_root(episode)) candidate.reset();
  }
  const Duration backoff = std::min(kBackoffStep * episode.tries, kLongestBackoff);
  if (candidate && make_way(episode)) {
    ask(episode, *candidate);
    episode.next_guess = now + turn(candidate->id) + around_.context.random.jittered(backoff);
    episode.hail_from = std::min(episode.hail_from, episode.next_guess);
  } else if (now >= episode.next_guess) {
    episode.next_guess = now + around_.context.random.jittered(kBackoffStep + backoff);
    episode.hail_from = std::min(episode.hail_from, now);
  }
  episode.next_try = episode.next_guess;
  if (now >= episode.hail_from) {
    episode.next_try = std::min(episode.next_try, episode.hailing.hail(around_, upstream_.hail(),
                                                                       ranked, desperate(episode)));
  }
}

void Repair::ask(Episode& episode, const Candidate& candidate) {
  const uint32_t room = slots_.room().most;
  handoff_.begin_rescue(candidate.id, {.lost_parent = episode.lost_parent,
                                       .desperate = !candidate.has_room || desperate(episode),
                                       .spare = room - std::min(room, slots_.active_count())});
  episode.hailing.spend(candidate.id, around_.now());
  episode.ask_first = kNobody;
  ++episode.tries;
}

bool Repair::desperate(const Episode& episode) const {
  return episode.refusals >= kDesperateRefusals || around_.now() - episode.began >= kDesperateAfter;
}

// Ends the least promising rescue if too many are open. The first that was granted is kept, and so
// is one at a new host, which may be the only member with a feed.
bool Repair::make_way(const Episode& episode) {
  const auto attempts = handoff_.attempts();
  const bool late = around_.now() - episode.began >= kDesperateAfter;
  if (attempts.size() < (late ? kMostOpenAttemptsLater : kMostOpenAttempts)) return true;
  const auto at_host = [&](const Attempt& attempt) {
    return attempt.candidate == upstream_.rival();
  };
  auto victim = std::ranges::find_if(attempts, [&](const Attempt& attempt) {
    return attempt.rescue && !attempt.answered && !at_host(attempt);
  });
  if (victim == attempts.end())
    victim = std::find_if_not(attempts.begin() + 1, attempts.end(), at_host);
  if (around_.now() - victim->began < 2 * patience(victim->candidate)) return false;
  handoff_.abort(victim->generation, AbortReason::kSuperseded);
  return true;
}

std::vector<MemberId> Repair::presumed_dead(const Episode& episode) const {
  std::vector<MemberId> dead;
  // A parent that dropped us is alive, and may be the only one there is.
  if (upstream_.parent() != kNobody) dead.push_back(upstream_.parent());
  for (const Skipped& skipped : episode.skipped) {
    if (skipped.silent) dead.push_back(skipped.member);
  }
  for (const Attempt& attempt : handoff_.attempts()) {
    if (!attempt.answered && around_.now() - attempt.began >= patience(attempt.candidate)) {
      dead.push_back(attempt.candidate);
    }
  }
  for (const Contact& contact : around_.transport.contacts()) {
    if (episode.hailing.silent(around_, contact.id) && !contains(dead, contact.id)) {
      dead.push_back(contact.id);
    }
  }
  return dead;
}

MemberId Repair::likely_root(std::span<const MemberId> dead) const {
  const MemberId host =
      upstream_.newest_root() != kNobody ? upstream_.newest_root() : around_.log.host();
  if (host != around_.self() && !contains(dead, host)) return host;
  for (const MemberId heir : survey_.line()) {
    if (!contains(dead, heir)) return heir;
  }
  return kNobody;
}

// The likely root of a term that has yet to reach this peer, if it expects one.
MemberId Repair::next_root(const Episode& episode) const {
  const MemberId root = likely_root(presumed_dead(episode));
  return root == upstream_.root() && root != upstream_.rival() ? kNobody : root;
}

// The presumed dead come last, since they may only have stalled.
std::vector<Candidate> Repair::rank(const Episode& episode) const {
  const std::vector<MemberId> dead = presumed_dead(episode);
  const MemberId root = likely_root(dead);
  auto ranked = rank_new_parents(survey_.map(), around_.self(), dead, root);
  // A child that has just moved here is not on the map yet.
  std::erase_if(ranked,
                [&](const Candidate& other) { return other.id != root && slots_.feeds(other.id); });
  // The map may be wrong about our subtree, too.
  for (const Contact& contact : around_.transport.contacts()) {
    if (std::ranges::find(ranked, contact.id, &Candidate::id) == ranked.end()) {
      ranked.push_back({.id = contact.id, .unlikely = true});
    }
  }
  std::erase_if(ranked, [&](const Candidate& other) { return other.id == upstream_.parent(); });
  return ranked;
}

bool Repair::untried(const Episode& episode, MemberId member) const {
  return member != upstream_.parent() && handoff_.attempt_at(member) == nullptr &&
         std::ranges::find(episode.skipped, member, &Skipped::member) == episode.skipped.end();
}

std::optional<Candidate> Repair::best_offer(const Episode& episode,
                                            std::span<const Candidate> ranked) const {
  std::optional<Candidate> relayed;
  std::optional<Candidate> full;
  for (const Candidate& candidate : ranked) {
    const std::optional<Candidate> offer = episode.hailing.offer_from(candidate.id);
    if (!offer || !untried(episode, candidate.id)) continue;
    const bool direct = around_.path_to(candidate.id) == Path::kDirect;
    if (offer->has_room && direct) return offer;
    if (offer->has_room && !relayed) relayed = offer;
    if (offer->has_room || !desperate(episode)) continue;
    if (!full || episode.hailing.turn_of(offer->id) < episode.hailing.turn_of(full->id))
      full = offer;
  }
  return relayed ? relayed : full;
}

std::optional<Candidate> Repair::best_guess(const Episode& episode,
                                            std::span<const Candidate> ranked) const {
  const auto usable = [&](MemberId member) {
    return around_.path_to(member) == Path::kDirect && untried(episode, member);
  };
  if (usable(episode.ask_first)) return Candidate{episode.ask_first, true};
  for (const Candidate& candidate : ranked) {
    if (!candidate.unlikely && usable(candidate.id)) return candidate;
  }
  return std::nullopt;
}

}  // namespace lanternhall::tree
