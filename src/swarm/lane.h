#pragma once

#include <absl/container/flat_hash_map.h>

#include "swarm/call/hosted_call.h"

namespace lanternhall::swarm {

// One thread and the calls that it plays. It exchanges notes with the same thread of each machine
// that shares one of them.
class Lane final : private Neighbour::Listener {
 public:
  // Binds its socket.
  Lane(Machine& machine, uint16_t thread);

  // Reads what this thread noted in earlier runs of its machine, from the state folder.
  void open_notebook();
  // Opens the sockets and state folders of the call's founders here.
  void add_call(const scenario::CallPlan& plan, Placement placement);
  // Returns once its calls are over and checked.
  void run(const scenario::Scenario& scenario);

  const std::vector<std::unique_ptr<HostedCall>>& calls() const { return calls_; }
  check::MachineHealth health() const;

 private:
  struct Reading {
    Duration cpu{};
    Duration process_cpu{};
    Traffic sent;
  };

  void take_turn();
  void end_turn();
  void probe(size_t server);
  void note_lag(Duration lag);
  void measure(std::optional<Reading>& reading) const;
  void read_clock();
  void exchange_notes(Time complete_until);
  void send_heartbeat(MachineIndex to, Heartbeat head, ByteView notes);
  bool is_done();
  void on_datagram(const Address& from, ByteView bytes);
  void route(const Envelope& envelope, ByteView datagram);
  void on_heartbeat(const Address& from, Reader& in);
  void on_note(MachineIndex machine, uint64_t call, Note note) override;
  void on_suspicion(MachineIndex machine, bool suspected) override;
  void on_silence(MachineIndex machine, Time from, Time until) override;
  HostedCall* call_marked(uint32_t mark) const;

  Facilities facilities_;
  Timer timer_;
  std::vector<MachineIndex> machines_;
  std::vector<std::unique_ptr<HostedCall>> calls_;
  absl::flat_hash_map<uint32_t, HostedCall*> by_mark_;
  std::map<Address, Neighbour*> by_address_;
  Time now_ = kLongAgo;
  Time played_until_;  // by every call
  Time turn_ends_;
  size_t next_call_ = 0;  // in this turn
  Time measured_from_;
  Time measured_until_;
  Time next_probe_ = kLongAgo;
  Time next_sync_ = kLongAgo;
  Time ended_at_ = kNever;
  Time leaves_at_ = kNever;
  check::Histogram lag_us_;
  std::optional<Reading> at_start_;  // of the measured time
  std::optional<Reading> at_end_;
  std::set<MachineIndex> unheard_;
  uint64_t peers_ = 0;
};

}  // namespace lanternhall::swarm
