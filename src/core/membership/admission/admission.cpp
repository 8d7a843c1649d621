#include "core/membership/admission/admission.h"

#include <utility>

#include "core/membership/targets.h"

namespace lanternhall::control {
namespace {

constexpr double kShareOfUplink = 0.2;
constexpr double kShareInOverload = 0.5;
constexpr double kMostRate = 128'000;
// What any edge of the tree carries beside its media, and the copies that the host then sends.
constexpr double kTreeRate = 6'000;
constexpr double kTreeCopies = 24;
constexpr double kLeastSharers = 2;
constexpr Duration kBurst = 250ms;
// An order or a leave takes along up to two datagrams of its author's chat, which were numbered
// before it.
constexpr double kCreditForOrders = 32 * kEntriesBudget;

}  // namespace

uint64_t Admission::next_request(const Account& author) const {
  const Seat run{author.member.id, author.boot};
  uint64_t next = author.last_request + 1;
  replica_.any_uncommitted([&](const Entry& entry) {
    if (is_request(entry.kind) && entry.author == run && entry.number == next) ++next;
    return false;
  });
  return next;
}

bool Admission::on_submit(const Contact& from, const Submit& submit) {
  const Seat run{from.id, from.boot};
  if (!replication_.established()) return true;
  const Account* author = replica_.ledger().present(run);
  if (!author) {
    const Account* gone = replica_.ledger().account(from.id);
    if (gone && gone->boot == from.boot && gone->presence == Presence::kLeft) {
      replica_.post.send(from.id, TurnedAway{Verdict::kLeft, gone->incarnation});
    }
    return true;
  }
  uint64_t next = next_request(*author);
  const Progress* progress = replication_.find(from.id);
  const bool leaving =
      progress ? progress->fitness == Fitness::kLeaving : replica_.attendance.is_leaving();
  const bool pressed = submit.order_waits && (author->member.moderator || leaving);
  const double credit = pressed ? kCreditForOrders : 0;
  Reader in(submit.requests);
  while (in.remaining() > 0) {
    const ByteView body = in.blob();
    const std::optional<Entry> request = decode(body);
    if (!request || !is_request(request->kind) || request->author != run || request->is_blank)
      return false;
    if (request->number != next) continue;
    // A flood from a member whose kick waits would keep its successor from catching up.
    if (!is_order(request->kind) && request->kind != EntryKind::kLeave && progress &&
        progress->unwanted_until > replica_.now())
      break;
    if (!join_policy_.has_room() || !clear_the_way(*request) ||
        !charge(from.id, body.size(), credit))
      break;
    if (request->kind == EntryKind::kKick &&
        replica_.ledger().judge(*request) == Verdict::kAccepted) {
      join_policy_.append_kick(*request);
    } else if (request->kind == EntryKind::kDoor) {
      join_policy_.append_door(*request);
    } else if (request->kind == EntryKind::kUnmute) {
      Entry unmute = *request;
      unmute.unseen = muted_namesakes(unmute.name, unmute.targets, replica_.whole_ledger());
      replication_.append(unmute);
    } else {
      replication_.append(*request);
    }
    ++next;
  }
  return true;
}

// Nobody leaves the roster while they hold a seat, so that no departure costs the majority.
bool Admission::clear_the_way(const Entry& request) {
  if (request.kind == EntryKind::kLeave) {
    if (request.author.member != replica_.id()) return voter_changes_.vacate(request.author.member);
    return !voter_changes_.anyone_stays() && replica_.store.is_kept();
  }
  if (request.kind != EntryKind::kKick && request.kind != EntryKind::kReplaceInvite) return true;
  // The roster must be final here: the kicked must get no new secret, and keep no seat.
  if (replica_.any_uncommitted(bears_on_orders)) return false;
  if (request.kind != EntryKind::kKick || replica_.ledger().judge(request) != Verdict::kAccepted) {
    return true;
  }
  return clear_for_kick(replica_.ledger().target_of(request)->member.id);
}

bool Admission::clear_for_kick(MemberId target) {
  if (target != replica_.id()) {
    const bool unseated = voter_changes_.vacate(target);
    return may_kick_(target) && unseated;
  }
  replica_.attendance.dismiss_for(kIdlePatience);
  return false;
}

// For a run that is about to give way to another of its member.
bool Admission::relieve(MemberId member) {
  return member == replica_.id() ? clear_for_kick(member) : voter_changes_.vacate(member);
}

// The log grows no faster than the host could send it to everyone, or else than the tree can.
double Admission::bytes_per_second() const {
  const double share = replica_.post.uplink_bytes_per_second() * kShareOfUplink;
  const auto copies = static_cast<double>(1 + replication_.members().size());
  const double rate =
      std::clamp(share / copies, std::min(share / kTreeCopies, kTreeRate), kMostRate);
  return replica_.post.overloaded() ? rate * kShareInOverload : rate;
}

// Senders pay off what they have put in the log at one pace, so a light one never waits for a
// flood.
bool Admission::charge(MemberId author, size_t bytes, double credit) {
  const double each = bytes_per_second() / std::max<double>(debts_.size(), kLeastSharers);
  const double paid = each * to_seconds(replica_.now() - std::exchange(paid_at_, replica_.now()));
  for (auto& [sender, debt] : debts_) debt -= paid;
  std::erase_if(debts_, [](const auto& sender) { return sender.second <= 0; });
  double& debt = debts_[author];
  if (debt > each * to_seconds(kBurst) + credit) return false;
  debt += static_cast<double>(bytes);
  return true;
}

}  // namespace lanternhall::control
