#pragma once

#include <map>

#include "core/log/deputies.h"
#include "core/log/seating.h"

namespace lanternhall::control {

// What the leader lets into the log: joins, each member's requests in their turn and at a fair
// rate, and the removal of the long silent. It queues nothing, since senders repeat themselves.
class Admission {
 public:
  Admission(Replica& replica, Replication& replication, Seating& seating)
      : replica_(replica),
        replication_(replication),
        seating_(seating),
        deputies_(replica, replication) {}

  void on_knock(const Contact& from, const Knock& knock);
  // False if the message is malformed.
  bool on_submit(const Contact& from, const Submit& submit);
  void poll(Alarm& alarm);

  // A moderator's kick waits for this host to hand over.
  bool host_is_unwanted() const { return replica_.now() < host_unwanted_until_; }

 private:
  bool has_room() const;
  bool name_is_settled(std::string_view name, BootId claimant);
  void expire(const Progress& member);
  uint64_t next_request(const Account& author) const;
  bool clear_the_way(const Entry& request);
  bool charge(MemberId author, size_t bytes);

  Replica& replica_;
  Replication& replication_;
  Seating& seating_;
  Deputies deputies_;
  std::map<MemberId, double> debts_;  // bytes of each sender that its share has yet to cover
  Time paid_at_ = kLongAgo;
  std::map<BootId, Time> claimed_at_;  // when a run first asked for a name that is in use
  Time next_sweep_ = kLongAgo;
  Time host_unwanted_until_ = kLongAgo;
};

}  // namespace lanternhall::control
