#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <map>
#include <set>

#include "check/call_observer.h"

namespace lanternhall::check {

// A healthy call with no peers in it, for tests to plant faults in. p0 hosts and speaks, p1 and p2
// are its children, p3 and p4 are p1's, and the first three vote. It starts at time 0, and is
// measured from kMeasuredFrom, to which the constructor plays it.
class ScriptedCall : public testing::Test {
 protected:
  static constexpr Seat kSeats = 5;
  static constexpr Time kMeasuredFrom{10s};
  static constexpr Duration kMeasured = 20s;
  static constexpr Duration kTransit = 10ms;
  static constexpr double kFps = 25;
  static constexpr uint32_t kFramesPerKeyframe = 50;
  static constexpr uint16_t kParts = 2;

  static constexpr LinkId kUnknownLink = UINT64_MAX;

  using Counts = std::map<std::string, uint64_t>;

  explicit ScriptedCall(uint32_t floors = 1, CouncilPolicy council = CouncilPolicy::kMembers);

  static MemberId id(Seat seat) { return MemberId{100U + seat}; }
  static std::string name(Seat seat) { return fmt::format("p{}", seat); }
  void add_peer(Seat seat, bool local = true);
  void restart(Seat seat, Disk disk);

  void trace(Seat seat, TraceKind kind, Seat other, uint64_t counter, uint64_t detail = 0);
  void trace_term(Seat seat, TraceKind kind, Term term);
  // Everybody hears of it.
  void begin_hosting(Seat host, Term term);
  void admit(Seat seat, Seat from, uint64_t counter, Term term = 1);
  void attach(Seat seat, Seat parent, uint64_t counter, bool rollback = false);
  void isolate(Seat seat) {
    observer.set_access(now, seat, {.up_kbps = 10'000, .side = 1, .walls = 1});
  }
  void say(Seat seat, PeerState state) { observer.on_event(now, seat, StateChanged{state}); }
  void request_chat(Seat seat, RequestId request, const std::string& text);
  void apply_chat(Seat seat, uint64_t index, Seat from, const std::string& text);
  static Delivery delivery_of(const Stamp& stamp, size_t bytes = 100);
  // Over a link whose sender the checker does not know, and so does not judge.
  void deliver(Seat seat, const Stamp& stamp);
  Stamp audio_stamp() const;

  // Media flows to every peer that is not starved, while the host has a speaker.
  void play(Duration length);
  void starve(std::set<Seat> seats, Duration length);
  // Plays to the end of the run.
  void finish();
  // Those above 0.
  Counts violations() const;

  Results results;
  CallObserver observer;
  Time now;
  Seat speaker = 0;
  Duration lease = 1h;                 // of every step
  std::map<Seat, Term> roots{{0, 1}};  // who originates
  std::set<Seat> starved;
  std::set<Seat> without_video;

 private:
  void send(Stamp stamp);
};

}  // namespace lanternhall::check
