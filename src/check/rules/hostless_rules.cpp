#include "check/rules/hostless_rules.h"

#include <utility>

namespace lanternhall::check {
namespace {

// A host that lasts this long has served, though nothing was asked of it.
constexpr Duration kTimeToServe = 1s;

}  // namespace

bool HostlessRules::Stretch::passes_limit(Time now, bool goes_on, bool may_count) {
  const bool passes = may_count && since_ != kNever && now - since_ > kRecoveryLimit && !counted_;
  since_ = goes_on ? std::min(since_, now) : kNever;
  counted_ = goes_on && (counted_ || passes);
  return passes;
}

// In a one-way partition, the host's events may reach a peer that cannot answer.
bool HostlessRules::overhears_host(NodeId node) const {
  const Access& access = call_.members[node].access;
  const NodeId host = call_.members[node].named_host;
  return call_.can_acknowledge(host) && !access.offline && access.side != access.walls &&
         access.walls == call_.members[host].access.walls;
}

bool HostlessRules::is_deaf(NodeId node) const {
  return call_.members[node].live() && !call_.has_host(node) && !overhears_host(node);
}

// Events come through any peer, so one that returns after its host has gone has had all that the
// others had. It cannot be asked to know more than they do.
void HostlessRules::share_last_word(NodeId node) {
  NodeState& state = nodes_[node];
  for (NodeId other = 0; other < call_.nodes(); ++other) {
    // The peer's own host tells it the same while it leaves.
    const bool is_leaving_host = other == call_.members[node].named_host &&
                                 call_.members[other].awake() && call_.members[other].departed;
    if ((nodes_[other].deaf || is_leaving_host) && call_.has_path(node, other)) {
      state.word_at = std::max(state.word_at, nodes_[other].word_at);
    }
  }
  state.unreported.begins_no_sooner_than(state.word_at);
}

void HostlessRules::note_hosting(NodeId node) {
  NodeState& state = nodes_[node];
  const Term term = call_.members[node].hosting;
  // A host begins with a commit, though a voter that it counted may have died since.
  const bool began = std::exchange(state.hosting, term) < term;
  if (began) state.began_at = state.word_at = call_.now;
  const bool able = call_.can_acknowledge(node);
  if (std::exchange(state.able, able) || able || began) state.able_at = call_.now;
  if (able || began || term == 0) {
    state.reached_at.clear();
  } else if (call_.members[node].awake() && !call_.is_kept_by_servers()) {
    note_voters_in_turn(node);
  }
}

// A majority need not be in reach at once. What each of them has stored in turn is committed.
void HostlessRules::note_voters_in_turn(NodeId node) {
  NodeState& state = nodes_[node];
  state.reached_at.resize(call_.nodes(), kLongAgo);
  for (NodeId other = 0; other < call_.nodes(); ++other) {
    if (call_.has_path(node, other)) state.reached_at[other] = call_.now;
  }
  for (const Time since : state.reached_at) {
    const auto has_answered = [&](NodeId voter) { return state.reached_at[voter] >= since; };
    if (since > state.able_at && call_.is_backed(node, has_answered))
      state.word_at = state.able_at = since;
  }
}

bool HostlessRules::was_struck(NodeId node, const Tenure& tenure) const {
  const Member& host = call_.members[tenure.host];
  const bool able = call_.can_acknowledge(tenure.host) && call_.has_path(node, tenure.host);
  return !host.live() || (host.hosting == tenure.term && !able);
}

// An election was in time even if a fault takes its winner away while the news is on its way.
void HostlessRules::note_new_host(NodeId node) {
  NodeState& state = nodes_[node];
  const Tenure awaited = std::exchange(state.awaited, {});
  if (!state.deaf) return;
  if (awaited.host != kNoNode && was_struck(node, awaited)) {
    state.needless.begins_no_sooner_than(call_.now);
    state.excusable.begins_no_sooner_than(call_.now);
    state.unserved = {};
  }
  const NodeId host = call_.host();
  if (call_.can_acknowledge(host) && call_.has_path(node, host) &&
      call_.now - nodes_[host].began_at < kTimeToServe) {
    state.awaited = {host, call_.members[host].hosting};
  }
}

// The news may outlive the host. The peer has then had it for as long as it lasted.
void HostlessRules::on_host_named(NodeId node) {
  NodeState& state = nodes_[node];
  const NodeId host = call_.members[node].named_host;
  const bool is_news = host != kNoNode && nodes_[host].began_at > state.newest_host_began_at;
  if (is_news) state.newest_host_began_at = nodes_[host].began_at;
  if (is_news && is_deaf(node)) {
    state.word_at = std::max(state.word_at, nodes_[host].able_at);
    const Member& named = call_.members[host];
    if (named.live() && named.hosting == 0) ++state.unserved.fleeting_hosts;
  }
  review(node);
}

void HostlessRules::note_host(NodeId node) {
  const Member& member = call_.members[node];
  NodeState& state = nodes_[node];
  const bool had_host = state.hosted;
  state.deaf = is_deaf(node);
  state.hosted = member.live() && !state.deaf;
  if (had_host || state.hosted) state.word_at = call_.now;
  note_new_host(node);
  note_tenure(node);
}

// A host that a fault took away might have served, so the time begins anew.
void HostlessRules::note_tenure(NodeId node) {
  NodeState& state = nodes_[node];
  const NodeId host = state.hosted ? call_.members[node].named_host : kNoNode;
  const Term term = state.hosted ? call_.members[host].hosting : 0;
  const Tenure last = state.tenure;
  const bool changed = host != last.host || term != last.term;
  if (changed) state.tenure = {host, term, call_.now};
  if (last.host == kNoNode) return;
  if (call_.now - last.since >= kTimeToServe) {
    state.unserved = {};
  } else if (changed) {
    ++state.unserved.fleeting_hosts;
    if (was_struck(node, last)) state.unserved = {};
  }
}

// One such host is no fault: a host that is elected may hand over to the root at once.
void HostlessRules::judge_fleeting_hosts(NodeId node, Paths paths) {
  const Member& member = call_.members[node];
  NodeState& state = nodes_[node];
  Unserved& unserved = state.unserved;
  if (!member.live()) unserved = {};
  if (!member.live() || (state.hosted && call_.now - state.tenure.since >= kTimeToServe)) return;
  // The host that it has now may yet last.
  const bool may_count =
      unserved.fleeting_hosts > 1 && (!state.hosted || state.tenure.since == call_.now);
  if (unserved.needless.passes_limit(call_.now, call_.could_have_host(node, paths), may_count)) {
    call_.violated(Violation::kOrphaned, node,
                   "can reach a majority, yet in 6 s has had only {} hosts that gave up at once",
                   unserved.fleeting_hosts);
  }
  if (unserved.unreported.passes_limit(call_.now, !member.disconnected, may_count)) {
    call_.violated(Violation::kSilentFailure, node,
                   "in 6 s has had only {} hosts that gave up at once, and does not say so",
                   unserved.fleeting_hosts);
  }
}

void HostlessRules::review() {
  for (NodeId node = 0; node < call_.nodes(); ++node) note_hosting(node);
  for (NodeId node = 0; node < call_.nodes(); ++node) note_host(node);
  for (NodeId node = 0; node < call_.nodes(); ++node) judge(node);
}

void HostlessRules::review(NodeId node) {
  note_host(node);
  judge(node);
}

void HostlessRules::judge(NodeId node) {
  const Member& member = call_.members[node];
  NodeState& state = nodes_[node];
  const bool deaf = state.deaf;
  if (deaf) share_last_word(node);
  if (!member.local) return;
  const bool hostless = member.live() && !call_.has_host(node);

  const Paths paths = call_.needs_addresses(node) ? Paths::kKnown : Paths::kTrue;
  const bool orphaned =
      state.needless.passes_limit(call_.now, hostless && call_.could_have_host(node, paths));
  if (state.excusable.passes_limit(call_.now, hostless && call_.could_have_host(node)) &&
      !orphaned) {
    call_.excuse_orphan(node);
  }
  if (orphaned && state.unserved.needless.count_once()) {
    call_.violated(Violation::kOrphaned, node,
                   "can reach a majority, yet has had no host for 6 s (it names {}, and {} hosts)",
                   call_.name_of(member.named_host), call_.name_of(call_.host()));
  }
  if (state.unreported.passes_limit(call_.now, deaf && !member.disconnected) &&
      state.unserved.unreported.count_once()) {
    call_.violated(Violation::kSilentFailure, node,
                   "has had no host for 6 s, and does not say so (it names {}, and {} hosts)",
                   call_.name_of(member.named_host), call_.name_of(call_.host()));
  }
  // The target of a waiting kick is owed no host, but it must still say that it has none.
  const bool shut_out = member.shunned && member.awake() && !member.departed &&
                        !call_.can_acknowledge(member.named_host);
  if (state.shut_out.passes_limit(call_.now, shut_out && !member.disconnected)) {
    call_.violated(Violation::kSilentFailure, node,
                   "has had no host for 6 s while its kick waits, and does not say so");
  }
  judge_fleeting_hosts(node, paths);
  // An event that has reached somebody else shows whether the host's events reach this peer.
  const bool behind = member.live() && !deaf && !member.disconnected && log_.is_behind(node);
  if (state.behind.passes_limit(call_.now, behind)) {
    call_.violated(Violation::kSilentFailure, node,
                   "has had none of {}'s events for 6 s, and does not say so",
                   call_.name_of(member.named_host));
  }
}

void HostlessRules::on_applied(NodeId node) {
  nodes_[node].behind = {};
  nodes_[node].unserved = {};
}

void HostlessRules::on_transfer_ordered() {
  for (NodeState& state : nodes_) state.unserved.fleeting_hosts = 0;
}

}  // namespace lanternhall::check
