#pragma once

#include <vector>

#include "core/boundary/trace.h"
#include "scenario/director/cast.h"

namespace lanternhall::scenario {

// Starts planned moves and host transfers, follows their traces, and strikes at a chosen phase.
class Saboteur {
 public:
  // How long `drop_acks` loses everything that the candidate sends to the mover.
  static constexpr Duration kDeafness = 2s;

  Saboteur(Agenda& agenda, Cast& cast, Stage& stage)
      : agenda_(agenda), cast_(cast), stage_(stage) {}

  void begin(Occasion occasion, const Incident& incident, NodeId mover, Random draws);
  void on_trace(Time now, NodeId node, const Trace& step);
  void on_refused(NodeId node, RequestId request);

 private:
  struct Plot {
    Occasion occasion;
    NodeId mover;
    bool of_host;
    Phase phase;
    Blow blow;
    TroubleId id;
    RequestId request;
    NodeId old_parent;
    std::optional<Generation> attempt;
  };

  std::optional<Phase> phase_reached(Plot& plot, const Trace& step) const;
  void strike(const Plot& plot, NodeId candidate);

  Agenda& agenda_;
  Cast& cast_;
  Stage& stage_;
  std::vector<Plot> plots_;
};

}  // namespace lanternhall::scenario
