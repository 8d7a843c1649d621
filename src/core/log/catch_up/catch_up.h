#pragma once

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// A server with another key may just answer sooner than the call's own.
inline constexpr Duration kOwnKeeperWithin = 2s;
// How often to look again while events wait for the disk.
inline constexpr Duration kDiskTurn = 20ms;

// Reads the keeper's log, and takes it into this peer's. What is read gathers in KeeperLink,
// whether a read of this class or a ballot asked for it. A keeper with another key than the log
// names is believed only if its log has the signature of a moderator whom this peer knows.
class CatchUp {
 public:
  // What the last reading showed of a log that contradicts this one.
  struct OtherBranch {
    // Who have joined it, or made a request there, with the names under which they joined.
    std::map<MemberId, std::string> members;
    bool is_whole = false;  // it was read from where the two logs part
  };

  explicit CatchUp(Replica& replica) : replica_(replica) {}

  // With `may_skip`, this peer will go on without whatever the keeper lacks too.
  void begin(bool may_skip);
  void begin_at_other_keeper();
  // False once the read has ended. One that the keeper does not answer ends at `give_up_at`.
  bool poll(Time give_up_at, Alarm& alarm);
  // These three are about the read that has ended.
  bool may_skip() const { return read_.may_skip; }
  bool is_at_other_keeper() const { return read_.is_at_other_keeper; }
  bool is_trusted();
  // A keeper with another key answers, or did so at an earlier read.
  bool has_met_other_keeper() const;
  Time next_read() const { return next_read_; }
  void read_again_after(Duration pause) { next_read_ = replica_.now() + pause; }

  // One short of what is committed, so that a fork shows.
  Position read_after() const;
  // The same, but it goes on from the last reading.
  Position resume_after() const;
  // Before each read or ballot.
  void prepare_client();
  // From now on the log is read from there, where it may have forked. False if that is so already.
  bool seek_fork(Position after);
  // Where the entries begin that end this log, and say only that members have gone. A later history
  // may replace them without a fork. Nothing if there are none.
  std::optional<Position> first_of_last_leaves() const;
  // The keeper's log lacks only those. But this run has applied them, so only the next can join.
  bool has_applied_lost_leaves() const { return has_applied_lost_leaves_; }
  bool seeks_fork() const { return shared_through_ != 0; }
  const OtherBranch& other_branch() const { return other_branch_; }
  // Whom that log has kicked. Nothing until it has been read from its beginning.
  const std::optional<std::set<MemberId>>& kicked_there() const { return kicked_there_; }

  // True if the reading is dropped, and the log must be read again from its first entry.
  bool drop_late_snapshot();
  // True if the reading is dropped, since it lacks text that this member is owed and may yet get.
  bool drop_withheld_reading();
  // False if this peer must first apply the events that it has.
  bool skip_what_the_keeper_lacks();
  // False if the keeper's log contradicts what this peer knows to be committed.
  bool take_reading();

  // The keeper's log is not read again until it has changed.
  void note_keepers_log_examined() { examined_ = keepers_end(); }
  void examine_keepers_log_again() { examined_ = decltype(examined_)(); }
  bool has_examined_keepers_log() const { return examined_ == keepers_end(); }

 private:
  std::pair<HistoryId, keeper::LogEnd> keepers_end() const {
    const keeper::View& view = replica_.keeper.open().view();
    return {view.history, view.end};
  }
  struct Read {
    Time progressed_at;
    bool may_skip = false;
    bool is_at_other_keeper = false;
    bool seeks_vouch = false;
    size_t entries = 0;
  };

  bool seeks_earlier_vouch();
  bool is_vouched_for();
  bool skip_to(const std::optional<keeper::Snapshot>& given);
  bool replaces_only_leaves(Position from) const;
  bool take(const KeeperLink::Reading& reading);
  void note_other_branch(const KeeperLink::Reading& reading);

  Replica& replica_;
  Read read_;
  Time next_read_ = kLongAgo;
  std::pair<HistoryId, keeper::LogEnd> examined_;
  std::optional<PublicKey> vouched_keeper_;
  bool has_met_other_keeper_ = false;
  bool reads_whole_log_ = false;
  bool has_applied_lost_leaves_ = false;
  Position taken_through_ = 0;   // by the last reading
  Position shared_through_ = 0;  // with the keeper's log, at the least. 0 until a fork is sought
  OtherBranch other_branch_;
  std::optional<std::set<MemberId>> kicked_there_;
};

}  // namespace lanternhall::control
