#pragma once

#include <vector>

#include "core/log/council/domains.h"
#include "core/log/council/placement.h"
#include "core/log/replication/replication.h"

namespace lanternhall::control {

// The host's care of its council: replaces lost voters, moves toward the planned placement one seat
// at a time, and ranks the succession. Where the keeper holds the only seat, the same plan names
// deputies, who watch the host and stand first.
class VoterChanges {
 public:
  VoterChanges(Replica& replica, Replication& replication)
      : replica_(replica),
        replication_(replication),
        domains_(replica),
        deputies_(replica.host.succession()) {}

  Domains& domains() { return domains_; }
  // Gives the member a seat and keeps it there. kNobody for none.
  void require(MemberId member);
  void review_now() { next_review_ = kLongAgo; }
  // Has the member's seat taken away, if it has one. True once that is committed.
  bool vacate(MemberId member);
  // Tells a resting member that it may sleep, if the loss of its seat is committed.
  void release(MemberId member, uint64_t rest);
  // Tells those who leave, the leader among them, whether somebody stays who needs their seats.
  void detain_leavers();
  void poll(Alarm& alarm);
  // The last thing that a leader does, unless it has handed over.
  void withdraw_change();

  // The council is committed, and so is an entry of this term.
  bool may_change() const;
  // It has a seat or is a deputy, and that is committed.
  bool may_succeed(const Progress& member) const;
  MemberList succession() const;
  MemberId best_successor(const Preference& preference = {}) const;
  bool outclassed_by(MemberId member) const;
  // Answers, stores, and is this run of a member that is staying.
  bool fit(const Progress& member) const;
  bool may_host(const Progress& member) const;
  // Gets every heartbeat, and no answer is overdue.
  bool prompt(const Progress& member) const;
  bool answering(const Progress& member) const;
  bool anyone_answers() const;
  // Some member may yet succeed this host, though it has had no time to answer.
  bool anyone_stays() const;
  // Members are to hold seats, which they can only if one of them hosts. A tab holds none.
  bool needs_native_host() const;

 private:
  bool is_placed(const Progress& member) const;
  bool stays(const Progress& member) const;
  static bool lags(const Progress& member) { return member.overdue != 0; }
  void find_laggards();
  // This host is going for good, and only resting members are left to carry on.
  bool needs_the_resting() const;
  // Is staying and can write, as far as it last said, and has not been silent for long.
  bool willing(const Progress& member) const;
  bool is_wanted(const Progress& member) const;
  Applicant own_application() const;
  Applicant application(const Progress& member) const;
  bool ready_to_vote(const Progress& member) const;
  void review();
  MemberList plan(std::vector<Applicant> applicants) const;
  bool seats_members(const MemberList& plan) const;
  bool step_toward(const MemberList& plan);
  bool disbands_in_outage() const;
  void cede_to_keeper();
  bool take_seats_from_keeper(const MemberList& plan);
  bool has_lost_companion() const;
  bool move_one_seat(const MemberList& plan);
  bool must_go(const Seat& seat) const;
  bool may_displace_keeper(const Progress& recruit) const;
  bool holds_seat_for_recruit(const Seat& seat, const MemberList& plan) const;
  bool responsive(const Seating& seating) const;
  Position stored_by(const Seating& seating) const;
  bool departure_is_pending() const;
  void undo();
  bool remove(MemberId member);
  // Of `next`, only the quorums count.
  bool change_to(const Seating& next);
  void propose(const Seating& next);

  Replica& replica_;
  Replication& replication_;
  Domains domains_;
  MemberList deputies_;
  MemberId required_ = kNobody;
  Time next_review_ = kLongAgo;
  // The commit at the last two samples. Every voter should have stored the earlier by now.
  Position overdue_ = 0;
  Position sampled_ = 0;
  Time sampled_at_ = kLongAgo;
  std::optional<Position> change_waits_for_;  // the commit when the next change was first wanted
};

}  // namespace lanternhall::control
