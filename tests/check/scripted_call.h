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
  static constexpr NodeId kNodes = 5;
  static constexpr Time kMeasuredFrom{10s};
  static constexpr Duration kMeasured = 20s;
  static constexpr Duration kTransit = 10ms;
  static constexpr double kFps = 25;
  static constexpr uint32_t kFramesPerKeyframe = 50;
  static constexpr uint16_t kParts = 2;

  static constexpr LinkId kUnknownLink = UINT64_MAX;

  using Counts = std::map<std::string, uint64_t>;

  explicit ScriptedCall(uint32_t floors = 1, CouncilPolicy council = CouncilPolicy::kMembers);

  static MemberId id(NodeId node) { return MemberId{100U + node}; }
  static std::string name(NodeId node) { return fmt::format("p{}", node); }
  void add_peer(NodeId node, bool local = true);
  void restart(NodeId node, Disk disk);

  void trace(NodeId node, TraceKind kind, NodeId other, uint64_t counter, uint64_t detail = 0);
  void trace_term(NodeId node, TraceKind kind, Term term);
  // Everybody hears of it.
  void begin_hosting(NodeId host, Term term);
  void admit(NodeId node, NodeId from, uint64_t counter, Term term = 1);
  void attach(NodeId node, NodeId parent, uint64_t counter, bool rollback = false);
  void isolate(NodeId node) {
    observer.set_access(now, node, {.up_kbps = 10'000, .side = 1, .walls = 1});
  }
  void say(NodeId node, PeerState state) { observer.on_event(now, node, StateChanged{state}); }
  void request_chat(NodeId node, RequestId request, const std::string& text);
  void apply_chat(NodeId node, uint64_t index, NodeId from, const std::string& text);
  static Delivery delivery_of(const Stamp& stamp, size_t bytes = 100);
  // Over a link whose sender the checker does not know, and so does not judge.
  void deliver(NodeId node, const Stamp& stamp);
  Stamp audio_stamp() const;

  // Media flows to every peer that is not starved, while the host has a speaker.
  void play(Duration length);
  void starve(std::set<NodeId> nodes, Duration length);
  // Time passes, and nobody sends anything.
  void idle(Duration length) {
    for (const Time end = now + length; now < end;) observer.tick(now += 100ms);
  }
  // Plays to the end of the run.
  void finish();
  // Those above 0.
  Counts violations() const;

  Results results;
  CallObserver observer;
  Time now;
  NodeId speaker = 0;
  Duration lease = 1h;                   // of every step
  std::map<NodeId, Term> roots{{0, 1}};  // who originates
  std::set<NodeId> starved;
  std::set<NodeId> without_video;

 private:
  void send(Stamp stamp);
};

}  // namespace lanternhall::check
