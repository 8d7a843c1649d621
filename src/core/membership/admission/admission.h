#pragma once

#include <functional>
#include <map>

#include "core/log/council/voter_changes.h"
#include "core/membership/admission/join_policy.h"
#include "core/membership/admission/late_hands.h"

namespace lanternhall::control {

// Whether a kick of the member may go into the log yet.
using KickGate = std::function<bool(MemberId)>;

// What the leader lets into the log: each member's requests in their turn and at a fair rate, and
// through its JoinPolicy, changes of membership. It queues only late hands, since senders repeat
// themselves.
class Admission {
 public:
  Admission(Replica& replica, Replication& replication, VoterChanges& voter_changes,
            const KickGate& may_kick)
      : replica_(replica),
        replication_(replication),
        voter_changes_(voter_changes),
        may_kick_(may_kick),
        join_policy_(replica, replication, [this](MemberId member) { return relieve(member); }) {}

  std::optional<TurnedAway> on_knock(const Contact& from, const Knock& knock) {
    return join_policy_.on_knock(from, knock);
  }
  void on_visit(const Seat& run, const Visit& visit) { join_policy_.on_visit(run, visit); }
  void on_goodbye(const Seat& run) { join_policy_.on_goodbye(run); }
  void begin_meeting() { join_policy_.begin_meeting(); }
  // False if the message is malformed.
  bool on_submit(const Contact& from, const Submit& submit);
  // For an order that members hold, whose author may have gone. False if it must wait.
  bool take_carried(Entry order);
  // How far that member says that the log has reached it.
  void on_reply(const Contact& from, Position commit);
  void poll(Alarm& alarm) {
    join_policy_.poll(alarm);
    late_hands_.poll(alarm);
  }

 private:
  uint64_t next_request(const Account& author) const;
  bool is_new(const Entry& order) const;
  bool has_room_for(const Entry& request, size_t bytes, double credit);
  void append(const Entry& request);
  bool clear_the_way(const Entry& request);
  bool may_be_reopened_unseen() const;
  bool see_off_leavers();
  bool clear_for_kick(MemberId target);
  bool relieve(MemberId member);
  double bytes_per_second() const;
  bool charge(MemberId author, size_t bytes, double credit);
  Time turn_for(MemberId author, size_t bytes);

  Replica& replica_;
  Replication& replication_;
  VoterChanges& voter_changes_;
  const KickGate& may_kick_;
  JoinPolicy join_policy_;
  LateHands late_hands_{replica_, replication_};
  std::map<MemberId, double> debts_;  // bytes of each sender that its share has yet to cover
  Time paid_at_ = kLongAgo;
  std::map<MemberId, Time> turns_;  // of those who owe nothing, and wait for room
  Time busy_until_ = kLongAgo;
  Time slow_until_ = kLongAgo;
};

}  // namespace lanternhall::control
