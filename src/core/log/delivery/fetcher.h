#pragma once

#include <map>

#include "core/log/delivery/event_push.h"

namespace lanternhall::control {

// Holds datagrams that arrived out of order, until those before them have come.
class Pieces {
 public:
  struct Piece {
    Position through = 0;
    Term previous_term = 0;
    Bytes bytes;
  };

  // Returns false if the piece is already held, or there is no room.
  bool keep(Position after, Piece piece);
  // The parts of the stretch that no held piece covers.
  Stretches holes(Stretch stretch) const;

  std::map<Position, Piece> by_start;
};

// Takes in committed entries from any member, and asks for those that are missing: first a snapshot
// if the log is empty, then whatever others are known to have. A voter goes on to fetch what came
// before its snapshot, so that the call can still serve a member who returns from long ago.
class Fetcher {
 public:
  Fetcher(Replica& replica, const EventPush& event_push)
      : replica_(replica), event_push_(event_push) {}

  // Notes that the member has committed that far. If those entries have not arrived after
  // `patience`, the member is asked for them.
  void note_ahead(MemberId member, Position commit, Duration patience = {});
  // The message's entries must be well formed.
  void on_news(MemberId from, const News& news);
  // Returns the snapshot once all its parts have arrived.
  std::optional<StoredSnapshot> on_part(MemberId from, const SnapshotPart& part);
  void poll(Alarm& alarm);

  // Several questions in a row have not brought what this peer needs next.
  bool stuck() const;
  bool has_asked_everyone() const;
  // For a long time, none of the members who answer has had what this peer needs next.
  bool hopeless() const { return hopeless_; }

 private:
  std::optional<Fetch> next_question() const;
  // A lower bound on the time between two questions.
  Duration fastest_retry() const;
  bool left_out() const;
  MemberId choose_source() const;
  MemberId nearest(size_t rank) const;
  void take_pieces();
  void take_older_pieces();
  void on_answer(MemberId from, const InAnswer& answer, bool of_use);

  Replica& replica_;
  const EventPush& event_push_;
  Position goal_ = 0;
  MemberId ahead_ = kNobody;  // the member that last reported `goal_`
  Pieces early_;
  Pieces older_;
  Pieces parts_;
  Position parts_cover_ = 0;
  bool doubts_tail_ = false;  // the uncommitted end of this log contradicts what others send

  MemberId source_ = kNobody;
  MemberId proven_ = kNobody;  // the member that was last heard, and so is worth asking again
  uint64_t question_ = 0;
  size_t failures_ = 0;          // questions in a row that brought nothing
  Time refused_since_ = kNever;  // since when a host has refused without a break
  Position commit_at_last_poll_ = 0;
  bool prompted_ = false;
  bool answered_ = false;
  bool hopeless_ = false;
  Time fetched_at_ = kLongAgo;  // when an answer last brought new entries
  Time found_busy_at_ = kLongAgo;
  Time told_at_ = kLongAgo;
  HistoryId history_ = 0;
  Time due_ = kLongAgo;
};

}  // namespace lanternhall::control
