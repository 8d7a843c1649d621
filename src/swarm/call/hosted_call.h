#pragma once

#include "scenario/director/director.h"
#include "scenario/network/server_status.h"
#include "swarm/call/call_record.h"
#include "swarm/call/member.h"
#include "swarm/call/task_queue.h"
#include "swarm/fleet/placement.h"
#include "swarm/notes/witness.h"

namespace lanternhall::swarm {

// One machine's part in one call. Each of the call's machines runs its own copy of the director and
// the link model, and acts only on its own seats. What becomes of a seat is told by its own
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
  void wake_at(Time time, Seat seat) {
    tasks_.add({time, nullptr, Task::Kind::kMemberWakes, seat});
  }
  void send(Seat sender, const Address& to, ByteView bytes, Cargo cargo);
  void on_link(Seat seat, const check::LinkEnd& end) { announce(seat, end); }
  void on_control(Seat seat, scenario::Station from);
  void on_trace(Seat seat, Trace step);
  void on_event(Seat seat, const Event& event);
  void outline(Seat seat, Footprint& footprint) const;
  // For this machine's checker alone.
  template <class T>
  void record(Seat seat, const T& fact) {
    witness_.record(now_, seat, fact);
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
    Seat seat = kNoSeat;
    uint64_t changes = 0;
    friend auto operator<=>(const Claim&, const Claim&) = default;
  };

  void add_member(Seat seat, const scenario::MemberPlan& member,
                  const check::Access& access) override;
  void start(Seat seat, PeerConfig config, scenario::DiskFate disk) override;
  void stop(Seat seat, scenario::DiskFate disk) override;
  void set_paused(Seat seat, bool paused) override;
  void leave(Seat seat) override;
  void give_notice(Seat seat, scenario::Notice notice) override;
  void submit(Seat seat, const Request& request) override;
  void publish(Seat seat, const MediaPacket& packet) override;
  void set_server_up(size_t server, bool up, scenario::DiskFate disk) override;
  void set_access(Seat seat, const check::Access& access) override;
  void floor_passed(uint32_t floor, Seat holder) override;
  void captured(const check::Stamp& stamp) override { record(kNoSeat, stamp); }
  void struck(scenario::Occasion occasion, Seat victim, check::Blow blow) override;
  void bulk_measured(scenario::Occasion occasion, Seat victim,
                     const scenario::BulkUse& use) override;
  Seat host() const override { return witness_.roles().host(); }
  Seat root() const override { return witness_.roles().root(); }
  bool has_able_host() const override { return witness_.roles().can_acknowledge(host()); }
  Seat parent_of(Seat seat) const override { return witness_.roles().parent_of(seat); }
  bool has_children(Seat seat) const override { return witness_.roles().has_children(seat); }
  bool is_voter(Seat seat) const override { return witness_.roles().is_voter(seat); }
  Seat seat_of(MemberId member) const override { return witness_.roles().seat_of(member); }
  bool is_apart(Seat seat) const override { return witness_.roles().is_apart(seat); }
  bool is_local(Seat seat) const override { return plays(seat) && !stalled_; }

  // hosted_call.cpp: the stage.
  bool plays(Seat seat) const { return places_[seat].member && !replaying_; }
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
  void announce(Seat seat, Fact fact, bool urgent = false);
  void follow(const Note& note);
  void claim(uint32_t floor, Seat holder);
  void settle_floor(uint32_t floor);
  // False if the newest claim is of no use.
  bool follow_claim(uint32_t floor);
  bool may_claim() const;
  std::vector<Seat> seats_on(MachineIndex machine) const;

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
  Witness witness_;
  scenario::Network network_;
  scenario::Director director_;
  std::vector<Place> places_;
  scenario::ServerStatus servers_;
  std::multimap<Time, Note> to_follow_;
  std::vector<Claim> claims_;
  std::map<std::pair<Seat, Seat>, Time> next_reached_;
};

}  // namespace lanternhall::swarm
