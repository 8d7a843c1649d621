#pragma once

#include <functional>

#include "core/log/replica/doorkeeper.h"
#include "core/membership/admission/acting_moderator.h"
#include "core/membership/admission/roll_call.h"
#include "core/membership/admission/waiting_list.h"
#include "core/membership/names.h"

namespace lanternhall::control {

// If a later run of the member has joined, returns the refusal that says so. Any member may send
// that, and not only the host.
std::optional<TurnedAway> newest_run_for(const Ledger& ledger, const RunId& run);

// The leader's rules for the roster: when to log the joins that the Doorkeeper allows, and who has
// been silent for too long. These rules decide only what enters the log, so they can change without
// changing the verdicts on a stored log.
class JoinPolicy {
 public:
  // Makes a member give up its seat and the host's role, and returns whether it has.
  using Relieve = std::function<bool(MemberId)>;

  JoinPolicy(Replica& replica, Replication& replication, Relieve relieve)
      : replica_(replica),
        replication_(replication),
        relieve_(std::move(relieve)),
        acting_moderator_(replica, replication) {}

  // The log may grow.
  bool has_room() const;
  // Handles a knock from any run of any member, including the leader. Returns the refusal, if any.
  std::optional<TurnedAway> on_knock(const Contact& from, const Knock& knock);
  // If the last meeting is over, logs the departure of everyone who is left from it, so that the
  // next can begin.
  void begin_meeting();
  // That run has said that it is ending. Its member is dropped unless it comes back soon.
  void on_goodbye(const RunId& run);
  // Drops the members who are leaving but whose requests to leave have not arrived.
  void drop_leavers();
  // Also changes the invite's code, so that the target cannot come back as a stranger.
  void append_kick(const Entry& kick);
  // Also changes the invite's code, if the order closes an open door.
  void append_door(const Entry& order);
  void on_visit(const RunId& run, const Visit& visit);
  RollCall& roll_call() { return roll_call_; }
  void poll(Alarm& alarm);

 private:
  std::optional<TurnedAway> refuse(const RunId& run, Verdict why);
  bool leaves_first(const Entry& join);
  bool must_wait(const Entry& join) const;
  bool takes_place_of_live_run(const Entry& join) const;
  void note_last_holder(Entry& join) const;
  bool any_uncommitted(EntryKind kind) const;
  void append_new_code();
  void end_mutes(const std::set<MemberId>& members);
  void end_orders_if_long_vacant();
  void expire(const Progress& member);
  void append_expiry(const Device& device);

  Replica& replica_;
  Replication& replication_;
  Relieve relieve_;
  ActingModerator acting_moderator_;
  WaitingList waiting_list_{replica_, replication_};
  Doorkeeper doorkeeper_{replica_};
  Likenesses look_alike_;
  RollCall roll_call_{replica_, replication_};
  Time next_sweep_ = kLongAgo;
};

}  // namespace lanternhall::control
