#pragma once

#include "core/log/replication/replication.h"

namespace lanternhall::control {

class VoterChanges;

// All that a host does for a council of members. It moves the seats toward a plan, one committed
// change at a time, so that the quorums of any two councils in a row have a voter in common. Seats
// pass between members and the keeper through a joint council, in which both must agree. Under a
// council of servers the keeper keeps the only seat, and nothing here writes an entry.
class SeatChanges {
 public:
  SeatChanges(Replica& replica, Replication& replication, const VoterChanges& members)
      : replica_(replica), replication_(replication), members_(members) {}

  // False if there is nothing to do.
  bool step_toward(const MemberList& plan);
  // A leader calls this last, unless it has handed over.
  void withdraw_change();

 private:
  // The council is committed, and so is an entry of this term.
  bool may_change() const;
  bool ready_to_vote(const Progress& member) const;
  bool seats_members(const MemberList& plan) const;
  bool next_step(const MemberList& plan);
  bool disbands_in_outage() const;
  void cede_to_keeper();
  bool take_seats_from_keeper(const MemberList& plan);
  bool has_lost_companion() const;
  bool move_one_seat(const MemberList& plan);
  bool must_go(const RunId& seat) const;
  bool may_displace_keeper(const Progress& recruit) const;
  bool holds_seat_for_recruit(const RunId& seat, const MemberList& plan) const;
  bool responsive(const Seating& seating) const;
  Position stored_by(const Seating& seating) const;
  bool departure_is_pending() const;
  void undo();
  bool remove(MemberId member);
  // Only the quorums of `next` are used.
  bool change_to(const Seating& next);
  void propose(const Seating& next);

  Replica& replica_;
  Replication& replication_;
  const VoterChanges& members_;
  // The commit position when the next change was first wanted.
  std::optional<Position> change_waits_for_;
};

}  // namespace lanternhall::control
