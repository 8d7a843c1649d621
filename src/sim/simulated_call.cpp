#include "sim/simulated_call.h"

#include <fmt/format.h>

#include "core/gateway/protocol.h"
#include "sim/engine/model_carrier.h"

namespace lanternhall::sim {

using scenario::DiskFate;

constexpr uint64_t kViolationsNarrated = 10;  // of each kind

SimulatedCall::SimulatedCall(const scenario::CallPlan& plan, check::Results& results,
                             const CipherSuite& suite)
    : plan_(plan),
      truth_(plan.truth()),
      results_(results),
      suite_(suite),
      world_(plan),
      observer_(truth_, results),
      director_(plan, world_.network, *this),
      servers_(plan, suite, [this](scenario::Station sender, const Address& to, ByteView datagram) {
        if (!gateway::is_page(to)) return world_.send(sender, to, datagram, Cargo::kControl);
        const Party page = Party::at(to);
        world_.send(sender, page.node, scenario::Way::kConnection,
                    {.kind = Envelope::Kind::kSocket, .to = page}, datagram);
      }) {
  arm_servers();
  observer_.listen([this](check::Violation kind, std::string_view reason) {
    const auto position = static_cast<size_t>(kind);
    if (++narrated_[position] > kViolationsNarrated) return;
    narrate(fmt::format("VIOLATION {}: {}", check::kViolationNames[position], reason));
    if (narrated_[position] == 1) narrate((strains_[kind] = strain()).words);
  });
}

void SimulatedCall::run_out() {
  using check::CallObserver;
  run_until(truth_.measured_until + CallObserver::kRunOut);
  while (!observer_.settled() && now() < truth_.measured_until + CallObserver::kLongestRunOut) {
    run_until(now() + CallObserver::kTickInterval);
  }
}

bool SimulatedCall::is_under(NodeId node, NodeId top) const {
  for (NodeId hops = 0; hops < cast().size() && node != top && node != kNoNode; ++hops) {
    node = observer_.parent_of(node);
  }
  return node == top;
}

bool SimulatedCall::step(Time limit) {
  const Time cue = std::max(director_.next_deadline(), world_.now);
  const Time pause = std::min({cue, next_tick_, limit});
  if (const auto due = world_.queue.pop_before(pause)) {
    world_.now = due->time;
    happen(due->item);
    return true;
  }
  world_.now = std::max(world_.now, pause);
  if (pause == limit) return false;
  if (pause == cue) {
    director_.run(world_.now);
  } else {
    if (next_tick_.time_since_epoch() % LoadLog::kInterval == 0s) {
      loads_.sample(world_.now, cast().size());
    }
    for (NodeId node = 0; node < cast().size(); ++node) {
      const scenario::Load& load = world_.network.link(node).load(scenario::Direction::kUp);
      observer_.on_uplink_load(world_.now, node, load.bytes, load.held_up);
    }
    if (next_tick_.time_since_epoch() % 1s == 0s) {
      count_connections();
      count_bytes();
    }
    observer_.tick(world_.now);
    next_tick_ += check::CallObserver::kTickInterval;
  }
  return true;
}

void SimulatedCall::happen(const Happening& happening) {
  Datagram* const datagram = happening.datagram;
  switch (happening.kind) {
    case Happening::Kind::kDeparture:
      world_.depart(datagram->route, datagram->bytes(), datagram->cargo);
      return world_.pool.release(datagram);
    case Happening::Kind::kArrival: {
      const auto through = world_.network.arrive(datagram->route, datagram->size, world_.now);
      if (!through) return world_.pool.release(datagram);
      if (*through == world_.now) return deliver(datagram);
      return world_.queue.push(*through, {Happening::Kind::kDelivery, 0, datagram});
    }
    case Happening::Kind::kDelivery:
      return deliver(datagram);
    case Happening::Kind::kHandling:
      return machines_[datagram->route.receiver]->receive(datagram);
    case Happening::Kind::kTimer:
      return machines_[happening.node]->on_timer();
    case Happening::Kind::kWriteDone:
      return machines_[happening.node]->on_write_done();
    case Happening::Kind::kServerTimer:
      if (world_.now < servers_armed_for_) return;
      servers_armed_for_ = kNever;
      if (world_.now >= servers_wake_) servers_.run(world_.now);
      return arm_servers();
  }
}

void SimulatedCall::arm_servers() {
  const Time due = std::max({servers_.deadline(), servers_wake_, world_.now});
  if (due >= servers_armed_for_) return;
  servers_armed_for_ = due;
  world_.queue.push(due, {Happening::Kind::kServerTimer});
}

void SimulatedCall::deliver(Datagram* datagram) {
  const scenario::Station receiver = datagram->route.receiver;
  if (!scenario::is_rendezvous(receiver)) return hand_to_member(datagram);
  const scenario::Route& route = datagram->route;
  if (route.way == scenario::Way::kUdp) {
    if (plan_.group().pages > 0) served_at_[{receiver, route.sender}] = world_.now;
    serve(route, route.source(), datagram->bytes());
  } else {
    serve_connection(*datagram);
  }
  world_.pool.release(datagram);
  arm_servers();
}

void SimulatedCall::hand_to_member(Datagram* datagram) {
  const NodeId node = datagram->route.receiver;
  Device& device = world_.devices[node];
  device.bytes += datagram->size + scenario::kIpAndUdpHeaderBytes;
  if (device.processor.backlog(world_.now) > Processor::kLongestBacklog)
    return world_.pool.release(datagram);
  const Duration wait = device.processor.take(world_.now);
  if (wait == Duration{}) return machines_[node]->receive(datagram);
  world_.queue.push(world_.now + wait, {Happening::Kind::kHandling, 0, datagram});
}

bool SimulatedCall::is_measuring() const {
  return world_.now >= truth_.measured_from && world_.now < truth_.measured_until;
}

void SimulatedCall::serve(const scenario::Route& route, const Address& from, ByteView datagram) {
  if (world_.now < servers_wake_) return;
  if (servers_.receive(world_.now, route.receiver, from, datagram) && is_measuring() &&
      !scenario::is_rendezvous(route.sender)) {
    results_.rendezvous_requests.add((world_.now - truth_.measured_from) / 1s);
  }
}

// A server can write to a program only while that keeps its NAT open to it.
void SimulatedCall::serve_connection(Datagram& datagram) {
  Reader in(datagram.bytes());
  const auto envelope = read_as<Envelope>(in);
  if (envelope.kind == Envelope::Kind::kSocket)
    return serve(datagram.route, envelope.from.address(), in.rest());
  const scenario::Station server = datagram.route.receiver;
  const NodeId to = envelope.to.node;
  if (envelope.kind == Envelope::Kind::kAllocate)
    return world_.send(server, to, scenario::Way::kConnection, envelope, in.rest());
  const auto served = served_at_.find({server, to});
  const bool in_reach =
      machines_[to]->page() != nullptr ||
      (served != served_at_.end() && world_.now - served->second < scenario::kMappingLifetime);
  if (in_reach && servers_.status().is_up(server - scenario::kFirstRendezvous))
    world_.send(server, to, scenario::Way::kConnection, envelope, in.rest());
}

void SimulatedCall::count_connections() {
  for (const auto& machine : machines_) {
    const ModelCarrier* page = is_measuring() ? machine->page() : nullptr;
    if (page == nullptr) continue;
    results_.page_links.add(page->connections());
    if (page->is_leaf()) results_.leaf_page_links.add(page->connections());
  }
}

// For the second that has just ended.
void SimulatedCall::count_bytes() {
  const bool measured = world_.now > truth_.measured_from && world_.now <= truth_.measured_until;
  const uint64_t before = std::exchange(turn_bytes_counted_, world_.turn_bytes);
  if (measured) results_.turn_bytes += world_.turn_bytes - before;
  for (NodeId node = 0; node < cast().size(); ++node) {
    if (!machines_[node]->is_phone()) continue;
    Spending& use = check::grown(spending_, node);
    const uint64_t earlier = std::exchange(use.counted, world_.devices[node].bytes);
    if (!measured || machines_[node]->page() == nullptr) continue;
    use.bytes += use.counted - earlier;
    ++use.seconds;
  }
}

void SimulatedCall::finish() {
  observer_.finish(world_.now);
  const std::vector<Spending> spending = std::exchange(spending_, {});
  for (size_t node = 0; node < spending.size(); ++node) {
    if (spending[node].seconds == 0) continue;
    const uint64_t kb = spending[node].bytes * (1h / 1s) / spending[node].seconds / 1000;
    results_.phone_kb_per_hour.add(kb);
    if (plan_.data_use(node) == DataUse::kSaver) results_.saver_kb_per_hour.add(kb);
    if (plan_.data_use(node) == DataUse::kSoundOnly) results_.listener_kb_per_hour.add(kb);
  }
}

void SimulatedCall::add_member(NodeId node, const scenario::MemberPlan& member,
                               const check::Access& access) {
  observer_.add_member(node, plan_.truth(node, member, access));
  world_.devices.push_back(
      {Processor(member.client, plan_.group().stolen,
                 plan_.random(scenario::Purpose::kProcessor, node), world_.now)});
  Machine::Listener& listener = *this;
  machines_.push_back(std::make_unique<Machine>(node, member, plan_, world_, observer_, listener));
}

void SimulatedCall::start(NodeId node, PeerConfig config, DiskFate disk) {
  config.suite = &suite_;
  const bool watches = !config.relay_only;
  config.owner = owner_;
  config.deed = plan_.deed(suite_, owner_);
  if (outfit_) outfit_(config);
  observer_.started(world_.now, node, disk);
  machines_[node]->start(std::move(config));
  if (!watches) return;
  machines_[node]->feed([&](Peer& peer, Time local) { peer.watch(local, plan_.watching(node)); });
}

void SimulatedCall::stop(NodeId node, DiskFate disk) {
  observer_.stopped(world_.now, node);
  machines_[node]->stop(disk);
}

void SimulatedCall::set_paused(NodeId node, bool paused) {
  observer_.set_paused(world_.now, node, paused);
  machines_[node]->set_paused(paused);
}

void SimulatedCall::leave(NodeId node) {
  observer_.leaving(world_.now, node);
  machines_[node]->feed([](Peer& peer, Time local) { peer.leave(local); });
}

void SimulatedCall::give_notice(NodeId node, scenario::Notice notice) {
  machines_[node]->feed([&](Peer& peer, Time local) {
    if (notice == scenario::Notice::kAboutToSleep) return peer.prepare_to_sleep(local);
    peer.set_local_addresses({world_.network.socket_address(node)});
    peer.network_changed(local);
  });
}

void SimulatedCall::submit(NodeId node, const Request& request) {
  if (world_.tap) world_.tap->on_request(world_.now, node, request);
  observer_.requested(world_.now, node, request);
  machines_[node]->feed([&](Peer& peer, Time local) { peer.submit(local, request); });
}

void SimulatedCall::publish(NodeId node, const MediaPacket& packet) {
  machines_[node]->feed([&](Peer& peer, Time local) { peer.publish(local, packet); });
}

void SimulatedCall::set_access(NodeId node, const check::Access& access) {
  observer_.set_access(world_.now, node, access);
}

void SimulatedCall::floor_passed(uint32_t floor, NodeId holder) {
  observer_.floor_passed(world_.now, floor, holder);
}

void SimulatedCall::set_server_up(size_t server, bool up, DiskFate disk) {
  servers_.set_up(world_.now, server, up, disk);
  world_.has_server = servers_.status().any_is_up();
  const bool is_lone_keeper = server == 0 && servers_.size() < keeper::kMaxServers;
  if (!up && disk != DiskFate::kIntact &&
      (is_lone_keeper || servers_.size() >= keeper::kMaxServers))
    observer_.on_server_lost_disk(world_.now, server,
                                  servers_.size() < keeper::kMaxServers ? 1 : keeper::kMaxServers);
  if (is_lone_keeper && !up && disk != DiskFate::kIntact) observer_.on_keeper_forgot(world_.now);
  observer_.set_rendezvous_up(world_.now, servers_.status().any_is_up(),
                              servers_.status().keeper_is_up(), servers_.status().sound());
  arm_servers();
}

void SimulatedCall::set_rendezvous_up(bool up) {
  for (size_t server = 0; server < servers_.size(); ++server)
    set_server_up(server, up, DiskFate::kIntact);
}

void SimulatedCall::captured(const check::Stamp& stamp) {
  if (world_.tap) world_.tap->on_capture(world_.now, stamp);
  observer_.published(world_.now, stamp);
}

void SimulatedCall::struck(scenario::Occasion occasion, NodeId victim, check::Blow blow) {
  observer_.struck(world_.now, occasion.incident, victim, blow, occasion.round);
}

void SimulatedCall::bulk_measured(scenario::Occasion occasion, NodeId /*victim*/,
                                  const scenario::BulkUse& use) {
  use.add_to(check::grown(results_.events, occasion.incident));
}

void SimulatedCall::narrate(std::string_view line) {
  if (world_.tap) world_.tap->on_note(world_.now, line);
}

void SimulatedCall::on_trace(NodeId node, const Trace& step) {
  director_.on_trace(world_.now, node, step);
}

void SimulatedCall::on_event(NodeId node, const Event& event) {
  director_.on_event(world_.now, node, event);
  if (listener_) listener_(node, event);
}

void SimulatedCall::on_spin(NodeId node) {
  faults_.push_back(
      fmt::format("busy loop: the deadline of {} stays in the past", cast().name(node)));
  narrate(faults_.back());
}

}  // namespace lanternhall::sim
