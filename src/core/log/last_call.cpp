#include "core/log/last_call.h"

#include <utility>

#include "core/log/delivery/answers.h"

namespace lanternhall::control {
namespace {

constexpr Duration kAnswersWithin = 2 * kPatience;
constexpr Duration kAskAgainAfter = kPatience / 4;

}  // namespace

bool LastCall::is_over(Replication& replication, std::span<const MemberId> kicked) {
  const std::optional<voting::Vote>& vote = replica_.whole_ledger().vote();
  if (!vote || !vote->is_open) return true;
  if (is_in_outage(replica_)) return false;
  const Time now = replica_.now();
  const std::pair call(replication.term(), vote->opened_at);
  const bool was_given_up = std::exchange(polled_at_, now) < now - kAnswersWithin;
  if (std::exchange(call_, call) != call || was_given_up) began_at_ = now;
  // A member with a flood of chat ahead of its ballot is awaited no longer than a silent member is
  // kept on the roster.
  if (now - began_at_ > kExpireAfter) return true;

  const auto is_kicked = [&](MemberId id) { return std::ranges::count(kicked, id) > 0; };
  bool is_awaited = replica_.attendance.ballot_waits() && !is_kicked(replica_.id());
  for (Progress& member : replication.members()) {
    const bool is_silent = member.silent_since < now - kAnswersWithin;
    const bool has_no_ballot = member.answered_through >= began_at_ && !member.ballot_waits;
    if (is_silent || has_no_ballot || is_kicked(member.run.member)) continue;
    is_awaited = true;
    if (member.last_sent < std::max(began_at_, now - kAskAgainAfter)) replication.prod(member);
  }
  return !is_awaited;
}

}  // namespace lanternhall::control
