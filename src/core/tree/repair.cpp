#include "core/tree/repair.h"

#include <algorithm>

namespace lanternhall::tree {
namespace {

// A parent that is heard but has no feed is repairing its own. Only the top of a cut subtree
// should move, so its children wait, but not for ever.
constexpr Duration kStarvedWait = 800ms;
constexpr Duration kNewTermWait = 200ms;
constexpr size_t kMostOpenAttempts = 3;
constexpr Duration kAnswerMargin = 50ms;
// A candidate that holds a slot for us but has no feed yet is usually about to get one.
constexpr Duration kHeldSlotWait = 300ms;
constexpr Duration kBackoffStep = 30ms;
constexpr Duration kLongestBackoff = 400ms;
constexpr Duration kSkipFor = 1200ms;
constexpr Duration kDesperateAfter = 1s;
constexpr uint32_t kDesperateRefusals = 3;

bool contains(std::span<const MemberId> members, MemberId member) {
  return std::find(members.begin(), members.end(), member) != members.end();
}

}  // namespace

Time Repair::trouble_at() const {
  if (upstream_.parent() == kNobody) return kLongAgo;
  const Duration round_trips = 2 * around_.round_trip(upstream_.parent());
  Time starved = std::max(upstream_.fed_at(), upstream_.attached_at()) + kStarvedWait;
  if (around_.log.term() > upstream_.position().label.term) {
    starved = std::max(term_known_at_, upstream_.attached_at()) + kNewTermWait;
  }
  return std::min(upstream_.heard_at() + silence_limit_, starved + round_trips);
}

void Repair::on_heard(Duration pause) {
  gauge_.observe(pause, around_.now());
  if (!episode_ || around_.now() >= trouble_at()) return;
  episode_.reset();
  handoff_.abort_rescues(AbortReason::kParentRecovered);
}

void Repair::on_swapped() {
  episode_.reset();
  last_parent_ = upstream_.parent();
}

void Repair::on_aborted(const Attempt& attempt, AbortReason reason, const Refusal* refusal) {
  if (!episode_) return;
  const Time now = around_.now();
  episode_->skipped.push_back({attempt.candidate,
                               now + (refusal != nullptr ? refusal->wait : kSkipFor),
                               refusal == nullptr && !attempt.answered});
  if (refusal != nullptr) {
    ++episode_->refusals;
    episode_->ask_first = refusal->try_instead;
  }
  if (reason != AbortReason::kSuperseded) {
    const uint32_t excess = std::max(episode_->refusals, kDesperateRefusals) - kDesperateRefusals;
    episode_->next_try = now + around_.context.random.between(
                                   Duration{}, std::min(kBackoffStep * excess, kLongestBackoff));
    around_.alarm.no_later_than(episode_->next_try);
  }
}

void Repair::on_term_known() {
  term_known_at_ = around_.now();
  if (!episode_) return;
  episode_->skipped.clear();
  episode_->tries = episode_->refusals = 0;
  // An attempt at the new host needs no company: its first datagram is on the way.
  if (handoff_.attempt_at(around_.log.host()) == nullptr) episode_->next_try = around_.now();
  around_.run_soon();
}

void Repair::tick() {
  if (upstream_.is_root() || around_.log.incarnation() == 0) {
    episode_.reset();
    last_parent_ = kNobody;
    return;
  }
  if (const Contact* parent = around_.transport.find(upstream_.parent())) {
    silence_limit_ = gauge_.limit(*parent, around_.now());
  }
  if (!episode_) {
    if (const Time due = trouble_at(); around_.now() < due) {
      around_.alarm.no_later_than(due);
      return;
    }
    episode_ = Episode{.began = around_.now(),
                       .lost_parent = last_parent_,
                       .ask_first = handoff_.rollback_parent(),
                       .next_try = around_.now()};
  }
  if (around_.now() >= episode_->next_try) try_next(*episode_);
  around_.alarm.no_later_than(episode_->next_try);
}

Duration Repair::patience(MemberId candidate) const {
  return around_.round_trip(candidate) + kAnswerMargin;
}

void Repair::try_next(Episode& episode) {
  const Time now = around_.now();
  std::erase_if(episode.skipped, [&](const Skipped& skipped) { return now >= skipped.until; });
  if (!handoff_.attempts().empty() && now - term_known_at_ > kHeldSlotWait) {
    const Attempt& last = handoff_.attempts().back();
    if (const Time due = last.began + patience(last.candidate) + kHeldSlotWait;
        last.answered && last.rescue && now < due) {
      episode.next_try = due;
      return;
    }
  }
  const Duration backoff = std::min(kBackoffStep * episode.tries, kLongestBackoff);
  const std::optional<Candidate> candidate = choose(episode);
  episode.ask_first = kNobody;
  if (!candidate || !make_way()) {
    episode.next_try = now + around_.context.random.jittered(kBackoffStep + backoff);
    return;
  }
  const uint32_t room = slots_.room().most;
  handoff_.begin_rescue(
      candidate->id, {.lost_parent = episode.lost_parent,
                      .desperate = !candidate->has_room || episode.refusals >= kDesperateRefusals ||
                                   now - episode.began >= kDesperateAfter,
                      .spare = room - std::min(room, slots_.active_count())});
  ++episode.tries;
  episode.next_try = now + patience(candidate->id) + around_.context.random.jittered(backoff);
}

// Ends the least promising rescue if too many are open. The first that was granted is kept.
bool Repair::make_way() {
  const auto attempts = handoff_.attempts();
  if (attempts.size() < kMostOpenAttempts) return true;
  auto victim = std::find_if(attempts.begin(), attempts.end(), [](const Attempt& attempt) {
    return attempt.rescue && !attempt.answered;
  });
  if (victim == attempts.end()) victim = attempts.begin() + 1;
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
  return dead;
}

MemberId Repair::likely_root(std::span<const MemberId> dead) const {
  const MemberId host = around_.log.host();
  if (host != around_.self() && !contains(dead, host)) return host;
  for (const MemberId heir : around_.log.succession()) {
    if (!contains(dead, heir)) return heir;
  }
  return kNobody;
}

std::optional<Candidate> Repair::choose(const Episode& episode) const {
  const auto untried = [&](MemberId member) {
    return member != upstream_.parent() && handoff_.attempt_at(member) == nullptr &&
           std::none_of(episode.skipped.begin(), episode.skipped.end(),
                        [&](const Skipped& skipped) { return skipped.member == member; });
  };
  if (around_.path_to(episode.ask_first) == Path::kDirect && untried(episode.ask_first)) {
    return Candidate{episode.ask_first, true};
  }
  const std::vector<MemberId> dead = presumed_dead(episode);
  const auto ranked = rank_new_parents(survey_.map(), around_.self(), dead, likely_root(dead));
  for (const Candidate& candidate : ranked) {
    if (around_.path_to(candidate.id) == Path::kDirect && untried(candidate.id)) return candidate;
  }
  // The map may be wrong about our subtree, and a relayed feed is better than none.
  if (around_.now() - episode.began < kDesperateAfter) return std::nullopt;
  for (const Contact& contact : around_.transport.contacts()) {
    if (contact.path != Path::kNone && untried(contact.id)) return Candidate{contact.id, false};
  }
  return std::nullopt;
}

MemberId Repair::standby() const {
  if (upstream_.parent() == kNobody) return kNobody;
  const std::optional<Candidate> candidate = choose({.began = around_.now()});
  return candidate ? candidate->id : kNobody;
}

MemberId Repair::expected_host() const {
  if (upstream_.is_root() ||
      around_.now() - upstream_.fed_at() < silence_limit_ + kBeaconInterval ||
      around_.log.term() > upstream_.position().label.term) {
    return kNobody;
  }
  std::vector<MemberId> dead = episode_ ? presumed_dead(*episode_) : std::vector<MemberId>{};
  dead.push_back(around_.log.host());
  return likely_root(dead);
}

}  // namespace lanternhall::tree
