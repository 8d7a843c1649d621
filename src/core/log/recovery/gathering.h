#pragma once

#include <map>

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Before a call is reopened, takes in all that those present hold of its log. The newest of their
// logs has every event that any of them had acknowledged, and this one goes on to its end. Whatever
// comes before this log stays in memory, for the keeper alone.
class Gathering {
 public:
  explicit Gathering(Replica& replica) : replica_(replica), began_(replica.now()) {}

  void on_holdings(MemberId from, const Holdings& holdings);
  // Its entries must be well formed.
  void on_salvage(MemberId from, const Salvage& salvage);
  void on_part(MemberId from, const SnapshotPart& part);

  // True once everyone who is heard has said what they hold, or has had time to.
  bool canvass(Alarm& alarm);
  const std::map<MemberId, Holdings>& answers() const { return answers_; }
  // It has events that this log contradicts, and that no earlier reopening has given up.
  bool holds_other_branch(MemberId member) const;
  // It has answered, and this log now has all of its events.
  bool has_all_of(MemberId member) const;
  // Someone holds a later history, which lacks events of this log.
  bool has_found_later_branch() const;
  // It has begun to collect, or someone holds a newer log than this one.
  bool is_worth_collecting() const;
  // After the canvass. True once nothing is left to take. The keeper has the log up to `stored`.
  bool collect(Position stored, Alarm& alarm);
  // After that, for a peer that is about to stand.
  void drop_what_was_never_acknowledged();

 private:
  struct Source {
    MemberId member = kNobody;
    Stretch held;  // of the newest log
    Position snapshot = 0;
    bool is_beginning = false;  // of a folder that has a gap
    bool is_doubted = false;    // no tag shows how far it is part of the newest log
  };

  bool fits(const Holdings& holdings) const;
  void plan();
  // One for each stretch of that log, the newest last.
  static std::vector<Source> sources_in(MemberId member, const Holdings& log, Position shared);
  std::optional<Fetch> question_for(Source& source, Position stored) const;
  bool is_asked(MemberId member) const;
  // Of what a doubted source has given, how much the newest log's snapshots bear out.
  Position attested() const;
  void finish_with(const Source& source);
  void on_answer(const InAnswer& answer, bool of_use);
  // False while it waits for the disk.
  bool extend_log();
  bool skip_to(const StoredSnapshot& snapshot);

  Replica& replica_;
  Time began_;
  Time due_ = kLongAgo;
  bool has_canvassed_ = false;
  std::map<MemberId, Holdings> answers_;

  bool has_plan_ = false;
  MemberId newest_ = kNobody;    // if another has the newest log
  Position end_ = 0;             // of that log
  Position committed_ = 0;       // as far as anyone knows
  std::vector<Source> sources_;  // the last is being asked
  uint64_t question_ = 0;
  Time progress_at_;
  bool has_progressed_ = false;  // since the last question
  std::vector<Bytes> parts_;
  Salvaged given_;  // by the source that is being asked
};

}  // namespace lanternhall::control
