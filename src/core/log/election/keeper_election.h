#pragma once

#include <map>

#include "core/log/election/election.h"
#include "core/log/recovery/gathering.h"
#include "core/log/replica/solitude.h"

namespace lanternhall::control {

// Why no quorum of this keeper's servers answers.
std::string_view why_silent(const keeper::View& view);

inline constexpr std::string_view kKeeperIsSilent =
    "the rendezvous, which stores this call's events, does not answer. Sound and video go on, and "
    "events wait until it is back";
inline constexpr std::string_view kKeeperForgot =
    "the rendezvous has lost some or all of this call's events. Its operator can bring back its "
    "state folder, or a moderator can `reopen` the call from the events that they hold";

inline constexpr std::string_view kKeeperReplaced =
    "the rendezvous server that stores this call's events does not answer, and those that do have "
    "another key. Events wait until it is back. Only if it is lost for good should a moderator "
    "`reopen` the call";

inline constexpr std::string_view kMayReopenWithoutVoters =
    ". A moderator can `reopen` it without them";

inline constexpr std::string_view kUsurped =
    "the call has forked: the rendezvous lost a kick, and the call has gone on without events of "
    "this state folder. Nothing was deleted. A moderator can `reopen` it in place of the other "
    "branch. To join that instead, use a new state folder with this one's identity";

// For an election in which members vote too.
struct KeepersVote {
  Term term = 0;
  Time as_of;  // it had voted in no later term by then, however late its answer came
};

// Elections where the keeper is the council. Any member may stand, in turn: the root, then the
// host's deputies, then the rest. There is no pre-vote, since the keeper asks the host before it
// votes. The winner takes the keeper's log as it is, and so needs none of its own.
// Where members hold seats, it reads what they lack, and gets the keeper's vote for their Election.
class KeeperElection {
 public:
  // With a verdict, this peer has no place in the call.
  using Outcome = std::variant<std::monostate, Mandate, KeepersVote, Verdict>;

  KeeperElection(Replica& replica, const Solitude& solitude)
      : replica_(replica), solitude_(solitude) {}

  // Another member misses the host.
  void on_suspicion(const Contact& from, const Suspicion& suspicion);
  // A member has named a leader, which this peer may not have reached yet.
  void on_leader_named() { leader_named_at_ = replica_.now(); }
  // The tree has given up the host as its root, perhaps for a silence of that length.
  void on_host_lost_root(MemberId new_root, Duration silence_limit);
  // The silence that the tree bears in a parent.
  void set_silence_limit(Duration limit);
  // Their kicks wait, so a moderator overrules one of them that hosts.
  void shun(const std::vector<MemberId>& members) { shunned_ = members; }
  // Out of turn: as the successor in a transfer.
  void stand_now();
  // Another candidate has votes. A higher term now would only undo its election.
  void let_rival_finish();
  // Stands to reopen the call, unless the keeper turns out to hold all of it.
  void reopen_if_lost();
  // This log has kicked that member, whose word counts only once the keeper's log has shown that
  // the kick was not lost. Asking has that log read.
  bool suspects(MemberId member);
  // A member has turned this peer away, but may be of a branch that has lost one of this log's
  // kicks. If this is true, the keeper is asked, and poll() gives the verdict should it stand.
  bool appeals(std::optional<Verdict> verdict);
  // Of a log with a kick, until it has been compared with the call's.
  std::optional<LogMark> unchecked_end();
  // It waits for a moderator to replace the keeper's branch.
  bool holds_out() const { return obstacle_ == Obstacle::kForked; }
  void on_canvass(MemberId from, const Canvass& canvass);
  // Null unless this peer is about to reopen it.
  Gathering* gathering() { return gathering_ ? &*gathering_ : nullptr; }
  void on_woken();
  // Its meeting has gone on without a break since it last had a host.
  bool knows_no_other_host() const {
    return solitude_.is_meeting() && replica_.host.able_at() >= woke_at_;
  }
  // Fetches from the keeper what no member has given this peer. With `may_skip`, it goes on
  // without whatever the keeper lacks too.
  void catch_up(bool may_skip = false);
  // For a peer that will not poll. It would later take Reentry's read, which has no text, as its
  // own.
  void give_up_reading() {
    if (std::holds_alternative<Reading>(state_)) state_ = Waiting{};
  }

  // These three are for a log whose council seats members. See Election::wants_keeper_for().
  void want_vote_for(Term term) { wanted_term_ = term; }
  bool lets_folders_vote() const;
  void on_elected_by_members(Mandate& mandate);

  // For a peer that does not lead.
  Outcome poll(Alarm& alarm);

  bool is_reopening() const;
  bool is_kept_at_door() const { return obstacle_ == Obstacle::kDoor; }
  // Why the last try to reopen the call failed, once.
  std::string take_reopening_failure() { return std::exchange(reopening_failure_, {}); }
  // In words for a user, or empty if the keeper is not known to be the cause.
  std::string why_waiting() const;
  // The keeper is sending events that this peer has missed.
  bool is_catching_up() const;
  // It has just shown the keeper's vote, and members' votes are on their way.
  bool is_about_to_win() const;

 private:
  // Time for whoever is ahead to win and be heard. A needless ballot costs only a probe of the
  // host.
  static constexpr Duration kTurn = 500ms;
  // A host hears from the keeper every second. One that has not for this long may be cut off from
  // it.
  static constexpr Duration kUnableFor = 2500ms;
  static constexpr Duration kBetweenBallots = 400ms;
  static constexpr Duration kDiskTurn = 20ms;
  static constexpr Duration kLongestRead = 30s;
  // Most who join have been shown the host by then.
  static constexpr Duration kLookAfter = 700ms;
  // A server with another key may just answer sooner than the call's own.
  static constexpr Duration kOwnKeeperWithin = 2s;
  static constexpr Duration kReopenWithin = 10s;

  enum class Obstacle : uint8_t {
    kNone,
    kHostObjects,
    kShutOut,
    kDoor,
    kMustReopen,
    kOtherKeeper,
    kUnreadable,
    kFull,
    kNeedsToken,
    kForked,
  };
  struct Waiting {};
  struct Standing {
    keeper::Purpose purpose;
    keeper::Reign reign;
    Time out_of_turn_until;
  };
  // Whether the keeper has really lost anything, before a moderator reopens the call.
  struct Checking {
    Time began;
    bool has_read = false;
  };
  // What those present hold, before it stands to reopen.
  struct Salvaging {
    bool is_decided = false;  // otherwise it goes on only if the whole meeting answers
  };
  struct Reading {
    Time ends;
    bool may_skip = false;
    bool is_abroad = false;  // at a keeper that this peer's log does not name
    bool seeks_vouch = false;
    size_t entries = 0;  // each puts the end off
  };

  // It has the keeper's vote, which counts beside those of members once it has written there.
  struct Claiming {
    Term term;
    Time began;
    Time ends;
    bool is_counted = false;
  };

  Outcome step(const Waiting& waiting, Alarm& alarm);
  Outcome step(const Standing& standing, Alarm& alarm);
  Outcome step(const Checking& checking, Alarm& alarm);
  Outcome step(const Salvaging& salvaging, Alarm& alarm);
  Outcome step(const Reading& reading, Alarm& alarm);
  Outcome step(const Claiming& claiming, Alarm& alarm);

  // In members_council.cpp.
  bool seats_members() const { return replica_.store.last() > 0 && !replica_.store.is_kept(); }
  bool has_news() const;
  Outcome wait_beside_members(Alarm& alarm);
  Outcome take_news(bool may_skip);
  bool would_lose_events() const;
  bool waits_as_stranger();
  std::string why_members_wait() const;

  // In lost_kicks.cpp.
  bool may_hold_out();
  // The keeper's branch rests on a kick that it has lost, and no moderator has accepted it.
  bool is_usurped() const;
  bool may_take_back();
  // True once, if the keeper's log must now be read from its start.
  bool begins_to_seek_fork();
  void note_other_branch(const KeeperLink::Reading& reading);
  Outcome hear_appeal(Alarm& alarm);

  // In reopening.cpp.
  bool keeper_has_everything();
  bool takes_turn_to_try();
  // How far that member's log counted when it set about a reopening that has come to nothing.
  std::optional<LogEnd> left_off_at(MemberId member) const;
  bool tries_unasked(Alarm& alarm);
  bool whole_meeting_answers(const std::map<MemberId, Holdings>& answers);
  void decide_to_reopen();
  // If the keeper has one that this peer has not examined, it gives up or checks again.
  bool yields_to_later_history();
  Outcome give_up_reopening(std::string_view why, Alarm& alarm);

  // One short of what is committed, so that a fork shows.
  Position read_after() const { return replica_.settled() - (replica_.settled() > 1 ? 1 : 0); }
  Position resume_after() const;
  bool creates() const;
  Time missed_since() const;
  Time turn() const;
  uint32_t supporters() const;
  void note_leader();
  Outcome look_before_standing(Alarm& alarm);
  void stand(keeper::Purpose purpose, Time out_of_turn_until);
  Outcome on_refusal(const Standing& standing);
  Outcome take_office(const Standing& standing);
  Mandate begin_reign(const Standing& standing, const LogEnd& base, bool was_empty);
  void note_outage();
  bool had_host_lately() const;
  bool finds_meeting_over() const;
  bool awaits_last_host(Alarm& alarm);
  bool lets_members_go_first();
  bool reads_as_latecomer();
  void skip_earlier_meetings(Position committed);
  // False if this peer must first apply the events that it has.
  bool skip_what_the_keeper_lacks();
  bool skip_to(const std::optional<keeper::Snapshot>& given);
  void read_abroad();
  bool seeks_earlier_vouch(const Reading& reading);
  // A moderator whom this peer knows has reopened the call at the keeper that it has read from.
  bool is_vouched_for();
  void ask_for_support();
  // True if it is to be read again.
  bool drop_late_snapshot();
  // False if the keeper's log contradicts what this peer knows to be committed.
  bool take(const KeeperLink::Reading& reading);
  bool take_reading();
  void wait(Obstacle obstacle, Duration before_next_try);

  Replica& replica_;
  const Solitude& solitude_;
  std::variant<Waiting, Standing, Checking, Salvaging, Reading, Claiming> state_;
  std::optional<Gathering> gathering_;
  Obstacle obstacle_ = Obstacle::kNone;
  std::string reopening_failure_;
  HistoryId examined_history_ = 0;  // the keeper's, as this peer set about reopening
  std::optional<PublicKey> vouched_keeper_;
  std::map<MemberId, Time> supporters_;
  std::vector<MemberId> shunned_;
  std::vector<MemberId> joined_other_branch_;
  bool has_read_whole_branch_ = false;
  Position shared_through_ = 0;  // with the keeper's log, at the least. 0 until a fork is sought
  Time appealed_at_ = kNever;
  std::optional<Verdict> appealed_;
  std::map<MemberId, LogEnd> canvassers_;  // see Canvass::acknowledged
  Position canvassed_at_ = 0;              // how far this log was settled then
  std::pair<Term, MemberId> followed_;
  Duration bursts_last_{};
  Time following_since_ = kLongAgo;
  Time leader_named_at_ = kLongAgo;
  keeper::Reign sought_reign_;  // whose host this peer looks for, until it has joined
  Time sought_since_ = replica_.started;
  Time stood_at_ = kLongAgo;
  Time next_try_ = kLongAgo;
  Time next_read_ = kLongAgo;
  Time next_unasked_try_ = kLongAgo;
  Time woke_at_ = kLongAgo;
  int refusals_ = 0;  // since it last had a host
  bool call_exists_ = false;
  bool has_checked_branch_ = false;
  bool reads_whole_log_ = false;
  Position taken_through_ = 0;  // by the last reading, which the next goes on from
  Term wanted_term_ = 0;
  Time next_look_ = kLongAgo;
  std::pair<HistoryId, keeper::LogEnd>
      read_through_;  // the keeper's log, when it was last of no use
  bool meeting_is_over_ = false;
  Time unanswered_since_ = kNever;  // by the keeper
  Time first_answered_at_ = kNever;
  Time outage_ended_at_ = kLongAgo;
  std::unique_ptr<Ledger> keepers_ledger_;  // while this peer waits as a stranger
};

}  // namespace lanternhall::control
