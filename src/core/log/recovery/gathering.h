#pragma once

#include <map>

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Collects everything that the present members hold of a call's log, before the call is reopened.
//
// It first canvasses the members, who each say what they hold. The newest of their logs has every
// event that any of them saw acknowledged, so this peer then fetches that log to its end. Entries
// from before the start of this peer's own log are kept in memory, only to be sent to the keeper.
class Gathering {
 public:
  explicit Gathering(Replica& replica) : replica_(replica), began_(replica.now()) {}

  void on_holdings(MemberId from, const Holdings& holdings);
  // The message's entries must be well formed.
  void on_salvage(MemberId from, const Salvage& salvage);
  void on_part(MemberId from, const SnapshotPart& part);

  // Returns true once every member that is heard has said what it holds, or has had time to.
  bool canvass(Alarm& alarm);
  const std::map<MemberId, Holdings>& answers() const { return answers_; }
  // That member has events which this log contradicts, and which no earlier reopening gave up.
  bool holds_other_branch(MemberId member) const;
  // That member has answered, and this log now has all of its events.
  bool has_all_of(MemberId member) const;
  // Someone holds a later history, which lacks events of this log.
  bool has_found_later_branch() const;
  // Collecting has begun, or someone holds a newer log than this one.
  bool is_worth_collecting() const;
  // Call this after the canvass. Returns true once nothing is left to fetch. The keeper already has
  // the log up to `stored`.
  bool collect(Position stored, Alarm& alarm);
  // Call this after collecting, when this peer is about to stand.
  void drop_what_was_never_acknowledged();

 private:
  struct Source {
    MemberId member = kNobody;
    Stretch held;  // the part of the newest log that it holds
    Position snapshot = 0;
    bool is_beginning = false;  // this is the first stretch of a folder that has a gap
    bool is_doubted = false;    // no term tag shows how much of it belongs to the newest log
  };

  bool fits(const Holdings& holdings) const;
  void plan();
  // Gives one source for each unbroken stretch of that log, with the newest last.
  static std::vector<Source> sources_in(MemberId member, const Holdings& log, Position shared);
  std::optional<Fetch> question_for(Source& source, Position stored) const;
  bool is_asked(MemberId member) const;
  // How far the newest log's snapshots confirm the entries that a doubted source has given.
  Position corroborated() const;
  void finish_with(const Source& source);
  void on_answer(const InAnswer& answer, bool of_use);
  // Returns false while it is waiting for the disk.
  bool extend_log();
  bool skip_to(const StoredSnapshot& snapshot);

  Replica& replica_;
  Time began_;
  Time due_ = kLongAgo;
  bool has_canvassed_ = false;
  std::map<MemberId, Holdings> answers_;

  bool has_plan_ = false;
  MemberId newest_ = kNobody;    // the member with the newest log, unless that is this peer
  Position end_ = 0;             // where the newest log ends
  Position committed_ = 0;       // the highest commit position that anyone knows
  std::vector<Source> sources_;  // the last is being asked
  uint64_t question_ = 0;
  Time progress_at_;
  bool has_progressed_ = false;  // since the last question
  std::vector<Bytes> parts_;
  Salvaged given_;  // what the source that is being asked has given so far
};

}  // namespace lanternhall::control
