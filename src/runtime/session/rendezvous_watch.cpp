#include "runtime/session/rendezvous_watch.h"

#include <fmt/format.h>

#include <thread>

#include "core/base/datagram.h"

namespace lanternhall {
namespace {

constexpr uint64_t kTooManyUnanswered = 7;
// A server that still answers may have been replaced all the same.
constexpr Duration kNameHoldsFor = 20s;
constexpr Duration kSilentNameHoldsFor = 2s;
constexpr Duration kCollectEvery = 50ms;

bool is_name(const HostPort& server) {
  return server.host.find(':') == std::string::npos &&
         server.host.find_first_not_of("0123456789.") != std::string::npos;
}

}  // namespace

Address locate_rendezvous(const HostPort& server, const Address& bound) {
  std::vector<Address> addresses = resolve(server);
  if (std::ranges::any_of(addresses, is_wildcard)) {
    throw std::runtime_error(fmt::format(
        "the rendezvous {} is not an address that others can reach", to_string(server)));
  }
  const bool dual_stack = is_wildcard(bound) && !is_v4(bound);
  if (!dual_stack) {
    std::erase_if(addresses, [&](const Address& each) { return is_v4(each) != is_v4(bound); });
  }
  if (addresses.empty()) {
    throw std::runtime_error(
        fmt::format("the rendezvous {} cannot be reached from {}: one is IPv4 and the other IPv6",
                    to_string(server), ip_to_string(bound)));
  }
  return std::ranges::min(addresses, {}, [](const Address& each) {
    return std::tuple(!has_route(each), !is_v4(each), each);
  });
}

RendezvousWatch::RendezvousWatch(EventLoop& loop, const Address& bound, OnMoved on_moved)
    : loop_(loop),
      bound_(bound),
      on_moved_(std::move(on_moved)),
      collector_(loop, [this] { collect(); }) {}

void RendezvousWatch::watch(const HostPort& name, const Address& address) {
  servers_.push_back({name, address, 0, loop_.now()});
}

// Only a peer that uses a server looks up its name, so most members never do.
bool RendezvousWatch::on_sent(const Address& to) {
  bool silent = false;
  for (Server& server : servers_) {
    if (server.address.port != to.port || server.address != to) continue;
    const Duration holds = server.unanswered > 0 ? kSilentNameHoldsFor : kNameHoldsFor;
    if (loop_.now() - server.looked_up >= holds) look_up(server);
    silent |= ++server.unanswered == kTooManyUnanswered && is_known(to);
  }
  return silent;
}

void RendezvousWatch::on_received(const Address& from) {
  for (Server& server : servers_) {
    if (server.address.port == from.port && server.address == from) server.unanswered = 0;
  }
}

// The thread is not joined: a name service that hangs must not hold up leaving.
void RendezvousWatch::look_up(Server& server) {
  if (server.lookup.valid() || !is_name(server.name)) return;
  server.looked_up = loop_.now();
  std::packaged_task<Address()> task([name = server.name, bound = bound_, last = server.address] {
    try {
      return locate_rendezvous(name, bound);
    } catch (const std::runtime_error&) {
      return last;
    }
  });
  server.lookup = task.get_future();
  std::thread(std::move(task)).detach();
  collector_.set(loop_.now() + kCollectEvery);
}

void RendezvousWatch::collect() {
  for (size_t index = 0; index < servers_.size(); ++index) {
    Server& server = servers_[index];
    if (!server.lookup.valid()) continue;
    if (server.lookup.wait_for(0s) != std::future_status::ready) {
      collector_.set(loop_.now() + kCollectEvery);
    } else if (const Address found = server.lookup.get(); found != server.address) {
      server.address = found;
      server.unanswered = 0;
      on_moved_(index, found);
    }
  }
}

}  // namespace lanternhall
