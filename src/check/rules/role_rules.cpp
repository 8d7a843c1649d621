#include "check/rules/role_rules.h"

#include <utility>

#include "check/rules/edge.h"

namespace lanternhall::check {
namespace {

constexpr Duration kDuelLimit = 3s;
constexpr int kDuelRoundTrips = 10;

}  // namespace

void RoleRules::on_stopped(Seat seat) {
  call_.members[seat].hosting = 0;
  call_.members[seat].reign.reset();
}

void RoleRules::on_trace(Seat seat, const Trace& step) {
  Member& member = call_.members[seat];
  switch (step.kind) {
    case TraceKind::kOriginated:
      member.originated_at = call_.now;
      if (member.reign != step.epoch) [[unlikely]]
        claim(seat, step.epoch);
      break;
    case TraceKind::kRootBegan:
      begin_as_root(seat, step.epoch);
      break;
    case TraceKind::kRootEnded:
      member.reign.reset();
      break;
    case TraceKind::kSwapped:
      // It has joined a tree. If it is a root again by the next tick, that is another duel.
      std::erase_if(duels_, [&](const auto& duel) {
        return duel.first.first == seat || duel.first.second == seat;
      });
      break;
    case TraceKind::kHostBegan:
      call_.awaits_reopening = false;
      begin_hosting(seat, step.term);
      break;
    case TraceKind::kHostEnded:
      if (member.hosting <= step.term) member.hosting = 0;
      break;
    case TraceKind::kVotersProposed:
    case TraceKind::kVotersChanged:
      change_voters(seat, step);
      break;
    case TraceKind::kMayVote:
      member.may_vote = true;
      break;
    default:
      break;
  }
}

void RoleRules::begin_hosting(Seat seat, Term term) {
  const Seat host = history_of(seat).hosts.try_emplace(term, seat).first->second;
  if (host != seat) {
    call_.violated(Violation::kTwoHosts, seat, "hosts term {}, and so does {}", term,
                   call_.name_of(host));
  }
  call_.members[seat].hosting = term;
  const Seat previous = std::exchange(last_host_, seat);
  if (previous == kNoSeat || previous == seat) return;
  if (call_.members[seat].local) ++call_.results.handoffs;
  if (call_.measuring()) ++host_changes_;
}

// A root that raises its own epoch changes nothing, unless it takes the tree back that way.
void RoleRules::begin_as_root(Seat seat, const Epoch& epoch) {
  const auto& roots = history_of(seat).roots;
  const bool newest = roots.empty() || epoch > roots.rbegin()->first;
  claim(seat, epoch);
  const bool was_root = std::exchange(call_.members[seat].reign, epoch).has_value();
  if (was_root && !newest) return;
  const Seat previous = std::exchange(last_root_, seat);
  if (previous != kNoSeat && previous != seat && call_.measuring()) ++root_changes_;
}

void RoleRules::claim(Seat seat, const Epoch& epoch) {
  const std::pair claimant{seat, call_.members[seat].run};
  const auto& first = history_of(seat).roots.try_emplace(epoch, claimant).first->second;
  if (first == claimant) return;
  call_.violated(Violation::kTwoHosts, seat, "is the root of epoch {}, as {} was in its run {}",
                 text_of(epoch), call_.name_of(first.first), first.second);
}

// Some disk may hold any proposal that no later commit has settled.
void RoleRules::change_voters(Seat seat, const Trace& step) {
  const Position position{step.term, step.detail};
  History& history = history_of(seat);
  if (position < history.voters_position) return;
  Council& council = call_.councils[call_.members[seat].history];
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
  std::vector<Seat> roots;
  for (Seat seat = 0; seat < call_.seats(); ++seat) {
    if (call_.members[seat].reign && call_.members[seat].live()) roots.push_back(seat);
  }
  const auto earlier = std::exchange(duels_, {});
  for (const Seat first : roots) {
    for (const Seat second : roots) {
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

void RoleRules::judge(Seat first, Seat second, Duel& duel) {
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
