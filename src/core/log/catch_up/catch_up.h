#pragma once

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// How long to wait for the call's own keeper, since a server with another key may answer sooner.
inline constexpr Duration kOwnKeeperWithin = 2s;
// How often to look again while events wait for the disk.
inline constexpr Duration kDiskTurn = 20ms;

// Reads the keeper's log, and copies what this peer lacks into its own log.
//
// The entries that arrive are collected in KeeperLink as a "reading", whether this class asked for
// them or a ballot did. When the read has ended, the owner checks the reading with the drop_...()
// functions, and then calls take_reading(). If the keeper has another key than this peer's log
// names, its log is believed only if a moderator whom this peer knows has approved that key.
class CatchUp {
 public:
  // What the last reading showed about a log at the keeper that contradicts this peer's.
  struct OtherBranch {
    // The members who joined or made a request in that log, with the names under which they joined.
    std::map<MemberId, std::string> members;
    bool is_whole = false;  // it was read from the point where the two logs diverge
  };

  explicit CatchUp(Replica& replica) : replica_(replica) {}

  // Starts a read. With `may_skip`, this peer will skip any entries that the keeper lacks too.
  void begin(bool may_skip);
  void begin_at_other_keeper();
  // Returns false once the read has ended. If the keeper does not answer, it ends at `give_up_at`.
  bool poll(Time give_up_at, Alarm& alarm);
  // These three describe the read that has just ended.
  bool may_skip() const { return read_.may_skip; }
  bool is_at_other_keeper() const { return read_.is_at_other_keeper; }
  bool is_trusted();
  // A keeper with another key answers, or did so at an earlier read.
  bool has_met_other_keeper() const;
  Time next_read() const { return next_read_; }
  void read_again_after(Duration pause) { next_read_ = replica_.now() + pause; }

  // The position after which to read. It is one before the last committed entry, so that the
  // reading overlaps this log and reveals a fork.
  Position read_after() const;
  // Like read_after(), but continues from the end of the last reading.
  Position resume_after() const;
  // Must be called before each read or ballot.
  void prepare_client();
  // Makes all later reads start after that position, where the log may have forked. Returns false
  // if they already do.
  bool seek_fork(Position after);
  // If this log ends in entries that only say that members have left, returns the position of the
  // first of them. A later history may replace such entries without that counting as a fork.
  std::optional<Position> first_of_last_leaves() const;
  // The keeper's log lacks only those last leaves. This run has already applied them, so it cannot
  // join, but the member's next run can.
  bool has_applied_lost_leaves() const { return has_applied_lost_leaves_; }
  bool seeks_fork() const { return shared_through_ != 0; }
  const OtherBranch& other_branch() const { return other_branch_; }
  // The members that the keeper's log has kicked. Empty until it has been read from its start.
  const std::optional<std::set<MemberId>>& kicked_there() const { return kicked_there_; }

  // Drops the reading if it starts from a snapshot that would hide events which this member is
  // owed. Returns true if it did, and the log must then be read again from its first entry.
  bool drop_late_snapshot();
  // Drops the reading if the keeper withheld chat that this member is owed and may still get.
  // Returns true if it did.
  bool drop_withheld_reading();
  // Returns false if this peer must first apply the events that it already has.
  bool skip_what_the_keeper_lacks();
  // Copies the reading into this peer's log. Returns false if it contradicts entries that this peer
  // knows to be committed.
  bool take_reading();

  // After this, the keeper's log is not read again until it has changed.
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
    bool seeks_approval = false;
    size_t entries = 0;
  };

  bool seeks_earlier_approval();
  bool is_keeper_approved();
  bool skip_to(const std::optional<keeper::Snapshot>& given);
  bool replaces_only_leaves(Position from) const;
  bool may_have_been_deleted(const keeper::Entry& read, Position position) const;
  bool take(const KeeperLink::Reading& reading);
  void note_other_branch(const KeeperLink::Reading& reading);

  Replica& replica_;
  Read read_;
  Time next_read_ = kLongAgo;
  std::pair<HistoryId, keeper::LogEnd> examined_;
  std::optional<PublicKey> approved_keeper_;
  bool has_met_other_keeper_ = false;
  bool reads_whole_log_ = false;
  bool has_applied_lost_leaves_ = false;
  Position taken_through_ = 0;  // the last position that the last reading gave
  // This log and the keeper's agree at least this far. It is 0 until seek_fork() is called.
  Position shared_through_ = 0;
  OtherBranch other_branch_;
  std::optional<std::set<MemberId>> kicked_there_;
};

}  // namespace lanternhall::control
