#pragma once

#include <functional>
#include <map>

#include "swarm/fleet/machine_list.h"
#include "swarm/notes/note.h"

namespace lanternhall::swarm {

// The head of each datagram between two machines' threads, other than a peer's.
struct Heartbeat {
  uint64_t fingerprint = 0;  // of all that the machines must agree on
  uint64_t process = 0;      // higher after a restart
  uint64_t began_late = 0;
  uint64_t serial = 0;
  int64_t clock_us = 0;
  int64_t complete_until_us = 0;  // no note after `written` is older
  uint64_t written = 0;           // bytes of notes so far
  uint64_t offset = 0;            // of those that follow
  uint64_t acked_process = 0;
  uint64_t acked = 0;
};

// The exchange of notes with one other machine: a reliable stream each way on top of a steady
// heartbeat, which also keeps the path warm. It has no socket or clock.
class Neighbour {
 public:
  static constexpr Duration kBeat = 50ms;
  // Its members lose their floors.
  static constexpr Duration kSuspectAfter = 250ms;
  // The checker counts a blow from outside.
  static constexpr Duration kSilentAfter = 1s;
  // The checker stops waiting for its notes.
  static constexpr Duration kLostAfter = 60s;

  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_note(MachineIndex machine, uint64_t call, Note note) = 0;
    virtual void on_suspicion(MachineIndex machine, bool suspected) = 0;
    // Comes when the silence is over, or with kNever once the process is known to be gone.
    virtual void on_silence(MachineIndex machine, Time from, Time until) = 0;
  };
  using Send = std::function<void(const Heartbeat& head, ByteView notes)>;

  Neighbour(MachineIndex machine, uint64_t own_process, Time now, Listener& listener);

  // An urgent note goes at the next poll(), and any other with the next heartbeat.
  void tell(uint64_t call, const Note& note, bool urgent);
  // `complete_until` is kNever after the last note.
  void poll(Time now, Time complete_until, const Send& send);
  void receive(Time now, const Heartbeat& head, ByteView notes);
  // This machine was not listening, so the silence so far proves nothing.
  void forgive(Time now) { heard_at_ = now; }
  void give_up();

  MachineIndex machine() const { return machine_; }
  // All of its notes before this instant are in.
  Time complete_until() const { return complete_until_; }
  Duration silence(Time now) const { return now - heard_at_; }
  bool is_suspected() const { return suspected_; }
  bool has_all_notes() const { return acked_ == outgoing_.size(); }
  // It has been heard, and is not lost.
  bool is_present() const { return present_; }
  bool began_late() const { return began_late_; }
  // The shortest trip seen, by the two clocks: a bound on how far its clock is behind.
  Duration clock_error() const { return clock_error_; }
  uint64_t beats_heard() const { return beats_heard_; }
  uint64_t beats_missed() const { return beats_missed_; }

 private:
  // Silence means nothing before the run starts, or after its last note.
  bool is_awaited(Time now) const { return now >= Time{} && complete_until_ != kNever; }
  void meet(const Heartbeat& head);
  void take(uint64_t offset, ByteView bytes);
  void read_notes();
  void report_silence(Time until);
  void suspect(bool suspected);

  MachineIndex machine_;
  uint64_t own_process_;
  Listener& listener_;

  Bytes outgoing_;  // kept whole, for a neighbour that restarts
  uint64_t sent_ = 0;
  uint64_t acked_ = 0;
  uint64_t serial_ = 0;
  bool urgent_ = false;
  Time next_beat_;
  Time resend_at_ = kNever;

  uint64_t process_ = 0;
  uint64_t received_ = 0;
  Bytes unread_;
  std::map<uint64_t, Bytes> early_;
  Time complete_until_ = kLongAgo;
  Time heard_at_;
  Time last_word_ = kLongAgo;  // by its own clock, and with no note missing before it
  bool suspected_ = false;
  bool present_ = false;
  bool began_late_ = false;
  bool given_up_ = false;
  Duration clock_error_ = Duration::max();
  uint64_t newest_serial_ = 0;
  uint64_t beats_heard_ = 0;
  uint64_t beats_missed_ = 0;
};

}  // namespace lanternhall::swarm
