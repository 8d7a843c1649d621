#pragma once

#include <map>
#include <vector>

#include "check/base/call_state.h"
#include "core/boundary/events.h"

namespace lanternhall::check {

// Works out where each meeting ends and where its mutes end, and believes neither without a cause.
// A wrong boundary or mute counts as `order`. Whatever crosses a boundary, outlives a deletion, or
// is given to a newcomer who found nobody there, is `outsider`.
class MeetingRules {
 public:
  explicit MeetingRules(CallState& call) : call_(call) {}

  void add_node() { nodes_.emplace_back(); }
  void on_started(NodeId node);
  void on_leaving(NodeId node);
  void on_request(NodeId node, const Request& request);
  void on_event(NodeId node, const Event& event);
  void on_deliver(NodeId node, NodeId speaker, Time captured) {
    if (nodes_[node].first_meeting > 1) [[unlikely]]
      check_device(node, speaker, captured);
  }
  void tick();

  // That event is a mute's end which needs no request, and is judged here.
  bool accounts_for(const Applied& event) const;
  // All mutes from before that event may have ended, in events that nobody was left to be shown.
  bool may_follow_end_of_orders(const Applied& event) const;

 private:
  struct NodeState {
    // Meetings are numbered from 1.
    size_t first_meeting = 0;
    size_t last_meeting = 0;
    uint64_t lowest_index = UINT64_MAX;
    uint64_t highest_index = 0;
    bool is_present = false;
    bool is_muted = false;
    uint64_t lowest_text = UINT64_MAX;
    uint64_t backlog_from = 0;  // the first index whose text it may be given
    bool has_had_company = false;
    // Its last leave since the mutes ended, or 0, and whether it had been asked to go by then.
    uint64_t left_at = 0;
    bool may_have_said_goodbye = false;
    int leaves_asked = 0;          // for which no leave has been followed
    uint64_t saw_own_goodbye = 0;  // at that index
    // The rest are of its present run.
    uint64_t deleted_through = 0;  // before it began
    size_t meeting = 0;            // that it was last connected in
    bool has_connected = false;
    bool is_leaving = false;
    bool leaves_connected = false;
    struct Line {
      size_t meeting = 0;
      Time written;
      uint64_t seen = 0;  // the run's highest index as it was written
    };
    std::map<RequestId, Line> lines;  // that have no answer yet
    Time switched_off_at = kLongAgo;
    size_t switched_off_in = 0;
    NodeId heard_by = kNoNode;  // a newcomer of a later meeting
  };

  void on_applied(NodeId node, const Applied& event);
  void follow(NodeId applier, const Applied& event);
  void follow_join(NodeId applier, NodeId joiner, const Applied& event);
  void follow_next_meeting(NodeId applier, const Applied& join);
  void follow_mute(NodeId applier, const Applied& event);
  bool has_people() const;
  bool is_unattended() const;
  bool may_end_orders() const;
  bool must_end_orders() const;
  void note_company();
  void check_line(NodeId node, const Acked& acked);
  void check_newcomer(NodeId node);
  void check_device(NodeId node, NodeId speaker, Time captured);

  CallState& call_;
  std::vector<NodeState> nodes_;
  uint64_t followed_ = 0;                        // every event up to this index
  std::map<uint64_t, Applied> early_;            // those past a gap
  std::vector<uint64_t> first_indexes_;          // of each meeting
  std::vector<std::pair<uint64_t, Time>> ends_;  // the event that showed each to be over
  uint64_t backlog_from_ = 0;
  bool is_over_ = true;
  bool was_ended_ = false;  // by an order
  uint64_t deleted_through_ = 0;
  bool was_hosted_ = false;
  Time hosted_at_;
  Time people_at_ = call_.now;  // when the log last had anyone but services in the call
  Duration longest_vacancy_{};  // of this meeting
  // The same for each meeting that has begun past a gap, by its first index.
  std::map<uint64_t, Duration> later_vacancies_;
};

}  // namespace lanternhall::check
