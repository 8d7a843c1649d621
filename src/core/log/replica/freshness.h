#pragma once

#include <set>

#include "core/boundary/context.h"
#include "core/log/replica/messages.h"

namespace lanternhall::control {

class Replica;

// Whether this peer knows the call as it is now. One that has slept or heard nobody may have missed
// a kick, a deletion, a closed door or the meeting's end.
//
// It is then out of touch until a host or the keeper has told it the present, and hands on no
// stored text and takes no place at the rendezvous meanwhile. Its media cannot wait for that, since
// a call goes on while its servers are down. So it is in doubt, and sends none, only until it has
// been told or has found that nobody can tell it.
//
// Members who are cut off together cannot tell that from an outage of the servers. So with no host,
// they hand on stored text only while they hear every moderator. See journal/who-is-current.md.
class Freshness {
 public:
  static constexpr Duration kServersAnswerWithin = 1500ms;

  explicit Freshness(Replica& replica) : replica_(replica) {}

  void on_woken();
  // The host had committed no more than this at that time.
  void on_host_word(Position commit, Time as_of);
  // After entries have been applied, and before anything is sent.
  void review(bool is_meeting, Alarm& alarm);

  // This peer has applied all that was committed by then, by the word of the host itself.
  Time complete_at() const;
  // While no host has worked, a moderator other than that member may have deleted chat unheard.
  bool may_have_missed_deletion(MemberId asker) const {
    return is_out_of_touch_ || unheard_moderators_.size() > unheard_moderators_.count(asker);
  }
  bool is_in_doubt() const { return doubted_since_ != kNever; }
  // No host has been known to work since it woke, so it vouches for nothing.
  bool has_slept() const;
  // The keeper has committed entries that this peer lacks.
  bool is_behind_keeper() const;
  bool keeper_hears_host() const;
  // It has asked for long enough, and no keeper gives it the log.
  bool lacks_keeper() const;
  // It is out of touch or yet to join, and no keeper answers.
  bool is_uninformed() const;
  // When it last knew that the room of its invite was the right one to be listed in.
  Time door_known_at() const;

 private:
  struct HostWord {
    Position commit = 0;
    Time as_of = kLongAgo;
  };

  void begin_doubt();
  void note_unheard_moderators();
  bool is_served_by_keeper() const;

  Replica& replica_;
  HostWord awaited_;
  Time complete_at_ = kLongAgo;
  Time woke_at_ = kLongAgo;
  Time doubted_since_ = kNever;
  Time company_since_ = kNever;  // in that doubt
  Time unserved_since_ = kNever;
  bool is_out_of_touch_ = false;
  std::set<MemberId> unheard_moderators_;  // at some time since a host or the keeper last spoke
};

}  // namespace lanternhall::control
