#include "check/rules/liveness_rules.h"

#include <utility>

namespace lanternhall::check {
namespace {

// Longer than a heartbeat and than a tick.
constexpr Duration kRecently = 250ms;

}  // namespace

void LivenessRules::on_live(NodeId node) {
  const Time now = call_.now;
  nodes_[node] = {now, now, now, now};
  nodes_[node].floors.assign(spoke_at_.size(), {now});
}

void LivenessRules::on_published(const Stamp& stamp) {
  spoke_at_[stamp.floor] = call_.now;
  freshness_.on_published(stamp);
}

void LivenessRules::on_delivered(NodeId node, const Stamp& stamp) {
  NodeState& state = nodes_[node];
  if (call_.now - std::min(state.media_at, state.root_heard_at) > kRecoveryLimit) [[unlikely]]
    judge(node);
  freshness_.on_delivered(node, stamp);
  if (!freshness_.has_stale_feed(node)) state.root_heard_at = call_.now;
  if (freshness_.is_media(node, stamp)) {
    state.media_at = grown(state.floors, stamp.floor).heard_at = call_.now;
  } else if (stamp.kind == MediaKind::kAudio) {
    state.late_at = call_.now;
  }
  if (stamp.kind == MediaKind::kAudio) note_lateness(node, stamp);
}

// Counts the excuse, so that a report shows how often the network was too slow for the rule.
void LivenessRules::note_lateness(NodeId node, const Stamp& stamp) {
  NodeState& state = nodes_[node];
  state.late_since = freshness_.is_timely(stamp) ? kNever : std::min(state.late_since, call_.now);
  const bool overdue = state.late_since < call_.now - kRecoveryLimit;
  state.let_off_late &= overdue;
  if (overdue && state.media_at == call_.now && !std::exchange(state.let_off_late, true)) {
    ++call_.results.excused["only late audio, on a network too slow for better"];
  }
}

// A peer that hears no media, as the only speaker does, still gets the root's packets if each edge
// above it carries something. A parent's own heartbeats prove nothing.
bool LivenessRules::fed_by_root(NodeId node) const {
  for (NodeId hops = 0; hops < call_.nodes() && node != kNoNode; ++hops) {
    const Member& member = call_.members[node];
    if (call_.now - member.originated_at <= kRecently) return true;
    if (call_.now - member.admitted_at > kRecently) return false;
    node = call_.parent_of(node);
  }
  return false;
}

// A peer must not deliver a holder whose mute it has applied, though it may lack only the unmute.
// With no host to settle it, an order that anyone holds may bind as well.
bool LivenessRules::is_owed(NodeId node, uint32_t floor, Paths paths) const {
  const NodeId holder = call_.holders[floor];
  return holder != node && holder != kNoNode && call_.now - spoke_at_[floor] <= kRecently &&
         call_.has_path(node, holder, paths) && !log_.has_silenced(node, holder) &&
         !call_.is_cut_off(holder, paths) && !call_.must_keep_silent(holder, paths) &&
         (call_.has_host(node) || !log_.may_be_silenced(holder));
}

bool LivenessRules::media_is_due(NodeId node, Paths paths) const {
  for (uint32_t floor = 0; floor < spoke_at_.size(); ++floor) {
    if (is_owed(node, floor, paths)) return true;
  }
  return false;
}

void LivenessRules::on_feed_sent(NodeId node, MemberId child, Generation generation) {
  const PassedOn latest{child, generation, nodes_[node].newest_sent_at};
  const auto known = std::ranges::find(passed_on_[node], child, &PassedOn::child);
  if (known == passed_on_[node].end()) return passed_on_[node].push_back(latest);
  *known = latest;
}

// Datagrams outlive their sender, but bring only what it had when it sent the last of them.
Time LivenessRules::newest_from_parent(NodeId node, Generation generation) const {
  const Member& member = call_.members[node];
  if (member.parent == kNoNode) return kLongAgo;
  if (call_.parent_of(node) != kNoNode) return nodes_[member.parent].newest_sent_at;
  for (const PassedOn& last : passed_on_[member.parent]) {
    if (last.child == member.id && last.generation == generation) return last.newest_sent_at;
  }
  return kLongAgo;
}

void LivenessRules::on_feed(NodeId node, Generation generation) {
  NodeState& state = nodes_[node];
  const Member& member = call_.members[node];
  state.newest_sent_at =
      std::max({state.newest_sent_at, member.originated_at, newest_from_parent(node, generation)});
  if (call_.now - state.root_heard_at <= kRecently || !member.local) return;
  if (fed_by_root(node)) {
    judge(node);
    note_root(node);
  } else if (state.newest_sent_at > state.root_heard_at && !freshness_.has_stale_feed(node)) {
    // A long path still carries packets after an edge above has failed. They count only from when
    // the root sent them.
    judge(node);
    state.root_heard_at = state.newest_sent_at;
  }
}

void LivenessRules::note_root(NodeId node) {
  NodeState& state = nodes_[node];
  if (!freshness_.has_stale_feed(node)) state.root_heard_at = call_.now;
  if (!media_is_due(node)) state.media_at = call_.now;
}

void LivenessRules::tick() {
  freshness_.tick();
  const Time now = call_.now;
  for (NodeId node = 0; node < call_.nodes(); ++node) {
    const Member& member = call_.members[node];
    if (!member.local || !member.live()) continue;
    NodeState& state = nodes_[node];
    if (member.parent != kNoNode || member.reign) state.parent_at = now;
    judge_floors(node);
    if (now - std::min({state.media_at, state.parent_at, state.root_heard_at}) <= kRecently)
      continue;
    if (fed_by_root(node)) note_root(node);
    if (state.media_at == now) {
      judge_silence(node);
      continue;
    }
    if (call_.is_cut_off(node)) state.excused_at = now;
    const bool lost = call_.is_cut_off(node, Paths::kKnown) ||
                      (fed_by_root(node) && !media_is_due(node, Paths::kKnown));
    if (lost && call_.needs_addresses(node)) state.lost_at = now;
    judge(node);
  }
}

// Hearing one floor is no excuse for missing another.
void LivenessRules::judge_floors(NodeId node) {
  NodeState& state = nodes_[node];
  const Time now = call_.now;
  for (uint32_t floor = 0; floor < spoke_at_.size(); ++floor) {
    auto& [heard_at, lost_at, let_off_at] = state.floors[floor];
    if (now - heard_at <= kRecently) continue;
    if (now - state.media_at > kRecently || !is_owed(node, floor, Paths::kTrue)) {
      heard_at = now;
      continue;
    }
    const bool excusable =
        call_.needs_addresses(node) || call_.needs_addresses(call_.holders[floor]);
    if (excusable && !is_owed(node, floor, Paths::kKnown)) lost_at = now;
    if (now - heard_at <= kRecoveryLimit) continue;
    if (now - lost_at <= kRecoveryLimit) {
      if (std::exchange(let_off_at, now) <= heard_at) call_.excuse_missed_floor();
    } else {
      heard_at = kNever;
      call_.violated(Violation::kOrphaned, node, "hears others, but has not heard {} for 6 s",
                     call_.name_of(call_.holders[floor]));
    }
  }
}

void LivenessRules::judge_orphan(NodeId node) {
  const Member& member = call_.members[node];
  NodeState& state = nodes_[node];
  const Time now = call_.now;
  const Time starved_since = std::max(std::min(state.media_at, state.parent_at), state.excused_at);
  if (now - starved_since <= kRecoveryLimit || state.orphaned_at > starved_since) return;
  if (now - state.lost_at <= kRecoveryLimit) {
    if (std::exchange(state.let_off_at, now) <= starved_since) call_.excuse_orphan(node);
    return;
  }
  state.orphaned_at = now;
  const char* const media = state.late_at > starved_since + kOnTime ? "timely audio" : "media";
  call_.violated(Violation::kOrphaned, node,
                 "is not cut off, yet has had no {} for 6 s (parent {}, root {}, {}{})",
                 state.media_at <= state.parent_at ? media : "parent", call_.name_of(member.parent),
                 call_.name_of(call_.root()), member.joined ? "" : "never attached, ",
                 member.disconnected ? "says disconnected" : "does not say so");
}

void LivenessRules::judge(NodeId node) {
  const Member& member = call_.members[node];
  if (!member.live() || !member.local) return;
  judge_orphan(node);
  judge_silence(node);
}

void LivenessRules::judge_silence(NodeId node) {
  const Member& member = call_.members[node];
  NodeState& state = nodes_[node];
  const Time now = call_.now;
  const Time silent_since = std::max(state.root_heard_at, state.warned_until);
  if (now - silent_since > kRecoveryLimit && !member.disconnected &&
      state.silent_at <= silent_since) {
    state.silent_at = now;
    call_.violated(Violation::kSilentFailure, node,
                   "has had {} from a root for 6 s, and does not say so (parent {}, root {})",
                   freshness_.has_stale_feed(node) ? "only stale packets" : "nothing",
                   call_.name_of(member.parent), call_.name_of(call_.root()));
  }
}

}  // namespace lanternhall::check
