#pragma once

#include <gmock/gmock.h>

#include "scenario/director/director.h"
#include "scenario/example.h"

namespace lanternhall::scenario {

// A stage with no peers. It writes down what it is told, and its tree never changes: p1 hosts
// p0, p2 and p3, p2 relays to everyone else, and p1, p3 and p4 vote.
class Rehearsal final : public Stage {
 public:
  struct Deed {
    double at_s;
    std::string what;
    NodeId node;
    Request request;
  };
  struct Packet {
    check::Stamp stamp;
    size_t bytes;
  };

  explicit Rehearsal(const Example& example, uint64_t index = 0)
      : Rehearsal(example.parsed(), index) {}
  Rehearsal(Scenario scenario, uint64_t index)
      : scenario_(std::move(scenario)),
        plan_(scenario_, {0, index}),
        network_(plan_),
        director_(plan_, network_, *this) {
    director_.follow_scenario();
  }

  Rehearsal& run_to(double at_s) {
    const Time limit = scenario_.measured_from() + from_seconds(at_s);
    for (now_ = std::max(now_, director_.next_deadline()); now_ <= limit;
         now_ = std::max(now_, director_.next_deadline())) {
      director_.run(now_);
    }
    now_ = limit;
    return *this;
  }
  // And p2 becomes the root.
  void lose_host() { hosted_ = false; }
  void cut_off(NodeId node) { cut_off_ = node; }
  void trace(NodeId node, const Trace& step) { director_.on_trace(now_, node, step); }
  void notify(NodeId node, const Event& event) { director_.on_event(now_, node, event); }

  // Those of the measured time.
  std::vector<Deed> deeds(std::string_view what) const {
    std::vector<Deed> found;
    std::ranges::copy_if(deeds_, std::back_inserter(found),
                         [&](const Deed& deed) { return deed.what == what && deed.at_s >= 0; });
    return found;
  }
  std::vector<NodeId> nodes(std::string_view what) const {
    std::vector<NodeId> found;
    for (const Deed& deed : deeds(what)) found.push_back(deed.node);
    return found;
  }
  const std::vector<Packet>& packets() const { return packets_; }
  const Cast& cast() const { return director_.cast(); }
  const CallPlan& plan() const { return plan_; }
  Cast& cast() { return director_.cast(); }
  Network& network() { return network_; }
  NodeId holder(uint32_t floor) { return director_.floors().holder(floor); }

 private:
  void note(std::string what, NodeId node, Request request = {}) {
    deeds_.push_back(
        {to_seconds(now_ - scenario_.measured_from()), std::move(what), node, std::move(request)});
  }

  void add_member(NodeId node, const MemberPlan&, const check::Access&) override {
    note("add", node);
  }
  void start(NodeId node, PeerConfig, DiskFate) override { note("start", node); }
  void stop(NodeId node, DiskFate) override { note("stop", node); }
  void set_paused(NodeId node, bool paused) override { note(paused ? "pause" : "wake", node); }
  void leave(NodeId node) override { note("leave", node); }
  void give_notice(NodeId node, Notice) override { note("notice", node); }
  void submit(NodeId node, const Request& request) override { note("submit", node, request); }
  void publish(NodeId, const MediaPacket& packet) override {
    packets_.push_back(
        {check::read_synthetic(packet.payload).value_or(check::Stamp{}), packet.payload.size()});
  }
  void set_server_up(size_t server, bool up, DiskFate /*disk*/) override {
    if (server == 0) note(up ? "up" : "down", kNoNode);
  }
  void set_access(NodeId node, const check::Access&) override { note("access", node); }
  void floor_passed(uint32_t, NodeId holder) override { note("floor", holder); }
  void captured(const check::Stamp&) override {}
  void struck(Occasion, NodeId victim, check::Blow) override { note("struck", victim); }

  NodeId host() const override { return hosted_ ? 1 : kNoNode; }
  bool has_able_host() const override { return hosted_; }
  NodeId root() const override { return hosted_ ? 1 : 2; }
  NodeId parent_of(NodeId node) const override { return node == 1 ? kNoNode : node > 3 ? 2 : 1; }
  bool has_children(NodeId node) const override { return node == 1 || node == 2; }
  bool is_apart(NodeId node) const override { return node == cut_off_; }
  bool is_voter(NodeId node) const override { return node == 1 || node == 3 || node == 4; }
  NodeId node_of(MemberId member) const override { return static_cast<NodeId>(member); }

  Scenario scenario_;
  CallPlan plan_;
  Network network_;
  Director director_;
  Time now_;
  NodeId cut_off_ = kNoNode;
  bool hosted_ = true;
  std::vector<Deed> deeds_;
  std::vector<Packet> packets_;
};

}  // namespace lanternhall::scenario
