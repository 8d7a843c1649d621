#pragma once

#include <memory>
#include <string>
#include <vector>

#include "scenario/director/director.h"
#include "scenario/network/servers.h"
#include "sim/engine/load_log.h"
#include "sim/engine/machine.h"

namespace lanternhall::sim {

// One call on virtual time: production peers and rendezvous servers, the link model between them,
// and the checker watching. It shares nothing with other calls but the `results` that it adds to.
class SimulatedCall final : private scenario::Stage, private Machine::Listener {
 public:
  SimulatedCall(const scenario::CallPlan& plan, check::Results& results,
                const CipherSuite& suite = cheap_suite());

  void set_tap(Tap* tap) { world_.tap = tap; }
  // Before any member starts.
  void let_founder_own() { owner_.reset(); }
  // Has the last word on each run's configuration.
  void set_outfitter(std::function<void(PeerConfig&)> outfit) { outfit_ = std::move(outfit); }
  // For whoever plays the call by hand. It must not call into a peer.
  void listen(std::function<void(NodeId, const Event&)> listener) {
    listener_ = std::move(listener);
  }

  // Runs the next thing that is due before `limit`, or else moves the time there and returns false.
  bool step(Time limit);
  void run_until(Time limit) {
    while (step(limit)) {
    }
  }
  // Runs on past the measured time until the checker has seen the last gaps end.
  void run_out();
  void finish();

  Time now() const { return world_.now; }
  const scenario::CallPlan& plan() const { return plan_; }
  scenario::Director& director() { return director_; }
  const scenario::Cast& cast() const { return director_.cast(); }
  const check::CallObserver& observer() const { return observer_; }
  check::CallObserver& observer() { return observer_; }
  const Machine& machine(NodeId node) const { return *machines_[node]; }
  Machine& machine(NodeId node) { return *machines_[node]; }
  scenario::Servers& servers() { return servers_; }
  void pause_servers(Duration length) { servers_wake_ = world_.now + length; }
  uint64_t datagrams_sent() const { return world_.datagrams_sent; }
  // What went wrong that the checker has no name for.
  const std::vector<std::string>& faults() const { return faults_; }
  Strain strain() const { return loads_.strain(); }
  // At the first violation of each kind.
  const std::map<check::Violation, Strain>& strains() const { return strains_; }

  // Whether active parents lead from `node` to `top`, or the two are one.
  bool is_under(NodeId node, NodeId top) const;
  NodeId node_of(MemberId member) const override { return observer_.node_of(member); }
  void set_server_up(size_t server, bool up, scenario::DiskFate disk) override;
  void set_rendezvous_up(bool up);
  void set_paused(NodeId node, bool paused) override;

 private:
  void add_member(NodeId node, const scenario::MemberPlan& member,
                  const check::Access& access) override;
  void start(NodeId node, PeerConfig config, scenario::DiskFate disk) override;
  void stop(NodeId node, scenario::DiskFate disk) override;
  void leave(NodeId node) override;
  void give_notice(NodeId node, scenario::Notice notice) override;
  void submit(NodeId node, const Request& request) override;
  void publish(NodeId node, const MediaPacket& packet) override;
  void set_access(NodeId node, const check::Access& access) override;
  void floor_passed(uint32_t floor, NodeId holder) override;
  void captured(const check::Stamp& stamp) override;
  void struck(scenario::Occasion occasion, NodeId victim, check::Blow blow) override;
  void bulk_measured(scenario::Occasion occasion, NodeId victim,
                     const scenario::BulkUse& use) override;
  void narrate(std::string_view line) override;
  NodeId host() const override { return observer_.host(); }
  bool has_able_host() const override { return observer_.can_acknowledge(host()); }
  NodeId root() const override { return observer_.root(); }
  NodeId parent_of(NodeId node) const override { return observer_.parent_of(node); }
  bool has_children(NodeId node) const override { return observer_.has_children(node); }
  bool is_apart(NodeId node) const override { return observer_.is_apart(node); }
  bool is_voter(NodeId node) const override { return observer_.is_voter(node); }

  void on_trace(NodeId node, const Trace& step) override;
  void on_event(NodeId node, const Event& event) override;
  void on_spin(NodeId node) override;

  void happen(const Happening& happening);
  void deliver(Datagram* datagram);
  void hand_to_member(Datagram* datagram);
  void arm_servers();
  bool is_measuring() const;
  void serve(const scenario::Route& route, const Address& from, ByteView datagram);
  void serve_connection(Datagram& datagram);
  void count_connections();
  void count_bytes();

  const scenario::CallPlan& plan_;
  check::CallTruth truth_;
  check::Results& results_;
  const CipherSuite& suite_;
  World world_;
  check::CallObserver observer_;
  LoadLog loads_{world_.network, observer_};
  std::map<check::Violation, Strain> strains_;
  scenario::Director director_;
  scenario::Servers servers_;
  Time servers_armed_for_ = kNever;
  Time servers_wake_ = kLongAgo;
  std::vector<std::unique_ptr<Machine>> machines_;
  Time next_tick_;
  struct Spending {
    uint64_t counted = 0;  // of Device::bytes, a second ago
    uint64_t bytes = 0;    // in those of the measured seconds in which the phone ran
    uint64_t seconds = 0;
  };
  std::vector<Spending> spending_;  // by node
  uint64_t turn_bytes_counted_ = 0;
  std::map<std::pair<scenario::Station, NodeId>, Time> served_at_;  // by UDP
  std::array<uint64_t, check::kViolationNames.size()> narrated_{};
  std::vector<std::string> faults_;
  std::function<void(NodeId, const Event&)> listener_;
  std::optional<PublicKey> owner_ = scenario::kAbsentOwner;
  std::function<void(PeerConfig&)> outfit_;
};

}  // namespace lanternhall::sim
