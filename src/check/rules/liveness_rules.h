#pragma once

#include "check/rules/freshness.h"
#include "check/rules/log_rules.h"

namespace lanternhall::check {

// Times each peer's silences, and reports the violations `orphaned` and `silent_failure`. Each long
// silence counts once.
class LivenessRules {
 public:
  LivenessRules(CallState& call, const LogRules& log)
      : call_(call), log_(log), freshness_(call), spoke_at_(call.truth.floors, kLongAgo) {}

  void add_seat() {
    seats_.emplace_back();
    passed_on_.emplace_back();
    freshness_.add_seat();
  }
  // A run began, or woke from a pause: time that it was not there is not held against it.
  void on_live(Seat seat);
  // These take only packets of a floor.
  void on_published(const Stamp& stamp);
  void on_delivered(Seat seat, const Stamp& stamp);
  // A feed may come and go between two ticks.
  void on_feed(Seat seat, Generation generation);
  void on_feed_sent(Seat seat, MemberId child, Generation generation);
  // Call before any change that would end a silence or excuse it.
  void judge(Seat seat);
  // It takes back `disconnected`, and has 6 s to make that true or to say it again.
  void on_reconnecting(Seat seat) { seats_[seat].warned_until = call_.now; }
  void tick();

 private:
  struct Floor {
    Time heard_at;            // or not owed
    Time lost_at = kLongAgo;  // an address was lacking between the peer and the holder
    Time let_off_at = kLongAgo;
  };
  struct SeatState {
    Time media_at;
    Time parent_at;
    Time root_heard_at;
    Time excused_at;
    Time late_at = kLongAgo;   // of its last delivery that was no media
    Time late_since = kNever;  // it has had audio, but none in time
    bool let_off_late = false;
    Time lost_at = kLongAgo;         // it lacked an address that it needs
    Time newest_sent_at = kLongAgo;  // by a root, of what has come down edge by edge
    Time warned_until = kLongAgo;
    Time silent_at = kLongAgo;
    Time orphaned_at = kLongAgo;
    Time let_off_at = kLongAgo;
    std::vector<Floor> floors;
  };

  // A parent's `newest_sent_at`, as of its last datagram to one child.
  struct PassedOn {
    MemberId child;
    Generation generation;
    Time newest_sent_at;
  };

  Time newest_from_parent(Seat seat, Generation generation) const;
  void note_root(Seat seat);
  bool fed_by_root(Seat seat) const;
  bool is_owed(Seat seat, uint32_t floor, Paths paths) const;
  bool media_is_due(Seat seat, Paths paths = Paths::kTrue) const;
  void judge_floors(Seat seat);
  void note_lateness(Seat seat, const Stamp& stamp);
  void judge_orphan(Seat seat);
  void judge_silence(Seat seat);

  CallState& call_;
  const LogRules& log_;
  Freshness freshness_;
  std::vector<SeatState> seats_;
  std::vector<std::vector<PassedOn>> passed_on_;  // by parent; it outlasts a run
  std::vector<Time> spoke_at_;                    // on each floor
};

}  // namespace lanternhall::check
