#pragma once

#include "core/log/recovery/fork_check.h"
#include "core/log/recovery/gathering.h"

namespace lanternhall::control {

// Prepares a moderator's reopening of a call that the keeper has lost, up to the ballot.
//
// The new history has every event that the keeper or any member on the reopening's list holds,
// unless a moderator has forced it. The gathered log decides who is on that list, and whether this
// peer still moderates. The list has:
//
// - everyone who has been in the call and is not banned. If the meeting heard the keeper until that
//   failed, only its members and the moderators count;
// - the last host that the keeper remembers, and anyone else who answers, even if the log has never
//   heard of them;
// - those who have taken part in another branch, which it would replace.
//
// A member is struck off once the state folder with which it last joined has answered, and all that
// this folder holds has been gathered.
//
// A reopening begins unasked only if the meeting heard the keeper until that failed, and then goes
// on only if it need wait for nobody.
class Reopening {
 public:
  enum class Step : uint8_t { kWait, kStand, kGiveUp };

  Reopening(Replica& replica, CatchUp& catch_up, const ForkCheck& forks,
            const std::vector<MemberId>& shunned)
      : replica_(replica), catch_up_(catch_up), forks_(forks), shunned_(shunned) {}

  // Either of these two starts a reopening. With `takes_back`, it replaces the keeper's branch.
  void ask(bool takes_back);
  bool begins_unasked(Alarm& alarm);
  void force() { is_forced_ = true; }
  Step poll(Alarm& alarm);
  // Call this when the keeper has refused the ballot. Returns nothing unless the reason is a
  // history that is new to this peer, which it must give way to or examine.
  std::optional<Step> on_refusal();
  Step give_up(std::string_view why);
  // Another moderator is about to force a reopening, which must get what has been gathered here.
  // Returns true if the answer to its canvass should wait until that is in this peer's log.
  bool delays_answer(MemberId asker, const Canvass& canvass);
  // Ends the reopening, whether or not it has succeeded.
  void end();

  bool is_asked() const { return is_asked_; }
  bool takes_back() const { return takes_back_; }
  // What this peer shows the keeper in a ballot to create or reopen the call.
  std::optional<keeper::Authority> authority() const;
  // The rule above, which must hold when the new history is written.
  bool has_all_or_is_forced() const;
  // The keeper's newest history that this peer has looked at.
  HistoryId examined_history() const { return examined_history_; }
  // The names of the absent members that a requested reopening is waiting for.
  const std::vector<std::string>& absent() const { return absent_; }
  // Null unless a gathering is under way.
  Gathering* gathering() { return gathering_.get(); }
  bool has_failed() const { return !failure_.empty(); }
  // Returns why the reopening last gave up, and forgets it.
  std::string take_failure() { return std::exchange(failure_, {}); }

 private:
  struct Check {
    Time began;
    bool has_read = false;
  };

  Step check_keeper(Check& check, Alarm& alarm);
  void begin_round();
  bool lacks_backup() const;
  std::optional<Step> read_backup(Gathering& gathering, Alarm& alarm);
  Step gather(Gathering& gathering, Alarm& alarm);
  bool may_write_early(const Gathering& gathering) const;
  Step finish(Gathering& gathering, Alarm& alarm);
  Step end_round(Alarm& alarm);
  bool heard_keeper_until_it_failed() const;
  bool is_first_moderator() const;
  bool keeper_has_everything() const;
  bool awaits(const Device& device, const Gathering& gathering) const;
  bool has_answered(MemberId member, const Gathering& gathering) const;
  keeper::LastHost last_host() const;
  bool has_last_hosts_log(const Gathering& gathering) const;
  std::vector<std::string> absent_from(const Gathering& gathering) const;

  Replica& replica_;
  CatchUp& catch_up_;
  const ForkCheck& forks_;
  const std::vector<MemberId>& shunned_;  // their kicks are waiting, so they have no links
  std::optional<Check> check_;
  std::unique_ptr<Gathering> gathering_;
  std::unique_ptr<Gathering> between_rounds_;
  keeper::LogEnd backup_end_;  // of the keeper's log, as that gathering last read it
  bool is_reading_backup_ = false;
  bool is_asked_ = false;
  bool is_forced_ = false;
  bool takes_back_ = false;
  bool is_at_other_keeper_ = false;
  HistoryId examined_history_ = 0;
  std::vector<std::string> absent_;
  std::map<MemberId, std::string> other_branch_;  // see CatchUp::OtherBranch
  std::string failure_;
  Time next_canvass_ = kLongAgo;
  std::optional<Time> overtaken_at_;  // by such a moderator, since the draft was last written
};

// How long a moderator waits for the keeper's answer to each step.
inline constexpr Duration kReopenWithin = 10s;

}  // namespace lanternhall::control
