#pragma once

#include "scenario/director/incidents.h"

namespace lanternhall::scenario {

// Plays one call of a scenario on a Stage. Show it what each peer notifies and traces, and call
// run() when next_deadline() comes, which any of those may bring forward. Times are on the
// scenario's clock. No draw depends on an earlier outcome, so each machine of a call can run a
// copy.
class Director {
 public:
  Director(const CallPlan& plan, Network& network, Stage& stage)
      : cast_(plan, agenda_, network, stage),
        sources_(plan, agenda_, cast_, stage),
        floors_(plan, agenda_, cast_, sources_, stage),
        routine_(plan, agenda_, cast_),
        incidents_(plan, agenda_, cast_, floors_, routine_, stage) {}

  // Without this the call stays empty, to be played by hand through cast().
  void follow_scenario() {
    floors_.schedule_changes();
    incidents_.schedule();
    routine_.schedule();
  }

  Time next_deadline() const {
    return floors_.needs_review() ? agenda_.now()
                                  : std::min(agenda_.next(), sources_.next_capture());
  }
  void run(Time now) {
    agenda_.run_until(now);
    if (floors_.needs_review()) floors_.review();
    sources_.capture(now);
  }

  void on_trace(Time now, NodeId node, const Trace& step) { incidents_.on_trace(now, node, step); }
  void on_event(Time now, NodeId node, const Event& event) {
    sources_.on_event(now, node, event);
    if (const auto* refused = std::get_if<Refused>(&event)) {
      incidents_.on_refused(node, refused->request);
    }
    cast_.on_event(now, node, event);
  }

  // For acting outside the scenario, as when a member's machine has died. Call run() first.
  Cast& cast() { return cast_; }
  const Cast& cast() const { return cast_; }
  Floors& floors() { return floors_; }

 private:
  Agenda agenda_;
  Cast cast_;
  Sources sources_;
  Floors floors_;
  Routine routine_;
  Incidents incidents_;
};

}  // namespace lanternhall::scenario
