#pragma once

#include <map>

#include "swarm/notes/backlog.h"

namespace lanternhall::swarm {

// Shows a call's notes to a checker.
class NoteReader {
 public:
  NoteReader(const check::CallTruth& truth, check::Results& results) : observer(truth, results) {}

  void read(const Note& note) {
    std::visit([&](const auto& fact) { read(note.time, note.node, fact); }, note.fact);
  }
  template <class T>
  void read(Time time, NodeId node, const T& fact) {
    now_ = std::max(now_, time);
    if (std::is_same_v<T, Added> || node < nodes_.size() || node == check::kNoNode)
      show(node, fact);
  }
  bool is_running(NodeId node) const { return node < nodes_.size() && nodes_[node].running; }

  check::CallObserver observer;

 private:
  struct NodeState {
    check::Access access;
    bool unheard = false;
    bool running = false;
  };

  void show(NodeId node, const Added& fact);
  void show(NodeId node, const Started& fact);
  void show(NodeId node, const Stopped& fact);
  void show(NodeId node, const Lost& fact);
  void show(NodeId node, const check::Access& fact);
  void show(NodeId node, const Unheard& fact);
  void show(NodeId node, const Struck& fact);
  void show(NodeId node, const Tick& fact);
  void show(NodeId node, const Reached& fact) { observer.on_arrival(now_, node, fact.from); }
  void show(NodeId node, const Leaving& /*fact*/) { observer.leaving(now_, node); }
  void show(NodeId node, const Paused& fact) { observer.set_paused(now_, node, fact.paused); }
  void show(NodeId node, const Request& fact) { observer.requested(now_, node, fact); }
  void show(NodeId node, const Step& fact) { show(node, fact.whole()); }
  void show(NodeId node, const Trace& fact) { observer.on_trace(now_, node, fact); }
  void show(NodeId node, const NotedEvent auto& fact) { observer.on_event(now_, node, fact); }
  void show(NodeId node, const TookFloor& fact) { observer.floor_passed(now_, fact.floor, node); }
  void show(NodeId /*node*/, const RendezvousUp& fact) {
    observer.set_rendezvous_up(now_, fact.up, fact.has_quorum, fact.sound);
  }
  void show(NodeId /*node*/, const check::Stamp& fact) { observer.published(now_, fact); }
  void show(NodeId node, const check::Delivery& fact) { observer.on_deliver(now_, node, fact); }
  void show(NodeId node, const check::LinkEnd& fact) { observer.overhear(now_, node, fact); }
  void show(NodeId node, const check::Opened& fact) { observer.overhear(now_, node, fact); }
  void show(NodeId node, const check::Sealed& fact) { observer.overhear(now_, node, fact); }
  void show(NodeId node, const GotControl& fact) {
    observer.on_control_received(now_, node, fact.from);
  }

  Time now_;
  std::vector<NodeState> nodes_;
};

// One machine's checker for one call. Where the call spans machines, the checker trails the call:
// it reads up to an instant only once every machine's notes up to that instant are in, so it sees
// one history in one order however late they come. A second observer follows the notes as they
// arrive, and only tells the director who plays which role.
class Judge {
 public:
  // `outside_event` takes the blows that silent machines deal.
  Judge(const check::CallTruth& truth, check::Results& results, bool spans_machines,
        uint32_t outside_event);

  // Is told of each violation by a peer of this machine, as it is found.
  void listen(std::function<void(check::Violation, std::string_view)> listener) {
    checker_.observer.listen(std::move(listener));
  }

  // A fact seen on this machine. Times never go back.
  template <class T>
  void record(Time time, NodeId node, const T& fact) {
    backlog_.add(time, node, fact);
    // No role depends on what comes with every packet, so that waits for the next other fact, and
    // the checker's memory is fetched once for many packets.
    if (!roles_ && !Backlog::kIsFrequent<T>) check_until(kNever);
  }
  // From another machine, in any order.
  void hear(Note note);
  // Shows a note from anywhere to roles().
  void follow(const Note& note);
  // The machine of these nodes said nothing after `from`. If `until` is kNever, its process ended.
  void on_silence(std::span<const NodeId> nodes, Time from, Time until);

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
