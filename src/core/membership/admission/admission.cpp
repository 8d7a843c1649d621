#include "core/membership/admission/admission.h"

#include <utility>

#include "core/log/replication/unseen_visit.h"
#include "core/membership/targets.h"

namespace lanternhall::control {
namespace {

constexpr double kShareOfUplink = 0.2;
constexpr double kShareInOverload = 0.5;
constexpr double kMostRate = 128'000;
// The bytes a second that any edge of the tree can carry beside its media, and the number of copies
// that the host then sends.
constexpr double kTreeRate = 6'000;
constexpr double kTreeCopies = 24;
// Most edges carry far more, so this rate is used as long as no member falls kMostBytesBehind
// behind.
constexpr double kBriskTreeRate = 40'000;
constexpr size_t kMostBytesBehind = 24'000;
constexpr Duration kSlowFor = 2500ms;  // until that member has replied again
constexpr double kLeastSharers = 2;
constexpr Duration kBurst = 250ms;
// An entry's framing and its encryption for the keeper take more bytes than a short line does.
constexpr size_t kBytesAroundAnEntry = 50;
constexpr size_t kShortRequestBytes = 160 + kBytesAroundAnEntry;
// An order or a leave, and the lines that were numbered before it, may exceed their author's share
// by this much.
constexpr double kCreditForOrders = 32 * kEntriesBudget;

}  // namespace

// No newcomer passes an order that may be meant to keep it out. An author repeats its order more
// often than this.
std::optional<TurnedAway> Admission::on_knock(const Contact& from, const Knock& knock) {
  const bool order_waits = replica_.now() - kPatience < order_deferred_at_;
  if (order_waits && from.id != replica_.id() && !replica_.ledger().roster().find(from.id))
    return std::nullopt;
  return join_policy_.on_knock(from, knock);
}

uint64_t Admission::next_request(const Device& author) const {
  const RunId run{author.member.id, author.boot};
  uint64_t next = author.last_request + 1;
  replica_.any_uncommitted([&](const Entry& entry) {
    const bool counts = is_request(entry.kind) && !is_order(entry.kind) && entry.author == run;
    if (counts && entry.number == next) ++next;
    return false;
  });
  return next;
}

bool Admission::is_new(const Entry& order) const {
  if (order.is_carried && replica_.whole_ledger().is_superseded(order)) return false;
  return replica_.ledger().awaits(order) && !replica_.any_uncommitted([&](const Entry& logged) {
    return is_order(logged.kind) && logged.author == order.author &&
           lane_of(logged.kind) == lane_of(order.kind) && logged.number >= order.number;
  });
}

bool Admission::has_room_for(const Entry& request, size_t bytes, double credit) {
  if (request.kind != EntryKind::kLeave && may_be_reopened_unseen(replica_, replication_))
    return false;
  return join_policy_.has_room() && clear_the_way(request) &&
         charge(request.author.member, bytes + kBytesAroundAnEntry, credit);
}

void Admission::append(const Entry& request) {
  if (request.kind == EntryKind::kKick && replica_.ledger().judge(request) == Verdict::kAccepted) {
    join_policy_.append_kick(request);
  } else if (request.kind == EntryKind::kDoor) {
    join_policy_.append_door(request);
  } else if (request.kind == EntryKind::kUnmute && !request.names_account) {
    Entry unmute = request;
    unmute.unseen = muted_namesakes(unmute.name, unmute.targets, replica_.whole_ledger());
    replication_.append(unmute);
  } else {
    replication_.append(request);
  }
}

bool Admission::take_carried(Entry order) {
  order.is_carried = true;
  if (!is_new(order)) return false;
  if (!replication_.established() || !has_room_for(order, encode(order).size(), kCreditForOrders))
    return false;
  append(order);
  return true;
}

bool Admission::on_submit(const Contact& from, const Submit& submit) {
  const RunId run{from.id, from.boot};
  // Chat is judged where it is applied, so it can go to the keeper with the term's first entry.
  const bool only_chat = !replication_.established();
  if (only_chat && !(replica_.store.is_kept() && replica_.ledger().present(replica_.run()) &&
                     replica_.ledger().present(run))) {
    return true;
  }
  const Device* author = replica_.ledger().present(run);
  if (!author) {
    const Device* gone = replica_.ledger().device(from.id);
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
    if (!request || !is_request(request->kind) || request->author != run || request->is_blank ||
        (request->is_carried && !is_order(request->kind)))
      return false;
    const bool orders = is_order(request->kind);
    if (orders ? !is_new(*request) : request->number != next) continue;
    if (only_chat && request->kind != EntryKind::kChat) break;
    // Chat from a member who is about to be kicked is not taken, since a flood of it would keep the
    // voter that replaces it from catching up.
    if (!orders && request->kind != EntryKind::kLeave && progress &&
        progress->unwanted_until > replica_.now())
      break;
    if (!has_room_for(*request, body.size(), credit)) break;
    if (request->raises_hand() && next == submit.hand.number &&
        late_hands_.holds(*request, submit.hand.age))
      break;
    append(*request);
    if (!orders) ++next;
  }
  return true;
}

// Nobody leaves the roster while they hold a seat, so that no departure costs the majority.
bool Admission::clear_the_way(const Entry& request) {
  if (request.kind == EntryKind::kLeave) {
    if (request.author.member != replica_.id()) return voter_changes_.vacate(request.author.member);
    return !voter_changes_.anyone_stays() && replica_.store.is_kept() && see_off_leavers();
  }
  // While no meeting is in session, only a host that is leaving too logs requests, so that they are
  // refused. Any other host is about to begin the next meeting, whose newcomers would be sent their
  // text.
  if (!replica_.ledger().in_session()) {
    return replica_.attendance.is_leaving() && replica_.whole_ledger().sitting() == Sitting::kEnded;
  }
  if (!join_policy_.roll_call().lets_store(request)) return false;
  if (request.kind != EntryKind::kKick && request.kind != EntryKind::kReplaceInvite) return true;
  // A kick or a new link waits until the roster is settled, since a kicked member must get no new
  // secret and keep no seat.
  if (replica_.any_uncommitted(bears_on_orders)) {
    order_deferred_at_ = replica_.now();
    return false;
  }
  if (request.kind != EntryKind::kKick || replica_.ledger().judge(request) != Verdict::kAccepted) {
    return true;
  }
  return clear_for_kick(replica_.ledger().target_of(request)->member.id);
}

// The last host goes last, since nobody would be there to log the others' leaves.
bool Admission::see_off_leavers() {
  const auto is_awaited = [this](const Progress& member) {
    return member.fitness == Fitness::kLeaving && replica_.whole_ledger().present(member.run);
  };
  if (replica_.now() >= replica_.context.departure.end_of(leave_budget::kHandOver))
    join_policy_.drop_leavers();
  return std::ranges::none_of(replication_.members(), is_awaited);
}

bool Admission::clear_for_kick(MemberId target) {
  if (target != replica_.id()) {
    const bool unseated = voter_changes_.vacate(target);
    return may_kick_(target) && unseated;
  }
  replica_.attendance.dismiss_for(kIdlePatience);
  return false;
}

// Takes the seat or the host's role from a run that another run of the same member is about to
// replace.
bool Admission::relieve(MemberId member) {
  return member == replica_.id() ? clear_for_kick(member) : voter_changes_.vacate(member);
}

void Admission::on_reply(const Contact& from, Position commit) {
  const Device* member = replica_.ledger().present({from.id, from.boot});
  if (member && commit >= member->incarnation &&
      replica_.store.bytes_between(commit, replica_.commit()) > kMostBytesBehind) {
    slow_until_ = replica_.now() + kSlowFor;
  }
}

// The log grows no faster than the host could send it to everyone, or else than the tree can.
double Admission::bytes_per_second() const {
  const double share = replica_.post.uplink_bytes_per_second() * kShareOfUplink;
  const auto copies = static_cast<double>(1 + replication_.members().size());
  const double tree_rate =
      replica_.now() < slow_until_ || replica_.post.overloaded() ? kTreeRate : kBriskTreeRate;
  const double rate =
      std::clamp(share / copies, std::min(share / kTreeCopies, tree_rate), kMostRate);
  return replica_.post.overloaded() ? rate * kShareInOverload : rate;
}

// Every sender pays off the bytes that it has put in the log at the same rate, so a light sender
// never waits behind a flood.
bool Admission::charge(MemberId author, size_t bytes, double credit) {
  const Time now = replica_.now();
  const size_t senders = debts_.size() + turns_.size();
  const double each = bytes_per_second() / std::max<double>(senders, kLeastSharers);
  const double paid = each * to_seconds(now - std::exchange(paid_at_, now));
  for (auto& [sender, debt] : debts_) debt -= paid;
  std::erase_if(debts_, [](const auto& sender) { return sender.second <= 0; });
  const auto debt = debts_.find(author);
  const double owed = debt == debts_.end() ? 0 : debt->second - credit;
  Duration wait = scaled(1s, owed / each) - kBurst;
  if (wait <= Duration{}) {
    const Time turn = turn_for(author, bytes);
    if (bytes > kShortRequestBytes && credit == 0) wait = turn - now;
  }
  if (wait > Duration{}) {
    const Deferral deferral{std::min(wait, Deferral::kLongest)};
    if (author != replica_.id()) replica_.post.send(author, deferral);
    return false;
  }
  turns_.erase(author);
  debts_[author] += static_cast<double>(bytes);
  return true;
}

// Everyone's first line is taken on credit. A crowd's first lines therefore take turns, or they
// would all go in at once.
Time Admission::turn_for(MemberId author, size_t bytes) {
  const Time now = replica_.now();
  std::erase_if(turns_,
                [&](const auto& turn) { return now - turn.second > 2 * Deferral::kLongest; });
  busy_until_ = std::max(busy_until_, now);
  const auto [turn, is_new] = turns_.try_emplace(author, busy_until_ - kBurst);
  if (is_new) busy_until_ += scaled(1s, static_cast<double>(bytes) / bytes_per_second());
  return turn->second;
}

}  // namespace lanternhall::control
