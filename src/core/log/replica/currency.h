#pragma once

#include <optional>
#include <set>
#include <vector>

#include "core/boundary/context.h"
#include "core/log/replica/messages.h"

namespace lanternhall::control {

class Replica;

// "Does this peer know the call as it is now?" One that has slept or heard nobody may have missed a
// kick, a deletion, a closed door or the meeting's end. It is then in doubt, until a host has told
// it the present or it has found that nobody can. See journal/who-is-current.md.
class Currency {
 public:
  static constexpr Duration kServersAnswerWithin = 1500ms;

  explicit Currency(Replica& replica) : replica_(replica) {}

  void on_woken();
  // The host had committed no more than this at that time.
  void on_host_word(Position commit, Time as_of);
  // That member has committed no more than this.
  void on_members_word(const Seat& run, Position commit);
  // After entries have been applied, and before anything is sent.
  void review(bool is_meeting, Alarm& alarm);

  // This peer has applied all that was committed by then, by the word of the host itself.
  Time complete_at() const;
  // Meanwhile it sends no media of its own, and hands on no chat.
  bool is_in_doubt() const { return doubted_since_ != kNever; }
  // No host has been known to work since it woke, so it vouches for nothing.
  bool has_slept() const;
  // Each moderator who may have deleted the chat while this peer was away, by all that it has heard
  // since.
  std::vector<MemberId> unheard_moderators() const;
  // The keeper has committed entries that this peer lacks.
  bool is_behind_keeper() const;
  bool keeper_hears_host() const;
  // It has asked for long enough, and no keeper gives it the log.
  bool lacks_keeper() const;
  // When it last knew that the room of its invite was the right one to be listed in.
  Time door_known_at() const;

 private:
  struct HostWord {
    Position commit = 0;
    Time as_of = kLongAgo;
  };

  void begin_doubt();
  bool is_served_by_keeper() const;

  Replica& replica_;
  HostWord awaited_;
  Time complete_at_ = kLongAgo;
  Time woke_at_ = kLongAgo;
  Time doubted_since_ = kNever;
  Time company_since_ = kNever;  // in that doubt
  Time unserved_since_ = kNever;
  // From a doubt until a host's word: those who have shown that this peer missed nothing of theirs.
  std::optional<std::set<MemberId>> level_with_;
};

}  // namespace lanternhall::control
