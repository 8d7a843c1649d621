#pragma once

#include <map>

#include "check/base/call_state.h"
#include "core/boundary/trace.h"

namespace lanternhall::check {

// Follows who hosts, who votes and who is a root, and reports the violation `two_hosts`.
class RoleRules {
 public:
  explicit RoleRules(CallState& call) : call_(call) {}

  void on_stopped(NodeId node);
  void on_trace(NodeId node, const Trace& step);
  void tick();
  uint64_t host_changes() const { return host_changes_; }
  uint64_t root_changes() const { return root_changes_; }

 private:
  using Position = std::pair<Term, uint64_t>;
  struct History {
    std::map<Term, NodeId> hosts;
    std::map<Epoch, std::pair<NodeId, uint32_t>> roots;  // with the run
    std::map<Position, std::vector<MemberId>> proposals;
    Position voters_position;
  };
  // Two roots that can reach each other, and so should become one.
  struct Duel {
    Time since;
    Duration round_trip{};  // the longest since then
    bool counted = false;
  };

  History& history_of(NodeId node) { return histories_[call_.members[node].history]; }
  void begin_hosting(NodeId node, Term term);
  void begin_as_root(NodeId node, const Epoch& epoch);
  void claim(NodeId node, const Epoch& epoch);
  void change_voters(NodeId node, const Trace& step);
  void judge(NodeId first, NodeId second, Duel& duel);

  CallState& call_;
  std::map<HistoryId, History> histories_;
  std::map<std::pair<NodeId, NodeId>, Duel> duels_;
  NodeId last_host_ = kNoNode;
  NodeId last_root_ = kNoNode;
  uint64_t host_changes_ = 0;
  uint64_t root_changes_ = 0;
};

}  // namespace lanternhall::check
