#pragma once

#include <map>
#include <set>

#include "core/log/recovery/draft.h"

namespace lanternhall::control {

// See Holdings::joined_elsewhere. An empty folder may have copied its log from other members.
bool has_joined_elsewhere(Replica& replica);

// Collects everything that the members and the keeper's backup hold of a call's log, before the
// call is reopened.
//
// It goes in rounds. A round first canvasses the members, who each say what they hold. The newest
// log that anyone has named has every event that any of them saw acknowledged, so this peer then
// fetches that log into a Draft, from whoever holds each part. A member who stalls or leaves is
// passed over until the next round, and what it said that it holds is remembered.
class Gathering {
 public:
  struct Answer {
    Holdings log;
    BootId run{};
    bool is_fresh = false;      // it was given in this round
    bool is_exhausted = false;  // that member has given all of its log that the draft lacked
  };

  explicit Gathering(Replica& replica) : replica_(replica), began_(replica.now()) {}

  void on_holdings(const RunId& from, const Holdings& holdings);
  // The message's entries must be well formed.
  void on_salvage(MemberId from, const Salvage& salvage);
  // Returns false if this gathering has not asked for that part.
  bool on_part(MemberId from, const SnapshotPart& part);
  // Takes what has been read of the keeper's log. Returns false, and leaves the reading, if that
  // contradicts this peer's log.
  bool take_backup();

  // The steps of a round. Each returns true once it is done.
  void begin_round(bool is_forced);
  bool is_forced() const { return is_forced_; }
  // Waits until every member that is heard has said what it holds, or has had time to.
  bool canvass(Alarm& alarm);
  // The keeper already has the log up to `stored`.
  bool collect(Position stored, Alarm& alarm);
  // Copies the draft into this peer's log.
  bool write(Alarm& alarm);
  bool has_begun_to_write() const { return step_ == Step::kWriting; }
  // This peer's log reaches all that was committed in any log of its branch that was named.
  bool has_written_all() const;
  // Call this after writing, when this peer is about to stand.
  void drop_what_was_never_acknowledged();

  const std::map<MemberId, Answer>& answers() const { return answers_; }
  // Someone holds a later history, which lacks events of this log.
  bool has_found_later_branch() const;

  // The rest need a finished collect().
  const Draft& draft() const { return draft_; }
  // That member has events which the draft contradicts, and which no earlier reopening gave up.
  bool holds_other_branch(MemberId member) const;
  // That member has named entries of the draft's branch which the draft lacks.
  bool has_more(MemberId member) const;
  // The answer for that device comes from the state folder with which it last joined. Any other
  // folder, such as an empty one, says nothing of what that one holds. The device may be this peer.
  bool has_heard_last_folder_of(const Device& device) const;

 private:
  enum class Step : uint8_t { kCanvassing, kPlanning, kCollecting, kCollected, kWriting };
  struct Source {
    MemberId member = kNobody;
    Stretch held;  // the part of the newest log that it holds
    Position snapshot = 0;
    bool is_beginning = false;     // this is the first stretch of a folder that has a gap
    bool is_doubted = false;       // no term tag shows how much of it belongs to the newest log
    bool is_out_of_reach = false;  // its member is not here, or will not give this stretch
  };
  struct Backup {
    Holdings log;
    Salvaged pieces;
  };

  bool fits_own_log(const Holdings& holdings) const;
  bool is_from_folder_of(const Device& device, const Answer& answer) const;
  bool fits_draft(const Holdings& holdings) const;
  // How far that log is known to be part of the newest.
  Position shared(const Holdings& log) const;
  void choose_newest(const Holdings& own);
  void take_what_is_at_hand(const Holdings& own);
  void plan();
  // Gives one source for each unbroken stretch of that log, with the newest last.
  static std::vector<Source> sources_in(MemberId member, const Answer& answer, Position shared);
  bool is_wanted(Position position, Position stored) const;
  std::optional<Fetch> question_for(Source& source, Position stored) const;
  bool ask_sources(Position stored, Alarm& alarm);
  bool is_asked(MemberId member) const;
  // How far the newest log's snapshots confirm the entries that a doubted source has given.
  Position corroborated() const;
  void finish_with(const Source& source);
  void on_answer(const InAnswer& answer, bool of_use);

  Replica& replica_;
  Step step_ = Step::kCanvassing;
  bool is_forced_ = false;  // this round
  Time began_;              // likewise
  Time due_ = kLongAgo;
  std::map<MemberId, Answer> answers_;
  std::optional<Backup> backup_;
  Draft draft_{replica_};

  MemberId holder_of_newest_ = kNobody;  // kKeeperId for the backup, and nobody for this peer
  Holdings newest_;
  Position committed_ = 0;                   // the highest commit position that anyone knows
  std::pair<LogEnd, Position> planned_for_;  // this peer's log, and how far it was settled
  std::vector<Source> sources_;              // the last is being asked
  std::set<MemberId> passed_over_;           // in this round
  uint64_t question_ = 0;
  Time progress_at_;
  bool has_progressed_ = false;  // since the last question
  std::vector<Bytes> parts_;
  Salvaged given_;  // what the source that is being asked has given so far
};

}  // namespace lanternhall::control
