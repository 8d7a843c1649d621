#include "core/log/admission.h"

#include <utility>

namespace lanternhall::control {
namespace {

constexpr Position kMostUncommitted = 1024;
constexpr Duration kExpireForNameAfter = 5s;
constexpr Duration kSweepInterval = 1s;

constexpr double kLeastSharers = 2;
constexpr Duration kBurst = 250ms;

}  // namespace

bool Admission::has_room() const {
  return replica_.store.last() - replica_.commit < kMostUncommitted;
}

void Admission::on_knock(const Contact& from, const Knock& knock) {
  if (Progress* member = replication_.find_run(from)) member->due = replica_.now();
  const auto is_theirs = [&](const Entry& entry) {
    return !is_request(entry.kind) && entry.author.member == from.id;
  };
  if (replica_.any_uncommitted(is_theirs)) return;
  const Entry join{.kind = EntryKind::kJoin,
                   .author = {from.id, from.boot},
                   .number = knock.replaces,
                   .name = knock.name.size() <= kMaxNameBytes ? knock.name : std::string_view{},
                   .key = from.key};
  const Verdict verdict = replica_.ledger.judge(join);
  // A join is judged again where it is applied, so it need not wait for the ledger to catch up.
  if (verdict == Verdict::kAccepted && has_room()) return replication_.append(join);
  // Nor does a hint wait, but a refusal is final.
  if (verdict != Verdict::kStaleIncarnation && !(has_room() && replication_.established())) return;
  if (verdict == Verdict::kOutOfTurn || from.id == replica_.id()) return;
  if (verdict == Verdict::kNameTaken && !name_is_settled(knock.name, from.boot)) return;
  const Account* account = replica_.ledger.account(from.id);
  replica_.send_urgently(from.id, TurnedAway{verdict, account ? account->incarnation : 0});
}

// Someone who crashed and lost their identity must not be locked out by their own ghost.
bool Admission::name_is_settled(std::string_view name, BootId claimant) {
  if (claimed_at_.size() > kMaxMembers) claimed_at_.clear();
  const Time claimed = claimed_at_.try_emplace(claimant, replica_.now()).first->second;
  Progress* holder = replication_.find(replica_.ledger.roster().find(name)->id);
  if (!holder || holder->answered_through >= claimed) return true;
  holder->due = replica_.now();
  if (holder->silent_since < replica_.now() - kExpireForNameAfter) expire(*holder);
  return false;
}

void Admission::expire(const Progress& member) {
  const MemberId id = member.run.member;
  const Account* account = replica_.ledger.account(id);
  const auto is_theirs = [&](const Entry& entry) { return entry.author.member == id; };
  if (!account || replica_.has_seat(id) || replica_.any_uncommitted(is_theirs)) return;
  replication_.append(Entry{
      .kind = EntryKind::kExpire, .author = {id, account->boot}, .number = account->incarnation});
}

void Admission::poll(Alarm& alarm) {
  const Time now = replica_.now();
  if (now >= next_sweep_) {
    next_sweep_ = now + kSweepInterval;
    for (const Progress& member : replication_.members()) {
      const bool gone = member.silent_since < now - kExpireAfter;
      const bool may_expire = replication_.established() && now < replication_.lease_until();
      if (gone && may_expire && has_room()) expire(member);
    }
  }
  alarm.no_later_than(next_sweep_);
  deputies_.poll(alarm);
}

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
  const Account* author = replica_.ledger.present(run);
  if (!author) {
    const Account* gone = replica_.ledger.account(from.id);
    if (gone && gone->boot == from.boot && gone->presence == Presence::kLeft) {
      replica_.send(from.id, TurnedAway{Verdict::kLeft, gone->incarnation});
    }
    return true;
  }
  uint64_t next = next_request(*author);
  Reader in(submit.requests);
  while (in.remaining() > 0) {
    const ByteView body = in.blob();
    const std::optional<Entry> request = decode(body);
    if (!request || !is_request(request->kind) || request->author != run) return false;
    if (request->number != next) continue;
    if (!has_room() || !clear_the_way(*request) || !charge(from.id, body.size())) break;
    replication_.append(body);
    if (request->kind == EntryKind::kChat) deputies_.on_chat(body.size());
    ++next;
  }
  return true;
}

// Nobody leaves the roster while they hold a seat, so that no departure costs the majority.
bool Admission::clear_the_way(const Entry& request) {
  if (request.kind == EntryKind::kLeave) {
    if (request.author.member != replica_.id()) return seating_.vacate(request.author.member);
    return seating_.best_successor() == kNobody && seating_.seeing_off() == kNobody;
  }
  if (request.kind != EntryKind::kKick && request.kind != EntryKind::kReplaceInvite) return true;
  // The roster must be final here: the kicked must get no new secret, and keep no seat.
  if (replica_.any_uncommitted([](const Entry& entry) {
        return entry.kind == EntryKind::kKick || entry.kind == EntryKind::kPromote ||
               entry.kind == EntryKind::kJoin;
      })) {
    return false;
  }
  if (request.kind != EntryKind::kKick || replica_.ledger.judge(request) != Verdict::kAccepted) {
    return true;
  }
  const MemberId target = replica_.ledger.roster().find(request.name)->id;
  if (target != replica_.id()) {
    // The target may be the only one who could take the second copy.
    if (replica_.second_copy.awaited() && !replication_.parting_companion()) return false;
    const bool unseated = seating_.vacate(target);
    return replica_.may_kick(target) && unseated;
  }
  host_unwanted_until_ = replica_.now() + kLongestLease;
  return false;
}

// Senders pay off what they have put in the log at one pace, so a light one never waits for a
// flood.
bool Admission::charge(MemberId author, size_t bytes) {
  const double each = deputies_.bytes_per_second() / std::max<double>(debts_.size(), kLeastSharers);
  const double paid = each * to_seconds(replica_.now() - std::exchange(paid_at_, replica_.now()));
  for (auto& [sender, debt] : debts_) debt -= paid;
  std::erase_if(debts_, [](const auto& sender) { return sender.second <= 0; });
  double& debt = debts_[author];
  if (debt > each * to_seconds(kBurst)) return false;
  debt += static_cast<double>(bytes);
  return true;
}

}  // namespace lanternhall::control
