#pragma once

#include <memory>

#include "scenario/director/floors.h"
#include "scenario/director/routine.h"
#include "scenario/director/saboteur.h"

namespace lanternhall::scenario {

// One round of a `rendezvous_down`.
struct Outage {
  Time from;
  Time until;
  std::vector<size_t> servers;
  DiskFate disk = DiskFate::kIntact;
};

// Those that every call meets alike, where calls share their servers.
std::vector<Outage> common_outages(const Scenario& scenario);

// Carries out a scenario's [[events]] in one call.
class Incidents {
 public:
  static constexpr Duration kNoticeOfSleep = 1s;

  Incidents(const CallPlan& plan, Agenda& agenda, Cast& cast, const Floors& floors,
            Routine& routine, Stage& stage)
      : plan_(plan),
        agenda_(agenda),
        cast_(cast),
        floors_(floors),
        routine_(routine),
        stage_(stage),
        saboteur_(agenda, cast, stage) {}

  void schedule();
  void on_trace(Time now, NodeId node, const Trace& step);
  void on_refused(NodeId node, RequestId request) { saboteur_.on_refused(node, request); }

 private:
  // One round of one incident. Its victims may be struck at different times.
  struct Round {
    Occasion occasion;
    const Incident& incident;
    uint64_t seed;
    std::vector<NodeId> struck;
  };

  void schedule_round(uint32_t position, uint32_t number);
  void begin_round(const std::shared_ptr<Round>& round);
  void strike(Round& round, size_t count, NodeId only);
  void bring_newcomer(const Round& round);
  void take_rendezvous_down(const Round& round);
  void take_turn_down(const Round& round);
  void put_to_sleep(NodeId node, Duration length);
  void tell_of_new_network(NodeId node, Duration after);
  void note_voters(Time now, std::span<const MemberId> voters);
  bool was_lone_voter(NodeId node, Time when) const;
  DiskFate fate_of_disk(const Incident& incident, NodeId node) const;
  // The host, or the root while there is none.
  NodeId head() const;
  bool plays_role(Who who, NodeId node) const;
  bool is_eligible(const Round& round, NodeId node) const;
  void hit(const Round& round, NodeId victim);
  NodeId newest() const;

  const CallPlan& plan_;
  Agenda& agenda_;
  Cast& cast_;
  const Floors& floors_;
  Routine& routine_;
  Stage& stage_;
  Saboteur saboteur_;
  std::array<int, kRendezvousServers> outages_{};
  std::map<Time, NodeId> lone_voters_;  // from each change of voters; kNoNode if there are several
  std::vector<NodeId> voters_;
  NodeId deserter_ = kNoNode;  // the voter that left the present one alone
};

}  // namespace lanternhall::scenario
