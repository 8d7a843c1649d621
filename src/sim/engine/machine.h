#pragma once

#include <optional>
#include <vector>

#include "check/call_observer.h"
#include "core/peer.h"
#include "sim/engine/drifting_clock.h"
#include "sim/engine/model_disk.h"
#include "sim/engine/world.h"

namespace lanternhall::sim {

class ModelCarrier;

// One member's computer: a clock, a disk, and the production Peer while its process runs.
class Machine final : private Driver, private check::Wiretap::Listener {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_trace(NodeId node, const Trace& step) = 0;
    virtual void on_event(NodeId node, const Event& event) = 0;
    // The peer's deadline never moves past the present, so a real driver would spin.
    virtual void on_spin(NodeId node) = 0;
  };

  Machine(NodeId node, const scenario::MemberPlan& member, const scenario::CallPlan& plan,
          World& world, check::CallObserver& observer, Listener& listener);

  void start(PeerConfig config);
  void stop(scenario::DiskFate fate);
  void set_paused(bool paused);

  // Takes the datagram, and returns it to the pool.
  void receive(Datagram* datagram);
  void on_timer();
  void on_write_done();

  // Calls `input(peer, its time)` if the peer is running.
  template <class Input>
  void feed(Input&& input) {
    if (!peer_ || paused_) return;
    input(*peer_, clock_.read(world_.now));
    arm(world_.now);
  }

  const Peer* peer() const { return peer_ ? &*peer_ : nullptr; }
  // Null unless it is a page that is running.
  const ModelCarrier* page() const {
    return peer_ && !paused_ && client_ != scenario::Client::kProgram ? carrier_ : nullptr;
  }
  bool is_phone() const { return client_ == scenario::Client::kPhone; }
  ModelDisk& disk() { return disk_; }

 private:
  void send(const Address& to, ByteView datagram, Cargo cargo) override;
  void keep_mappings(uint32_t count) override { mappings_ = {count, world_.now}; }
  void write(DiskWrite write) override;
  void read(const DiskRead& read) override;
  void deliver(MemberId speaker, const MediaPacket& packet) override;
  void notify(const Event& event) override;
  void trace(const Trace& step) override;
  void overhear(const check::LinkEnd& fact) override {
    observer_.overhear(world_.now, node_, fact);
  }
  void overhear(const check::Opened& fact) override { observer_.overhear(world_.now, node_, fact); }
  void overhear(const check::Sealed& fact) override { observer_.overhear(world_.now, node_, fact); }

  link::MakeCarrier make_carrier();
  void unwrap(Peer& peer, Time local, Datagram& datagram);
  void arm(Time earliest);
  void report_disk_work();

  NodeId node_;
  World& world_;
  check::CallObserver& observer_;
  Listener& listener_;
  DriftingClock clock_;
  Time armed_for_ = kNever;  // on the machine's clock
  Time wakes_at_ = kNever;
  bool paused_ = false;
  uint32_t idle_wakes_ = 0;
  Time paused_since_;
  double drift_ppm_;
  scenario::Client client_;
  bool meets_pages_;
  ModelCarrier* carrier_ = nullptr;  // the peer's own, in a call with pages
  Random random_;
  ModelDisk disk_;
  std::pair<uint32_t, Time> mappings_;  // as last kept, and when
  std::vector<ModelDisk::Finished> unreported_;
  std::vector<Records> read_;
  std::vector<Datagram*> socket_buffer_;
  std::optional<check::Wiretap> wiretap_;
  std::optional<Peer> peer_;
};

}  // namespace lanternhall::sim
