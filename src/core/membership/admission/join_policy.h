#pragma once

#include <functional>
#include <map>

#include "core/membership/admission/acting_moderator.h"
#include "core/membership/admission/waiting_list.h"
#include "core/membership/names.h"

namespace lanternhall::control {

// Shows that the holder of `key` knows that part of the invite, and is of no use to anyone else.
Secret pass_for(const CipherSuite& suite, const Secret& secret_or_code, const PublicKey& key);

// Says where another run of the member has joined, if one has. Any member may tell a run that.
std::optional<TurnedAway> newest_run_for(const Ledger& ledger, const Seat& run);

// The leader's care of the roster: who may join and under which name, and who has been silent for
// too long. These rules decide only what enters the
// log, so they can change without changing the verdicts on a stored one.
class JoinPolicy {
 public:
  // Has a member give up its seat and the host's role, and says whether it has.
  using Relieve = std::function<bool(MemberId)>;

  JoinPolicy(Replica& replica, Replication& replication, Relieve relieve)
      : replica_(replica),
        replication_(replication),
        relieve_(std::move(relieve)),
        acting_moderator_(replica, replication) {}

  // The log may grow.
  bool has_room() const;
  // From any run of any member, the leader's own included. Gives the answer, if there is one.
  std::optional<TurnedAway> on_knock(const Contact& from, const Knock& knock);
  // If the last meeting is over: signs off whoever is left of it, so that anyone may join again.
  void begin_meeting();
  // That run has said that it ends. It is dropped unless its member is soon back.
  void on_goodbye(const Seat& run);
  // Drops those who are leaving, and whose leaves have not come.
  void drop_leavers();
  // Also changes the invite's code, so that the target cannot come back as a stranger.
  void append_kick(const Entry& kick);
  // Likewise, if it closes an open door.
  void append_door(const Entry& order);
  void on_visit(const Seat& run, const Visit& visit);
  void poll(Alarm& alarm);

 private:
  std::optional<TurnedAway> refuse(const Seat& run, Verdict why);
  bool has_settled_backlog(const Seat& newcomer);
  bool must_wait(const Entry& join) const;
  bool takes_place_of_live_run(const Entry& join) const;
  Verdict judge(const Entry& join, const Knock& knock) const;
  Verdict judge_grant(const Entry& join) const;
  bool holds_name(const Account& account) const;
  Verdict judge_name(const Entry& join) const;
  void note_last_holder(Entry& join) const;
  bool any_uncommitted(EntryKind kind) const;
  void append_new_code();
  void end_mutes(const std::set<MemberId>& members);
  void end_orders_if_long_vacant();
  void expire(const Progress& member);
  void append_expiry(const Account& account);

  Replica& replica_;
  Replication& replication_;
  Relieve relieve_;
  ActingModerator acting_moderator_;
  WaitingList waiting_list_{replica_, replication_};
  Likenesses look_alike_;
  std::map<Seat, Time> first_knocks_;  // of the newcomers who wait for has_settled_backlog()
  Time next_sweep_ = kLongAgo;
};

}  // namespace lanternhall::control
