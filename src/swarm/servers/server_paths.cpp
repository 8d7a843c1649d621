#include "swarm/servers/server_paths.h"

#include <utility>

#include "core/gateway/stun.h"

namespace lanternhall::swarm {
namespace {

constexpr uint32_t kSilentAfterIntervals = 1s / ServerPaths::kProbeInterval;

}  // namespace

ServerPaths::ServerPaths(const Machine& machine, EventLoop& loop)
    : machine_(machine), paths_(machine.servers.size()), timer_(loop, [this] { send_due(); }) {}

void ServerPaths::send_at(Time time, UdpSocket& from, size_t server, ByteView datagram) {
  waiting_.emplace(time, Waiting{&from, server, {datagram.begin(), datagram.end()}});
  send_due();
}

void ServerPaths::send_due() {
  const Time now = machine_.clock.now();
  for (; !waiting_.empty() && waiting_.begin()->first <= now; waiting_.erase(waiting_.begin())) {
    const Waiting& due = waiting_.begin()->second;
    due.from->send(machine_.servers[due.server], due.datagram);
  }
  if (!waiting_.empty()) timer_.set(boot_time() + (waiting_.begin()->first - now));
}

std::optional<size_t> ServerPaths::hear(const Address& from) {
  const size_t server = std::ranges::find(machine_.servers, from) - machine_.servers.begin();
  if (server == paths_.size()) return std::nullopt;
  paths_[server].quiet_intervals = 0;
  return server;
}

bool ServerPaths::probe(UdpSocket& socket) {
  std::array<uint8_t, 16> transaction{};
  std::ranges::copy(gateway::kStunCookie, transaction.begin());
  bool changed = false;
  for (size_t server = 0; server < paths_.size(); ++server) {
    Path& path = paths_[server];
    const bool silent = path.quiet_intervals >= kSilentAfterIntervals;
    changed |= std::exchange(path.silent, silent) != silent;
    if (path.quiet_intervals++ == 0) continue;
    socket.send(machine_.servers[server],
                gateway::begin_stun(gateway::kBindingRequest, transaction));
  }
  return changed;
}

}  // namespace lanternhall::swarm
