#pragma once

#include <map>

#include "swarm/notes/backlog.h"

namespace lanternhall::swarm {

// Shows a call's notes to a checker.
class NoteReader {
 public:
  NoteReader(const check::CallTruth& truth, check::Results& results) : observer(truth, results) {}

  void read(const Note& note) {
    std::visit([&](const auto& fact) { read(note.time, note.seat, fact); }, note.fact);
  }
  template <class T>
  void read(Time time, Seat seat, const T& fact) {
    now_ = std::max(now_, time);
    if (std::is_same_v<T, Seated> || seat < seats_.size() || seat == check::kNoSeat)
      show(seat, fact);
  }
  bool is_running(Seat seat) const { return seat < seats_.size() && seats_[seat].running; }

  check::CallObserver observer;

 private:
  struct SeatState {
    check::Access access;
    bool unheard = false;
    bool running = false;
  };

  void show(Seat seat, const Seated& fact);
  void show(Seat seat, const Started& fact);
  void show(Seat seat, const Stopped& fact);
  void show(Seat seat, const Lost& fact);
  void show(Seat seat, const check::Access& fact);
  void show(Seat seat, const Unheard& fact);
  void show(Seat seat, const Struck& fact);
  void show(Seat seat, const Tick& fact);
  void show(Seat seat, const Reached& fact) { observer.on_arrival(now_, seat, fact.from); }
  void show(Seat seat, const Leaving& /*fact*/) { observer.leaving(now_, seat); }
  void show(Seat seat, const Paused& fact) { observer.set_paused(now_, seat, fact.paused); }
  void show(Seat seat, const Request& fact) { observer.requested(now_, seat, fact); }
  void show(Seat seat, const Step& fact) { show(seat, fact.whole()); }
  void show(Seat seat, const Trace& fact) { observer.on_trace(now_, seat, fact); }
  void show(Seat seat, const NotedEvent auto& fact) { observer.on_event(now_, seat, fact); }
  void show(Seat seat, const TookFloor& fact) { observer.floor_passed(now_, fact.floor, seat); }
  void show(Seat /*seat*/, const RendezvousUp& fact) {
    observer.set_rendezvous_up(now_, fact.up, fact.has_quorum, fact.sound);
  }
  void show(Seat /*seat*/, const check::Stamp& fact) { observer.published(now_, fact); }
  void show(Seat seat, const check::Delivery& fact) { observer.on_deliver(now_, seat, fact); }
  void show(Seat seat, const check::LinkEnd& fact) { observer.overhear(now_, seat, fact); }
  void show(Seat seat, const check::Opened& fact) { observer.overhear(now_, seat, fact); }
  void show(Seat seat, const check::Sealed& fact) { observer.overhear(now_, seat, fact); }
  void show(Seat seat, const GotControl& fact) {
    observer.on_control_received(now_, seat, fact.from);
  }

  Time now_;
  std::vector<SeatState> seats_;
};

// One machine's checker for one call. Where the call spans machines, the checker trails the call:
// it reads up to an instant only once every machine's notes up to that instant are in, so it sees
// one history in one order however late they come. A second observer follows the notes as they
// arrive, and only tells the director who plays which role.
class Witness {
 public:
  // `outside_event` takes the blows that silent machines deal.
  Witness(const check::CallTruth& truth, check::Results& results, bool spans_machines,
          uint32_t outside_event);

  // Is told of each violation by a peer of this machine, as it is found.
  void listen(std::function<void(check::Violation, std::string_view)> listener) {
    checker_.observer.listen(std::move(listener));
  }

  // A fact seen on this machine. Times never go back.
  template <class T>
  void record(Time time, Seat seat, const T& fact) {
    backlog_.add(time, seat, fact);
    // No role depends on what comes with every packet, so that waits for the next other fact, and
    // the checker's memory is fetched once for many packets.
    if (!roles_ && !Backlog::kIsFrequent<T>) check_until(kNever);
  }
  // From another machine, in any order.
  void hear(Note note);
  // Shows a note from anywhere to roles().
  void follow(const Note& note);
  // The machine of these seats said nothing after `from`. If `until` is kNever, its process ended.
  void on_silence(std::span<const Seat> seats, Time from, Time until);

  // Reads on, up to the instant before which no note is still to come.
  void check_until(Time horizon);
  Time checked_until() const { return checked_until_; }
  bool settled() const { return !roles_ && checker_.observer.settled(); }
  void finish(Time end, bool counts_call);

  const check::CallObserver& roles() const { return (roles_ ? *roles_ : checker_).observer; }

 private:
  void read_heard_until(Time time);

  check::Results& results_;
  uint32_t outside_event_;
  NoteReader checker_;
  std::unique_ptr<check::Results> unused_results_;
  std::unique_ptr<NoteReader> roles_;
  Backlog backlog_;
  std::multimap<Time, Note> heard_;
  Time checked_until_;
  uint64_t hosts_struck_ = 0;
};

}  // namespace lanternhall::swarm
