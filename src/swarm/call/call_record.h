#pragma once

#include "swarm/fleet/machine_list.h"
#include "swarm/notes/notebook.h"

namespace lanternhall::swarm {

// What one machine has found of one call, in all of that machine's runs. The checker adds to
// `results`, and whatever a power cut must not erase also goes into the thread's notebook.
class CallRecord {
 public:
  struct Strike {
    Time time;
    uint32_t event = 0;
  };
  // A step in the replacement of a root or a host.
  struct Milestone {
    Time time;
    std::string_view name;
  };

  CallRecord(const check::CallTruth& truth, std::vector<MachineIndex> machines);

  // Comes before any note or finding.
  void open(Notebook& notebook, bool is_restart);
  void add(const Note& note);
  void add(check::Violation kind, Time now, std::string_view reason);
  void add_strike(Time time, uint32_t event) { strikes_.push_back({time, event}); }
  // Once the checker has finished: adds what earlier runs found, and what only all runs together
  // show.
  void close(Time end);

  // Of this machine's own peers, in all its runs.
  const std::vector<Notebook::Finding>& findings() const { return story_.findings; }
  // Of this machine's own peers, in this run.
  const std::vector<Strike>& strikes() const { return strikes_; }
  const std::vector<Milestone>& milestones() const { return milestones_; }
  const check::CallTruth& truth() const { return truth_; }
  // Those that its members run on.
  const std::vector<MachineIndex>& machines() const { return machines_; }

  // Of a whole call whose machine restarted: the last index that anyone applied or had acknowledged
  // in earlier runs, and in this one. Only a log that has come as far again has been checked.
  uint64_t log_before_restart() const { return last_index(0, earlier_notes_); }
  uint64_t log_after_restart() const { return last_index(earlier_notes_, story_.notes.size()); }

  check::Results results;

 private:
  uint64_t last_index(size_t first_note, size_t end) const;

  check::CallTruth truth_;
  std::vector<MachineIndex> machines_;
  Notebook* notebook_ = nullptr;
  bool is_restart_ = false;
  size_t earlier_notes_ = 0;
  size_t earlier_findings_ = 0;
  std::vector<Strike> strikes_;
  std::vector<Milestone> milestones_;
  Notebook::Chapter story_;  // of all runs. It has notes only after a restart
};

}  // namespace lanternhall::swarm
