#include "sim/engine/machine.h"

#include <utility>

#include "scenario/stage.h"
#include "sim/engine/model_carrier.h"

namespace lanternhall::sim {
namespace {

constexpr Duration kShortestUptime = 10s;
constexpr Duration kLongestUptime = 240h;
constexpr Duration kReadTime = 1ms;
constexpr Duration kRetry = 100us;
constexpr uint32_t kIdleWakesInASpin = 1000;

}  // namespace

Machine::Machine(NodeId node, const scenario::MemberPlan& member, const scenario::CallPlan& plan,
                 World& world, check::CallObserver& observer, Listener& listener)
    : node_(node),
      world_(world),
      observer_(observer),
      listener_(listener),
      drift_ppm_(member.drift_ppm),
      client_(member.client),
      meets_pages_(plan.group().pages > 0),
      random_(plan.random(scenario::Purpose::kMachine, node)),
      disk_(plan.scenario().fsync_ms, Random(random_.next())) {}

void Machine::start(PeerConfig config) {
  clock_ = {random_.between(kShortestUptime, kLongestUptime), drift_ppm_};
  check::Wiretap::Listener& eavesdropper = *this;
  config.suite = &wiretap_.emplace(*config.suite, eavesdropper);
  config.earlier_mappings = {mappings_.first, world_.now - mappings_.second};
  Driver& driver = *this;
  peer_.emplace(std::move(config), disk_.stored(), driver, clock_.read(world_.now), make_carrier());
  if (!peer_->failure().empty()) throw std::runtime_error(peer_->failure());
  observer_.identify(node_, peer_->id());
  if (client_ > scenario::Client::kTab) peer_->set_last_resort(clock_.read(world_.now), true);
  if (client_ != scenario::Client::kProgram) {
    // A page's own gauge is only rough.
    constexpr double kGaugeErrs = 0.2;
    const double error = kGaugeErrs * (2 * Random(static_cast<uint64_t>(peer_->id())).unit() - 1);
    const double datagrams = world_.devices[node_].processor.datagrams_per_second() * (1 + error);
    peer_->set_processor(clock_.read(world_.now), static_cast<uint32_t>(datagrams));
  }
  arm(world_.now);
}

link::MakeCarrier Machine::make_carrier() {
  if (!meets_pages_) return {};
  return [this](const link::CarrierParts& parts) {
    auto carrier = std::make_unique<ModelCarrier>(parts, world_, observer_, node_, client_,
                                                  Random(random_.next()));
    carrier_ = carrier.get();
    return carrier;
  };
}

void Machine::stop(scenario::DiskFate fate) {
  if (peer_ && (peer_->state() == PeerState::kLeft || peer_->state() == PeerState::kKicked)) {
    disk_.finish_all(world_.now);
  }
  peer_.reset();
  paused_ = false;
  armed_for_ = wakes_at_ = kNever;
  unreported_.clear();
  read_.clear();
  for (Datagram* datagram : std::exchange(socket_buffer_, {})) world_.pool.release(datagram);
  disk_.lose_power(fate, world_.now);
  if (disk_.stored().header.empty()) mappings_ = decltype(mappings_)();
}

void Machine::set_paused(bool paused) {
  paused_ = paused;
  paused_since_ = world_.now;
  if (paused) return;
  for (Datagram* datagram : std::exchange(socket_buffer_, {})) receive(datagram);
  report_disk_work();
  if (peer_) arm(world_.now);
}

void Machine::arm(Time earliest) {
  const Time deadline = peer_->next_deadline();
  if (deadline >= armed_for_) return;
  armed_for_ = deadline;
  const Time due = deadline <= clock_.read(earliest) ? earliest : clock_.reaches(deadline);
  if (due == wakes_at_) return;
  wakes_at_ = due;
  world_.queue.push(due, {.kind = Happening::Kind::kTimer, .node = node_});
}

void Machine::on_timer() {
  if (world_.now != wakes_at_) return;
  armed_for_ = wakes_at_ = kNever;
  if (!peer_ || paused_) return;
  const Time local = clock_.read(world_.now);
  if (peer_->next_deadline() <= local) peer_->handle_timeout(local);
  if (peer_->next_deadline() > local) {
    idle_wakes_ = 0;
    arm(world_.now);
    return;
  }
  if (++idle_wakes_ == kIdleWakesInASpin) listener_.on_spin(node_);
  arm(world_.now + kRetry);
}

void Machine::receive(Datagram* datagram) {
  if (paused_ && world_.now - paused_since_ < scenario::kLidCloses) {
    socket_buffer_.push_back(datagram);
    return;
  }
  feed([&](Peer& peer, Time local) {
    if (datagram->route.way != scenario::Way::kUdp) return unwrap(peer, local, *datagram);
    if (datagram->cargo == Cargo::kControl) {
      observer_.on_control_received(world_.now, node_, datagram->route.sender);
    }
    peer.handle_datagram(local, datagram->route.source(), datagram->bytes());
    wiretap_->on_handled();
  });
  world_.pool.release(datagram);
}

void Machine::unwrap(Peer& peer, Time local, Datagram& datagram) {
  Reader in(datagram.bytes());
  const auto envelope = read_as<Envelope>(in);
  const std::span<uint8_t> body = datagram.bytes().subspan(Envelope::kBytes);
  std::optional<Address> from;
  peer.handle_carrier(local, [&] { from = carrier_->on_arrival(datagram.route, envelope, body); });
  if (!from) return;
  if (datagram.cargo == Cargo::kControl)
    observer_.on_control_received(world_.now, node_, datagram.route.sender);
  peer.handle_datagram(local, *from, body);
  wiretap_->on_handled();
}

void Machine::on_write_done() {
  while (const auto finished = disk_.finish_next(world_.now)) unreported_.push_back(*finished);
  if (!paused_) report_disk_work();
}

void Machine::report_disk_work() {
  for (const ModelDisk::Finished& write : std::exchange(unreported_, {})) {
    feed([&](Peer& peer, Time local) { peer.handle_write_done(local, write.id, write.durable); });
  }
  for (Records& records : std::exchange(read_, {})) {
    feed([&](Peer& peer, Time local) { peer.handle_read_done(local, std::move(records)); });
  }
}

void Machine::send(const Address& to, ByteView datagram, Cargo cargo) {
  observer_.on_send(world_.now, datagram.size());
  world_.send(node_, to, datagram, cargo);
}

void Machine::write(DiskWrite write) {
  world_.queue.push(disk_.begin(std::move(write), world_.now),
                    {.kind = Happening::Kind::kWriteDone, .node = node_});
}

void Machine::read(const DiskRead& read) {
  read_.push_back(disk_.stored().read(read));
  world_.queue.push(world_.now + kReadTime, {.kind = Happening::Kind::kWriteDone, .node = node_});
}

void Machine::deliver(MemberId speaker, const MediaPacket& packet) {
  if (world_.tap) world_.tap->on_deliver(world_.now, node_, packet);
  observer_.on_deliver(world_.now, node_,
                       check::read_delivery(speaker, packet, wiretap_->handling()));
}

void Machine::notify(const Event& event) {
  if (world_.tap) world_.tap->on_event(world_.now, node_, event);
  observer_.on_event(world_.now, node_, event);
  listener_.on_event(node_, event);
}

void Machine::trace(const Trace& step) {
  if (world_.tap) world_.tap->on_trace(world_.now, node_, step);
  observer_.on_trace(world_.now, node_, step);
  if (!is_per_packet(step.kind)) listener_.on_trace(node_, step);
}

}  // namespace lanternhall::sim
