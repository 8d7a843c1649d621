#pragma once

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Tells the application about changes that are not ordered events: the history, the host, the
// invite, the moderators and the meeting's state. It remembers what it last reported, so each
// change is reported once.
class Reporter {
 public:
  explicit Reporter(Replica& replica) : replica_(replica) {}

  void report_changes(bool shows_roster);
  // Reports which history the next events belong to, unless that has already been reported.
  void report_history();
  bool has_reported_history() const { return history_of_next_event() == reported_history_; }
  // Reports the host that wrote this record, which may have failed before it could announce itself.
  void on_transfer_applied(const Entry& record);

  // As last reported.
  const MeetingState& meeting() const { return meeting_; }

 private:
  HistoryId history_of_next_event() const;
  bool knows_name_of_host() const;
  bool awaits_earlier_host() const;
  void report_host(MemberId member, Term term);
  void report_invite();
  void report_moderators();
  void report_meeting();

  Replica& replica_;
  std::vector<std::string> moderators_;
  std::ptrdiff_t appointed_ = 0;
  bool may_vote_ = false;
  MeetingState meeting_;
  uint64_t reported_revision_ = 0;
  Term reported_term_ = 0;
  std::optional<HistoryId> reported_history_;
};

}  // namespace lanternhall::control
