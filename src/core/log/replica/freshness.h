#pragma once

#include <set>

#include "core/boundary/context.h"
#include "core/log/replica/messages.h"

namespace lanternhall::control {

class Replica;

// Tracks whether this peer knows the call's present state. A peer that has slept or has heard
// nobody may have missed a kick, a deletion of chat, the closing of the door or the end of the
// meeting.
//
// Such a peer is "out of touch" until a host or the keeper has brought it up to date. Meanwhile it
// passes on no stored chat, and does not list itself at the rendezvous. Its media cannot wait that
// long, because a call must go on while its servers are down. So it is "in doubt", and sends no
// media, only until it has been brought up to date or has found that nobody can do that.
//
// Members who are cut off together cannot tell that from an outage of the servers. So without a
// host, they pass on stored chat only while they hear every moderator. See
// journal/who-is-current.md.
class Freshness {
 public:
  static constexpr Duration kServersAnswerWithin = 1500ms;

  explicit Freshness(Replica& replica) : replica_(replica) {}

  void on_woken();
  // The host had committed no more than this at that time.
  void on_host_word(Position commit, Time as_of);
  // Must be called after entries have been applied, and before anything is sent.
  void review(bool is_meeting, Alarm& alarm);

  // The host itself has confirmed that this peer has applied all that was committed by this time.
  Time complete_at() const;
  // Whether a moderator other than `asker` may have deleted chat without this peer hearing of it.
  bool may_have_missed_deletion(MemberId asker) const {
    return is_out_of_touch_ || unheard_moderators_.size() > unheard_moderators_.count(asker);
  }
  bool is_in_doubt() const { return doubted_since_ != kNever; }
  // This peer has slept, and has not been up to date with a working host since it woke.
  bool has_slept() const;
  // The keeper has committed entries that this peer lacks.
  bool is_behind_keeper() const;
  bool keeper_hears_host() const;
  // This peer has asked for long enough, and no keeper gives it the log.
  bool lacks_keeper() const;
  // This peer is out of touch or has not joined yet, and no keeper answers.
  bool is_uninformed() const;
  // When this peer last knew that its invite's room at the rendezvous was the right one to be
  // listed in.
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
  Time company_since_ = kNever;  // since when it has heard other members while in doubt
  Time unserved_since_ = kNever;
  bool is_out_of_touch_ = false;
  // The moderators that went unheard at some time since a host or the keeper last spoke.
  std::set<MemberId> unheard_moderators_;
};

}  // namespace lanternhall::control
