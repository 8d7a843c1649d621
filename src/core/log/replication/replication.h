#pragma once

#include <vector>

#include "core/log/election/election.h"
#include "core/log/replica/replica.h"
#include "core/log/replication/keeper_seat.h"

namespace lanternhall::control {

// A member that has been missed for this long is taken to have left.
inline constexpr Duration kExpireAfter = 30s;
// The time that a new host gives any member to answer, however long that member had been silent
// under the last host.
inline constexpr Duration kLastCall = 2s;

// What the leader knows of one run of another member.
struct Progress {
  RunId run;
  Position resume_after = 0;  // a guess until `matched` has reached it
  Position matched = 0;
  Position stored = 0;
  Position commit = 0;
  Position sent_through = 0;
  // The last entry that was made before the removal of its seat was committed.
  Position deposed_through = 0;
  Position forewarned_through = 0;  // the last order that it is sent ahead of its commit
  uint64_t notice = 0;

  Time due = kLongAgo;
  Time resend_at = kNever;
  Time last_sent = kLongAgo;
  Time last_heard = kLongAgo;
  Time answered_through = kLongAgo;  // when the newest message that it has answered was sent
  Time silent_since = kNever;        // when the first message that it has not answered was sent
  Time knocked_at = kLongAgo;        // when it last knocked, perhaps through another member
  // While the log has not admitted this run, this is since when the admitted run has been missed.
  Time admitted_run_missed_since = kNever;
  Duration missed_before{};      // how long earlier hosts missed it; reset when it answers this one
  bool urgent = false;           // somebody is waiting for the next message
  bool shares_minority = false;  // it followed this host when that was found to be outnumbered

  bool close = false;  // a voter, or about to be one: gets every heartbeat
  Time close_since = kLongAgo;
  Fitness fitness = Fitness::kFit;
  bool owes_transfer = false;
  bool lacks_keeper = false;
  bool is_tab = false;
  bool ballot_waits = false;
  bool was_away = false;
  Release release;             // taken to be the earliest release until it has replied
  std::optional<Voice> voice;  // set once it has replied
  // Its leave or kick is waiting for its seat to be taken away.
  Time unwanted_until = kLongAgo;
  Position overdue = 0;   // an entry that it has been slow to store, until it has that
  uint64_t released = 0;  // see Append
  bool needed = false;    // see Regard

  bool departing(Time now) const {
    return unwanted_until > now || fitness == Fitness::kResting || fitness == Fitness::kLeaving;
  }
  bool has_answered() const { return last_heard != kLongAgo; }
  Duration silence(Time now) const { return now - std::min(silent_since, now) + missed_before; }
  // How long nothing has been heard of the run that is in the call, directly or through others.
  Duration absence(Time now) const {
    if (admitted_run_missed_since != kNever) return now - admitted_run_missed_since;
    return std::min(silence(now), now - knocked_at);
  }
};

// The leader's half of Raft. It sends new entries to the voters, and commits what a majority of
// them has stored. Other members get only heartbeats from this class, and get the entries from
// EventPush.
class Replication {
 public:
  Replication(Replica& replica, const Mandate& mandate);

  Term term() const { return term_; }
  // This leader has committed an entry of its own term, and so has everything that was committed
  // before.
  bool established() const { return replica_.ledger().applied() >= first_position_; }
  // That member has stored an entry of this term, so its disk works.
  bool has_stored_term(const Progress& member) const { return member.stored >= first_position_; }
  Time majority_heard_at() const;
  // When this leader was last known to be able to commit: a majority answered, and no entry was
  // stuck.
  Time confirmed_at() const;
  // So many voters cannot write that the rest are no majority.
  bool lacks_disks() const;
  Absences absences() const;
  const KeeperSeat& keeper_seat() const { return keeper_; }
  Gathering* gathering() { return keeper_.gathering(); }
  const keeper::Client& keeper() const { return keeper_.client(); }
  // Asks the keeper to confirm this leader now, which advances confirmed_at(). Members confirm it
  // often enough without being asked.
  void ask_for_confirmation() { replica_.keeper.open().confirm(replica_.now()); }

  // Stamps the entry with the time, and appends it to the log.
  void append(Entry entry);
  void on_reply(const Contact& from, const AppendReply& reply);
  // Commits the entries that a quorum has stored.
  void advance_commit();
  // Updates the list of members from the roster and the council.
  void update_members();
  void poll(Alarm& alarm);

  std::span<Progress> members() { return members_; }
  std::span<const Progress> members() const { return members_; }
  Progress* find(MemberId member);
  const Progress* find(MemberId member) const;
  // Like find(), but discards the progress of an earlier run of that member.
  Progress* find_run(const Contact& contact);

  void set_close(Progress& member, bool close);
  void prod(Progress& member);
  // Tells every member that this leader is the host, and who would succeed it.
  void announce(const MemberList& succession);
  // From now on, tells the member to stand for election once it has the whole log.
  void order_take_over(MemberId member);

 private:
  Progress keepers_progress() const;
  Position sendable_to_keeper() const;
  bool is_end_in_doubt() const;
  void forewarn_deputies();
  void note_what_waits_for_the_disk();
  void inherit_absences(Duration of_everyone);
  void turn_to_run(Progress& member, BootId boot);
  Position sendable_through(const Progress& member) const;
  bool far_behind(const Progress& member, Position held) const;
  Append heading_for(const Progress& member) const;
  Position send_entries(const Progress& member, Position after, Position through);
  bool send_window(Progress& member, Position through);
  void serve(Progress& member);
  void take_progress(Progress& member, const AppendReply& reply);
  template <class T>
  T reached_by_majority(T own, const auto& field, T nothing, const Progress& keeper) const;

  Replica& replica_;
  const Term term_;
  const Position first_position_;
  KeeperSeat keeper_;
  std::vector<Progress> members_;
  IdIndex index_;
  Duration missed_before_{};  // applies to each member whose join is older than this term
  Time awaiting_commit_since_ = kNever;
  Position durable_at_last_poll_ = 0;
  uint64_t notice_ = 0;
  uint64_t newest_heir_notice_ = 0;
  // The exact run, since a later one would not know of the transfer.
  std::optional<RunId> taking_over_;
};

}  // namespace lanternhall::control
