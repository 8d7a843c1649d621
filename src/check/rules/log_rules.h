#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "check/base/call_state.h"
#include "core/boundary/events.h"

namespace lanternhall::check {

// Compares what peers apply with each other, and with what was requested and acknowledged. It
// reports the violations `order`, `gap` and `acked_lost`, and requests that were applied twice. An
// index must name one event, in every history. A reopening that nobody forced must keep every event
// that a member whom its log knows still holds.
class LogRules {
 public:
  explicit LogRules(CallState& call) : call_(call) {}

  void add_node() { nodes_.emplace_back(); }
  void on_started(NodeId node, Disk disk);
  void on_stopped(NodeId node);
  void on_lost(NodeId node) { nodes_[node].highest_index.reset(); }
  void on_request(NodeId node, const Request& request);
  void on_applied(NodeId node, const Applied& applied, bool needs_no_request);
  void on_forgotten(NodeId node, const Forgotten& forgotten);
  void on_unbanned(NodeId node, const std::string& name);
  void on_acked(NodeId node, const Acked& acked);
  void on_refused(NodeId node, const Refused& refused);
  void on_deleted(uint64_t through) { deleted_through_ = std::max(deleted_through_, through); }
  void on_orders_ended(uint64_t index) { orders_ended_ = std::max(orders_ended_, index); }
  void on_keeper_forgot() { lost_through_ = log_.empty() ? 0 : log_.rbegin()->first; }
  // So many servers have lost their disks that a moderator's peer may reopen the call unasked.
  void on_quorum_lost() { ++reopenings_due_; }
  // The run has said that it is over.
  void on_exit(NodeId node);
  void tick();
  void finish();

  // Whether another peer has applied an event that this one has yet to.
  bool is_behind(NodeId node) const;
  // Whether anyone may hold a mute or a kick of the speaker, committed or not.
  bool may_be_silenced(NodeId speaker) const;
  // Those whose kicks it has asked for, with no answer yet.
  std::vector<NodeId> awaited_kicks(NodeId node) const;
  bool has_kicked(NodeId node, NodeId target) const;
  // Whether `node` has applied a mute or a kick of `speaker` that still stands.
  bool has_silenced(NodeId node, NodeId speaker) const {
    const std::vector<uint8_t>& silenced = nodes_[node].silenced;
    return speaker < silenced.size() && silenced[speaker] != 0;
  }

 private:
  struct Entry {
    EventKind kind = EventKind::kChat;
    std::string from;
    std::string target;
    std::string text;
    friend auto operator<=>(const Entry&, const Entry&) = default;
  };
  struct Pending {
    Entry entry;
    Time at;
  };
  struct Acknowledged {
    Entry entry;
    Time at;
  };
  struct Balance {
    uint32_t requested = 0;  // and not refused
    uint32_t applied = 0;
  };
  struct NodeState {
    std::optional<uint64_t> last_index;     // in this run
    std::optional<uint64_t> highest_index;  // since its disk was last emptied
    std::optional<uint64_t> join_index;
    uint64_t first_join_index = UINT64_MAX;
    bool records = false;
    bool notice_in_doubt = false;
    int notices_outlived = 0;  // runs that stopped while one stood, or was on its way
    // In this run.
    bool has_skipped = false;
    bool is_signed_off = false;
    std::optional<Entry> given_up;   // with the answer `unknown`
    Time first_applied_at = kNever;  // since its disk was last emptied
    Time stopped_at;
    bool stopped_as_voter = false;
    Time lost_disk_at = kLongAgo;  // as a voter
    std::vector<uint8_t> silenced;
    std::map<RequestId, Pending> pending;
    std::set<RequestId> reopen_requests;
    std::set<RequestId> forcing;  // those of them that force the next reopening
  };

  bool has_lost_two_disks(const Acknowledged& acked) const;
  bool may_have_gaps() const;
  void check_reopening(NodeId node, const Forgotten& skip);
  void check_sequence(NodeId node, uint64_t index);
  void record_first(NodeId node, uint64_t index, const Entry& entry, bool needs_no_request);
  bool is_withdrawn_by_restart(NodeId author, const Entry& entry);
  void obey(NodeId node, const Entry& entry);
  // For a run that was not shown these indexes, which include both ends.
  void obey_unseen(NodeId node, uint64_t first, uint64_t last);
  void report_lost(NodeId node, uint64_t index, std::string_view instead);
  static std::string describe(const Entry& entry);

  CallState& call_;
  std::vector<NodeState> nodes_;
  std::map<uint64_t, Entry> log_;  // as first applied anywhere
  std::map<uint64_t, Acknowledged> acked_;
  std::map<Entry, Balance> balances_;
  std::map<NodeId, uint64_t> muted_at_;  // the last index
  // An unban has no index, so it is kept under that of the event before it.
  std::set<std::pair<uint64_t, NodeId>> unbans_;
  uint64_t orders_ended_ = 0;
  uint64_t deleted_through_ = 0;
  uint64_t lost_through_ = 0;  // by the keeper
  // Each loss of the keeper's, and each `reopen` that was not refused, accounts for one skip.
  size_t reopenings_due_ = 0;
  bool was_forced_ = false;   // any reopening so far
  std::set<uint64_t> skips_;  // the last index of each
};

}  // namespace lanternhall::check
