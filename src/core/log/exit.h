#pragma once

#include "core/log/council/leave_extension.h"
#include "core/log/diagnosis.h"
#include "core/log/farewells.h"
#include "core/log/reopen_requests.h"

namespace lanternhall::control {

// Ends this run's part in the call. A member that leaves first gives up its roles, then has its
// leave logged, and stops when it applies that entry or runs out of time. Every other end, such as
// a kick or a refused join, goes straight to stop(). A member that rests gives up its roles too,
// but stays on the roster.
class Exit {
 public:
  Exit(Replica& replica, Role& role, Outbox& outbox, const Joiner& joiner, ViewPublisher& view,
       const Diagnosis& diagnosis, ReopenRequests& reopen_requests, Alarm& alarm)
      : replica_(replica),
        role_(role),
        outbox_(outbox),
        joiner_(joiner),
        view_(view),
        diagnosis_(diagnosis),
        reopen_requests_(reopen_requests),
        alarm_(alarm) {}

  void set_resting(bool resting);
  // This peer is resting, and no other member's events depend on it any more, so it may sleep.
  bool released() const;
  // See HostRole::dismiss_for().
  void dismiss_for(Duration time);

  void begin_leaving();
  // These two return whether the log's parts now have something to do.
  bool leave();
  bool announce_closing();
  bool is_signing_off() const;
  void leave_if_signed_off();
  // With `saw_departure`, the log has shown that no later request of this run can take effect.
  void stop(Verdict cause, bool saw_departure = false);

  bool handle(const Contact& from, const Closing& closing);
  void poll();
  Farewells& farewells() { return farewells_; }

 private:
  // Ends a leave that has run out of time. The others then log it without this peer.
  void leave_now();

  Replica& replica_;
  Role& role_;
  Outbox& outbox_;
  const Joiner& joiner_;
  ViewPublisher& view_;
  const Diagnosis& diagnosis_;
  ReopenRequests& reopen_requests_;
  Alarm& alarm_;
  LeaveExtension leave_extension_{replica_};
  Farewells farewells_{replica_};
  Intent seen_intent_ = Intent::kStaying;
};

}  // namespace lanternhall::control
