#pragma once

#include "core/log/recovery/fork_check.h"
#include "core/log/recovery/gathering.h"

namespace lanternhall::control {

// Prepares a moderator's reopening of a call that the keeper has lost, up to the ballot. It checks
// that something is lost, and gathers what those present hold. Unless it is forced, it then waits
// for everyone who may hold events that the new history would lack:
//
// - those who are in the call at the end of the gathered log;
// - every former member, who may have come back since. If the meeting heard the keeper until that
//   failed, only former moderators count;
// - those who have taken part in another branch, which it would replace.
//
// It begins unasked only if the meeting heard the keeper until that failed, and then goes on only
// if it need wait for nobody.
class Reopening {
 public:
  enum class Step : uint8_t { kWait, kStand, kGiveUp };

  Reopening(Replica& replica, CatchUp& catch_up, const ForkCheck& forks,
            const std::vector<MemberId>& shunned)
      : replica_(replica), catch_up_(catch_up), forks_(forks), shunned_(shunned) {}

  // These two begin it. With `takes_back`, it replaces the keeper's branch.
  void ask(bool takes_back);
  bool begins_unasked(Alarm& alarm);
  void force() { is_forced_ = true; }
  Step poll(Alarm& alarm);
  // The keeper has refused the ballot. Nothing unless that is for a history which is new to this
  // peer, and which it must give way to or examine.
  std::optional<Step> on_refusal();
  Step give_up(std::string_view why);
  // Whether it has succeeded or not.
  void end();

  bool is_asked() const { return is_asked_; }
  bool takes_back() const { return takes_back_; }
  // The keeper's newest history that this peer has looked at.
  HistoryId examined_history() const { return examined_history_; }
  // The names of those whom a reopening that was asked for waits for.
  const std::vector<std::string>& absent() const { return absent_; }
  // Null unless it is under way.
  Gathering* gathering() { return gathering_ ? &*gathering_ : nullptr; }
  const Gathering* gathering() const { return gathering_ ? &*gathering_ : nullptr; }
  bool has_failed() const { return !failure_.empty(); }
  // Why it last gave up, once.
  std::string take_failure() { return std::exchange(failure_, {}); }

 private:
  struct Check {
    Time began;
    bool has_read = false;
    bool is_from_keepers_log = false;
  };

  Step check_keeper(Check& check, Alarm& alarm);
  Step begin_from_keepers_log(Check& check);
  Step gather(Gathering& gathering, Alarm& alarm);
  void begin_gathering();
  bool heard_keeper_until_it_failed() const;
  bool is_first_moderator() const;
  bool keeper_has_everything() const;
  std::vector<std::string> absent_from(const Gathering& gathering) const;

  Replica& replica_;
  CatchUp& catch_up_;
  const ForkCheck& forks_;
  const std::vector<MemberId>& shunned_;  // their kicks wait, so they have no links
  std::optional<Check> check_;
  std::optional<Gathering> gathering_;
  bool is_asked_ = false;
  bool is_forced_ = false;
  bool takes_back_ = false;
  bool is_at_other_keeper_ = false;
  HistoryId examined_history_ = 0;
  std::vector<std::string> absent_;
  std::set<MemberId> collected_;  // whose events it has taken while it waited for others
  std::map<MemberId, std::string> other_branch_;  // see CatchUp::OtherBranch
  std::string failure_;
  Time next_canvass_ = kLongAgo;
};

// How long a moderator waits for the keeper's answer to each step.
inline constexpr Duration kReopenWithin = 10s;

}  // namespace lanternhall::control
