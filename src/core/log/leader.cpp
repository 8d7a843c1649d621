#include "core/log/leader.h"

#include <utility>

namespace lanternhall::control {
namespace {

constexpr Duration kAbsence = 1500ms;  // no timer of a leader is this long
constexpr Duration kOutOfTouchAfter = 1s;
constexpr Duration kTransferTime = 500ms;
// A host that dies during a transfer is replaced this much later.
constexpr Duration kLongestExtraLease = 400ms;
// Lets the tree be moved under the successor first, where that can be done quickly.
constexpr Duration kHandOverUnaskedAfter = 1s;

}  // namespace

Leader::Leader(Replica& replica, Mandate mandate)
    : replica_(replica),
      replication_(replica, mandate),
      seating_(replica, replication_),
      admission_(replica, replication_, seating_),
      backers_(std::move(mandate.backers)),
      released_(std::max(replica.tenure.term, replica.tenure.released)),
      last_poll_(replica.now()),
      in_touch_at_(replica.now()) {
  replica_.leader = replica_.id();
  replica_.patience.on_false_alarm(replica_.patience.take_stall(replica_.now()), replica_.now());
  replica_.suspect_leader_at(kNever);
  replica_.context.driver.trace({.kind = TraceKind::kElected, .term = term()});
}

void Leader::on_reply(const Contact& from, const AppendReply& reply) {
  released_ = std::max(released_, reply.released);
  if (reply.stalled > Duration{} && !std::exchange(heard_of_stall_, true)) {
    replica_.patience.on_false_alarm(reply.stalled, replica_.now());
  }
  replication_.on_reply(from, reply);
}

void Leader::on_knock(const Contact& from, const Knock& knock) {
  if (!transfer_committed()) admission_.on_knock(from, knock);
}

bool Leader::on_submit(const Contact& from, const Submit& submit) {
  return transfer_committed() || admission_.on_submit(from, submit);
}

void Leader::on_restart(MemberId member) {
  if (const Contact* contact = replica_.transport.find(member)) replication_.find_run(*contact);
  seating_.review_now();
}

void Leader::on_applied(const Entry& entry, const Outcome& outcome) {
  const Position position = replica_.ledger.applied();
  if (outcome.verdict != Verdict::kAccepted || entry.kind == EntryKind::kChat) return;
  if (replica_.store.term_at(position) != term()) return;
  replication_.update_members();
  seating_.review_now();
  if (entry.kind == EntryKind::kCouncil)
    replica_.trace_council(TraceKind::kVotersChanged, entry.council, position);
}

// A backer's vote tells of what is left of its own tenure, and a follower has ended its own.
bool Leader::has_given_way(const Seat& run) const {
  const Progress* member = replication_.find(run.member);
  return std::ranges::find(backers_, run, &Backer::run) != backers_.end() ||
         (member && member->run == run && member->answered_through != kLongAgo);
}

// Any majority that renewed an earlier lease includes one of the backers.
Time Leader::earlier_leases_end() const {
  Time end = kLongAgo;
  for (const Backer& backer : backers_) {
    const Owed& owed = backer.owed;
    const Promise& binding = has_given_way(owed.holder) ? owed.to_others : owed.in_all;
    if (binding.term > released_) end = std::max(end, binding.until);
  }
  return end;
}

// After a sleep, everyone seems silent. That says nothing about them.
void Leader::forgive_own_absence() {
  const Time now = replica_.now();
  if (now - last_poll_ > kAbsence) {
    in_touch_at_ = now;
    for (Progress& member : replication_.members()) member.silent_since = kNever;
  }
  last_poll_ = now;
}

Leader::Wish Leader::poll(Alarm& alarm) {
  const Time now = replica_.now();
  forgive_own_absence();
  if (!hosting() && replica_.incarnation != 0) {
    if (now >= earlier_leases_end()) {
      replica_.begin_tenure();
      replication_.announce(seating_.succession());
    } else {
      alarm.no_later_than(earlier_leases_end());
    }
  }
  if (hosting()) see_to_hand_over(alarm);
  // The council stays as it is until earlier leases are over: later hosts learn of them from it.
  if (hosting() && !transfer_committed()) {
    seating_.poll(alarm);
    admission_.poll(alarm);
  }
  if (hosting() && !replica_.second_copy.awaited()) replica_.note_host(replication_.confirmed_at());
  replication_.poll(alarm);
  if (hosting()) replica_.tenure.lease_until = replication_.lease_until();

  if (now >= roll_back_at_) return Wish::kRollBack;
  alarm.no_later_than(roll_back_at_);
  in_touch_at_ = std::max(in_touch_at_, std::min(replication_.in_touch_until(), now));
  // From a committed council of two, the host can go on alone.
  const bool may_shrink =
      hosting() && replica_.store.council().size() == 2 && seating_.may_change();
  return out_of_touch() && !may_shrink ? Wish::kStepDown : Wish::kCarryOn;
}

// A successor's log must stay as good as this one.
void Leader::on_stepping_down() {
  if (!transfer_committed()) seating_.withdraw_change();
}

// After a long silence, the leader may be heard but deaf.
bool Leader::out_of_touch() const {
  return replica_.now() - in_touch_at_ > std::max(2 * replica_.patience.value(), kOutOfTouchAfter);
}

bool Leader::must_hand_over() const {
  return replica_.fitness() != Fitness::kFit || admission_.host_is_unwanted() ||
         (replica_.context.config.max_children == 0 && seating_.best_successor() != kNobody);
}

// Events and media are best served from one peer, so the host's role follows the root.
void Leader::follow_root(Alarm& alarm) {
  const Progress* root = replication_.find(replica_.root);
  const bool planned = successor_ == replica_.root || must_hand_over();
  const Time due = replica_.root_since + (planned ? Duration{} : kHandOverUnaskedAfter);
  if (root && replica_.now() < due) alarm.no_later_than(due);
  const bool follows = root && replica_.now() >= due && seating_.may_host(*root);
  if (std::exchange(following_root_, follows) || follows) {
    prepare_transfer(follows ? replica_.root : kNobody);
  }
  if (follows && transfer_prepared()) commit_transfer();
}

void Leader::see_to_hand_over(Alarm& alarm) {
  follow_root(alarm);
  if (!must_hand_over() || following_root_) {
    hand_over_at_ = kNever;
    return;
  }
  hand_over_at_ = std::min(hand_over_at_, replica_.now() + kHandOverUnaskedAfter);
  if (replica_.now() < hand_over_at_) return alarm.no_later_than(hand_over_at_);
  const Progress* successor = replication_.find(successor_);
  if (!successor || !seating_.may_host(*successor)) {
    const Progress* root = replication_.find(replica_.root);
    prepare_transfer(root && seating_.may_host(*root) ? replica_.root : seating_.best_successor());
  }
  if (transfer_prepared()) commit_transfer();
}

void Leader::prepare_transfer(MemberId to) {
  if (transfer_committed() || to == successor_) return;
  successor_ = to;
  seating_.require(to);
  // The successor's ballot ends the renewals, and media must go on until it has won.
  replication_.lengthen_lease(to == kNobody ? Duration{} : election_time());
}

// The way from the successor to the nearest majority is no longer than the way through this peer.
Duration Leader::election_time() const {
  const Council& council = replica_.store.council();
  std::vector<Duration> round_trips;
  for (const Seat& seat : council) {
    const bool own = seat.member == replica_.id();
    round_trips.push_back(own ? Duration{} : replica_.round_trip(seat.member));
  }
  std::ranges::sort(round_trips);
  return std::min(round_trips[majority(council) - 1] + replica_.round_trip(successor_),
                  kLongestExtraLease);
}

bool Leader::transfer_prepared() const {
  const Progress* successor = replication_.find(successor_);
  return hosting() && successor && seating_.may_host(*successor) &&
         replica_.store.council().contains(successor->run) &&
         replica_.ledger.council().contains(successor->run) &&
         replica_.ledger.present(successor->run) && successor->lease_until > replica_.now() &&
         replica_.store.bytes_between(successor->matched, replica_.commit) <= kEntriesBudget;
}

void Leader::commit_transfer() {
  if (transfer_committed() || successor_ == kNobody) return;
  roll_back_at_ = replica_.now() + kTransferTime + 3 * replica_.round_trip(successor_) +
                  2 * replica_.store.write_time();
  replication_.order_take_over(successor_);
}

}  // namespace lanternhall::control
