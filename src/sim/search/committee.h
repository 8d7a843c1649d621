#pragma once

#include <map>
#include <set>

#include "sim/simulated_call.h"

namespace lanternhall::sim {

// The people of a call that is played by hand, and what they have been told.
class Committee {
 public:
  static constexpr NodeId kChair = 0;

  enum class Answer : uint8_t { kNone, kAcked, kRefused, kUnknown };
  using Ticket = std::pair<NodeId, RequestId>;
  using Nodes = std::vector<NodeId>;

  explicit Committee(SimulatedCall& call);
  ~Committee() { call_.listen({}); }

  scenario::Cast& cast();
  // All who have a right to be there, whether or not they are.
  Nodes members() const;
  // With the newest invite, or else with the first.
  NodeId add_stranger(const scenario::MemberPlan& plan, bool is_invited = true);
  Ticket ask(NodeId node, RequestKind kind, std::string_view target = {});
  Ticket ask(NodeId node, RequestKind kind, NodeId target) {
    return ask(node, kind, cast().name(target));
  }
  Ticket chat(NodeId node);
  // As not yet saved.
  bool has_seen_last_line(NodeId node) const;
  // One after another, as people do when a page says that it is disconnected.
  void reload(const Nodes& nodes);
  void cut_off(const Nodes& nodes, Duration length);

  void run_for(Duration length) { call_.run_until(call_.now() + length); }
  bool run_until(const std::function<bool()>& done, Duration within);
  Answer answer(const Ticket& ticket) const;
  Answer await(const Ticket& ticket);
  void await_exit(NodeId node);
  // Brings every member back, and runs until the call is whole.
  void gather();

  size_t meetings() const { return meetings_; }
  // The mutes and limits that stand, as the chair sees them.
  std::vector<std::string> orders() const;
  Time switched_off_at(NodeId node) const;

  // Only the first flaw is kept.
  void expect(bool holds, std::string_view flaw, NodeId whose = kChair);
  const std::optional<std::string>& flaw() const { return flaw_; }

 private:
  void on_event(NodeId node, const Event& event);
  void expect_true_fates();
  NodeId straggler() const;

  SimulatedCall& call_;
  std::map<Ticket, Answer> answers_;
  std::map<NodeId, Time> switched_off_at_;
  std::set<std::string> applied_lines_;
  // What each run of a node has last said of a line.
  std::map<std::tuple<NodeId, uint32_t, std::string>, UnsavedLine> fates_;
  Nodes uninvited_;
  std::vector<Secret> secrets_;  // in the order of their making
  uint64_t last_index_ = 0;
  size_t meetings_ = 0;
  uint64_t lines_ = 0;
  scenario::TroubleId troubles_ = 0;
  std::optional<std::string> flaw_;
};

}  // namespace lanternhall::sim
