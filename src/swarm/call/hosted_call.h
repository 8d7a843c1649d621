#pragma once

#include "scenario/director/director.h"
#include "scenario/network/server_status.h"
#include "swarm/call/call_record.h"
#include "swarm/call/member.h"
#include "swarm/call/task_queue.h"
#include "swarm/fleet/placement.h"
#include "swarm/notes/judge.h"

namespace lanternhall::swarm {

// One machine's part in one call. Each of the call's machines runs its own copy of the director and
// the link model, and acts only on its own nodes. What becomes of a node is told by its own
// machine's notes alone, so copies that disagree may strike another victim but mislead no checker.
class HostedCall final : private scenario::Stage {
 public:
  HostedCall(const scenario::CallPlan& plan, Placement placement, Facilities& facilities);

  uint64_t number() const { return truth_.number; }
  const scenario::CallPlan& plan() const { return plan_; }
  const CallRecord& outcome() const { return record_; }
  // What the call's envelopes carry.
  static uint32_t mark_of(uint64_t call, const Machine& machine) {
    return static_cast<uint32_t>(call ^ machine.fingerprint);
  }

  // ---- From its thread.
  void begin(Time now);
  // Does what is due before `until`. Each step has the time that it was due, or else `from`.
  void run(Time from, Time until);
  void prefetch() const;
  // The whole process stood still for that time.
  void on_stall(Time from, Time until);
  void on_servers_changed();
  bool has_ended() const { return ended_at_ != kNever; }
  // Once every neighbour is finished or given up.
  void finish();

  // ---- From the call's other machines.
  void on_datagram(const Envelope& envelope, ByteView bytes);
  void on_note(MachineIndex machine, Note note);
  void on_suspicion(MachineIndex machine, bool suspected);
  void on_silence(MachineIndex machine, Time from, Time until);

  // ---- From its members.
  const Time& time() const { return time_; }
  void wake_at(Time time, NodeId node) {
    tasks_.add({time, nullptr, Task::Kind::kMemberWakes, node});
  }
  void send(NodeId sender, const Address& to, ByteView bytes, Cargo cargo);
  void on_link(NodeId node, const check::LinkEnd& end) { announce(node, end); }
  void on_control(NodeId node, scenario::Station from);
  void on_trace(NodeId node, Trace step);
  void on_event(NodeId node, const Event& event);
  void outline(NodeId node, Footprint& footprint) const;
  // For this machine's checker alone.
  template <class T>
  void record(NodeId node, const T& fact) {
    judge_.record(now_, node, fact);
  }

 private:
  struct Place {
    MachineIndex machine = 0;
    Bundler* bundler = nullptr;
    std::unique_ptr<Member> member;  // if it is here
    std::optional<PeerConfig> held_back;
    bool suspected = false;
    std::array<std::tuple<int64_t, Generation, Term>, 2> last_told;
  };
  // The newest word of any machine on who holds a floor.
  struct Claim {
    Time time = kLongAgo;
    NodeId node = kNoNode;
    uint64_t changes = 0;
    friend auto operator<=>(const Claim&, const Claim&) = default;
  };

  void add_member(NodeId node, const scenario::MemberPlan& member,
                  const check::Access& access) override;
  void start(NodeId node, PeerConfig config, scenario::DiskFate disk) override;
  void stop(NodeId node, scenario::DiskFate disk) override;
  void set_paused(NodeId node, bool paused) override;
  void leave(NodeId node) override;
  void give_notice(NodeId node, scenario::Notice notice) override;
  void submit(NodeId node, const Request& request) override;
  void publish(NodeId node, const MediaPacket& packet) override;
  void set_server_up(size_t server, bool up, scenario::DiskFate disk) override;
  void set_access(NodeId node, const check::Access& access) override;
  void floor_passed(uint32_t floor, NodeId holder) override;
  void captured(const check::Stamp& stamp) override { record(kNoNode, stamp); }
  void struck(scenario::Occasion occasion, NodeId victim, check::Blow blow) override;
  void bulk_measured(scenario::Occasion occasion, NodeId victim,
                     const scenario::BulkUse& use) override;
  NodeId host() const override { return judge_.roles().host(); }
  NodeId root() const override { return judge_.roles().root(); }
  bool has_able_host() const override { return judge_.roles().can_acknowledge(host()); }
  NodeId parent_of(NodeId node) const override { return judge_.roles().parent_of(node); }
  bool has_children(NodeId node) const override { return judge_.roles().has_children(node); }
  bool is_voter(NodeId node) const override { return judge_.roles().is_voter(node); }
  NodeId node_of(MemberId member) const override { return judge_.roles().node_of(member); }
  bool is_apart(NodeId node) const override { return judge_.roles().is_apart(node); }
  bool is_local(NodeId node) const override { return plays(node) && !stalled_; }

  // hosted_call.cpp: the stage.
  bool plays(NodeId node) const { return places_[node].member && !replaying_; }
  void add_place(MachineIndex machine);
  void run(const Task& task);
  void direct_until(Time time);
  void tick();
  void end();
  void arm();
  // hosted_call_network.cpp: the link model around real sockets.
  Member* member_at(scenario::Station station) const {
    return station < places_.size() ? places_[station].member.get() : nullptr;
  }
  void expect(Time arrival, const scenario::Route& route, ByteView bytes, Cargo cargo);
  void arrive(sim::Datagram* datagram, Time due);
  // hosted_call_servers.cpp: the link model in front of the real servers.
  void send_to_server(const Envelope& envelope, Time arrival, ByteView bytes);
  void on_server_datagram(const Envelope& envelope, ByteView bytes);
  // hosted_call_notes.cpp: keeping in step with the other machines.
  void tell(const Note& note, bool urgent = false);
  void announce(NodeId node, Fact fact, bool urgent = false);
  void follow(const Note& note);
  void claim(uint32_t floor, NodeId holder);
  void settle_floor(uint32_t floor);
  // False if the newest claim is of no use.
  bool follow_claim(uint32_t floor);
  bool may_claim() const;
  std::vector<NodeId> nodes_on(MachineIndex machine) const;

  Facilities& facilities_;
  const scenario::CallPlan plan_;
  const check::CallTruth truth_;
  const Placement placement_;
  TaskQueue tasks_;
  std::vector<Member*> members_;  // those that are here
  Time time_;                     // of its members
  Time now_;  // of the step being taken, which for the director is when it was due
  Time cue_;
  Time wakes_at_ = kNever;
  Time next_tick_;
  Time ended_at_ = kNever;
  Time claims_from_;
  uint64_t bytes_since_tick_ = 0;
  bool replaying_ = false;  // the time before this process began
  bool stalled_ = false;
  bool following_claim_ = false;
  bool has_saboteur_;
  std::vector<Neighbour*> neighbours_;
  CallRecord record_;
  Judge judge_;
  scenario::Network network_;
  scenario::Director director_;
  std::vector<Place> places_;
  scenario::ServerStatus servers_;
  std::multimap<Time, Note> to_follow_;
  std::vector<Claim> claims_;
  std::map<std::pair<NodeId, NodeId>, Time> next_reached_;
};

}  // namespace lanternhall::swarm
