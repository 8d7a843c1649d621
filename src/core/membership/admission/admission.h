#pragma once

#include <functional>
#include <map>

#include "core/log/council/voter_changes.h"
#include "core/membership/admission/join_policy.h"
#include "core/membership/admission/late_hands.h"

namespace lanternhall::control {

// Whether a kick of the member may go into the log yet.
using KickGate = std::function<bool(MemberId)>;

// Decides what the leader lets into the log. It takes each member's requests in the order of their
// numbers, and at a fair share of the log's rate. Changes of membership go through its JoinPolicy.
// Senders repeat their requests, so nothing needs to be queued here except hands that were raised
// while there was no host.
class Admission {
 public:
  Admission(Replica& replica, Replication& replication, VoterChanges& voter_changes,
            const KickGate& may_kick)
      : replica_(replica),
        replication_(replication),
        voter_changes_(voter_changes),
        may_kick_(may_kick),
        join_policy_(replica, replication, [this](MemberId member) { return relieve(member); }) {}

  std::optional<TurnedAway> on_knock(const Contact& from, const Knock& knock);
  void on_visit(const RunId& run, const Visit& visit) { join_policy_.on_visit(run, visit); }
  void on_goodbye(const RunId& run) { join_policy_.on_goodbye(run); }
  void begin_meeting() { join_policy_.begin_meeting(); }
  // False if the message is malformed.
  bool on_submit(const Contact& from, const Submit& submit);
  // Logs an order that members hold, and whose author may have gone. Returns false if it must wait.
  bool take_carried(Entry order);
  // Notes how far that member says that it has committed the log.
  void on_reply(const Contact& from, Position commit);
  void poll(Alarm& alarm) {
    join_policy_.poll(alarm);
    late_hands_.poll(alarm);
  }

 private:
  uint64_t next_request(const Device& author) const;
  bool is_new(const Entry& order) const;
  bool has_room_for(const Entry& request, size_t bytes, double credit);
  void append(const Entry& request);
  bool clear_the_way(const Entry& request);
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
  std::map<MemberId, double> debts_;  // the bytes by which each sender is ahead of its share
  Time paid_at_ = kLongAgo;
  // The turns of senders who have no debt and are waiting for room.
  std::map<MemberId, Time> turns_;
  Time busy_until_ = kLongAgo;
  Time slow_until_ = kLongAgo;
  Time order_deferred_at_ = kLongAgo;  // when a kick or a new invite last had to wait
};

}  // namespace lanternhall::control
