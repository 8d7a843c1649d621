#pragma once

#include "core/log/exit.h"
#include "core/log/meeting_end.h"
#include "core/log/reporter.h"
#include "core/log/unseen_limit.h"

namespace lanternhall::control {

// Applies committed entries to the ledger, in order. It tells the application of each entry's
// event, lets the other parts see the entry, and carries out what the entry means for this peer,
// such as a mute or a kick. A newcomer replays old entries too, and neither shows nor obeys those
// of meetings before its own.
class Applier {
 public:
  Applier(Replica& replica, Role& role, Outbox& outbox, GuestList& guests, Joiner& joiner,
          EventPush& event_push, TransferRecord& transfers, UnmuteTimes& unmutes,
          Reporter& reporter, ReopenRequests& reopen_requests, Exit& exit, MeetingEnd& meeting_end,
          Alarm& alarm)
      : replica_(replica),
        role_(role),
        outbox_(outbox),
        guests_(guests),
        joiner_(joiner),
        event_push_(event_push),
        transfers_(transfers),
        unmutes_(unmutes),
        reporter_(reporter),
        reopen_requests_(reopen_requests),
        exit_(exit),
        meeting_end_(meeting_end),
        alarm_(alarm) {}

  void apply_committed();
  // For a ledger that has applied nothing. False, with no change, if the snapshot is malformed.
  bool restore(const StoredSnapshot& snapshot);
  bool handle(const Contact& from, const Unmuted& unmuted);

 private:
  Position hidden_through();
  void follow_snapshot();
  bool lacks_right();
  bool is_ready();
  void carry_out(const Entry& entry, const Outcome& outcome);
  void on_join_applied(const RunId& run);
  void follow_deletion();
  void tell(const Event& unindexed, bool is_hidden);
  bool mutes_own_microphone(const Entry& entry, const Outcome& outcome) const;

  Replica& replica_;
  Role& role_;
  Outbox& outbox_;
  GuestList& guests_;
  Joiner& joiner_;
  EventPush& event_push_;
  TransferRecord& transfers_;
  UnmuteTimes& unmutes_;
  Reporter& reporter_;
  ReopenRequests& reopen_requests_;
  Exit& exit_;
  MeetingEnd& meeting_end_;
  Alarm& alarm_;
  UnseenLimit unseen_limit_;
  bool has_shown_events_ = false;
  bool was_known_ = false;  // the ledger has had this member, though it may have forgotten it
};

}  // namespace lanternhall::control
