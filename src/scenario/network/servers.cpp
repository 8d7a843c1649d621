#include "scenario/network/servers.h"

#include <utility>

namespace lanternhall::scenario {
namespace {

constexpr Duration kUptime = 1h;
// The keeper is founded this long before the call, which no old disk reaches back beyond.
constexpr Duration kFoundedBefore = 2 * kOldDiskAge;

}  // namespace

Servers::Servers(const CallPlan& plan, const CipherSuite& suite, Send send)
    : suite_(suite), random_(plan.random(Purpose::kRendezvous)), status_(plan.scenario().servers) {
  for (size_t index = 0; index < plan.scenario().servers; ++index) {
    machines_.emplace_back(*this, index);
  }
  found_keeper(plan);
  send_ = std::move(send);
  for (Machine& machine : machines_) start_rendezvous(machine);
}

void Servers::start_rendezvous(Machine& machine) {
  const Secret entropy = draw_secret(Random(random_.next()));
  machine.rendezvous.emplace(suite_, entropy, machine);
}

void Servers::found_keeper(const CallPlan& plan) {
  const std::vector<Address> addresses = Network::rendezvous_addresses();
  std::deque<std::tuple<Address, size_t, Bytes>> flying;
  send_ = [&](Station sender, const Address& to, ByteView datagram) {
    flying.emplace_back(addresses[sender - kFirstRendezvous],
                        std::ranges::find(addresses, to) - addresses.begin(),
                        Bytes(datagram.begin(), datagram.end()));
  };
  const Range sync_ms = plan.scenario().server_fsync_ms.value_or(plan.scenario().fsync_ms);
  Time now{kUptime - kFoundedBefore};
  std::vector<keeper::ModelServer*> all;
  for (size_t index = 0; index < status_.keepers(); ++index) {
    const keeper::ServerConfig config{
        .suite = &suite_,
        .secret = draw_secret(plan.random(Purpose::kRendezvous, 1)),
        .entropy = draw_secret(plan.random(Purpose::kRendezvous, 2, index)),
        .servers = status_.keepers() > 1 ? addresses : std::vector<Address>{},
        .server = index};
    Machine& machine = machines_[index];
    all.push_back(
        &machine.keeper.emplace(config, machine, from_ms(sync_ms.low), from_ms(sync_ms.high)));
    all.back()->start(now);
  }
  while (now < Time{kUptime}) {
    for (keeper::ModelServer* server : all) server->handle_timer(now);
    for (; !flying.empty(); flying.pop_front()) {
      const auto& [from, to, bytes] = flying.front();
      all[to]->handle_datagram(now, from, bytes);
    }
    now = std::ranges::min(all, {}, &keeper::ModelServer::deadline)->deadline();
  }
}

void Servers::set_up(Time now, size_t server, bool up, DiskFate disk) {
  Machine& machine = machines_[server];
  if (up && !status_.is_up(server)) {
    start_rendezvous(machine);
    if (machine.keeper) machine.keeper->start(now + kUptime);
  }
  status_.set_up(server, up, disk);
  if (up) return;
  machine.rendezvous.reset();
  if (machine.keeper) machine.keeper->stop();
  if (disk == DiskFate::kIntact || !machine.keeper) return;
  machine.keeper->roll_back_to(disk == DiskFate::kOld ? now + kUptime - kOldDiskAge : kLongAgo);
}

void Servers::set_limits(const keeper::Limits& limits) {
  for (Machine& machine : machines_) {
    if (machine.keeper) machine.keeper->config().limits = limits;
  }
}

void Servers::finalise() {
  for (Machine& machine : machines_) {
    if (machine.keeper) machine.keeper->finalise();
  }
}

keeper::ServerConfig& Servers::keeper_config(size_t server) {
  std::optional<keeper::ModelServer>& keeper = machines_[server].keeper;
  LANTERNHALL_REQUIRE(keeper.has_value());
  return keeper->config();
}

bool Servers::receive(Time now, Station server, const Address& from, ByteView datagram) {
  if (static_cast<size_t>(server - kFirstRendezvous) >= size()) return false;
  Machine& machine = machines_[server - kFirstRendezvous];
  if (!machine.rendezvous) return false;
  if (!keeper::is_keeper_datagram(datagram)) {
    machine.rendezvous->handle_datagram(now + kUptime, from, datagram);
  } else if (machine.keeper) {
    machine.keeper->handle_datagram(now + kUptime, from, datagram);
  }
  return true;
}

void Servers::run(Time now) {
  for (Machine& machine : machines_) {
    if (machine.keeper && machine.keeper->deadline() <= now + kUptime) {
      machine.keeper->handle_timer(now + kUptime);
    }
  }
}

Time Servers::deadline() const {
  Time due = kNever;
  for (const Machine& machine : machines_) {
    if (machine.keeper) due = std::min(due, machine.keeper->deadline());
  }
  return due == kNever ? kNever : due - kUptime;
}

}  // namespace lanternhall::scenario
