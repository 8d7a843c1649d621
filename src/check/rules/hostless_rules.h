#pragma once

#include <utility>

#include "check/rules/log_rules.h"

namespace lanternhall::check {

// Times how long each peer goes without a host, and reports the violations `orphaned` and
// `silent_failure`. Each such stretch counts once.
class HostlessRules {
 public:
  HostlessRules(CallState& call, const LogRules& log) : call_(call), log_(log) {}

  void add_node() { nodes_.emplace_back(); }
  // Call each tick, and after any change to who has a host or says `disconnected`.
  void review();
  void review(NodeId node);
  void on_host_named(NodeId node);
  void on_applied(NodeId node);
  void on_transfer_ordered();

 private:
  // Times how long a condition has held without a break.
  class Stretch {
   public:
    // Returns true once, when it has passed the limit and `may_count`.
    bool passes_limit(Time now, bool goes_on, bool may_count = true);
    // Counts it now. Returns false if it has been counted.
    bool count_once() { return !std::exchange(counted_, true); }
    void begins_no_sooner_than(Time time) { since_ = std::max(since_, time); }

   private:
    Time since_ = kNever;
    bool counted_ = false;
  };
  // One host, as one peer has it.
  struct Tenure {
    NodeId host = kNoNode;
    Term term = 0;
    Time since;
  };
  // The time since a host last served the peer. Hosts that give up at once do not end it.
  struct Unserved {
    Stretch needless;
    Stretch unreported;
    uint32_t fleeting_hosts = 0;
  };
  struct NodeState {
    Tenure tenure;
    Tenure awaited;  // a host that has just begun, of which it has yet to hear
    Unserved unserved;
    Stretch needless;
    Stretch excusable;  // the same, going by the true paths alone
    Stretch unreported;
    Stretch behind;
    Stretch shut_out;
    Time word_at = kLongAgo;  // the last moment at which it can know a host to have been able
    Time newest_host_began_at = kLongAgo;  // of those that it has named
    bool hosted = false;
    bool deaf = false;
    // As a host.
    Term hosting = 0;
    Time began_at = kLongAgo;
    Time able_at = kLongAgo;
    bool able = false;
    std::vector<Time> reached_at;  // by node, since it was last able
  };

  bool overhears_host(NodeId node) const;
  bool is_deaf(NodeId node) const;
  bool was_struck(NodeId node, const Tenure& tenure) const;
  void note_hosting(NodeId node);
  void note_voters_in_turn(NodeId node);
  void note_new_host(NodeId node);
  void note_host(NodeId node);
  void note_tenure(NodeId node);
  void judge_fleeting_hosts(NodeId node, Paths paths);
  void share_last_word(NodeId node);
  void judge(NodeId node);

  CallState& call_;
  const LogRules& log_;
  std::vector<NodeState> nodes_;
};

}  // namespace lanternhall::check
