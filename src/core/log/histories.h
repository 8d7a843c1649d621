#pragma once

#include <map>

#include "core/log/replica.h"

namespace lanternhall::control {

// Keeps histories apart. Log messages pass only within one. Peers of two exchange their ancestry
// instead, and then one follows the other if that costs it nothing, or else the later one stops.
class Histories {
 public:
  enum class Outcome : uint8_t { kCarryOn, kFollowed, kMustStop };

  explicit Histories(Replica& replica) : replica_(replica) {}

  // The member sent a message of another history.
  void on_stranger(MemberId member);
  Outcome on_ancestry(MemberId from, const Ancestry& theirs);
  // Finds out who else holds the call's log: for a host, among contacts that are not in its call,
  // and for a peer that would have to begin a history, among all that the rendezvous lists.
  void poll(bool leading, bool would_begin, Alarm& alarm);

  // The newest log that the roll call has found: nothing until the rendezvous has answered and all
  // whom it lists have too, and an empty log if this peer needs no roll call.
  std::optional<LogEnd> newest_log() const;
  // What a peer that would begin a history waits for, in words. Empty if it does not wait.
  std::string_view why_waiting() const { return why_waiting_; }
  void begin();
  void trace_following() const;
  // Tells the application which history the next events belong to, if it does not know.
  void announce();

 private:
  struct Answer {
    LogEnd log;
    Time heard;
  };

  Ancestry own_ancestry() const;
  void ask(MemberId member);
  void call_roll();

  Replica& replica_;
  std::optional<HistoryId> announced_;
  std::map<MemberId, Time> asked_at_;
  std::map<MemberId, Answer> answers_;  // in the roll call
  Time next_round_ = kLongAgo;
  Time listed_since_ = kNever;  // the rendezvous has answered from then on
  bool calling_roll_ = false;
  bool roll_complete_ = false;
  std::string_view why_waiting_;
};

}  // namespace lanternhall::control
