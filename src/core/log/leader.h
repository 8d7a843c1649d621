#pragma once

#include "core/log/admission.h"
#include "core/log/replication.h"
#include "core/log/seating.h"

namespace lanternhall::control {

// One term of leadership: waits out earlier hosts, hosts, and hands over or gives up.
class Leader {
 public:
  enum class Wish : uint8_t { kCarryOn, kStepDown, kRollBack };

  Leader(Replica& replica, Mandate mandate);

  Term term() const { return replication_.term(); }
  Replication& replication() { return replication_; }
  Seating& seating() { return seating_; }
  const Seating& seating() const { return seating_; }

  void on_reply(const Contact& from, const AppendReply& reply);
  void on_knock(const Contact& from, const Knock& knock);
  bool on_submit(const Contact& from, const Submit& submit);
  void on_restart(MemberId member);
  void on_applied(const Entry& entry, const Outcome& outcome);
  Wish poll(Alarm& alarm);
  void on_stepping_down();

  void prepare_transfer(MemberId to);
  bool transfer_prepared() const;
  void commit_transfer();
  bool transfer_committed() const { return roll_back_at_ != kNever; }
  // The host is leaving, about to sleep, being kicked, unable to write, or allowed no children.
  bool must_hand_over() const;
  void hand_over_now() { hand_over_at_ = std::min(hand_over_at_, replica_.now()); }

 private:
  bool hosting() const { return replica_.tenure.term == term(); }
  bool out_of_touch() const;
  bool has_given_way(const Seat& run) const;
  Time earlier_leases_end() const;
  Duration election_time() const;
  void forgive_own_absence();
  void follow_root(Alarm& alarm);
  void see_to_hand_over(Alarm& alarm);

  Replica& replica_;
  Replication replication_;
  Seating seating_;
  Admission admission_;
  std::vector<Backer> backers_;
  Term released_;  // this term and all before it have no host any more
  Time last_poll_;
  Time in_touch_at_;  // when it last had reason to think that it has a majority
  bool heard_of_stall_ = false;
  bool following_root_ = false;
  MemberId successor_ = kNobody;
  Time roll_back_at_ = kNever;
  Time hand_over_at_ = kNever;
};

}  // namespace lanternhall::control
