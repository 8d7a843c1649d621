#pragma once

#include "core/log/council/voter_changes.h"
#include "core/log/replication/replication.h"
#include "core/membership/admission/admission.h"

namespace lanternhall::control {

// One term in which this peer leads. The leader first commits an entry of its own term, and only
// then becomes the host. From then on it admits requests through Admission, copies them through
// Replication and plans its successors through VoterChanges. The term ends when it hands over to a
// successor or loses touch with its council.
class Leader {
 public:
  Leader(Replica& replica, const Mandate& mandate, const KickGate& may_kick);

  Term term() const { return replication_.term(); }
  Replication& replication() { return replication_; }
  VoterChanges& voter_changes() { return voter_changes_; }
  const VoterChanges& voter_changes() const { return voter_changes_; }

  void on_reply(const Contact& from, const AppendReply& reply);
  std::optional<TurnedAway> on_knock(const Contact& from, const Knock& knock);
  bool on_submit(const Contact& from, const Submit& submit);
  bool take_carried(const Entry& order) {
    return !handing_over() && admission_.take_carried(order);
  }
  void on_visit(const RunId& run, const Visit& visit);
  void on_goodbye(const RunId& run) {
    if (!handing_over()) admission_.on_goodbye(run);
  }
  void begin_meeting() { admission_.begin_meeting(); }
  void on_restart(MemberId member);
  void on_applied(const Entry& entry, const Outcome& outcome);
  // Returns false once the leader has lost touch with its council, and should step down.
  bool poll(Alarm& alarm);
  void on_stepping_down();
  // Whether this leader objects to being replaced. The keeper asks before it votes for a candidate.
  bool objects_to(const RunId& candidate, uint32_t supporters);
  // Whether a quorum of the council has confirmed this leader since it was first asked.
  bool is_confirmed_by_council();

  void prepare_transfer(MemberId to) { prepared_for_ = to; }
  // If this leader is not the host yet, it becomes the host only once this record is committed.
  void record_transfer(const Entry& record);
  bool transfer_prepared() const { return is_ready(prepared_for_); }
  // The host is leaving, about to sleep, being kicked, unable to write, or allowed no children.
  bool must_hand_over() const;
  void hand_over_now() { hand_over_at_ = std::min(hand_over_at_, replica_.now()); }
  // The leader has told a successor to stand. It adds nothing to the log meanwhile, since the
  // successor would then be behind.
  bool handing_over() const { return resume_at_ != kNever; }

 private:
  bool outranks(const RunId& candidate, uint32_t supporters);
  bool follows(const Progress& member) const;
  size_t followers() const;
  void enter_minority();
  void review_minority();
  void announce_minority(Time since);
  void log_chat_days();
  void forgive_own_absence();
  Time last_in_touch();
  MemberId due_successor(Alarm& alarm);
  // The member has a seat and nearly the whole log, and is not known to be unable to store a vote.
  bool is_ready(MemberId id) const;
  void see_to_hand_over(Alarm& alarm);

  Replica& replica_;
  Replication replication_;
  VoterChanges voter_changes_;
  Admission admission_;
  Position recorded_through_ = 0;
  Time last_poll_;
  Time in_touch_at_;                 // when it last had reason to think that it has a majority
  MemberId prepared_for_ = kNobody;  // the successor that the tree has asked for
  MemberId successor_ = kNobody;
  Time resume_at_ = kNever;
  Time failed_at_;  // when the last handover failed, or when this leader was elected
  Time hand_over_at_ = kNever;
  Time outnumbered_since_ = kNever;
  Time outnumbered_at_ = kLongAgo;
  uint32_t rivals_support_ = 0;  // the support for a rival at `outnumbered_at_`
  Time doubted_since_ = kNever;
};

}  // namespace lanternhall::control
