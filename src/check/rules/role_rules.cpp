#include "check/rules/role_rules.h"

#include <utility>

#include "check/rules/edge.h"

namespace lanternhall::check {
namespace {

constexpr Duration kDuelLimit = 3s;
constexpr int kDuelRoundTrips = 10;

}  // namespace

void RoleRules::on_stopped(NodeId node) {
  call_.members[node].hosting = 0;
  call_.members[node].reign.reset();
}

void RoleRules::on_trace(NodeId node, const Trace& step) {
  Member& member = call_.members[node];
  switch (step.kind) {
    case TraceKind::kOriginated:
      member.originated_at = call_.now;
      if (member.reign != step.epoch) [[unlikely]]
        claim(node, step.epoch);
      break;
    case TraceKind::kRootBegan:
      begin_as_root(node, step.epoch);
      break;
    case TraceKind::kRootEnded:
      member.reign.reset();
      break;
    case TraceKind::kSwapped:
      // It has joined a tree. If it is a root again by the next tick, that is another duel.
      std::erase_if(duels_, [&](const auto& duel) {
        return duel.first.first == node || duel.first.second == node;
      });
      break;
    case TraceKind::kHostBegan:
      call_.awaits_reopening = false;
      begin_hosting(node, step.term);
      break;
    case TraceKind::kHostEnded:
      if (member.hosting <= step.term) member.hosting = 0;
      break;
    case TraceKind::kVotersProposed:
    case TraceKind::kVotersChanged:
      change_voters(node, step);
      break;
    case TraceKind::kMayVote:
      member.may_vote = true;
      break;
    default:
      break;
  }
}

void RoleRules::begin_hosting(NodeId node, Term term) {
  const NodeId host = history_of(node).hosts.try_emplace(term, node).first->second;
  if (host != node) {
    call_.violated(Violation::kTwoHosts, node, "hosts term {}, and so does {}", term,
                   call_.name_of(host));
  }
  call_.members[node].hosting = term;
  const NodeId previous = std::exchange(last_host_, node);
  if (previous == kNoNode || previous == node) return;
  if (call_.members[node].local) ++call_.results.handoffs;
  if (call_.measuring()) ++host_changes_;
}

// A root that raises its own epoch changes nothing, unless it takes the tree back that way.
void RoleRules::begin_as_root(NodeId node, const Epoch& epoch) {
  const auto& roots = history_of(node).roots;
  const bool newest = roots.empty() || epoch > roots.rbegin()->first;
  claim(node, epoch);
  const bool was_root = std::exchange(call_.members[node].reign, epoch).has_value();
  if (was_root && !newest) return;
  const NodeId previous = std::exchange(last_root_, node);
  if (previous != kNoNode && previous != node && call_.measuring()) ++root_changes_;
}

void RoleRules::claim(NodeId node, const Epoch& epoch) {
  const std::pair claimant{node, call_.members[node].run};
  const auto& first = history_of(node).roots.try_emplace(epoch, claimant).first->second;
  if (first == claimant) return;
  call_.violated(Violation::kTwoHosts, node, "is the root of epoch {}, as {} was in its run {}",
                 text_of(epoch), call_.name_of(first.first), first.second);
}

// Some disk may hold any proposal that no later commit has settled.
void RoleRules::change_voters(NodeId node, const Trace& step) {
  const Position position{step.term, step.detail};
  History& history = history_of(node);
  if (position < history.voters_position) return;
  Council& council = call_.councils[call_.members[node].history];
  auto& proposals = history.proposals;
  proposals[position].assign(step.voters.begin(), step.voters.end());
  if (step.kind == TraceKind::kVotersChanged) {
    history.voters_position = position;
    council.voters = proposals[position];
    proposals.erase(proposals.begin(), proposals.upper_bound(position));
  }
  council.proposed.clear();
  for (const auto& [where, voters] : proposals) council.proposed.push_back(voters);
}

void RoleRules::tick() {
  std::vector<NodeId> roots;
  for (NodeId node = 0; node < call_.nodes(); ++node) {
    if (call_.members[node].reign && call_.members[node].live()) roots.push_back(node);
  }
  const auto earlier = std::exchange(duels_, {});
  for (const NodeId first : roots) {
    for (const NodeId second : roots) {
      if (first >= second || !call_.has_path(first, second, Paths::kKnown) ||
          !call_.fits_one_tree(first))
        continue;
      const auto known = earlier.find({first, second});
      Duel& duel = duels_[{first, second}];
      duel = known != earlier.end() ? known->second : Duel{call_.now};
      judge(first, second, duel);
    }
  }
}

void RoleRules::judge(NodeId first, NodeId second, Duel& duel) {
  const Member& one = call_.members[first];
  const Member& other = call_.members[second];
  duel.round_trip = std::max(duel.round_trip, 2 * (one.access.delay + other.access.delay));
  const Time limit = duel.since + kDuelLimit + kDuelRoundTrips * duel.round_trip;
  if (std::min(one.originated_at, other.originated_at) <= limit) return;
  if (std::exchange(duel.counted, true)) return;
  const auto [older, newer] =
      one.reign < other.reign ? std::pair{first, second} : std::pair{second, first};
  call_.violated(Violation::kTwoHosts, older,
                 "still originates beside {}, which it could have found {:.1f} s ago",
                 call_.name_of(newer), to_seconds(call_.now - duel.since));
}

}  // namespace lanternhall::check
