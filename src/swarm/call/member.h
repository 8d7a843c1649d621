#pragma once

#include "check/base/wiretap.h"
#include "core/peer.h"
#include "sim/engine/drifting_clock.h"
#include "swarm/call/member_disk.h"

namespace lanternhall::swarm {

class HostedCall;

// One member that this machine plays: its disk, its own clock, and the production Peer
// while it runs.
class Member final : private Driver, private check::Wiretap::Listener {
 public:
  Member(HostedCall& call, NodeId node, Facilities& facilities);

  void prepare() { disk_.prepare(); }
  void start(PeerConfig config, double drift_ppm);
  void stop(scenario::DiskFate fate);
  void set_paused(bool paused);
  bool is_awake() const { return config_ && !paused_; }

  // Takes the datagram, and returns it to the pool.
  void receive(sim::Datagram* datagram);
  void wake(Time due);

  // Calls `input(peer, its time)` if the peer is running.
  template <class Input>
  void feed(Input&& input) {
    if (!peer_ || paused_) return;
    input(*peer_, clock_.read(now_));
    arm();
  }

  // Lists the memory that its next task will probably touch. Cheap just after a task.
  void outline();
  void prefetch_self() const { prefetch(this, sizeof *this - sizeof disk_); }
  void prefetch_peer() const { footprint_.fetch(); }

 private:
  struct Answer {
    WriteId write;
    Time done;
  };

  void send(const Address& to, ByteView datagram, Cargo cargo) override;
  void write(DiskWrite write) override { disk_.write(std::move(write)); }
  void read(const DiskRead& read) override;
  void deliver(MemberId speaker, const MediaPacket& packet) override;
  void notify(const Event& event) override;
  void trace(const Trace& step) override;
  void overhear(const check::LinkEnd& fact) override;
  void overhear(const check::Opened& fact) override;
  void overhear(const check::Sealed& fact) override;

  void arm();
  void wake_by(Time time);

  HostedCall& call_;
  const Time& now_;  // the call's
  NodeId node_;
  Facilities& facilities_;
  check::Wiretap wiretap_{real_suite(), *this};
  std::optional<Peer> peer_;
  bool paused_ = false;
  sim::DriftingClock clock_;
  Time armed_for_ = kNever;  // on its own clock
  Time wakes_at_ = kNever;
  Time paused_since_;
  Footprint footprint_;
  std::vector<sim::Datagram*> unread_;
  std::vector<Answer> answers_;
  std::vector<Records> read_;
  std::optional<PeerConfig> config_;   // of the present run
  std::optional<StoredState> stored_;  // loaded, for a run that is yet to begin
  MemberDisk disk_;
};

}  // namespace lanternhall::swarm
