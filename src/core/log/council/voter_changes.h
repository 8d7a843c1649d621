#pragma once

#include <vector>

#include "core/log/council/domains.h"
#include "core/log/council/placement.h"
#include "core/log/council/seat_changes.h"

namespace lanternhall::control {

// The host's judgement of who could replace it. It plans which members should watch it and stand
// first, and ranks them. Under a council of servers those are its deputies. Under a council of
// members, SeatChanges gives them the seats.
class VoterChanges {
 public:
  VoterChanges(Replica& replica, Replication& replication)
      : replica_(replica),
        replication_(replication),
        domains_(replica),
        deputies_(replica.host.succession()) {}

  Domains& domains() { return domains_; }
  SeatChanges& seats() { return seats_; }
  // Gives the member a seat and keeps it there. kNobody ends that.
  void require(MemberId member);
  void review_now() { next_review_ = kLongAgo; }
  // Has the member's seat taken away, if it has one. True once that is committed.
  bool vacate(MemberId member);
  // Tells a resting member that it may sleep, if the loss of its seat is committed.
  void release(MemberId member, uint64_t rest);
  // Tells those who leave, the leader among them, whether somebody stays who needs their seats.
  void detain_leavers();
  void poll(Alarm& alarm);

  // The member has a seat or is a deputy, and that is committed.
  bool may_succeed(const Progress& member) const;
  MemberList succession() const;
  MemberId best_successor(const Preference& preference = {}) const;
  bool outclassed_by(MemberId member) const;
  // The member answers, stores entries, is in its current run, and is not about to leave or sleep.
  bool fit(const Progress& member) const;
  bool stays(const Progress& member) const;
  static bool lags(const Progress& member) { return member.overdue != 0; }
  // Every voter should have stored the log this far by now.
  Position overdue() const { return overdue_; }
  bool may_host(const Progress& member) const;
  // The member is sent every heartbeat, and none of its answers is overdue.
  bool prompt(const Progress& member) const;
  bool answering(const Progress& member) const;
  bool anyone_answers() const;
  // Some member may yet succeed this host, though it has had no time to answer.
  bool anyone_stays() const;
  // The council's policy gives seats to members, which needs a native host, since a tab can hold no
  // seat.
  bool needs_native_host() const;

 private:
  bool is_placed(const Progress& member) const;
  void find_laggards();
  // This host is leaving for good, and only members who are about to sleep could succeed it.
  bool needs_the_resting() const;
  // The member last said that it is staying and can write, and it has not been silent for long.
  bool willing(const Progress& member) const;
  bool is_wanted(const Progress& member) const;
  Applicant own_application() const;
  Applicant application(const Progress& member) const;
  void review();
  MemberList plan(std::vector<Applicant> applicants) const;

  Replica& replica_;
  Replication& replication_;
  Domains domains_;
  SeatChanges seats_{replica_, replication_, *this};
  MemberList deputies_;
  MemberId required_ = kNobody;
  Time next_review_ = kLongAgo;
  // The commit position at the last two samples. Every voter should have stored the earlier by now.
  Position overdue_ = 0;
  Position sampled_ = 0;
  Time sampled_at_ = kLongAgo;
};

}  // namespace lanternhall::control
